# One voter on a rehearsal's folder stops a sound cluster in an outage

**Found by** an independent tester (a model), on [the second fix for disks from before a restore](old-voters-revived-an-incarnation.md), which caused it.

**How it showed.** A voter was started with the real settings on a rehearsal's folder, which had a later incarnation. The cluster served on. Then the store went down and the leader was paused for 4 s.
The other two refused writes and queries until the store was back, even after that voter was emptied.

**Cause.** A leader that has not read the record in its own term takes any voter's later incarnation for a restore.

**Fix.** That voter knows better than the leader. Its folder names another address of the store, so it must read the real record before it votes, and there it finds an earlier incarnation than its own. The leader now asks it, at feature level 6.

| Also considered | Why not |
|---|---|
| Keep refuted incarnations in the controller's log | A sound leader never asks the other voters, so it would not learn of them |
| Let a process that has once read its own record ignore all voters | It would serve on after a long pause in which a real restore happened |

**What cannot be told.** A rehearsal on a copy at the store's own address, whose voter first starts in the outage, leaves exactly what a real restore leaves. Stopping is right then. The old expected failure played that scene, and not the tester's.

**Cost.** One more call, only while another voter has a later incarnation.

**Test.** `RestoredVotersTest.aRehearsalsFolderWithTheRealSettingsStopsNobodyInAnOutage`. What cannot be told is `expectedFailureAVoterFromARehearsalAtTheStoresAddressStopsASoundClusterInAnOutage`.
Until the store answers, its nodes see exactly what those of `disksFromBeforeARestoreStopForGoodOnceTheLaterVoterStarts` see, which must stop. So no rule can let them serve.
