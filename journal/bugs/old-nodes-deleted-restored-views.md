# Old nodes deleted the saved views and indexes of a restored cluster

**Found by** an independent tester (a model), on the store and the controller.

**How it showed.** A backup was restored into a bucket whose old nodes still ran. When those restarted, everything under `derived/` was deleted. Answers stayed exact.

**Cause.** The sweeper deleted every stage that its own cluster does not define, and [restored stages have new IDs](old-nodes-changed-a-restored-backup.md).

**Fix.** Between listing a stage and deleting it, the sweeper reads the cluster record, which must be of its own cluster and incarnation.

**Cost.** One GET for each dropped view or index.

**Tests.** `SweeperTest` in `derived`, and `ClusterRecordTest.aStoreIsConfirmedOnlyWhileItHoldsThisCluster`.
