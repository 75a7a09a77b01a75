# `backup` took a damaged file, and kept it after the store was mended

**Found by** an independent tester (a model), on the operator's tools and the store.

**How it showed.** A data file was cut short in the store during one backup. That backup and every later one succeeded, and restored to a table that could not be read.

**Cause.** A backup's checksums were of whatever it had fetched, and a file that matched its checksum was never fetched again.

**Fix.** Data files, manifests and state files must have the sizes that the table's version has for them, both when fetched and when kept. Otherwise the backup fails, and the earlier one stays.

**What is left.** The catalog has no checksum of a whole data file, so one whose bytes are wrong at the right size is still taken.

**Cost.** None.

**Test.** `BackupsTest.aFileThatIsCutShortFailsTheBackupAndIsFetchedAgainOnceItIsWhole`.
