# After going back to an older backup, lost tokens never get `POSITION_LOST`

**Found by** an independent tester (a model), on backup and restore. 0.3.0 has it too.

**How it showed.** Backup A was restored, that cluster was backed up as B, B was restored, and then A again. Tokens of B's cluster got `UNAVAILABLE` or `TIMEOUT` on a healthy cluster. No rows were wrong.

**Cause.** B's epochs are five and a half hours ahead of the clock, and a leader takes a position of a later epoch for a sign that it has been replaced.

**Not fixed.** No fix was tried, for lack of time. The leader would have to ask the controller whether such an epoch was ever issued.

**Test.** `RestoredNumbersTest.expectedFailureOfTheEpochsOfAnOlderBackupAfterThatOfARestoredCluster` shows the numbering, not the answers.
