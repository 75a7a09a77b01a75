# After the store had moved, Iceberg readers looked for files at the old place

**Found by** an independent tester (a model), on the operator's tools and the store.

**How it showed.** The store was copied to another prefix, and the old one deleted. SQL worked, and pyiceberg failed.

**Cause.** Manifests name files by their whole location, and only `restore` wrote them again.

**Fix.** A writer that finds another location in a table's pointer first commits a version with new manifests. Each committer looks at its start.

**Cost.** Once after a move, each table's commits wait for a GET and a PUT for each manifest. Its earlier long-lived snapshots are dropped.

**Test.** `OutsideReadersTest.aStoreThatHasBeenCopiedIsReadWhereItNowLies`.
