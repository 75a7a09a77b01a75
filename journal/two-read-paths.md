# The trip as the general path's first round

**Problem.** There were three read paths: [mirrors](mirrors.md), [trips](trips.md) and the general path. A trip was all or nothing. If one node was late, had lost a partition or lacked a file, every answer was thrown away.
The reads then took a path that costs ten times as much, or [waited behind a scout](overloaded-reads.md) for the failover, and two token buckets chose between those. Followers could not stand in, and a trip that fetched one file held up 63 other reads.
At 3,000 lookups a second, the return of a killed node sent 15,279 reads to the general path, and 37,793 of 93,033 failed.

## Options

| Option | Verdict |
|---|---|
| Make `Scan` non-blocking, and give each read its own `Course` after the first round | Reasoned only. In trouble, 64 reads would become 64 scans with their own messages and threads on the nodes, and sharing those is what makes a trip cheap. `Scan` also blocks for its reader, for memory and for spill files, none of which a short read needs |
| Hand whatever is left to a scan of those ranges | Reasoned only, for the same reason. And an unread file is no range of positions, so one missing file would cost all of them. It was kept as the last step, for hot ranges alone |
| Let followers prove and read in the batch's own call, as for mirrors | Reasoned only. It saves a round trip in trouble, but is a third copy of whom to ask, when, and what to do when leaders move |
| Send a leader's proof as an early reply, before its rows | Reasoned only. Every healthy batch would pay a message for what only a late one needs |
| **The batch stays together. It takes missing positions from the cut chooser, and sends further shared rounds for missing rows** | Chosen |

The cut chooser already shares its rounds, asks followers, follows moves and notices that its own node is cut off. Its question carries no rows, so asking it when a round is overdue also gives the early proof, at no cost to a healthy batch.
Positions of different partitions need not be of one moment, only all later than the read's arrival, so those of the first round stay.

## Measured

Three nodes of two cores took 100,000 rows a second, a checked dashboard, and 3,000 unchecked lookups a second that are too many for a mirror. There was one run of each build, on a machine with a load average of 25 to 45. Neither build warms a node up.

| One node | Before: late, failed; the dashboard's lookup p99 | After |
|---|---|---|
| Healthy | 0, 0; 79 ms | 0, 0; 82 ms |
| Paused for 300 ms in every 2 s | 0, 0; 421 ms | 0, 0; 318 ms |
| Paused for 5 s | 4,690, 0; 3,286 ms | 434, 0; 985 ms |
| Killed | 6,821, 0; 3,114 ms | 0, 0; 558 ms |
| Started again | 7,516, 37,793; 9,883 ms | 13, 0; 555 ms |

Late is over 1 s. In all, 15,344 reads left their trip before, and 65 their batch after. Short pauses are not hidden: the paused node has files that these lookups need, and those go elsewhere only after 500 ms.

The [overload scenes](overloaded-reads.md#the-scenes-again) had one run each on the same machine, at a load average of 35 to 57. These builds also warm a restarted node up, so the gains are not the batches' alone.

| Scene | Outcome |
|---|---|
| Three times the peak, one-core nodes | 6,148 prompt of a peak of 5,488, and a write p99 of 29 ms. The dashboard's lookups share the flood's queue: their median was 1.6 s, and 1% failed |
| Twelve scans without a start time, and with one | Lookup p99 45 ms and 82 ms, and no dashboard read failed. 68 and 44 scans ended, on 6.2 of 7 cores |
| A planned restart at 7,426 a second | None failed or left its batch. But up to a fifth were late, and **the p99 was 2.7 to 5.8 s** from 10 to 40 s. The cold node led nothing, yet used 1.7 of its 2 cores |
| Three times the peak on two-core nodes, 40 s after that restart | **359 prompt of 14,852**, 3,418 late, and a write p99 of 352 ms. The node was still cold, and one client on one core sent all 44,555 a second. The cause was not found |

Closed-loop lookups with tokens, 512 readers and every answer checked, ran in turn with 0.4.0 on three nodes that shared six cores. The machine's host was busy, least so in the last run. The new build has other changes too.

| Lookups a second | 0.4.0 | With batches |
|---|---|---|
| Without mirrors | 3,127; 3,419; 4,064 | 5,318; 4,874; 9,608 |
| With mirrors | 32,979; 28,479; 33,045 | 37,648; 20,312; 82,948 |

On eight cores of a machine with a load average of 90, `bench-reads native native` gave 41,705 and 61,550 for 0.4.0, and from 43,287 to 53,893 in two runs of the new build. Another run of 0.4.0 printed nothing. So with mirrors, a difference is neither shown nor ruled out.

The simulation caught all nine bugs planted in `BatchProgress`. The fault checker found no violation in two runs with eight finders and `--tight`, of 119,944 and 75,241 operations. They had only a few faults each, since four recoveries took 44 to 66 s.

Those were a lack of CPU, and two came before any fault. A recovery ends once a read of a whole view has passed on each node within 3 s. With eight finders on eight shared cores, JVMs that were still compiling took 2 to 3 s for it, so it kept timing out, while writes took 10 ms.
One run each, before any fault and after a kill, gave 54 and 19 s without batches, and 36 and 28 s with them.

## What is now written once

| Logic | Was in | Is in |
|---|---|---|
| Proving positions with their schema | Three servers | `PositionProver` |
| Choosing a replica | Cuts and scans, in two orders | `Assignment.readOrder` and `ReplicaSelector` |
| Plans by a statement's shape | `Shapes`, `ReadyPlans`, `SharedPlans` | `PlanCache`. `Planner` keeps its memo by parsed statement, which serves joins too |
| Rights, binding, tokens and the query log | Two fronts | `ShortReadRouter` |
| Waiting for a page from a node that may be frozen | `RemoteTask`, `ReplyWait` | `PageWait` |
| Twice the usual time | `Puller`, `Errands`; trips had fixed times | `HedgeDelay` |

**It did not delete code.** The main source grew by about 580 lines. The scouts, the token buckets and two caches went, but a batch that keeps what each read lacks is larger than a trip that gave up.

## Not merged

| Logic | Why |
|---|---|
| Mirrors' hubs and the fan-out's relays | Mirrors [left the relays](hubs.md) because of their 10 ms pace and shared bundles. Moving either onto the other needs a large cluster to judge. So mirrors still take no detour round a broken link, though followers stand in |
| The messages for pages of scans and of pieces | One resumes by checksums of the rows given, and the other by a place in a piece |
| `SharedRounds`, `ReadBatcher` and `WaitingReads` | They share only the rule that a round begins after its readers came. One has no admission, one has no limit on a round's size, and one is 45 lines |
| A mirror's `Rounds` | It takes answers in steps, from positions that move, and must keep up with other leaders while one is late |
| When a cut's leader or a scan's task is late | One goes by the same round's other leaders, and the other by the task's bytes |

## Wrong guesses

- In all the runs above, the round that fetches never ran. A task that stops at its first page ends by throwing, so a missing file looked like any failure, and its read ran by itself. The simulation has no real tasks, and the cluster's test lacked a file in only three runs of ten. `FirstPageTest` now covers it.
- I expected a follower to have any row that its leader had acknowledged. It applies commits 16 records at a time, so only the follower that has just vouched is sure to. A test of mine failed on that, and it is why cuts and rows share one order of replicas.
- The manual said that trips take no detour round a broken link. They always did, through the fan-out. Their probe does not, so a slow round on such a link can still count as silence.
- A token of an earlier epoch was declined by the mirror, then by a trip, and then read a third time. So each change of leader made reads with tokens dearer, with every node healthy. Only its survival is asked about now. That was not measured by itself.
- Only a table's reads left their round for a missing file. Those of views and searches waited for a piece inside it, as in trips, so two of them took both of a statement's places. With empty caches and a store that took 3 s, reads of only new rows then waited 9 to 10 s or got `OVERLOADED`, while the table's took 30 ms. They now fetch in a round of their own too.
- A read that was handed to a scan of the last ranges was no longer watched, and the scan has the batch's deadline. So a read with a timeout of 1.5 s could wait for 10 s beside a patient one. It now leaves at its own time.
