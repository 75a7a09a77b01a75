# A deposed committer could write an erased key's hash

**Found by** a review of the code (a model). It was not seen on real nodes.

**How it showed.** A committer that had read a day's keys, and then lost its term, could put that day's directory of keys after `erased` was reported. The directory would have 40 bits of the erased key's hash.

**Cause.** The step Settle waited for a node's merges, but not for its work on directories. Ending a term does not stop a round of that work, and the write's condition holds where the day has no directory yet.

**Fix.** Settle waits for those rounds too (`RunningWrites`). A round first enters itself there, and then checks its term in the cluster's state. So one that Settle missed sees that it is deposed. The store is scrubbed again after each node settles, as before.

A request that the node has given up, and that the store applies much later, is not covered. That holds for a merge's uploads too.

**Cost.** `erased` may wait for one round on each node, which is about 10 s and one day's directory.

**Test.** `LakeScrubbingTest.aDeposedCommitterIsNotSettledWhileItMayStillWriteADirectoryOfKeys`. It fails on the earlier code. It holds the round at its first request to the store, and not at the write.
