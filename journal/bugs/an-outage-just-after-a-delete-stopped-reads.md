# An outage just after a DELETE or ERASE stopped reads or writes

**Found by** the developers of an earlier release, who left expected failures for it, and again by a review (a model).

**How it showed.** If the store went down just as a DELETE or ERASE came in force, a node that had not fetched its object refused reads of the table until the outage ended.
If all nodes restarted while an outage left an ERASE undecided, a table with a version column refused every batch, and not only those with the erased keys.

**Cause.** A change came in force while its object was only in the store, and nodes fetched it only from there. A hold's keys were only in memory.

**Fix.** All of it is from feature level 8.

- A statement puts its object on its own disk and on one other node's before it makes its change. That covers DELETEs, ERASEs and the positions of edits.
- A node that cannot get an object from the store asks the others by key, and checks the checksum (`PeerCopies`).
- Ingest nodes save a hold's keys in `holds/` (`SavedHolds`).

`erased` must cover these early copies, also one whose message comes late. So no timer decides about a copy that can have values. A node keeps an unnamed condition only while its schema version
is above the table's, and saves keys only while its definition is no later than the hold's revision. An ERASE passes both before its scrub. Objects of edits have only positions. They are kept for a minute, and a scrub takes them too.

**What stays open.**

- If an outage begins inside the last edit of retention or of an ERASE, batches with an expired row or an erased key are refused until it ends (`WaiversTest`). No copy helps there: only the store knows whether its record has the edit.
- If three other nodes all refuse the copy, or there are none, the statement goes on with fewer copies. Refusing it would stop DELETE on a single node.
- A conversion of a condition from level 5 makes no early copy. A restart drops the early copy of an edit that the node has not heard of yet.

**Cost.** A statement whose positions are too large to be inline waits for a synced write on two nodes, and one more round trip for each MiB. That was not measured. There are two new messages and one new folder.
The condition of an ERASE that failed stays on two disks until the table's next schema version, as it does in the store.

**Test.** `DeletedPositionsTest.readsGoOnInAnOutageThatBeganBeforeTheDeleteCameInForceThoughItsNodeIsLost` and the three tests after it, and
`EraseHoldsTest.anUndecidedEraseStopsOnlyItsOwnKeysOnceAllNodesHaveRestartedAtOnce`. The first and the last replace expected failures.
