# Under `latest`, a new table lacked records

**Found by** an independent tester (a model), on the Kafka sink.

**How it showed.** A connector with `auto.offset.reset=latest` was stopped, and its table made again. The records that came meanwhile were committed, and in no table.

**Cause.** The checkpoint of another table was discarded, and the sink then acted as if the group had no offset. It also took the log's end only once the cluster had answered, so a partition that was assigned in an outage skipped the outage's records.

**Fix.** As in Kafka, `latest` acts only where the group has never committed. The end is the one from when the task got the partition.

**Cost.** One more question to the brokers for each assignment.

**Tests.** `SinkTaskTest.latestActsOnlyWhereTheGroupHasNoOffset` and `latestSkipsNoRecordThatComesWhileTheClusterDoesNotAnswer`.
