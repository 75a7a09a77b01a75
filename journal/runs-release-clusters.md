# Runs: release 0.6.0 on many machines

## The questions

One machine holds neither 1,000 nodes nor 60 leaders with two cores each, and has no tunnels or robbed hosts.

1. Why had 1,000 nodes not made `halyard`'s tables after 68 s? They had a quarter of a core each, the voters too. The same 250 cores answer that, once with voters that have a core each and once without.
2. Do 300 two-core nodes hold every limit of `halyard-burst` for five minutes on 30 cores? What do a lost zone and its return cost? What do the same nodes make of 12M rows a second, and where does that end?
3. Do 1,000 nodes with a core each start, take `halyard`, and survive the loss of 100? Eight share a machine of eight cores, since that starts in a fifth of the time.
4. Do 36 cold nodes on one machine hold a tenth of the burst, and at what cost beside three? That needs 32 cores that nothing else uses.
5. Where do the 300 nodes end if they have 120 log nodes from the start, and the load rises in steps of 4M rows a second to 12M? The manual advised that, and no run backed it. One machine cannot take the load.

The first has [its own file](a-leader-that-falls-behind.md). They took 77, 290, 129, 9 and 150 core-hours, and [the last table](#the-eight-scenes) sums them up.

The runs on 300 and 1,000 nodes had `b48a0e775`, and those on 36 `d6f75abe0`. Each build also logged reads, moves and slow pulls. The release adds fixes of SQL casts, of the check of the controller's log, and of the ring's size for 7 to 23 nodes and after a lost zone. The fifth run had the release's own code, without those logs.
[The manual](../docs/large-clusters.md#what-to-expect) has the commands. Figures for a part of a run came from `--steered`. The runs on many machines are single ones, and their traffic goes through tunnels that use the nodes' cores. **No checked answer was wrong.**

## The burst on 300 nodes

There were three zones, eight stand-in stores of four cores at 50 ms, and six generators of eight cores. The controller chose 60 log nodes, 30 readers and 6 hubs.
**The hosts took 34 of the nodes' 600 cores**: 0.16 from the mean log node, 0.52 from the worst, and 0.3 to 2.3 from each generator. One run of 490 s had all that follows. It wrote 1,963M rows and had 98,245 right answers, and no call failed.

| p99 in ms, on the median and the worst generator | Limit | First 300 s | Without the first 15 | 10 s from a zone's loss | The next 20 s | 155 s from its restart |
|---|---|---|---|---|---|---|
| Write-to-answer | 100 | **290 / 344** | **197 / 266** | **2,589 / 2,769** | **282 / 332** | **823 / 950** |
| View | 1,000 | 227 / 283 | 174 / 214 | **1,667 / 1,802** | 286 / 328 | 821 / 872 |
| Raw aggregate | 1,000 | 670 / 811 | 553 / 672 | **2,044 / 2,294** | 527 / 668 | **3,031 / 3,113** |
| Search | 2,000 | 490 / 573 | 456 / 487 | **3,072 / 3,195** | 310 / 389 | **3,261 / 4,424** |
| Durable ack | 5,000 | 1,991 / 2,081 | 2,007 / 2,114 | **7,455 / 8,978** | 1,303 / 1,393 | **5,620 / 6,324** |
| Lag of views | 2,000 | 588 / 618 | 596 / 635 | **3,556 / 3,867** | 509 / 541 | 1,065 / 1,245 |
| Lag of the index | 2,000 | 249 / 281 | 245 / 281 | **2,278 / 2,736** | 101 / 121 | 468 / 541 |

The first 300 s took **47 cores, where the target is 30**. [An earlier release](runs-300-nodes.md) took 36 cores and 65 ms on quiet hosts, and 49 and 130 on busy ones. The two were not run on the same machines, so whether this one is worse is not known.

### Where the time goes

| Phase | Half | 90% | Last | Computing, sending, disk or waiting | Why the last were last |
|---|---|---|---|---|---|
| `/ready` | 111 s | 135 s | 139 s | Computing: 1.2 of 2 cores, in the warm-up | Not traced |
| Write-to-answer | 55 ms | 101 ms | 1.7 s | Waiting: 18 ms for the ack, and 36 for the read | The first 2 s. Later, moves of leaders |
| View | 40 ms | 80 ms | 1.3 s | Waiting | The first 15 s, in which mirrors are made |
| Raw aggregate | 76 ms | 243 ms | 1.1 s | Not divided | Not traced |
| Search | 63 ms | 140 ms | 1.4 s | Waiting: 18 ms for the ack, and 43 for the read | The first 15 s |

From `bench/where-time-goes`, for the first 300 s:

| Role | Nodes | Cores | Largest parts, in cores | Idle; stolen | Sent by each |
|---|---|---|---|---|---|
| Log, with those that were replaced | 68 | 25.2 | Log 6.4, clients' sockets 3.7, compiler 2.3, reads 2.2, requests 2.1, fsync 1.7 | 58%; 8% | 5.4 MB/s |
| Without a role | 194 | 14.0 | Requests 3.2, compiler 1.8, ZGC's director 1.6, peers' sockets 1.0 | 89%; 5% | 0.5 MB/s |
| Readers | 30 | 5.7 | Reads 1.9, requests 0.8 | 80%; 5% | 0.8 MB/s |
| Hubs | 6 | 1.8 | Reads 1.4 | 53%; 14% | 13.3 MB/s |
| Voters that are not counted above | 2 | 0.2 | | 82%; 9% | 0.7 MB/s |

Disks were 6% busy, with 7,000 fsyncs a second of 0.9 ms. Nothing was full. **A node without a role took 7% of a core, where I had reckoned with 2.3** for each further one. Even without all of them, 33 cores remain.

The tail is waiting. Robbed hosts caused **109 rounds of moves**. From the 15th second, 36% of the lookups began within a second of one, and so did 83% of those over 250 ms.
The others still had a p99 of 152 ms: a lookup hears 60 leaders through six hubs, and some of those machines are always robbed.

Eight spares took a place [on trial](trial-of-a-spare.md). Each led two or three partitions after 5 to 7 s, and the slowest lookup in the next 30 s took 184 to 658 ms. Without trials it had been 3.2 s for one spare in five, so eight prove little.
From the 282nd second the ring counted as short of room. Trials then ended, and replicas were copied for balance, on and off, until the run's end.

### The zone

A hundred nodes were killed within 2 s, without the controller's leader, and started again after 30 s. Writes stalled for up to 2.2 s on the one generator that I looked at. After 10 s every limit held but write-to-answer, which had missed before too.

The return cost more. Sixteen seconds after the restart **a surviving leader froze for 3 s**, and was taken for down. Its log thread, which has real-time priority, ran all the time, and every other thread waited for a core.
The zone's nodes were just registering. What the thread did is not known, and [such freezes](priority-inversion.md) were thought to be gone. Writes stalled for 3.5 s and aggregates for 4.8. Later spells, of up to 1.1 s, came as the zone took its duties back.

**One follower cannot stand in for a late leader.** While the zone is down, every commit is on the one follower that runs. But that follower cannot know it: the third replica may be alive and cut off from it alone, and form a quorum with the leader.
The controller's verdict proves nothing, since the leader may not have heard it. The leader would have to promise to commit only with that follower, which is a new message and a change of the log's protocol. It was not built.

**The durable ack's spikes** did not recur without a fault: its p99 was 2.1 s. In [the earlier run's](steady-ring.md) records the first spike came while two of the two-core stores were robbed and took 0.4 and 0.6 s for an upload, in place of 0.15, and a committer had lost 0.6 of a core.
The stores now had four cores, and nothing else was changed for it. The 7 to 9 s at a zone's loss were not traced.

## 12M rows a second

**It collapsed, and worse than [before](runs-300-nodes.md#the-third-run)**, when the same producers wrote three times as fast and no read failed. Now 18 generators ran `--scale 3` for 120 s, with 30,000 producers and 6,816 new partitions, 30 s after the first run's audit.
The hosts took 80 cores. The generators' machines had 0.7 to 4 of their eight cores idle in the first 14 s.

| Second | Log nodes; readers | Cores | What happened |
|---|---|---|---|
| 0 to 10 | 60; 38 | 90 | The median log node had 0.65 of a core idle, and one was full. 926 epochs were issued. Acks took 2 s and lookups 3 to 7 |
| 10 to 20 | 60; 38 | 147 | The median log node filled up. Mirrors made hardly any rounds, so reads went to the leaders |
| 20 | 120; 76 | 220 | 9,800 epochs in 10 s. The new leaders were cold, and each move made both nodes seal and save |
| 40 and 60 | 237, then 297; 152 | 330 | 22,000 calls for cuts a second, where there had been 300. Mirrors made 3 rounds a second, for 328. Committers did not answer in time |
| To 120 | 297; 152 | | 48,000 epochs in all, or seven for each partition |
| Afterwards | | 300 | The last ack came 79 s after the end. `durable` had caught up by 150 s. **The views were still being made again from files after 220 s** |

93% of the reads failed, and acks had a p99 of 28 to 42 s. 3,481 of 16.7M batches timed out. The 5,344 answers and audits that could be checked were right. Seven audits and 18 answers could not, since a write's outcome was unknown.

**The remedies fed the overload.** That is read from the order of events, and was not shown by a run without them. Moves for balance and reads without a mirror filled the ring first. It doubles when most of it is saturated, and may do so again after 20 s.
Each growth brought more moves, cold leaders, and reads that ask twice as many nodes. So it stayed saturated, and grew at the 20th, 40th and 60th second, until no node was left to scan or merge. [The simulation](placing-by-weight.md) evens 12M in 7 s, because a move costs nothing there.
The first 60 took about 11M rows a second in the first 10 s, and 297 took no more.

Nothing was changed, since the code was frozen and a change could not have been measured. These are only reasoned:

- Grow again only if the last growth relieved the ring, and never beyond a third of the nodes.
- Give moves a cost in the simulation, and a budget in the controller.
- Refuse the reads that have lost their mirror before they reach the leaders.

### In steps, with 120 log nodes

**It took 12M rows a second without a collapse, but missed nearly every limit. At 8M the median generator missed two.** A fresh cluster of the same shape had `cluster.log_nodes=120`. Six of the 18 generators began, six joined after about 54 s and six after about 96, and all ended near the 170th second.
Each ran `bench halyard-burst --scale 3 --seed 6005 --threads 2 --shard I/18 --steered`, with `--seconds` 170, 120 or 80, two on each machine. Shards wait for each other, so twelve extra rows in `bench_shards_6005` let the first six start. Each still checks its own groups.

| p99 in ms, on the median and the worst generator | Limit | 4M, seconds 12 to 47 | 8M, 62 to 87 | 12M, 102 to 167 |
|---|---|---|---|---|
| Write-to-answer | 100 | **124 / 299** | **179 / 291** | **2,154 / 3,097** |
| View | 1,000 | 120 / 208 | 127 / 295 | **1,741 / 1,950** |
| Raw aggregate | 1,000 | 261 / 336 | **1,016 / 1,188** | **30,000, and 24% failed** |
| Billing totals, 6 to 18 in all | 10,000 | 505 / 750 | 848 / 1,729 | 7,930 / **18,350** |
| Search | 2,000 | 216 / 348 | 1,233 / 1,278 | **30,000, and 44% failed** |
| Durable ack | 5,000 | 2,163 / 2,179 | 3,834 / **5,800** | **14,647 / 26,345** |
| Lag of `durable` | 30,000 | 17,564 / 17,564 | 20,840 / 20,972 | **33,817 / 34,603** |
| Lag of views | 2,000 | 290 / 397 | 1,034 / 1,393 | **9,470 / 10,617** |
| Lag of the index | 2,000 | 91 / 103 | 1,028 / 1,212 | **6,406 / 7,242** |
| Ack | | 41 / 212 | 42 / 212 | 1,085 / 1,745 |
| Cores; those of the log nodes | | 66; 46 | 88; 60 | 146; 93 |
| Cores that the hosts took | | 9 | 14 | 21 |
| Idle cores of the median log node, of two | | 1.3 | 1.05 | 0.6 |
| Log nodes; readers | | 120; 30 | 120; 30 | 120; 30 to 35 |

The table leaves out each step's first seconds, in which the new generators were cold. Write-to-answer then had a p99 of 899, 288 and 731 ms.
All 1,482M rows were written, and no write, lookup or read of a view failed. **All 72,250 answers and audits were right**, and none went unchecked. The longest stall of a write was 5.1 s. Every stage had caught up about 20 s after the last write.

At 12M, 6% of the reads failed, where 93% had. They were raw aggregates and searches that had waited for 30 s, and most of those logged got `OVERLOADED`. The ring never grew, mirrors went on with about 430 rounds a second, and calls for cuts rose from 2,000 a second to 4,700.
No log node, store or generator was out of CPU on average: the busiest had 0.16, 1.6 and 2.4 cores idle. The compiler took 18 of the 146 cores. Why those reads queued was not traced. The readers doubled to 70 only as the load ended.

So **these nodes end near 8M rows a second**, apart from write-to-answer, which missed at every step. An earlier release also narrowly missed two limits at 8M.
The run fits the guess that growth fed the collapse, but does not prove it. The ring, the steps and the hosts (21 cores taken, for 80) all differed, and the cluster held no earlier tables. It was one run, with steps too short to show what merges cost later.

## 1,000 nodes

Each of 125 machines had eight nodes, with a core and 3.8 GiB each. So tunnels could use any core, and a node saw its whole machine's load. The hosts took 32 cores. Two generators of four cores ran `halyard`, 1.5M rows a second, for 80 s.

| Step | Result |
|---|---|
| Start | All were registered at once, and half were ready after 129 s. A tenth of the machines had one that was not after 140 s. Three were taken for down, for a second each |
| Each `CREATE` | 2 s |
| Load | 120 log nodes, 30 readers and 12 hubs. About 105 cores at first, and 70 at the end |
| Write-to-answer p99, first 50 s | **6.9 and 21 s** on the two generators. Views took 434 and 496 ms |
| The same, from the 25th to the 50th second; in the last 10 s | **454 ms and 14 s**; 243 and 310 ms |
| 100 nodes of one zone are killed, at the 50th second | Found within 2 s. On the better generator writes stalled for 2.4 s, lookups took 3.0 and durable writes 7.5 |
| Answers and audits | 16,259 right. No call failed |

**My generators were too small.** They had 0.2 to 0.8 of a core idle, the seconds were all in the acks, and one caught up after 25 s and the other after 70. Log nodes used 42% of their core.
But views wait for no ack, and they too took over 300 ms, with 19 rounds of moves in 50 s. So the limit would probably have been missed anyway. The core-hours did not allow a second run.

## 36 cold nodes on one machine

The two sizes took turns for 90 s each, on a machine of 32 cores. Its host took 0.1 to 0.9 of a core.

| | Write-to-answer p99 from the 15th second, ms | Cores from the 60th to the 85th second | Write-to-answer p99 in the first 5 s |
|---|---|---|---|
| 3 nodes | 19, 18, 23 | 2.4, 2.1, 2.5 | 0.4 to 0.7 s |
| 36 nodes | 78, **181**, 63 | **5.4, 6.1, 6.2** | 1.5 to 1.8 s |
| 36 with `cluster.log_nodes=6`, once | 79 | 4.3 | 1.1 s |

Every other limit held from the 15th second. The run with 181 ms had the busiest host, and still used 19 cores in its fourth 5 s.
Six log nodes in place of twelve would meet the target for CPU, at 1.8 times. That is the default only for [up to 12 nodes](twelve-nodes.md), since whoever runs 36 may send ten times this load at once, and growth under load is what failed above.

## The eight scenes

| Scene, and what it must do | Verdict | Cause | Attempts |
|---|---|---|---|
| One node half fails: writes stall for under 5 s, and `durable` for under 30 | **Holds**: [4.1 and 17.2 s](three-scenes-of-trouble.md) | | [One rule over small trials](half-failed-nodes.md) |
| 36 cold nodes: every limit from the 15th second, and at most twice the CPU of three | **Misses.** The limits held in two runs of three, on 2.2 to 3.0 times the CPU | Twelve leaders' rounds, and 36 JVMs that compile | [Cheaper spare nodes](spare-nodes.md), [roles by load](roles-by-load.md), six log nodes |
| Three times the peak on 12 or more machines: 80% of the peak is answered, and all is normal 15 s later | **Misses.** Three times the burst collapsed, above. The scene's own flood was not run on machines for this release; [on one](runs-floods.md) it never met all its limits | Growth and moves add load, and reads without a mirror reach every leader | [Limits on dear reads](reads-that-bend.md), [hubs' budgets](hub-budgets.md), [producers that give up](giving-up.md) |
| A planned restart, and 20 minutes of a slow store: no read fails | **Misses**, [with a core for each node](three-scenes-of-trouble.md). The slow store was not run again | Two nodes lack the CPU, and a cold one takes its partitions back | Listed there |
| The burst on 300 nodes: every limit, on 30 cores | **Misses** write-to-answer, at 290 ms, and takes 47 cores. The other limits hold | Each lookup waits for the most robbed of 66 machines, and for each round of moves. Nodes without a role take 14 cores | [Followers vouch](followers-vouch.md), [fewer log nodes](runs-300-nodes.md#the-third-run), [a steady ring](steady-ring.md), [trials of spares](trial-of-a-spare.md) |
| A zone is lost and returns: no call fails, and every limit holds within 10 s | **Misses.** No call failed. Write-to-answer stayed at 282 ms, and the return broke three more limits | No follower can vouch alone. A leader froze at the return, for an unknown reason | [A steady ring](steady-ring.md), [second copies](second-warm-copy.md). One follower's word is unsafe |
| 12M rows a second: every limit | **Misses.** All at once, 93% of the reads failed. [In steps, with 120 log nodes](#in-steps-with-120-log-nodes), 6% failed and every row was written, but write-to-answer took 2.2 s | The ring's growth seems to have fed the overload. Without it, aggregates and searches queued, which was not traced | [Placing by weight](placing-by-weight.md), [hubs' budgets](hub-budgets.md), [growth without the cost of reads](steady-ring.md), a larger ring beforehand |
| 1,000 one-core nodes: they start, take `halyard` under 300 ms, and survive the loss of 100 | **Misses** the 300 ms. They start, take the load, and survive | Saturated generators, cold code and moves | [A leader that falls behind](a-leader-that-falls-behind.md), [spreading news](spreading-news.md) |
