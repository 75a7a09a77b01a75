# Restoring a backup twice gave one position to two rows

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Both restored clusters started at epoch 20001. The second honoured the first one's tokens and cuts with other rows, and `since` skipped rows.

**Cause.** A restore went on from the backup's epoch ceiling, always by the same step. The cluster that had been backed up did so too when it restored itself.

**Fix.** The histories share no store, so only a clock can tell them apart. When a cluster first starts from a planted record, its epochs and its incarnation
go above the seconds since 2026, and above the backup's ceiling plus the backup's age in seconds. The second term is for the backup of a cluster that
was itself restored, whose ceiling is ahead of the clock. The clock is read at that start and not by `restore`, since two copies can be planted in one second and
started one after the other.

**What is left.** This rests on the leader's clock, and on no cluster issuing more than an epoch a second for long. A cluster that also restores itself from the store
jumps 20,000 epochs, or five and a half hours, ahead of the clock. Within that time a restored backup starts below that cluster's last tokens, and could reach
their epochs only by coincidence.

**Cost.** Positions in a cluster that came from a backup are above 2^53, so a reader that parses JSON numbers as doubles rounds them. Tokens are text, and are not affected.

**Test.** `IdentityTest.aBackupStartsAboveTheEpochsAndSchemasOfItsEarlierRestoresAndOfItsOwnCluster`, and `RestoreSimulationTest.backupsAndMissingObjectsLoseNoRowAndReuseNoName`.

**Expected to fail**, for what is left: `RestoredNumbersTest.expectedFailureOfTheEpochsOfARestoreThatMeetsAnEarlierOnesLeap`.
