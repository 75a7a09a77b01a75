# Runs: the mended cluster under surges

[The runs on one machine](#on-one-machine) are at the end.

## The questions

One machine shows the collapse under a surge, but it has no tunnels, no robbed hosts, and not 60 leaders with two cores each. So it cannot say what the tail of a large cluster waits for, or whether 12M rows a second are taken.

1. With cheaper moves, fewer of them and shared pulls, what do the slowest lookups still wait for? Do short slices cost anything beside real-time threads, and does a node freeze as a zone returns? 126 machines are the fewest on which 60 log nodes do not also scan. The same machines then get 12M rows a second, to show what fails first. This is asked while the changes can still follow the answer.
2. The first run collapsed at 12M, in ways that 15 nodes had not shown. Do the mends hold? A doubled ring had left none of the 126 nodes to scan, unlike on 300. So the same number now get half of the load, on 30 log nodes. Only the surge is run.
3. Do 300 two-core nodes with default settings hold every limit of `halyard-burst`, through a lost zone and its return? What do they make of 12M rows a second all at once, and how soon is the usual load normal again?
4. Aggregates and searches failed there, and three small fixes followed. Do they help, and do they cost the writes anything? The second run is repeated with them, since 15 nodes show neither the trouble nor the rule for places.

They took 80, 41, 223 and 38 core-hours. Each ran once, on machines of two cores in three zones, with stand-in stores that answered in 50 ms. Their traffic goes through tunnels that use the nodes' cores. **No checked answer was wrong.**
The generators ran `bench halyard-burst --steered --threads 2 --shard I/N`. In a surge, 18 of them began together on new tables, and six went on after the others had ended. Only in the last two runs were those six audited. The other twelve checked their answers, and were stopped before their audits.

## 1. On 126 nodes, halfway

This build had shared passes, cheap moves, the first budget for moves and short slices. It had 60 log nodes.

The burst's write-to-answer had a p99 of 283 ms over 140 s on the median generator, and 143 without the first 15. A lost zone cost searches 11 s. No call failed.

**12M rows a second still collapsed it, although 15 nodes had just held their surge.** From the 20th second nearly all aggregates and searches failed, and most lookups. It had not recovered 70 s after the surge.

| What happened | What was changed |
|---|---|
| The ring went from 60 to 117 nodes at the 25th second. Full nodes were then marked slow 106 times. Such failovers are repairs, which the budget does not count. The tables' epochs summed to 69,485, of which those explain perhaps a quarter | [A full ring](a-budget-for-moves.md) is judged by its machines, and finds no full node slow |
| Mirrors ended 494 times, for lack of memory or of an owner, and were made again by scans of full leaders. The earlier run's tables still held half of their memory | [Shards divide by copies](bugs/mirrors-were-remade-by-scans-in-a-surge.md), and unread mirrors give way |
| Up to 240 reads a second took the general path, and every round of cuts asked the followers of its slowest eighth | Late reads share one burst, and [only a leader that stands out](cheap-moves.md) is asked about |

The doubled ring also left none of these nodes to scan, and 100 of them became readers. So this cluster was harder than 300 nodes, and I had not foreseen that.

## 2. Half the size, mended

The same number of nodes had 30 log nodes and 6M rows a second for 80 s, with those changes and a smaller share for [light threads](priority-inversion.md#shares-on-a-full-node). They were made together, so their own gains are not known.

The ring doubled once. The logs have two failed reads, both aggregates. In the surge, lookups had a p99 of 4.9 s and aggregates of 23 s. Every limit held from 15 s after its end, but for single spells of write-to-answer.

## 3. On 300 nodes

These had default settings, eight stores of four cores, and nine generators' machines of eight. The build had everything up to "Demand again that only the edits' partition is behind". The controller chose 60 log nodes, 30 readers and 6 hubs.
The burst wrote 1,604M rows in 400 s and had 80,300 right answers. No call failed.

**The hosts took 10 of the nodes' 600 cores, against 34 in [0.6.0's run](runs-release-clusters.md#the-burst-on-300-nodes).** So part of the gain is the day's, and the two were not run on the same machines. [The manual](../docs/large-clusters.md#300-nodes-of-two-cores) has the p99s.

| | 0.6.0 | Now | Must |
|---|---|---|---|
| Write-to-answer p99, five minutes from a cold start | 290 ms | **126 ms**, and 163 on the worst generator | 100 |
| Cores | 47 | 41 | |
| Nodes that were marked slow in those minutes | | 1 | |
| A zone is lost and returns | No call failed, and a leader froze for 3 s | No call failed, and no survivor was taken for down | The same |
| 12M rows a second: reads that failed | 93% | **8.8%** | Under 1% |
| Its rows a second; log nodes | About 11M at first; 297 | 11.9M; 120 | |
| Afterwards | Views were behind for over 220 s | Normal after 30 s, but for write-to-answer at 110 ms | 30 s |

### Where the time goes

The load is open-loop, so the run takes its time on any system that keeps up. These are its first 300 s.

| Phase | Limit, and how it is counted | Half | 90% | Last | Up to the 90%, machines were | Why the last were last |
|---|---|---|---|---|---|---|
| `/ready` | 12 s: 23 CPU-s of compiling on two cores | 80 s | 115 s | 132 s | Computing 72%, idle 27%, robbed 1%. Disks were 5% busy | Not traced. The most robbed machine lost 39% |
| Drain | 0.3 s: three writes to the store | 11 s | 31 s | Not seen before the next load | Waiting for their turn to seal. Samples are 10 s apart | Not traced |

| Request, ms | Limit, and how it is counted | Half | 90% | Slowest 1% | Last | Waiting for |
|---|---|---|---|---|---|---|
| Acknowledgment | 4.7: two round trips and an fsync | 16 | 27 | 47 | 807 | The log's rounds, which are kept long to save CPU. The last were in the first 15 s |
| Write-to-answer | 10.7: that, and three round trips | 49 | 80 | 126 | 676 | The ack, and then a round over 60 leaders |
| View | 6 | 35 | 63 | 105 | 389 | That round alone |
| Raw aggregate | 6 | 47 | 83 | 148 | 369 | Not divided |
| Search | 10.7 | 44 | 75 | 152 | 442 | Not divided |
| Durable ack | 150: three writes to the store | 971 | 1,405 | 1,917 | 2,802 | A seal, an upload of 142 ms and a commit of 452 |

| Role | Nodes | Cores | Largest parts, in cores | User; kernel; idle; stolen, % | Most stolen | Sent by each |
|---|---|---|---|---|---|---|
| Log | 62 | 22.6 | Log 5.4, clients' sockets 3.5, reads 2.8, compiler 1.8, requests 1.7, fsync 1.3 | 16; 19; 63; 3 | 24% | 5.7 MB/s |
| Without a role | 200 | 11.4 | Requests 2.8, compiler 1.4, ZGC's director 1.3 | 3; 3; 94; 1 | 21% | 0.5 MB/s |
| Readers | 30 | 5.0 | Reads 1.9 | 8; 6; 85; 2 | 8% | 0.8 MB/s |
| Hubs | 6 | 1.6 | Reads 1.3 | 13; 19; 63; 6 | 20% | 13.6 MB/s |

Disks were 4% busy, with 6,200 fsyncs a second of 0.6 ms. Sending is most of the kernel's share.

### What stands in the way

**The machines still mostly wait, and no longer for moves.** A read of a view needs no write, and alone has a p99 of 105 ms. It is one round over 60 leaders through six hubs, whose hosts took up to a fifth of their time.
Without the first 15 s write-to-answer is 122 ms, so the cold start is not the cause either. [The simulation of robbed machines](robbed-hubs.md) tried seven ways and ends at the same place: one of 66 machines is nearly always paused, and a follower needs 25 ms to stand in.
What is left is to hear fewer machines, to put hubs on the least robbed ones, and to shorten the log's rounds at a cost in CPU. None was built.

**The zone.** Its loss stalled writes for 2.1 s, and 10 s later every limit held but write-to-answer. As it returned, searches took up to 4.8 s and durable acks 6.6 s for about 15 s, which was not traced.

**At 12M** lookups took seconds but none failed, no write failed, and the slowest wait for an ack or a hint on the six audited generators was 3.1 s. Their slowest ack took 71 s.
Of those generators' 24,013 reads in the surge, 670 aggregates, 1,050 searches, 396 reads of views and 6 billing totals failed. The views' all fell in the first 20 s. The log nodes were 35% idle on average, but 16 of them were full, and every such read waits for those. [The causes](bugs/aggregates-and-searches-fail-at-12m.md) are only partly mended.

## 4. Half the size again

This had the three fixes for aggregates and searches. **It showed no gain, and was worse than the second run.** The logs have 54 failed aggregates, against two.

| From the 20th second to the surge's end | Second run | Fourth |
|---|---|---|
| Log nodes after the growth | 60 | 45 |
| Their idle and stolen time | 45% and 6% | 36% and 8% |
| Ack p99 | 1.8 s | 6.4 s |
| Write-to-answer p99 | 4.9 s | 10 s |
| Aggregates' median | 2.4 s | 8.5 s |

The ring grew by half this time, where it had doubled, and did not grow again in the surge. That is enough to explain it, so the two runs do not judge the fixes. In neither did statements wait for a place, which is what the first fix is for. Only 300 nodes can show that one.
The fixes were kept, since two mend plain bugs. Both runs were normal 15 to 30 s after the surge.

**What stands in the way at 12M** is that a growth leaves some old leaders full. Weight is rows, so the bulk partitions move, and the many small writes that cost the CPU stay. And how far the ring grows depends on whether most of it was saturated at the moment of the decision.

## On one machine

Fifteen nodes had one core each, on a 32-core machine that ran nothing else. A sixth of `halyard-burst --scale 0.6` ran throughout, and the other five sixths from the 30th to the 90th second, for 2.4M rows a second in all. `bench/surge` is that scene, but these runs used an independent tester's script for it.
The two builds of each group ran in turn. A still ring is `cluster.steady_after=1h`. No answer was wrong.

| Build | Ring | M rows a second | Failed reads of the usual load | Every limit holds again after | Epochs |
|---|---|---|---|---|---|
| Before, `311de1f45` | Still | 2.08; 2.38; 2.37 | 251; 318; 206 | Over 36 s | 0 |
| The same, with a fix of COMMIT | Default | 1.34; 1.27; 1.42 | 715; 727; 705 | Over 39 s | About 2,500 |
| With the producers' windows, the first thread shares and the views' handoffs | Still | 2.11; 2.35 | 419; 14 | Over 31 s | 0 |
| | Default | 1.16 on a busy host; 1.80 | 1,226; 1,179 | Over 37 s | 3,930; 6,999 |
| And shared passes and cheap moves | Still | 2.27; 2.13 | **0; 0** | 14; 18 s | 0 |
| | Default | 1.75; 1.74 | 622; 555 | Over 39 s | 6,382; 6,871 |
| Before, in shorter runs | Still | 1.74; 2.39; 2.32 | 155; 117; 77 | | 0 |
| **And the budget for moves, with 48 more commits** | Default | **2.19; 2.38; 2.38** | **1; 0; 0** | **20**; 5; 4 s | 247; 117; 205 |

So shared passes ended the failed reads, and the collapse with default settings ended with the last step. The fall in epochs points to the budget, but it was not timed by itself. Nor were the changes within a row.
In the last three runs an ack or a hint came within 1.3 s at p99. In the worst 5 s, acks took 5 to 16 s, lookups 6 to 20 and views 3 to 9. **One run of the three missed two musts**, with one refused aggregate and a recovery of 20 s.

A later build ran `bench/surge --kill` once, on another machine with other work on nine cores. It took all 2.40M rows a second through the kill, no call failed, the slowest ack took 3.5 s, and every limit held as the surge ended.

### The burst on three nodes

These are `bench/measure halyard-burst:60 --warmup 15` with default settings, in turn, on the builds of the last two rows.

| | Before | After |
|---|---|---|
| Thousands of rows for each CPU-second | 600; 518; 568 | 571; 448; 563 |
| Write-to-answer p99, ms | 45; 76; 59 | 75; **217**; 63 |
| Cores of the threads for reads | 0.32; under 0.35; 0.32 | 0.42; 0.51; 0.44 |

**It may be slower.** The medians lie within the old range, but the new build was worse in each pair, and its threads for reads cost a third more. One profile of each build, at a quarter of the load, showed no more Java work on those threads, so the cause is not known.
