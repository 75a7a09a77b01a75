# One node on a wrong store stopped the others

**Found by** an independent tester (a model), on fresh fixes of the core.

**How it showed.** Three nodes had a gateway each, and one gateway was pointed at an empty store, or at another cluster's. If that node led the controller, all DDL failed, and with another cluster's
store nothing failed over. If it committed a table, all writes to that were refused. Both lasted until the gateway was mended. No row was lost.

**Cause.** A node handed its work over only if its store did not answer. One that answered wrongly was taken at its word, and [a leader had just been made to stop](old-nodes-acknowledge-after-a-restore.md) on it.

**Fix.** A node whose background work keeps failing reads the cluster record. If that is missing or another's, the node counts as having lost the store, and the others take its leaderships and committing.

As the controller's leader it gives way only to a voter that has just read the right record. Giving way to any was rejected: a new leader grants leases before its first look at the record,
so after a real restore in place the old nodes would have gone on serving by turns.

**Cost.** One GET every 5 s on a node with failing work. With the tester's script, in each of its three forms, `durable` writes passed again within 50 s.

**Test.** `WrongStoreTest` in `control`.
