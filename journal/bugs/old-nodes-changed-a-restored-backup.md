# Old nodes deleted and changed a backup that was restored under them

**Found by** an independent tester (a model), on the operator's tools. A developer (a model) found the last three forms while repeating it.

**How it showed.** A bucket was emptied and a backup restored into it while the old nodes still ran. The new cluster then lacked rows, or had wrong ones:

| The old nodes | Result |
|---|---|
| Had merged the backup's files away | They deleted the restored ones as garbage |
| Had purged the table | They deleted all of it. An old copy of the store fared the same |
| Restarted while the bucket was empty | They committed to the restored table, and acknowledged that as `durable` |
| Had a view with later rows | They saved its pieces again. The new cluster's view counted 15 rows for a table of 4 |

**Cause.** A restored pointer kept the backup's incarnation, which is all that shuts a writer out. The janitor deleted from a list in its memory, and never looked at the pointer.
A restored view had the old one's folder under `derived/`.

**Fix.** [Comparing the pointer with the node's own version](commits-went-on-in-an-old-copy.md) had stopped only the first form. Now `restore` raises the incarnation by the clock, in the pointers
as in the record, and a committer that finds a later one has all nodes refuse the table's writes. The janitor reads the tombstone before each batch of deletions, and the collector
reads the pointer there too, not seconds earlier. Restored views and indexes get new IDs.

Stopping the old nodes when their controller finds another cluster's record was not enough: they could still act for the seconds until it looks. It is [needed too](old-nodes-acknowledge-after-a-restore.md), for their clients.

**Cost.** One GET for each batch of deletions. An old node that has seen a restored pointer serves no more until it restarts, even if its own store is put back.

**What no fix reaches.** S3 has no deletion that depends on another object. One that is already on its way when the store goes back still lands.

**Tests.** `OldCopyTest.nodesThatComeUponARestoredBackupAddNothingToIt` and `aPurgedTableThatTheStoreHasAgainIsNotDeleted`, `BackupsTest.restoredPointersShutOutTheNodesOfTheBackupsCluster`,
and `RestoredNumbersTest.viewsAndIndexesOfARestoreHaveIdsOfTheirOwn`.

**Since then,** restored views and indexes keep their IDs, since [a manifest names its history](../history-ids.md). `ManifestsTest` has the test.
