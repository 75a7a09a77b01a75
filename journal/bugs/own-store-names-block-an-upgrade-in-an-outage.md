# Voters with their own names for the store could not be upgraded during an outage

**Found by** an independent tester (a model), on the fixes of identity, store and backup.

**How it showed.** Each voter had its own `store.url` for one store. All stopped on 0.3.0, and started on 0.4.0 while the store was down. None joined until it was back.

**Cause.** A kept proof holds while most voters have the node's own name for the store, or the one that they had at the proof. Release 0.3.0 did not keep those names, and a new proof needs the store.

**Fix.** Without the store, such a node cannot tell another name from another store, so it cannot just trust the names. It joins [in doubt](a-node-stayed-on-the-old-copy.md): it serves, and commits nothing
until it has its proof. Its folder stays as 0.3.0 left it until then, so it can restart again in the same outage.

**Cost.** After that outage, commits wait for the proof's few requests.

**Test.** `IdentityTest.nodesThatKnowOneStoreByDifferentNamesAreUpgradedInAnOutageAndCommitOnceItIsProved`.
