# After going back to an older backup, lost tokens never got `POSITION_LOST`

**Found by** an independent tester (a model), on backup and restore. 0.3.0 has it too.

**How it showed.** Backup A was restored, that cluster was backed up as B, B was restored, and then A again. Tokens of B's cluster got `UNAVAILABLE` or `TIMEOUT` on a healthy cluster. No rows were wrong.

**Cause.** B's epochs are five and a half hours ahead of the clock, and a leader takes a position of a later epoch for a sign that it has been replaced.

**Fix.** A leader that is shown an epoch beyond its state's asks the controller. If that has not issued the epoch either, the position is lost.
Versions, incarnations and schema versions no longer follow the epochs, but the clock, so they rise from one restore to the next in any order, and Java clients take the new routes.

**Cost.** One call to the controller for a token that a leader hears of before it hears that it has been replaced.

**Tests.** `LeaderWaitsTest.anEpochIsLostOnlyIfTheControllerHasNotIssuedItEither` and `RestoredNumbersTest.anOlderBackupStartsAboveTheVersionsOfARestoredClustersBackup`.
