# An election made a backup's restore wait for an operator

**Found by** an independent tester (a model), on the fix for [elections during a restore](each-election-starts-a-restore-again.md).

**How it showed.** With the voters on three machines, the leader was paused once for 2.5 s while it waited for old leases. The restore then waited for `discard-logs`. Nothing was lost.

**Cause.** Once its incarnation is raised, the record is no longer a backup's, and on several machines it has no places. The next leader wanted proof that this cluster had stopped, although it never started.

**Fix.** The writer's promise never to start it counts as the proof. The writer had a proof, or an operator's word, for all earlier incarnations. Nodes are still asked for their logs, and leases waited out.

**Still open.** If the writer dies in that wait, or has begun to move pointers, there is no promise, and the restore needs `discard-logs`. The record alone does not show whether a cluster serves from it.

**Test.** In `FoundingTest`, `aBackupsRestoreOnSeveralMachinesGoesOnAfterAnElection` and `expectedFailureOfABackupsRestoreOnSeveralMachinesWhoseLeaderDies`.
