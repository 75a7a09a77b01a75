# A second epoch forgot who owed accepted rows, and a full link counted as a cut

**Found by** an independent tester (a model), on moves. The full link was its lead, which showed in one run of two.

**How it showed.** A leader that could send 30 Mbit/s accepted twelve batches of 4 MB. It was found slow, and three to five of the batches got
`POSITION_LOST`, with every node up. 0.5.0 kept them, since it made only one move.

**Cause.** A recovery took its predecessor from the previous *assignment*. When a spare took the slow node's place, the previous assignment was
an epoch that had never started. The node with the rows was then an ordinary straggler, got 2 s, and its answer stood behind its rows.
Two more ways led to the same loss. The wait ended after a minute, however well the rows were arriving. And it ended at once if the controller
called the node slow at `network`, or down, which a full link brings about by delaying probes.

**Fix.** Only the leader of the last epoch that started can owe rows, and the logs of any quorum show that epoch. The recovery waits for that node.
A replica remembers the one assignment in whose epoch its log ends. A run that does not know who led it waits for every live replica.
Whether a link is full or cut is told by the only thing that differs: bytes arrive on a full one. The network thread notes each read of a node's
log connection, also in the middle of a message. A node that owes rows is waited for while those come and it answers pings within 5 s.

**Not chosen.** Holding moves back in the controller would leave failovers, and every later kind of move, to lose rows again. A flag in the pongs,
"I owe accepted rows", would spare the wait when only unacknowledged writes are on their way. It needs a new format, and is a round trip stale on just the link in question.

**What failed.** The stream was first allowed a pause of a second. A leader whose large packets vanish was then waited for over 1.5 s, which an earlier test forbids. It is now 0.5 s and two round trips.

**Cost.** A partition whose leader has a narrow link stays closed until that leader's queue has crossed it, even if no write in it was acknowledged. It used to move on after the verdict, and lose them.
A leader that can send but cannot be reached is given up after up to 5 s, where it was 1 s. Neither was timed on real nodes.

**Test.** `SlowHandoverTest`, in the simulation: `anAcceptedBatchOutlivesSeveralMoves`, `aFullLinkIsNoCut` and `rowsAreWaitedForAsLongAsTheyKeepArriving`. All eight forms failed before.
`aLeaderWhoseRowsDoNotArriveIsNotWaitedFor` used a slow line for a broken one, and so asserted this loss. It now drops large packets, and keeps its limit.
