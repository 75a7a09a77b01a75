# An election made a backup's restore wait for an operator

**Found by** an independent tester (a model), on the fix for [elections during a restore](each-election-starts-a-restore-again.md).

**How it showed.** With the voters on three machines, the leader was paused once for 2.5 s while it waited for old leases. The restore then waited for `discard-logs`. Nothing was lost.

**Cause.** Once its incarnation is raised, the record is no longer a backup's, and on several machines it has no places. The next leader wanted proof that this cluster had stopped, although it never started.

**Fix.** The writer's promise never to start it counts as the proof. The writer had a proof, or an operator's word, for all earlier incarnations. Nodes are still asked for their logs, and leases waited out.

**A second fix.** A writer that died in that wait, or had begun to move pointers, gave no promise. Now it announces the incarnation to the voters first. If a later leader of theirs has an empty log and finds that very incarnation, no other cluster can be serving it. It still claims the record, and waits out the leases in full.

A mark in the record, "not started yet", was rejected. It must be cleared before the cluster serves, and a leader that died between clearing it and committing, as while it waits for three ingest nodes, would leave the same wait.

**Cost.** Two calls at feature level 6. If all voters restart in that wait, nobody remembers, and an operator must decide.

**Test.** In `ClusterBootstrapTest`, `aBackupsRestoreOnSeveralMachinesGoesOnAfterAnElection`, `aBackupsRestoreOnSeveralMachinesOutlivesItsLeader` and `aFirstStartOnSeveralMachinesOutlivesALeaderThatWasAboutToServe`.
