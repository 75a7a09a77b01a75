# A large cluster under a sudden load

**`halyard-burst` still misses two targets on two-core machines:** write-to-answer has a p99 of 520 ms where the limit is 100, and 126 nodes take 33 cores where
300 may take 30. The seconds that views, aggregates and searches took are gone. 300 machines were run again only [for the release](runs-release-clusters.md). All figures are single runs, on hosts that differ.

## The questions for many machines

One machine has no tunnels, no robbed hosts and no leaders with two cores each. Half of the burst on 30 log nodes loads each as 300 machines do, and 72 nodes are the fewest on which those do not also scan.

1. When a read takes seconds, in the first minute, later, or after a zone's loss, what did it wait for?
2. How often does a host stop a machine, and for how long? That bounds what any design can reach there.
3. What do log nodes and idle ones compute, and what do they compile after their warm-up? Does a compiler that does not speculate compile less?

A second run of that size asks what the changes gain. It switches the rounds' length, the hubs' tick and the background threads' priority by the clock, since hosts differ more than these do.

Two more runs need all 60 leaders, and so 126 nodes. The last asks whether five minutes hold every limit from a cold start, and what a planned restart, a lost zone and its return cost.
Its machines then run eight nodes each, since one machine cannot hold 1,000: do they form a cluster, answer rightly, and go on without 100?

The four runs took 164 core-hours. Their builds logged every read and every move.

## What was found, and what changed

| Found | Change | Measured |
|---|---|---|
| The controller made about 33 rounds of moves in 90 s, among nodes with room. A round that moves replicas stalls reads for 300 to 450 ms | Weight moves only while a node is short of room (`RingPressure`) | |
| Hosts seldom stop a machine: 0.003 times a second for over 20 ms. They rob it, for 20 to 40 s at a time | A robbed node gives up its leaderships in one round, and its replicas only after 50 s | |
| After moves, every search scanned the rows of the missing pieces, and aggregates lost their last answer | Reads wait for the gap's fill and for `Successors`. A rollup's answer outlives an epoch | Searches took 5.7 s, and now 0.8 s on 72 nodes |
| Load compiled about 900 methods for the first time, among them the whole write path | The warm-up writes far more | The optimizing compiler's first 10 s: 26% of a core, now 11.5% |
| The log's rounds and fsyncs took 24% of a core | Rounds of 16 ms for 8 | By the clock: a log node 45% of a core to 37%, ack 11 to 16 ms, write-to-answer's p99 80 to 72 ms |
| A woken thread waited for a background thread's slice | `SpareTime` | By the clock: calls over 15 ms 18 to 8 a second, p99 83 to 70 ms |
| All 30 leaders sealed in the same 2 s, and durable writes took 3.5 s | Leaders take turns | At most 2.1 s in the third run, but see below |
| A hub that had asked followers ignored the leader's answer | It takes the first, and followers' exchanges overlap | |
| At 12M rows a second, reads that had left their mirrors made the ring grow | Their CPU is left out | Not run |

Rejected: `-XX:PerMethodTrapLimit=0` compiled less, and made other threads 10% dearer. A tick of 10 ms for hubs saved 0.7% of a core and cost 3 ms.
Asking followers sooner would gain little, since they take 26 ms at the median and 60 at the 90th percentile.

## Where the time goes

The last run had 126 nodes with `cluster.log_nodes=60`, six generators of eight cores, and the whole burst for 440 s. No call failed, and all 88,179 answers were right.
Hosts took 0.16 cores from the mean log node, and up to 2.4 from a generator. Four million rows a second began 33 s after the last node was ready.

| Phase | Limit | Half | 90% | Last | Computing, sending, disk or waiting | Why the last were last |
|---|---|---|---|---|---|---|
| `/ready` | | 86 s | 117 s | 120 s | Computing: 1.4 of 2 cores, in the warm-up | Their hosts took more than twice as much, which explains only a part |
| Write-to-answer, first 300 s | p99 100 ms | 49 ms | 105 ms | p99 599 ms; 3.2 s | Waiting: 17 ms for the ack, and 31 for the read | Two thirds of those over 500 ms fell in the 3 s after one spare began to lead. A seventh fell in the first 5 s |
| The same, without the first 15 s and the 23 s around that spare | p99 100 ms | 48 ms | 91 ms | p99 198 ms; 450 ms | Waiting | Robbed machines, and 111 rounds of moves in the 300 s |
| View | p99 1 s | 35 ms | 79 ms | p99 272 ms; 1.4 s | Waiting | The first 15 s, in which mirrors are made |
| Raw aggregate | p99 1 s | 98 ms | 274 ms | p99 498 ms; 903 ms | Not divided | The first 15 s |
| Search | p99 2 s | 72 ms | 172 ms | p99 391 ms; 1.7 s | Waiting | A slow ack, and then the slowest leader |
| Durable ack, all 440 s | p99 5 s | 1.1 s | | **p99 5.3 s**; 7.9 s | Waiting | Spikes at 150 s and as the zone returned. Not traced |

The rows of reads pool all generators. The median generator's p99 for write-to-answer was 520 ms, and the six ranged from 398 to 930.

| Role | Nodes | Cores | Largest parts, as a share of one core on each | Sent |
|---|---|---|---|---|
| Log | 60 | 21.6 | Log 9%, DuckDB and other native threads 5%, reads 3%, compiler 3%, requests 3%, fsync 3% | 5.7 MB/s |
| Without a role, and so scanning and merging | 43 | 6.0 | Requests 3.5%, compiler 1.6%, merges 1.7% | 2.6 MB/s |
| Readers | 14 | 3.5 | Reads 10% | 1.3 MB/s |
| Hubs | 6 | 1.5 | Reads 19% | 13.5 MB/s |
| Voters | 3 | 0.4 | | 0.8 MB/s |

Log nodes were half idle. Their disks were 5% busy, with 7,400 fsyncs a second in all. An idle node takes 2.3% of a core, so 300 nodes would take about 37 cores.

| Fault | Write-to-answer, p99 | Search, p99 | Also |
|---|---|---|---|
| A planned stop | 301 ms on one generator | | |
| A zone is killed, with the controller's leader | 1.3 s | 2.1 s | Writes stall for 1.5 s |
| 3 to 28 s later | 260 to 430 ms | 190 to 340 ms | No follower can vouch, since that takes two |
| The zone returns | 654 ms | 1.7 s | Replicas are copied for balance. Aggregates take 2.2 s, and durable writes 7.9 s |

**1,000 nodes**, without a warm-up, were all up after about 60 s. `halyard` had not made its tables 68 s later, with 100 nodes killed half way. No load ran. The likely cause was [found later](a-leader-that-falls-behind.md).

## Leads

- **A spare leads too soon.** The one that cost most led 20 partitions 1.5 s after it took its place, and 45 after 4 s. It was saturated (reads, seals, the log, and 0.3 cores of compilers), and its
  answers to hubs took up to 690 ms. In `PlacingByWeightTest`'s model a spare takes a third of its share each second. Keeping robbed neighbours from shedding to it changed nothing there.
  It now has [a trial](trial-of-a-spare.md).
- A robbed node's followers often shed next. That may be their hosts, or a cascade.
- Hubs and readers are not replaced when they are robbed.
- Polls for watermarks take about 4% of a core on each log node, and ZGC's director 0.5% on every node. 45 log nodes for 60 might save 3 cores.
