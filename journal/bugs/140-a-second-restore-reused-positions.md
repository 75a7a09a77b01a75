# Restoring a backup twice gave one position to two rows

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Both restored clusters started at epoch 20001. The second honoured the first one's tokens and cuts with other rows, and `since` skipped rows.

**Cause.** A restore went on from the backup's epoch ceiling, always by the same step. The cluster that had been backed up did so too when it restored itself.

**Fix.** The histories share no store, so only a clock can tell them apart. When a cluster first starts from a planted record, its epochs and its incarnation
go above the seconds since 2026, and above the backup's ceiling plus the backup's age in seconds. The second term is for the backup of a cluster that
was itself restored, whose ceiling is ahead of the clock. The clock is read at that start and not by `restore`, since two copies can be planted in one second and
started one after the other.

**What is left.** This rests on the leader's clock, and on no cluster issuing more than an epoch a second for long. A cluster that also restores itself from the store
jumps 20,000 epochs and [a random number](two-clusters-from-one-plain-copy-share-positions.md), or 6 to 42 hours, ahead of the clock. Within that time a restored backup starts below that cluster's last tokens, and could reach
their epochs only by coincidence. Cuts are safe even then, since their schema versions follow the clock and never leap. Writes' tokens and bare positions are not.

**Why that is not fixed.** Two such clusters share nothing but the backup and the clock. Each must hold 20,000 epochs in reserve to fail over without the store, and after a loss of its disks
must go on above them, as often as that happens. An epoch has 31 bits, and the clock takes one a second. So whatever a cluster leaps to, the clock gives to a later start. These were worked through:

| Idea | Why not |
|---|---|
| The clock uses only every other block of epochs, and leaps land between | Two clusters that have both leapt still meet, and the epochs last half as long |
| Issue epochs only up to the clock, with no reserve | Then every ordinary restore rests on clocks, and a clock that stands still stops failovers |
| A random start | It is below the earlier cluster's half the time, and meets its range by chance too |
| The cluster's ID in each token | Released clients parse and merge tokens, and a position in a row would still be shared |

**Cost.** Positions in a cluster that came from a backup are above 2^53, so a reader that parses JSON numbers as doubles rounds them. Tokens are text, and are not affected.

**Test.** `FirstEpochsTest.aBackupStartsAboveTheEpochsAndSchemasOfItsEarlierRestoresAndOfItsOwnCluster`, and `RestoreSimulationTest.backupsAndMissingObjectsLoseNoRowAndReuseNoName`.

**Expected to fail**, for what is left: `RestoredNumbersTest.expectedFailureOfTheEpochsOfARestoreThatMeetsAnEarlierOnesLeap`.
