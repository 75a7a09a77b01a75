# Each restart in an outage opened the reserve again

**Found by** an independent tester (a model), on the fixes to the log. The fix for nodes that moves had overfilled caused it, and no release had it.

**How it showed.** Each round of restarts let quiet producers add 15% of `hot.max_bytes`, up to 188%. No row was lost.

**Cause.** The count of what was admitted into the reserve was only in memory, so a replayed backlog looked as if a move had brought it.

**Fix.** At first, all that a node replayed above 80% of its budget counted as admitted. That left a node which moves had overfilled without a reserve after a restart, and its neighbours too.
Now the count is an entry of the log, written in the same sync as the records that it counts. The first rule remains for a log without such an entry.

**Cost.** A seventh type of entry in log format 4: 16 bytes whenever the count changes by a 1,024th of the budget, and none on a node that has never been in a reserve.

**Tests.** `FairSharesTest.restartsDoNotOpenTheReserveAgain` and `anOverfilledNodeKeepsItsReserveThroughARestart`, which asserted the refusal before.
