# A wide table's manifests filled every node's heap

**Found by** an independent tester (a model), on the lake.

**How it showed.** A table of 990 columns grew to 3,000 day files, and all nodes ran out of heap, also after restarts.

**Cause.** Every node kept each manifest of up to 4,095 files parsed, outside any budget, with about 100 bytes for each column of each file.

**Fix.** The catalog lists bounds only for the key, the time and a table's first 32 fields, much as Iceberg's own writers stop at 100 columns.
Manifests of earlier releases are cut to that as they are read. The manifests that stay with their versions share an eighth of the heap
across tables, fresh files first; the others go through the cache. That cache's default is at most another eighth. The committer's
list of unsettled files is soft. A saved version that is too large to parse is discarded.

**Cost.** A filter on a later column skips row groups, but no longer whole files unopened. On a node without room for all small manifests, queries of
older days need the store to plan.

**Tests.** `ManifestHeapTest`.
