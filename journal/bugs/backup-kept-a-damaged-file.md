# `backup` took a damaged file, and kept it after the store was mended

**Found by** an independent tester (a model), on the operator's tools and the store.

**How it showed.** A data file was cut short in the store during one backup. That backup and every later one succeeded, and restored to a table that could not be read.

**Cause.** A backup's checksums were of whatever it had fetched, and a file that matched its checksum was never fetched again.

**Fix.** Each file is checked against the size and checksums that its writer gave it, both when fetched and when kept. Those of a data file cover
every byte. A kept file that fails is fetched again. A fetched one fails the backup, and the earlier one stays. The first fix compared only sizes,
which let a flipped bit through.

**Cost.** `backup` reads each file in its folder once more. One table's damaged file fails the whole backup, as a missing one does.

**Test.** `BackupsTest.aFileThatIsCutShortFailsTheBackupAndIsFetchedAgainOnceItIsWhole`, `aFileWithAFlippedBitFailsTheBackup`,
`aDamagedFileThatAnEarlierReleaseCopiedIsFetchedAgain` and `everyByteOfADataFileIsChecked`.
