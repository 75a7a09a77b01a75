# A restore failed on three small mishaps

**Found by** testers (models). One saw the first, and the others came from reading the code. Each was then shown by a test.

| How it showed | Cause | Fix |
|---|---|---|
| "The store did not take cluster/record.json", after all files were uploaded | The record's PUT was the controller's single attempt, without the controller's loop around it | It repeats the same bytes for a minute, so a late PUT counts as its own |
| "The backup's file is missing or damaged" | A `backup` to the same folder deleted replaced files, since only backups took the lock | A restore takes it too, shared and read-only, so restores can run side by side and from a read-only disk |
| The rerun of a restore that was killed after its last step said that the store is in use | It took its own record for a cluster's | It succeeds without writing if the store's origin is this backup and no cluster has taken the record up |

**Cost.** A backup to a folder fails while a restore reads it, and the other way round.

**Tests.** In `BackupsTest`: `aRestoreOutlastsADroppedPutOfTheRecord`, `noBackupReplacesTheFilesThatARestoreIsReading` and `aRestoreThatHasFinishedCanBeRunAgainUntilAClusterStarts`.
