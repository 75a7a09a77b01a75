# A moved store showed dead rows to outside readers

**Found by** an independent tester (a model), who checked what the code assumes of Iceberg.

**How it showed.** Just after a cluster had started on a copy of its store under another prefix, pyiceberg got 200 rows of a table that had 90.

**Cause.** The publisher did not wait for the version that rewrites the manifests. So those named the old place and the position deletes the new one, and Iceberg applies a delete only to exactly that path.

**Fix.** The publisher waits while the pointer names another store.

**Cost.** One more GET in each round of publishing.

**Test.** `PublishedStoreTest.aMovedStoreShowsNoDeadRowThroughTheCatalogOrThePointer`.
