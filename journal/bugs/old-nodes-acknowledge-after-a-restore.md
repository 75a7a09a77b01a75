# Old nodes acknowledged rows after a backup was restored into their bucket

**Found by** an independent tester (a model), on the store and the controller.

**How it showed.** Nodes were paused while their bucket was emptied and restored. After the new cluster had started, they acknowledged `replicated` writes for about 20 s, until their next seal.
None could become durable. Two of three still answered reads from the old history a minute later.

**Cause.** The old controller found another cluster's record within seconds, but took it for an outage and went on renewing leases. Nodes learned of the later incarnation only when they tried to commit.

**Fix.** A leader that finds another cluster's record stops, as one does that finds a later incarnation. Such a record renews no lease either. The new cluster's first start already waits out a look at the record and
a lease, so the old nodes have stopped before it serves. An outage does not end the stop, and the cluster's own record does.

An emptied bucket, or a damaged record, still counts as an outage: neither says that the cluster has a successor. A leader that cannot reach the store cannot be stopped, as with any restore.

**A second fix.** A reviewer (a model) saw that the stop lasted one term, so a leader that was elected while the store was down served again. The stop for a later incarnation had the same gap.
Both findings now go into the controller's log, and only a leader that reads its own record, or starts an incarnation, takes them out. One that dies before that commit leaves its successor as if nobody had looked.
The first attempt also logged it after a majority of disks was lost. That would have ended the voters' doubt of their log; such a leader serves nothing anyway.

**Cost.** A leader that alone is routed to another cluster's bucket decides nothing [until it has given way](one-node-on-a-wrong-store-stopped-the-others.md). If the store goes down just then, the next one waits for it. The ledger has one more field.

**Test.** `ClusterRecordTest.nodesLoseTheirLeasesOnAnotherClustersStoreUntilTheirOwnIsBack`. With the tester's script, the old nodes now refuse every read and write.
`ReplacedTest`, and the two tests of `WrongStoreTest` for a leader that is elected in an outage, show the second fix.
