# A backup of an old copy of the store replaced a good one

**Found by** an independent tester (a model), on the fixes for a store that goes back.

**How it showed.** The store went back to an old copy, and the usual job ran `backup` on its usual folder. It succeeded, and deleted the only copy of 40 of 50 durable rows.

**Cause.** The earlier backup was compared with the store only by the cluster's ID, which an old copy has too.

**Fix.** Before it fetches anything, `backup` compares each table with the earlier backup. It fails if the end of one of its partitions has not survived, or if the table is gone without having been purged.
Comparing version numbers was rejected, since a copy that lacks only a merge has lost nothing. The first fix counted records, which a cluster
that was restored from the old copy soon makes up with its own.

**Cost.** One more GET for each table, and its state files if an epoch has changed. After a deliberate restore from an old copy, backups need another folder.

**Tests.** `BackupsTest.aStoreThatLacksRowsOfTheEarlierBackupDoesNotReplaceIt` and `aTableLeavesTheBackupOnlyIfItHasBeenPurged`, and `TableImagesTest.laterRecordsDoNotMakeUpForThoseOfABackupThatAnOldCopyLacked`.
