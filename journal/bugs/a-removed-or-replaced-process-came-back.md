# A removed or replaced process still got its ID back, and replicated rows were lost

**Found by** an independent tester (a model), on the latest fixes.

**How it showed.** In two ways, each of which lost all of 30 `replicated` rows.

1. A machine hung, and was drained and removed. An empty one joined under the free ID, and the old one woke. Later one replica lagged, and the other two crashed with their disks whole.
2. A machine hung and was replaced. It woke and started afresh. Later one replica lagged, one lost its disk, and the successor paused for 4 s.

**Cause.** [The earlier fix](a-replaced-process-took-its-id-back.md) listed only runs that a registration displaced, so a removed run came back with a log that counted.
And the new run of a displaced process asked for the ID without end. So at its successor's first pause, the cluster itself swapped a current disk for an old one.

**Fix.** `remove` lists the run too. A listed run whose ID another process has writes the file `superseded` before it ends, and no run from that folder votes or registers while it is there. Only ending the process would not do, since a supervisor starts it again.
The list has only the last 128 runs, so a run also names the last state that showed it, and is treated the same if a later state has none or another in its place.

**Cost.** An operator who wants the old machine back must delete that file. The node says so.

**What was left.** An old machine that was rebooted before its run had heard of its successor was not marked. [The fix for that](a-rebooted-old-node-takes-its-id-back.md) has replaced the file.

**Tests.** The controller's `SuccessionTest.aRemovedRunIsNeverAMemberAgain` and `aDisplacedRunStaysOutAfterTheLedgerHasForgottenIt` fail without the fix.
