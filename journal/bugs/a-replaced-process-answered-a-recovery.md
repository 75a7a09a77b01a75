# A replaced process answered a recovery, and replicated rows were lost

**Found by** an independent tester (a model), on the latest fixes.

**How it showed.** A machine hung, and an empty one took its ID and its floating address. Later one replica lagged and the other two crashed, so the lagging one waited in a recovery.
The address went back to the old machine, which woke. Up to 9 of 30 `replicated` rows were gone, with all disks whole.

**Cause.** The controller [never registers such a run again](a-replaced-process-took-its-id-back.md), but a recovery took the answer of whichever run was at the address. That one still said that its log counted.

**Fix.** A recovery hears only the run that its own state names for a node, and goes on asking meanwhile.

**Cost.** The answer of a replica that has restarted is taken only once the leader has heard of its registration.

**What was left.** A serving leader [still took such a run's acknowledgments](a-leader-counted-a-replaced-process.md).

**Test.** `DisplacedRunTest.itsAnswerToAFenceMakesNoQuorum` fails without the fix.
