# Voters with their own names for the store cannot be upgraded during an outage (open)

**Found by** an independent tester (a model), on the fixes of identity, store and backup.

**How it showed.** Each voter had its own `store.url` for one store. All stopped on 0.3.0, and started on 0.4.0 while the store was down. None joined until it was back.

**Cause.** A kept proof holds while most voters have the node's own name for the store, or the one that they had at the proof. Release 0.3.0 did not keep those names, and a new proof needs the store.

**Not fixed.** Nothing was tried. Without the store, such a node cannot tell another name from another store, so trusting the names would let in a node that an upgrade has left on an old copy.

**Expected to fail:** `IdentityTest.expectedFailureOfAnUpgradeInAnOutageWhereNodesKnowOneStoreByDifferentNames`.
