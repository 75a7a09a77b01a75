# The sink skipped records after Kafka had lost a partition's tail

**Found by** an independent tester (a model), on the Kafka sink.

**How it showed.** A broker lost the offsets 60 to 99, and producers wrote 60 to 159 before the sink looked. It went on at 100. Forty records were in no table, and had tokens.

**Cause.** The only sign of a loss was a log that ended too soon, and that passes as the log grows. A consumer that went back was taken to be repeating itself.

| Option | Verdict |
|---|---|
| Store a digest of the last record, and read it again | Compaction and retention remove it, and a task never sees the record's bytes |
| The record's own leader epoch | Connect does not pass it on |
| **The epoch in the brokers' answer that each batch already waits for** | Chosen |

**Fix.** Bookmarks and checkpoints have that epoch. A new epoch, or a step back, ends the run. The next one begins only if Kafka says that the stored epoch lasted to the stored offset.
The admin client has no such call, so the sink's consumer seeks there and lets Kafka validate the position. If that fails, the task marks the partition in the table, which ends its tokens, and fails on every restart too.

**Cost.** Each change of a Kafka leader opens the partition again, and can repeat a report. The epoch follows the bookmark's last field, where earlier nodes overlook it. An earlier bookmark has none, and is judged by the log's end until the next batch or commit.

**What is left.** Until a sink has seen the loss, the reused offsets have tokens. Nodes cannot ask Kafka.

**Tests.** `LostTailTest.aLostTailStaysAnErrorWhenOtherRecordsHaveItsOffsets`, and `KafkaConnectTest.aTailThatKafkaLostAndFilledAgainStopsTheTaskAndItsTokens` with a real broker.
