# `/v1/progress` timed out if one partition had no leader

**Found by** a new independent tester (a model), on the core.

**How it showed.** With some partitions out of quorum, the progress of tokens that were all durable gave `TIMEOUT`, and named healthy partitions too.

**Cause.** Every token was checked against its epoch's end by its leader, with the call's whole timeout. And one partition that a node could not serve failed that node's whole wait.

**Fix.** Tokens that the catalog's boundary proves need no check. The others are checked only where a leader has just given figures, and for at most 2 s. An unchecked token is listed as waiting and unproven in every stage,
since a higher figure would also pass a lost row. A leader now waits for the partitions that it serves, and gives the rest back to be asked again.

**Cost.** None that we know of; the answer to a wait between nodes has changed.

**Tests.** `TokenProgressTest` and `LeaderWaitsTest.aPartitionWithoutAQuorumDoesNotFailTheOthers`. Neither runs the whole call without a leader; the tester's script did.
