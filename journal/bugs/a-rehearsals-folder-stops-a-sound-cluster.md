# One voter on a rehearsal's folder stops a sound cluster in an outage

**Found by** an independent tester (a model), on [the second fix for disks from before a restore](old-voters-revived-an-incarnation.md), which caused it. **It is open.**

**How it showed.** A voter was started with the real settings on a rehearsal's folder, which had a later incarnation. The cluster served on. Then the store went down and the leader was paused for 4 s.
The other two refused writes and queries until the store was back, even after that voter was emptied.

**Cause.** A leader that has not read the record in its own term takes any voter's later incarnation for a restore.

**Fix.** None was tried. The controller's log could keep the incarnations that the store has refuted. The fix that caused it stays, since the bug before it lost rows and this one does not.

**Test.** `VoterDiskTest.expectedFailureOfARehearsalsFolderThatIsStartedWithTheRealSettingsInAnOutage`.
