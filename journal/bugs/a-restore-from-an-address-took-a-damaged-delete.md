# A restore from an address took a damaged DELETE

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** One bit of a DELETE's positions changed in a backup at an `s3://` address. Later backups kept the damage, the restore succeeded, and reads of the table then failed.

**Cause.** Such a backup's index lists sizes, and `BackupBucket` compared only those, for every kind of object.

**Fix.** Every object but a data file is read and checked against the checksum that its writer gave it. A backup copies a damaged one again. A restore checks its copies before it writes any pointer. The index is unchanged, so this holds for earlier backups too.

**Cost.** One more GET for each such object, in every backup and restore. It was not timed.

**Test.** `BackupsTest.aDamagedObjectAtAnAddressFailsARestoreAndIsCopiedAgain`.
