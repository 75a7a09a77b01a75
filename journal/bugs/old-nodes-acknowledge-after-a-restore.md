# Old nodes acknowledge rows after a backup is restored into their bucket

**Found by** an independent tester (a model), on the store and the controller. It is still open.

**How it showed.** Nodes were paused while their bucket was emptied and restored. Afterwards they acknowledged `replicated` writes for about 20 s, until their next seal.
None could become durable. Two of three still answered reads from the old history a minute later.

**Cause.** The old controller finds another cluster's record within seconds, but goes on renewing leases. Nodes learn of the later incarnation only when they try to commit.

**Fix.** None was tried. Ending the leases would narrow the gap, but [not close it](old-nodes-changed-a-restored-backup.md). Stop the old nodes before a restore.

**Test.** `IdentityTest.expectedFailureOfNodesThatKeepTheirLeasesOnAnotherClustersStore` shows the leases, not the writes.
