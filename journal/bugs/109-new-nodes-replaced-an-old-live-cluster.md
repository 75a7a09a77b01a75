# Empty nodes of a new release replaced a live cluster of an earlier one

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Three empty nodes were started on other addresses, on the bucket of a healthy 0.2.0 cluster. They served after 20 s, without rows that
the live cluster had acknowledged.

**Cause.** The old record names no voters, which was taken for "nothing to object to", and an old leader erases no claim. So both guards were off.

**Fix.** A restore needs [proof that the recorded voters are gone](108-a-copy-replaced-a-live-cluster.md), and a record that says nothing gives none.
Only a backup's record, which is marked as planted, has no voters to outlive. The waiting nodes write nothing into the old record.

**Cost.** Restoring from the store of an earlier release needs `discard-logs`. An upgrade that keeps its disks does not.

**Tests.** `ClusterRecordTest.emptyNodesDoNotReplaceAClusterOfAnEarlierReleaseUnasked`. `ReleasedDataTest` now gives the operator's word where it opens a store without disks.
