# Partitions stopped when the controller's leader lost its links to two nodes

**Found by** an independent tester (a model), on the core.

**How it showed.** Of five nodes, the one that led the controller lost its links to the two that followed its partitions. Writes to those partitions, and reads of the table, failed until the links were mended. The same cut at another node moved its partitions.

**Cause.** Syncs took no detours, so the leader took both nodes for down, though all others reached them. A partition with two replicas down has nobody to take over.

**Fix.** Syncs to a node that is down may take a detour, and go on doing so until it answers directly. It is then up, its reports show which link is broken, and the usual rule for a leader that is cut off applies.
Giving all syncs detours would have been shorter, but a busy node's heartbeats could then have been sent through another's bulk traffic.

**Cost.** Such nodes are down for a few seconds first, and again if their relay is slow or dies. For each node that is down the leader sends up to four probes a second.

**Test.** `FailoverTest.aNodeThatOnlyTheControllersLeaderCannotReachIsUpThroughAnother`.
