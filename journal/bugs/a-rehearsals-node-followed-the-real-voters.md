# A rehearsal's node followed the real voters

**Found by** an independent tester (a model), on a fix for [leaving a dead endpoint](leaving-a-dead-endpoint-stops-writes.md). No release had it.

**How it showed.** A cluster moved to a copy of its store, and the old store served a rehearsal on copied folders. One of the rehearsal's nodes ran on after that store was shut down.
It served under the real controller, and afterwards the real table took no `durable` write.

**Cause.** By reading: that fix checked that the voters were in their own folders, but not that the node which followed them was. The node brought along what it knew of the rehearsal's commits.

**Fix.** That fix was undone. A lasting mark for copied folders was not tried, since it would have left [the other way round](real-nodes-followed-a-rehearsal.md) open.

**Cost.** The older bug is back.

**Test.** `StoreProofTest.aNodeInACopiedFolderFollowsNoVotersThatHaveLeftItsStore`.
