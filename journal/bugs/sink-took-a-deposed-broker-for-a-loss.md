# The sink took a cut-off broker's answer for a loss

**Found by** an independent tester (a model), on the Kafka sink.

**How it showed.** A leader was cut off from the rest of Kafka, but not from clients. Kafka lost nothing. The task failed with "Kafka has lost records", and advice that would have doubled the topic.

**Cause.** The admin client asked the old leader for the log's end, while the consumer read from the new one.

**Fix.** [Leader epochs](sink-skipped-records-after-a-lost-tail.md) now prove a loss. An answer with an earlier epoch or a low end settles nothing, and the question is repeated.
A low end still fails the task where there is no epoch, or where [a replaced leader cannot have given it](sink-missed-a-restored-kafka.md).

**Cost.** Rows wait for as long as the old leader is the one that answers.

**Test.** `LostTailTest.aReplacedLeaderThatStillAnswersIsWaitedOut`.
