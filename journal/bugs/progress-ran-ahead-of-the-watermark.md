# Progress called rows durable before their watermark did

**Found by** an independent tester (a model), ten times in a record of 30 minutes.

**How it showed.** `/v1/progress` said that a token was `durable`. The next call for watermarks gave an earlier position, and a read at that lacked the rows. They were in the store.

**Cause.** Progress took the higher of the leader's figure and the last commit that its own node had seen. A leader gives a figure only once its replicas know it.

**Fix.** The commit counts only for a partition that has no figure, as when its nodes are down.

**Cost.** Progress shows `durable` a round of replication later.

**Test.** `TokenProgressTest.aCommitCountsAheadOfItsWatermarkOnlyWhereThereIsNone`, which failed without the fix.
