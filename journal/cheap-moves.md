# A move that reads do not wait for

**Problem.** On 300 nodes 83% of the lookups over 250 ms began within a second of a round of moves. In the surge on 15 nodes, calls for cuts rose from 70 to 1,500 a second after the ring grew.
Every read of a table needs every partition's position, so it waits for the slowest of the partitions that are moving. A write waits only for its own.

## What a move cost

Most moves change no leader. In one run of the surge, 1,881 of 2,615 epochs came with the copy of a replica. Such a *swap* was the dearest kind, since nothing was served until the controller had activated the new set.

| Step | Who waited | Full one-core nodes, median / 90th percentile |
|---|---|---|
| The node has the news, and its log has not. All parts heard it in turn, on one thread without priority | Everyone, at the move and again at the activation | 21 / 174 ms, and up to 17 s |
| The old leader stops answering at the news, finishes its writes, and is fenced. A fence that came too early was asked again at the next tick of 20 ms | Reads and writes | 4 / 696 ms |
| The new leader fences and appends its start record | Reads and writes | 7 / 64 ms |
| It probes its followers, and replicates that record | Reads and writes | 31 / 535 ms |
| A swap: the controller activates the set, and its news comes back | Reads and writes | **554 / 2,065 ms** |
| All of a change of leader; all of a swap | | 67 / 2,689 ms; 842 / 2,876 ms |

The times are from a build that logged each step for every fifth partition, on six nodes that were drained in turn. That run was meant to be calm. Its nodes were cold and never caught up with the load, so it shows a move under overload, and no latency of a read.

Five more costs were found by reading, and in the surge's counters:

| Cost | Seen as |
|---|---|
| A read whose token is of an earlier epoch took a cut of its own from every leader. When acks are seconds late, that is most lookups | 100 lookups a second times 15 leaders would be the 1,500 calls. Searches that leave their batches while [a handoff](../docs/internals/pieces.md) lasts add to them |
| The fence ended both followers' sessions with the old leader, so all its other partitions were probed again, and what was on its way was sent twice | Their writes stalled for 33 ms in the simulation below |
| Any new epoch hurried all rows of both nodes, twice, even in a swap. The old leader's first seal could still hold the partition, and then lost to the new leader's small one, with all that followed it | Lost seals rose from 0.15 to 3.7 a second, and files from 10 to 26. The seals' threads took only 0.23 of 12.6 cores |
| A hub took a leader that left a partition unproved for failed, and then spared its followers for 2 s | Changed with [the hubs](hubs-that-pull.md) |
| After a kill, followers vouch only until the next epoch is issued. Reads then waited for the dead leader's lease | 579 ms in the simulation |

## The changes, one after another

This is the log's simulation, with 5 to 7 ms each way, a write every 2 ms, and a controller that takes 300 ms to activate. Each figure is the longest wait in one move, in ms, as the mean of 20 moves. A read asks the leader that the controller names.
Writes take up to 8 ms between commits without a move.

| Commit | Change of leader: read | Its write | The old leader's other partitions | Swap: read | Its write | Kill: read |
|---|---|---|---|---|---|---|
| Before | 59 | 60 | 33 | 369 | 370 | 579 |
| "Keep giving positions through a planned move" | **20** | 47 | 35 | **0** | 360 | 579 |
| "Keep a former leader's other streams going through a move" | 20 | 47 | **8** | 0 | 360 | 579 |
| "Give positions while a failover waits for the old lease" | 20 | 47 | 8 | 0 | 360 | **75** |
| "Take writes while a swap of replicas awaits the controller" | 20 | 47 | 8 | 0 | **56** | 75 |

The 20 ms are one round trip, and the commit of the old leader's last write. The 75 leave out what followers vouch for before the new epoch. After a kill, writes still wait for the lease. [The log's page](../docs/internals/log.md#reads-during-a-change-of-leader) has the rules.

## On six real nodes

Three clusters ran side by side, each of six nodes with a core each and no warm-up. They took `halyard --scale 0.03`, with about 35 lookups and 8 reads of views a second. After 115 s they were calm for 25 s.
For 96 s a node was then drained every 16 s, and undrained 6 s later. Last, one zone of two nodes was killed, and started again after 13 s. The builds differed only in this entry's changes, and all logged the steps of moves.
**Each column is one run**, on loopback, where a round trip costs almost nothing. All 38,836 answers were right.

| p99 / slowest, in ms | Before | The loan, and tokens | All changes |
|---|---|---|---|
| Calm: write-to-answer | 17 / 105 | 19 / 132 | 18 / 94 |
| Moves: write-to-answer | 67 / 297 | 20 / 189 | **22 / 196** |
| Moves: view | 40 / 162 | 47 / 167 | **9 / 15** |
| Moves: raw aggregate | 95 / 485 | 66 / 132 | 47 / 84 |
| Moves: search | 412 / 549 | 100 / 291 | 100 / 346 |
| Moves: ack | 9 / 216 | 8 / 207 | 8 / **45** |
| 10 s from the kill: slowest view; write-to-answer; ack | 475; 461; 582 | 338; 655; 561 | **29**; 401; 590 |
| 28 s from the restart: the same | 1,982; 3,391; 322 | 4,456; 4,489; 3,064 | **8,978; 6,816; 4,522** |

| During the moves | Before | The loan, and tokens | All changes |
|---|---|---|---|
| No write is taken in a swap: median / 90th percentile, ms | 97 / 206 | 72 / 163 | 12 / 20 |
| The same in a change of leader | 10 / 13 | 8 / 16 | 9 / 28 |
| From the node's news to its log's, median ms | 2.0 | 1.8 | 0.1 |
| Hubs' questions to followers, a second | 7.1 | 0.1 | 0 |
| Sealed files a second, calm and moving; lost seals | 1.8, 3.8; 0.10 | 1.8, 3.6; 0.12 | 1.6, 1.9; 0.01 |
| Cores of the six JVMs, calm and moving | 1.93, 2.03 | Not valid, 1.92 | 1.91, 1.89 |

So a move on calm nodes never cost much CPU: a tenth of a core for these drains, most of it on virtual threads. Tokens of an earlier epoch are rare while acks are prompt, so this run says nothing of that change, and no run has it alone.

**The zone's return was worse with the changes, and why is not known.** The slow seconds came 8 to 20 s after the restart. In the last column no logged partition changed its epoch until the 28th, so no handover seems to have been waited for.
The returning nodes served clients with cold code, since warm-up was off, and views lagged by 3 to 6 s in all three runs. The late acks had been refused with a hint within 0.2 s, probably for that lag. It was not repeated with warm-up.

## Cuts on 126 full nodes

A surge of 12M rows a second ran on 126 machines with the loan, but before swaps took writes and the log heard news by itself. Reads then failed with partitions that "could not be reached in time". From its counters:

| Seen | Change, not yet measured |
|---|---|
| From the 40th second, 11,600 calls for cuts a second brought 5,000 for followers to vouch. A leader was late at 250 ms at most, so every round had its slowest eighth vouched for, on the logs' threads | A leader is late at three times the others' time, however long that is |
| In the first 20 s there were 63 batches a second, about 40 rounds of cuts and 133 repeated reads. A batch asked for a cut about its last eight nodes, however slow the others had been | It asks only once it has waited twice as long as for its latest answer. This has no test of its own |
| The thread that times cuts and their retries ran for 2% of the time, and waited for a core for 70% | It is one of the light threads |
| The thread that gave the log its news waited for 37 cores in all, while the controller made 20 changes a second | The log no longer needs it |

A committer that gave 115 seals no answer within 10 s had become a log node as the ring grew. It was full, and its commits took 4 s in place of 0.8. That was not changed.
Nor was `PlacementFile`, which encodes the whole placement at every change of replicas, and had about 9% of six nodes' samples at the run's end.

## Options that were not built

| Option | Why not |
|---|---|
| The old leader answers for its successor until that serves | Readers that have the news ask the successor, so every router would need both. The successor could not serve until the old leader had given way a second time, which costs writes another round trip |
| The old leader's refusal names its successor | A reader that lacks the news is no more than one message behind, and the successor could not have answered any sooner |
| A mirror proves an earlier epoch's token by that epoch's end | An operator's recovery can lower an end, so [no node goes by what it once saw](../docs/internals/architecture.md#a-query). Each pull would have to carry the ends. One call to one leader, for the few reads that need it, is cheaper |
| The old leader seals the partition up to its epoch's end, and the new one starts there | No seal would be lost to a planned move. But seals were 2% of the CPU, and the new leader would need a rule for when to stop waiting |

The loan's first form was renewed by a majority of the former replicas, so that it outlasted a slow activation. Once a swap served by both sets, the leader's own lease did the same, and that code went.

## Safety

`MoveSimulation` breaks moves off with cuts, lost news and further moves, under a reader that never rests. It passed 3,000 seeds, and the log's general simulation 1,000. The fault checker found no violation in 41,509 operations on four nodes, with drains, kills, restarts and pauses.
Five bugs that were planted for these changes are caught, each within 250 seeds, and a swap that commits by its new set alone is caught by the general simulation at seed 572.

Three planted bugs were **not** caught in 1,500 to 2,000 seeds. They let followers vouch before the activation, a loan outlast the request for it, and a failover give its position before the start record is on a majority.
That these rules are needed rests on reasoning. `PlannedMoveTest` has a scripted test for each, which fails without it.

An independent tester (a model) found no violation in 156 rounds of faults around drains, but planted three bugs that every test passed:

| Planted bug | What catches it now |
|---|---|
| A serving leader's readers get a lease that is 10 ms too long | The simulations. To allow for loans, their check had stopped asking for a proof of a position that other threads see. It asks again whenever the leader serves. The bug is in `sim/plant-bugs.py` |
| A leader that is no former replica serves before its set is active | A scripted test in `PlannedMoveTest` |
| Before the activation, the new replicas alone confirm a position | Likewise. A cut does not show it, since the leader then asks nobody. It takes a former replica that answers, but too late for a lease |

The last two are not in `sim/plant-bugs.py`, which runs only seeded simulations. The same tester's reading found [an idle swap that did not ask for its activation](bugs/an-idle-swap-did-not-ask-for-its-activation.md).

**Cost.** Two new messages, from feature level 8. Below it a planned move lends nothing, and only the successor's own session is spared.
If a successor fails before it serves, the next one waits up to 0.6 s for the loan, where it could have started at once. Rows of a moved partition that nobody waits for become durable up to 1.5 s later.

## What still stands in the way

- A change of leader needs one answer from the old leader, and that is often the robbed or full node. Its followers no longer vouch once they have the news. They could, for the epoch that they still follow.
- A write to a moving partition waits for about four round trips and two fsyncs. The probe could carry the start record.
- `LeaderWaits.awaitServed` takes a partition for served if it has a position, which a retiring leader or a loan also gives. The log then refuses the whole wait with `not_leader`, so that node's other partitions in it are asked again too.
  No wait returns early by it, and it ends with the handover. This is from reading, and was left: the published positions do not say which partitions are served.
- A seal that the old leader has in flight can still lose to the new leader's.
- The partition that waited 157 s [on a slow store](bugs/nothing-became-durable-on-a-slow-store.md) was not traced, and that run was not repeated.
