# An old copy that lacked an ERASE killed its table, and the backup too

**Found by** an independent tester (a model), on the operator's procedures. It broke [two](old-restore-brought-back-deleted-rows.md) [fixes](old-store-copy-brought-back-erased-rows.md) together.

**How it showed.** The store went back to a copy from before an ERASE, and the nodes ran on it and rightly stopped the table. Then:

1. The nightly `backup` replaced the good backup by one whose table could never be read.
2. Emptying the nodes' folders, which is the manual's way to go on, left the same dead table.
3. A wait for `erased` said `reached`, though the store had the rows.

**Cause.** The running controller wrote its definitions over the copy's record. So the record said that the rows were removed, beside files that had them, and the ERASE's condition was long deleted. `backup` and the wait looked only at the definition. The committer's check had no end, not even at a restore.

**Fix.** `backup` also compares the earlier backup with the table's stored version, and the wait reads that version. A restore takes the table's ERASEs back to that version, and forks the history there, so the ERASE's token is lost. It keeps later columns, names and DELETEs.

| Option for the restore | Verdict |
|---|---|
| Drop the check in a new incarnation | The rows come back while their token holds |
| Erase again, by the footprint | It is a range, so that would take other rows |
| Take the stored version's whole definition | Undoes DELETEs without need, and its names can clash with other tables' |
| **Take back only what the files cannot serve** | Chosen. The erased rows do come back, as they would have had no node run on the copy |

**The same elsewhere.** The copy can also lack the object of a later DELETE or pending ERASE. Nodes that run on it put that back. If none has, the restore undoes the statement.

**Cost.** A wait for `erased` reads the pointer and the root, for up to 2 s. It does without them in an outage.

**Missed at first.** A token's progress still listed `erased` as reached on such a copy. It now takes the same look at the store before it says so.

**Tests.** `OldStoreTest.aRestoreGoesOnFromFilesThatLackAnEraseAndCallsItsTokenLost`, `BackupsTest.aStoreWhoseRecordAloneHasAnEraseOfTheEarlierBackupDoesNotReplaceIt` and `DeletedPositionsTest.aRestoreGivesUpOnlyADeleteThatAnOldCopyKnowsNothingOf`.
