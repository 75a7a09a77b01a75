# Old folders joined a backup that was restored in place

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A bucket was emptied, a backup was restored to the same prefix, and the nodes were started on their old folders. They served and
acknowledged rows, but none became durable.

**Cause.** `restore` planted a record with cluster ID 0, meaning that no old node should fit it. But 0 also stood for a record of release 0.2.0,
which any node may take up. The old cluster went on with logs that were ahead of the restored catalog.

**Fix.** A planted record gets a new random ID, and is marked as planted, so that even a state from before IDs does not take it up. A folder or state that
has an ID no longer accepts a record without one, since the record always gets the ID first. That covers records that 0.3.0's `restore` planted.

**Cost.** The record has a new field. A backup that 0.3.0's `restore` planted, and that no cluster has started from, now waits for the operator.

A hand-made copy of a bucket has the cluster's own ID, and needed [a fix of its own](238-nodes-served-on-an-old-copy.md).

**Test.** `IdentityTest.oldFoldersStayOutOfABackupThatIsRestoredInPlace`.
