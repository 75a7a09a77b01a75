# A node on an old copy of its store never hands over

**Found by** an independent tester (a model), on the hand-over from a wrong store.

**How it showed.** One node's gateway led to a copy that was 3 s old. A minute later the node was still up, and about 85% of `durable` writes failed. Mending the gateway ended it, and no row was lost.

**Cause.** `RecordCheck.requireOwn` compares only the cluster's ID and incarnation, which a copy shares.

**Still open.** No fix has been tried.

**Test.** None yet.
