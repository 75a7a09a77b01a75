# The first node to see an outage lost its partitions, and they lost their `durable` figures

**Found by** an independent tester (a model), who stopped the store under a trickle of writes.

**How it showed.** After 20 s a healthy node was `leaving`. Its partitions' `durable` watermarks were then `null` until the store was back.

**Cause.** A node that had not reached the store for 20 s was relieved unless over a third said the same. That took the others' silence for proof that they had the store, but an idle node never tries it.
No writes are needed at all: the controller's leader reads the record every 1.8 s, and so is always first. And a new leader gave no `durable` figure until it had read the catalog.

**First fix.** While the store is down for it, a node asks three others every 5 s to read the record, and calls itself impaired only if one could in two looks in a row.
One look is too few, since at an outage's end another node may get through first. A longer wait than 20 s was rejected, because an idle node may not notice for any length of time.

**Second fix.** No `durable` figure is given out before a majority of the replicas has fsynced it, so a recovery finds it. That alone is no proof, since `durable` must not fall even when every disk goes back.

| Proof for a new leader in an outage | Outcome |
|---|---|
| The replicas' mark alone | Falls after two old disks |
| The mark, if its recovery had a quorum of replicas that count | The next recovery after two old disks has such a quorum too, so this only delays the fall |
| The mark and a boundary that this process has read from the catalog, while at most one node has restarted, joined or gone since that read | Built, as `DurableBaseline`. A disk goes back only in a restart, and a majority survives one |

**Cost.** After any node's restart, each node reads the pointer of each table of which it has a replica, at most every 5 s. After a second node's restart in one outage, or on the restarted node itself, new leaders give `null` as before.

**Tests.** Both of `StoreOutageTest` fail without their fix. `CutFromStoreTest` guards the other side, and `DurableBaselineTest` the bound.
