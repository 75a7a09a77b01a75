# Nodes that restarted without the `ingest` role stopped their tables

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Three nodes were restarted as `controller,query`, beside three new `ingest` nodes. All were healthy, and every read and write failed for good.

**Cause.** The controller counted a replica as live only if its node had the role. So it found no leader, and nothing to copy from, although the logs were running.

**Fix.** The role decides only who gains replicas. A node without it serves those that it has, and is emptied like one that is drained. Refusing to register it was rejected, since its tables would stay down.

**Cost.** Such a node goes on ingesting until three nodes with the role are there.

**Test.** `DutiesTest.nodesThatRestartWithoutTheIngestRoleServeTheirReplicasUntilOthersCanTakeThem`.
