# A damaged cluster record was not in `system.failures`

**Found by** an independent tester (a model), on the store and the controller.

**How it showed.** 25 s after a bit of `cluster/record.json` was flipped, `system.failures` was empty. Only the leader's log had a warning.

**Cause.** `ControllerTerm` logged its keeper's failures itself, and not through `Trouble`.

**Fix.** It reports them as "Keeping the cluster record", until a step succeeds or the leadership ends.

**Cost.** The warning comes after 3 s, not at once.

**Test.** `ClusterRecordTest.aDamagedRecordIsAFailureUntilItIsPutBack`.
