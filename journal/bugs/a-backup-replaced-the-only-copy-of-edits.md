# A backup replaced the only copy of some edits

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** The store went back to an old copy, and a table then got as many new edits as it had lost. The nightly backup replaced the one that alone had the lost rows.

**Cause.** `TableImages` compared counts of edits, and a restore gives lost numbers out again. `Backups` did the same with older DELETEs and with ERASEs.

**Fix.** The store must have the earlier backup's last edit under the same ID. Each older DELETE must have the same version and boundary. The last DELETE or ERASE must be shared by the two histories, as a token's would.

Three leads of the same report are closed too. A pending edit's files are copied as data files, and no longer through the heap. A backup is judged before it takes an address over, so one that is refused ends no other.
A backup has no notes under `copies/`, so a restore now notes each unfinished statement in every other table. That also serves backups of 0.6.0.

**Cost.** A backup to an address that holds one chooses its versions twice.

**Test.** In `BackupsTest`: `aStoreWithAsManyOtherEditsDoesNotReplaceTheEarlierBackup`, `aStoreWhoseEraseIsOfAnotherHistoryDoesNotReplaceTheEarlierBackup`, `aRefusedBackupEndsNoOtherAtItsAddress` and `aRestoreNotesThatAnUnfinishedTableMayHaveCopiedAnyOther`. No test measures the heap.
