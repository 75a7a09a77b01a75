# The sink skipped records after Kafka was put back from a backup

**Found by** an independent tester (a model), on the clients. [The fix for cut-off brokers](sink-took-a-deposed-broker-for-a-loss.md) caused it.

**How it showed.** The table had 200 records, and the restored topic 100. The task stayed RUNNING and wrote nothing. Once a restart had raised Kafka's epoch, it went on at 200, and 100 new records were in no table.

**Cause.** A restore takes leader epochs back too. Every answer with an earlier epoch or a low end was taken for a replaced leader's, and forgotten.

**Fix.** The sink asks what a replaced leader could have said.

| Answer | Verdict |
|---|---|
| The same epoch, and an end below one that this epoch gave | Lost. An end never falls within an epoch |
| An earlier epoch and a low end, from the only replica or with an end that then grows | Lost. A replaced leader has a successor, and commits nothing |
| Any other earlier epoch | The task fails if that leader still leads, or after five minutes |

A loss marks the partition in the table, and every opening now reads that mark. An epoch in which nothing was read may be lost freely.

A partition that regains both its epoch and its end unseen answers just as it would without the loss. So a bookmark also has a *witness*: the offset and timestamp of its last record. Each opening reads that offset again, and a partition is opened again after an outage of Kafka.

**A rejected idea.** After a low answer, require that its epoch ended below the bookmark. A replaced leader's followers may hold more than it had committed, so that would fail sound tasks under load.

**Cost.** One more status call and one fetch for each opening, and about 25 bytes in a bookmark, which earlier nodes overlook. An answer of an earlier epoch opens the partition again. A task fails if only a cut-off broker answers it for five minutes, and can then be restarted.

**What is left.** One timestamp [was too weak a witness](sink-missed-reused-offsets-under-transforms.md).

**Tests.** `LostTailTest.aKafkaThatWasPutBackIsAnErrorAtOnceAndForGood`, and the five after it.
