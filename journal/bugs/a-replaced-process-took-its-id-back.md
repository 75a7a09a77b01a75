# A replaced process took its ID back, and replicated rows were lost

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A machine hung, an empty node took its ID at another address, and the old machine woke. Later one replica was paused during writes, and the other two crashed with their disks whole.
The table then served without 30 rows that had been acknowledged as `replicated` and read.

**Cause.** The old process asked to register without end, and was let in once its successor was down. It had never restarted, so its log still counted in a recovery. With the paused replica it made a quorum that lacked the rows.

**Fix.** The controller already lists displaced runs, for their leases. It now never registers one of them, and tells it to start afresh. The new run has an old disk like any other, and does not count until it has caught up. That [left two ways back](a-removed-or-replaced-process-came-back.md).

**Cost.** A live run that a late registration from another place has displaced now restarts, in the same process.

**Test.** The controller's `SuccessionTest.aDisplacedRunDoesNotGetItsIdBackWhenItsSuccessorIsDown` fails without the fix.
