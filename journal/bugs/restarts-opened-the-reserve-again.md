# Each restart in an outage opened the reserve again

**Found by** an independent tester (a model), on the fixes to the log. The fix for nodes that moves had overfilled caused it, and no release had it.

**How it showed.** Each round of restarts let quiet producers add 15% of `hot.max_bytes`, up to 188%. No row was lost.

**Cause.** The count of what was admitted into the reserve was only in memory, so a replayed backlog looked as if a move had brought it.

**Fix.** What a node replays above 80% of its budget counts as admitted.

**Cost.** A node that moves have overfilled, and that then restarts in the same outage, has no reserve until the store is back, as in 0.3.0. Nor have overfilled nodes that share its partitions.
That is still so, and `docs/overload.md` says it. Telling moved rows from admitted ones after a restart would need that count on the disk, which was not tried.

**Test.** `FairSharesTest.restartsDoNotOpenTheReserveAgain`. Its `expectedFailureOfAQuietProducerOnceAnOverfilledNodeHasRestarted` shows the cost, which is open.
