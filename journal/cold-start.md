# After most voters restart, the controller proves its log before it decides

**Problem.** The [gate](voters-and-old-disks.md) makes one old disk safe by asking the other voters. If most disks are old, they agree with each other. The controller then
recovered partitions on nodes that no longer had the rows, and the nodes that had them discarded them. It also served keys that had been revoked. `StaleVotersTest` kept this as an expected failure.

Two earlier patches tried to notice the case: a leader that had not just heard its predecessor asked the nodes for a later state (`mayBeStale`, `followsOn`), and the record was rewritten after every move (`lacksMoves`).
Both went on when nobody answered. Old voters that had made as many changes as they had lost could then no longer be told from current ones.

**Options.**

| Option | Tried | Result |
|---|---|---|
| Notice more cases | Twice before | Each pass left a case in which silence was taken for agreement |
| Let data nodes refuse an older line of states | Only reasoned about | Too late: the old line has by then acknowledged other rows at the same positions |
| Write every change to the store first | Only reasoned about | Failover would need the store |
| Wait for the store and for every node that may have replicas | Built | Four rules, below. It reuses the path that a majority of empty disks already took |

**The rules.**

1. A restarted voter's disk counts as lost until it has caught up with a current log. Without a majority of current disks the leader is in doubt.
2. The record lists a node before it gets replicas, with spares listed ahead.
3. A leader in doubt hears every listed node that is not declared gone, and takes the newest placement.
4. A registration names each log's last epoch. A log that the placement does not explain blocks the leap.

**The price.** After most voters restart, the cluster needs the store and every listed node. `trust-disks` is the way out for an operator who knows that no disk went back.
`declare-gone` could not serve as that word, since it names a node and not the store, and it gives up a disk for no reason.

**What we got wrong, or nearly.**

- A voter that had opened its gate looked current to the next one that asked, although it was in doubt itself. So its status must say "not proved". A new field would need level 7, which a starting voter cannot know.
  `blank` together with an incarnation never occurred before and is ignored by earlier builds, so it carries that meaning. Widening `joining` would have made a follower with a still empty log set its folder aside.
- The doubt travelled only in votes. A paused leader that outlived the rollback of both followers needed no vote. Acknowledgments now carry the doubt, and a leader that is not in doubt does not count those.
  The first draft compared with the request's commit index. Ratis resends the same request after a failure, so a follower would have been refused for ever. It now compares with the leader's own progress.
- With one of three voters declared gone, the restart of a second counted as a lost majority, and needed the store. `RestoredVotersTest` caught it. A current log that has a voter as gone also has all that this voter helped to commit.
- "The record lists it" is not enough for rule 2. An earlier write that drops the node can still be on its way. A node counts as listed only once the record has a version since which every state has wanted it.
- The leap used to define every table in the catalog. On every cold start that would cost a request for each table, and one damaged pointer would stop the cluster. It now touches only tables whose definition differs from the state's.
- The leap used to keep a pending edit pending. If that was a revocation which the lost changes had finished, the key worked again for a moment. The leap now applies it.
- The survey used to fetch the whole placement from every node. Registrations already name its version, so a cold start on current disks fetches none.

**The size of the leap.** Epochs go on above the record's ceiling. With 20,000 epochs of headroom, 105 cold starts took positions past 2^53. With 2,000 it takes about 1,050, and a partition can still fail over 1,000 times in one outage.
Going on from the highest epoch that the survey has heard would skip almost nothing. We left that out: it is wrong as soon as a node is declared gone or a late message from the lost line arrives, and the ceiling needs no such argument.

**Evidence.** `ColdStartSimulation` catches all eight of its planted bugs, by seed 136 at the latest. At first three of them survived 300 seeds, since a wrong placement loses a row only if that row is not yet durable.
The simulation now also checks that a leap keeps two of each partition's active replicas, and that the record lists the state's spares.

On six real nodes, we moved all replicas off the voters, revoked a key, wrote 1,000 rows in an outage, and put the voters' old folders back. They waited for the store and then for the three other nodes, and then served all 1,000 rows and refused the key.
Three nodes went from release 0.5.0 to this build, back, and forward again, one at a time and during an outage, with no wait and no leap.
`down` and then `up` on four shared cores took 11.6, 10.2 and 12.4 s on 0.5.0, and 11.1, 10.4 and 13.2 s on this build, in alternation. A token, a cut and a producer's retry stayed valid each time.

**Testers' scripts.** Four of them restart all nodes in an outage and expect service at once. Copies of three now first demand that every node names `trust-disks`, give it, and go on unchanged.

**What is left.**

- Level 6 has no room for the logs' epochs or the listed spares. There, rule 4 is only approximated, and a leader that is elected in an outage uses no spares until the store is back.
- While the earlier release leads, it neither lists nodes ahead nor knows `trust-disks`.
- A wrong `trust-disks` has the old risks. The controller still stops once a node or the store shows a later version.
- If the voters' logs are older than every node's saved placement can explain, the rows are kept, but only a current voter's disk brings them back into service.
