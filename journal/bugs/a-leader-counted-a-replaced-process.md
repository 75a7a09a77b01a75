# A leader counted the acknowledgments of a replaced process

**Found by** a developer (a model), by reading. It was then shown in the log's simulation, not on real processes.

**How it showed.** A replaced process had its address back, and had not yet heard from the controller. With the third replica cut off, its acknowledgment made a row `replicated`. Its successor and the third replica could later have made a quorum without that row.

**Cause.** A leader heard any run at a follower's address, since a run that its state does not show may be a newer one.

**Fix.** Each message names the version of its sender's state. A node whose own state is no older, and shows another run, ignores it. Hearing only the registered run would leave a leader whose state is old without its restarted follower.

**Cost.** Eight bytes in each message between logs.

**What was left.** A leader whose own state was old [still counted the old process](a-cut-off-leader-went-back-to-a-replaced-process.md).

**Test.** `DisplacedRunTest.itsAcknowledgmentsMakeNoRowReplicated` fails without the fix.
