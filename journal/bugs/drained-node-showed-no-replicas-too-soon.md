# A drained node showed no replicas while they were still needed

**Found by** an independent tester (a model), while swapping nodes under a backlog.

**How it showed.** `system.nodes` had `replicas = 0` for a drained node while partitions were not yet `active`. That is when the manual says to stop it. No row was lost in that run.

**Cause.** The column counted each partition's new replica set. Until that is active, recovery needs a quorum of the old one. `remove` already counted both.

**Fix.** The column counts both sets.

**Cost.** During a move, a replica counts on two nodes.

**Test.** `ClusterTablesTest`.
