# Runs: the mended cluster under surges

## The questions

One machine shows the collapse under a surge, but it has no tunnels, no robbed hosts, and not 60 leaders with two cores each. So it cannot say what the tail of a large cluster waits for, or whether 12M rows a second are taken.

1. With cheaper moves, fewer of them and shared pulls, what do the slowest lookups still wait for? Do short slices cost anything beside real-time threads, and does a node freeze as a zone returns? 126 machines are the fewest on which 60 log nodes do not also scan. The same machines then get 12M rows a second, to show what fails first. This is asked while the changes can still follow the answer.
2. The first run collapsed at 12M, in ways that 15 nodes had not shown. Do the mends hold? A doubled ring had left none of the 126 nodes to scan, unlike on 300. So the same number now get half of the load, on 30 log nodes. Only the surge is run.
3. Do 300 two-core nodes with default settings hold every limit of `halyard-burst`, through a lost zone and its return? What do they make of 12M rows a second all at once, and how soon is the usual load normal again?
4. Aggregates and searches failed there, and three small fixes followed. Do they help, and do they cost the writes anything? The second run is repeated with them, since 15 nodes show neither the trouble nor the rule for places.

They took 80, 41 and 223 core-hours. Each ran once, on machines of two cores in three zones, with stand-in stores that answered in 50 ms. Their traffic goes through tunnels that use the nodes' cores. **No checked answer was wrong.**
The generators ran `bench halyard-burst --steered --threads 2 --shard I/N`. In a surge, 18 of them began together on new tables, and six went on after the others had ended. Only on 300 nodes were those six audited. The other twelve checked their answers, and were stopped before their audits.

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

These had default settings, eight stores of four cores, and nine generators' machines of eight. The build was "Ask whether the mends hold at half the size". The controller chose 60 log nodes, 30 readers and 6 hubs.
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
Of those generators' 24,013 reads in the surge, 670 aggregates, 1,050 searches, 396 reads of views and 6 billing totals failed. The views' all fell in the first 20 s. The log nodes were 35% idle on average, so this is not a lack of CPU in all.
