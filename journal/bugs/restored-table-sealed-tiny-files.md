# A restored table sealed tiny files for good

**Found by** an independent tester (a model), on backup and restore. Two fixes met to cause it, and no release had it.

**How it showed.** A backlog of 12 million rows made 50 files in 21 s in a restored table, and one file in 3 s in a new one.

**Cause.** A restore skips over 1,000 field IDs, and a seal's limit on cells took the last ID for the table's width. So did the backlog's copies and the manifests' cache.

**Fix.** All three count the fields that the table's schemas really have.

**Cost.** None known.

**Test.** `FirstEpochsTest.aBackupStartsAboveTheEpochsAndSchemasOfItsEarlierRestoresAndOfItsOwnCluster` checks the count after a restore. No test checks that its three users take it.
