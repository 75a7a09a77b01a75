# A copy of the store that lacked no row was committed to, and removed rows came back

**Found by** an independent tester (a model), on the operator's tools, as two leads from reading the code. The first was then shown on a cluster of processes, and the second in a test.

**How it showed.** After a restart on a copy from before a retention floor, the floor's rows could be read again. And a committer that restarted alone, on a copy that lacked a commit without rows,
made a second version under a number that running nodes had already.

**Cause.** Nodes told an old copy only by its count of records. The committer entered the controller's definition, which counts the floor, into a version without that floor, and reads then trusted it.
News names its base by number alone, so a node with the first version would have mixed the manifests of both.

**Fix.** A floor counts as a record. Such a table takes no commits, and its reads fail with `UNAVAILABLE`, until the right objects are back or a restore has run. Nodes also tell the committer which version they have in memory.

The lead had it that a copy which lacks only a merge should not stop a table under running nodes. That stays: they hold a version whose files the store lacks, and a node never takes an earlier one.
The table goes on after a stop of all nodes. The error no longer says that it must be rows that are missing.

**Cost.** The answer to `lake.seen` has a second number. Counts that earlier releases saved are only lower, which is safe.

**Test.** `OldCopyTest.aCopyThatLacksOnlyARetentionFloorDoesNotBringItsRowsBack` and `aRestartedCommitterDoesNotReuseAVersionThatARunningNodeHas`.
