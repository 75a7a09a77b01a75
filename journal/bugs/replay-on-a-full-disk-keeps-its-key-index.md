# A replay on a full disk kept the whole key index on the heap

**Found by** an independent tester (a model), on the write path at its limits, by reading. Nobody has run it on real nodes.

**How it would show.** A node restarts with a full backlog of tiny batches, on a disk that something else has filled. It runs out of heap in the replay, at every start.

**Cause.** A full hash table of the log's key index stays in memory if the scratch file refuses it. A running log takes no more rows then, but a replay brings all that it has. That is 8 bytes a record,
and the budget allows a record for each 13 bytes of `node.memory`.

**Fix.** At most 16 MiB of full tables stay in memory. The oldest are given up, and the index says that it is incomplete until their segments are freed. A miss then proves nothing.
A status call for a written batch gets a covering token once that is durable, and `UNAVAILABLE` before. A fence that is not found is no longer taken for durable, so its caller waits for a seal.

A covering token that is not yet durable would also be true. But its level could be lower than that of an earlier answer.

**Cost.** In that state only: status calls for batches beyond a producer's last 32 and the node's last two million may be refused until the backlog drains.

**Test.** `OldBatchesTest.anIndexThatHadRoomNowhereRefusesUntilItsAnswerIsSure`, which fails if the index claims to be complete. The fence has no test.
