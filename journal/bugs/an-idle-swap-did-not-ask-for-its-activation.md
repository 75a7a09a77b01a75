# An idle swap did not ask for its activation

**Found by** an independent tester (a model), reading [the changes to moves](../cheap-moves.md). No release had it.

**How it showed.** Only in the test that was written for it. A leader served a changed set of replicas, and the controller had not been asked to activate the set.
Commits then need a majority of the former replicas too, and followers do not vouch, until a write or other news advances the leader.

**Cause.** `Leadership.advance` read the clock twice to see whether the old leader's lease had run out: once to ask for the activation, and once to serve. The lease could end between the two. A leader that serves and has nothing to commit is not advanced by ticks.

**Fix.** It decides once for both.

**Cost.** None.

**Test.** `PlannedMoveTest.anIdleSwapThatServesHasAskedForItsActivation` lets the clock jump after each of a tick's readings in turn. Without the fix, the jump after the third fails. The simulated clock otherwise stands still within a step, so no seed could show it.
