# A cut-off query node merged almost none of its table's files

**Found by** an independent tester (a model), on the latest fixes. Its relatives were found by a developer (a model), by reading.

**How it showed.** Of eight nodes, one had only the query role and committed a table. It lost its links to all but the controller's leader. The table reached 50 files in 170 s, against 8 without the cut, and `system.failures` said that workers keep dying.

**Cause.** Broken links are found by the logs, so a node without replicas is never [replaced for them](a-cut-off-node-stayed-committer.md). Merges took no detours, and each worker that could not be reached counted as killed by its merge.
Besides, retention and merges shared a round, as did erasing and purging dropped tables, so any failure of the first stopped the second.

**Fix.** Merges and their probes take detours, like the committer's other calls. Retention and erasing fail on their own, under their own names in `system.failures`.

**Cost.** None known. Such a node stays the committer, and a merge that is sent before a detour is found still counts against its files.

**Tests.** In `UpkeepTest`, `aMergeReachesItsWorkerAroundABrokenLink`, `filesAreMergedWhileRetentionLacksItsClocks` and `aPurgeGoesOnWhileAnotherTablesDropCannotBeTimed` fail without the fix.
