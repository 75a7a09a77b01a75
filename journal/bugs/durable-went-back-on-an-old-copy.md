# After a restart on an old copy of the store, the `durable` watermark went backward

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** The nodes restarted with their disks while the store had gone back. They refused writes, but `durable` fell by ten rows, and the Iceberg catalog handed out the old version without an error.

**Cause.** A new leader took the store's pointer as proof of the watermark, and only the write path asked whether the table had gone back.

**Fix.** No `durable` figure is above what a quorum of replicas knows, so a new leader proves none below that: it is `null` until the catalog is there again. The Iceberg catalog answers `UNAVAILABLE` if any running node has seen
more records than the version has, or has heard that the table has gone back. At first it went by its own node alone, so one that never saw the lost commits handed out the old version until the committer's finding reached it.

**Cost.** Loading a table through the Iceberg catalog makes one small call to each running node, and waits up to 2 s for one that is silent and not yet counted as down.

**Test.** `OldStoreTest` and `OldCopyTest.aNodeThatHasNotSeenTheLostRowsLendsNoVersionWithoutThem`.
