# The `restore` of 0.4.0 brought back deleted rows

**Found by** an independent tester (a model), on the operator's procedures.

**How it showed.** A backup host that had not been upgraded restored a new backup and exited 0. Deleted rows were back, and a table with a primary key showed every version.

**Cause.** Level 5 added fields to the backup but left its format at 2, relying on the level inside it. Release 0.4.0 knows no levels. It skipped the fields that it did not know, and wrote each definition again without them.

**Fix.** Every backup lists a file whose name 0.4.0 refuses. The first fix was a new format number, which [shut out too much](the-preview-refuses-new-backups.md).

**The same loss elsewhere.** `backup` kept the earlier backup only if the store lacked rows. An old copy of the store that lacked just a DELETE or an ERASE replaced the last record of it. That is refused too.

**Tests.** `BackupsTest.aBackupSuitsEveryBuildOfLevel5AndHasAFileThatRelease040Refuses` and `aStoreThatLacksADeleteOrAnEraseOfTheEarlierBackupDoesNotReplaceIt`.
`ReleasedBackupTest` and `ReleasedCorrectionsTest` open a backup and a cluster that the first build of level 5 made, with keys, DELETEs and a pending ERASE.
