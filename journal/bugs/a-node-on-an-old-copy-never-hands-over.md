# A node on an old copy of its store never hands over

**Found by** an independent tester (a model), on the hand-over from a wrong store.

**How it showed.** One node's gateway led to a copy that was 3 s old. A minute later the node was still up, and about 85% of `durable` writes failed. Mending the gateway ended it, and no row was lost.

**Cause.** `RecordCheck.requireOwn` compared only the cluster's ID and incarnation, which a copy shares.

**Fix.** While some of its work keeps failing, a node also writes a probe and [asks the voters](one-node-commits-to-a-current-copy.md) whether they see it. If most nodes do not, it has the wrong store:
it commits nothing, has no say in others' polls, and hands over as one that cannot reach the store does. That lasts until another node has seen one of its probes.
Going by the committer's finding of an old copy was rejected, since a store that has gone back for all nodes gives the same finding.

A tester (a model) then showed that a committer with no rows of its own had no failing work, since only the senders noted the uploads that it missed. It now notes them too.

**Cost.** A node whose work keeps failing makes a PUT and a DELETE every 5 s, and each voter a GET. If only two nodes run, neither is outvoted, so neither hands over.

**Test.** `CopiedStoreTest`, and `CurrentCopyTest.aCommitterOnTheCopyThatLeadsNothingNamesTheUploadsThatItMisses`.
