# Runs: 300 nodes, with roles sized by load

## The questions

One machine runs 36 nodes at a tenth of the burst ([spare nodes](spare-nodes.md)). That leaves these open, since they need 60 leaders, 14 GB of mirrors, hundreds of members and packets that cost CPU:

1. Do 300 two-core nodes hold every limit of `halyard-burst` for five minutes, with write-to-answer at 70 ms, on 30 cores?
2. Do they within 15 s, if the whole burst comes as soon as they are ready?
3. What does a killed, paused or starved node cost, and the loss of the controller's leader?
4. What does a zone cost that is lost, and returns all at once?

One run answers all four. The highest rate, lookups on 12 and 48 nodes, and 1,000 nodes come after those.

A second run asks the first four again: do rarer moves of leaderships, quicker followers, a longer warm-up and the pieces' second copies shorten the tails that stolen CPU and a returning zone caused?

A third run asks what one machine cannot show. Is an untouched node still declared down [without real-time threads](priority-inversion.md), which took 300 node-minutes to happen once? What do 39 log nodes save, and do they carry a lost zone?
Do [the hubs' budgets](hub-budgets.md) hold at 12M rows a second? It also records what each slow read waited for. After it, 1,000 machines of one core run the burst for two minutes, since no simulation has their reads.

The third run's hosts were noisier, its lost zone was worse, and its paused node led nothing. So one more asks whether the changes or the hosts did that. It runs both builds on the same machines, and needs only 126 nodes, with 60 for logs.

Nodes froze again in that one, with queues that cannot spin. A last run of that size has a profiler on every node, and asks where they spin. Nodes on one machine have never shown it.

The later builds' cold starts were worse there, once each, and the records do not say why. So the same size asks whether that repeats when the two builds take turns. It needs 60 leaders that each have only two cores.

## Method

The nodes had default settings, no TLS and three zones, on [virtual machines](runs-separate-machines.md#the-machines) of two cores and 8 GiB. Stand-in stores answered in 50 ms: ten in the first run and six in the second.
Once every node's `/ready` said so, 96 to 112 s after the start, six generators of four cores ran `bench halyard-burst --shard I/6 --seed S --threads 2 --steered`. The load began 15 to 18 s later.
The controller chose 60 log nodes, 30 readers and 6 hubs. Two figures with a slash are the median and the worst of the generators' p99s.

**The two runs are not alike.** In the first, hosts took up to 0.8 of a log node's core, and in the second up to 0.15. Threads whose code had not changed were about a fifth cheaper in the second. So the gain of the changes between them is not known.

| From the 15th to the 315th second | First, `a2397282` | Second, `9573c860` | Limit or target |
|---|---|---|---|
| Server cores | **49** | **36** | 30 |
| Acknowledgment, ms | 56 / 164 | 23 / 57 | |
| Write to answer | **130 / 231** | 65 / **114** | 100; 70 |
| View | 112 / 116 | 70 / 88 | 1,000 |
| Raw aggregate | 711 / 803 | 571 / 643 | 1,000 |
| Search | 366 / 406 | 207 / 242 | 2,000 |
| Durable acknowledgment | 1,663 / 2,474 | 1,516 / 1,622 | 5,000 |
| Lag of views; of durable, worst | 442; 18,100 | 266; 17,300 | 2,000; 30,000 |
| The whole run with its faults: rows; answers and audits right, wrong, failed | 2,391M; 119,636, 0, 0 | 2,287M; 114,397, 0, 0 | |

In the second, log nodes took 22 cores, readers 3.5, hubs 1.2, relays 0.8, committers and voters 0.7, and the 187 others 7.2 with their merges. Of a log node's 37% of a core, the log, its syncs and the sockets are 20 and pulls 3.
Each also answers 47 questions a second for watermarks, which are the generators' own polls. Fewer log nodes are the likely way to 30.

## The cold start and the faults

The faults followed in the same run, 20 to 50 s apart. Killed nodes were started again after 10 s, and the zone after 40 s in the first run and 30 in the second. The starved node was stopped for 95 ms in every 100, for 30 s.
Each cell has the longest stall of a write, and the worst write-to-answer p99 of any generator in any 5 s, in seconds.

| | First | Second | Also, in the second |
|---|---|---|---|
| The whole burst at once | 1.6; 2.5, and **views 14.5** | 0.5; 1.5 | No other limit was missed. Write-to-answer was 81 / 167 ms in the third 5 s |
| A log node is killed | 0.5; 0.4 | 0.6; 0.3 | |
| A hub and a reader | 0.1; 0.15 | 0.2; 0.15 | |
| The controller's leader | 0.1; 0.14 | 0.3; 0.2 | |
| A log node is paused for 6 s | 1.1; 0.8 | 1.2; 0.4 | Write-to-answer stayed at **102 to 130 ms** for 15 s more |
| One is starved | **1.1**; 3.6 | 0.9; 2.2 | Aggregates took 3.4 s. Every limit held after 10 s |
| A zone is killed | 1.8; 2.1 | 1.1; 1.5 | Views took 3.9 s. The other limits held after 10 s, and **write-to-answer after 20 to 25** |
| It returns all at once | 1.6; 1.5, and **searches 11.6** | 0.3; **0.6** | **Searches took 4.2 s** once |

A generator has 83 lookups in 5 s, so its p99 there is its slowest. The worst of six passed 100 ms in 15 of 60 such intervals without any fault.

| The first run showed | Change |
|---|---|
| A third of the warm-ups ended within 16 s, and compilers then took 30% of a core under load. Views lagged by 7 s | A warm-up ends when the compilers were idle for 6 s of 8, and not 2 of 4. It also practises a backfill |
| Searches took seconds whenever a node failed while others were cold. By reading: any failure sent all pieces back to their cold writers | A piece stays with its second copy until that node fails. The 4.2 s that remain were not traced |
| Aggregates scanned 37M rows a second | A client keeps a statement on one reader. That left 26M, where I had expected 7M |
| Leaderships moved every second, and committers were also readers | See [roles by load](roles-by-load.md) |
| Rounds waited for followers | See [hubs](hubs-that-pull.md) |

In each run's clean five minutes, one node that nobody had touched was declared down for under a second. That stalled its writes for 1.6 and 1.1 s, and was not traced.

## Higher rates

Each followed on the warm cluster, on new tables, with `--rate` and all at once. Both are too short to fill five minutes of mirrors. No answer was wrong, and the audits were right.

| | Result |
|---|---|
| 8M rows/s for 45 s, after the second run | About 43 cores, and no read failed. After 15 s, write-to-answer was **103 / 168 ms** and the durable acknowledgment 3.1 / **6.1 s**, with the stores' machines at up to 0.85 of a core. The other limits held |
| 12M for 60 s, after the first | **It collapsed.** Mirrors stopped answering within 5 s, over half of the lookups and view reads failed, and writes stalled for up to 19 s |

At 12M the mirrors' rounds broke first: hubs missed 11,000 times a second, while most searches still took under a second. Then reads took the general path, the ring grew to 90 under that load, and the nodes used 190 cores.
[Hedging was damped](hubs-that-pull.md) afterwards, but 12M was not run again.

## Lookups on 12 and 48 nodes

Four generators of eight cores ran `bench-reads native --producers 60 --threads 6 --warmup 35 --seconds 10` at `a2397282`, with 1,024 readers for each node and no warm-up. Each has its own table, where the earlier runs shared one.
12 nodes answered 245,000 a second and 48 answered 719,000, which is **0.73 of linear**. None was wrong or failed. Only 32 of the 48 had become readers, and one generator got half of what each other did.

## What the second run's records still held

| Seen | Cause |
|---|---|
| An untouched node was declared down | [Its real-time threads spun](priority-inversion.md) |
| Aggregates scanned 26M rows a second | The expected 7M was wrong. Each generator's statement has its own condition, so all six pass over each new row, and the metric also counts batches that their times rule out. That makes 24M |
| Nearly a fifth of one table's aggregates left their batch | By reading: any new epoch voids the last answer. Leaders changed somewhere every few seconds |

## The third run

It had short time slices, the first version of [the hubs' budgets](hub-budgets.md), and trades only for a node that had been busy for 15 s. There were eight stores, and the generators had six cores.
The hosts were busier than in the second run: over five minutes they took up to 0.34 of a log node's core, and unchanged threads cost about 15% more. Mirrors logged each round.

| From the 15th second | 39 log nodes, to the 220th | 60, to the 315th |
|---|---|---|
| Server cores; of those on log nodes | About 35; 19 | **41**; 24.5 |
| Acknowledgment, ms | 67 / 75 | 28 / 30 |
| Write to answer | **2,441 / 2,753** | **129 / 141** |
| View | 696 / 733 | 136 / 162 |
| Raw aggregate | **1,155 / 1,212** | 649 / 676 |
| Search | 1,016 / 1,327 | 196 / 245 |
| Write to answer after the cold start | 3 to 9 s, for 25 s | 1.6 s, then 0.3 to 0.8 until the 20th second |

**Fewer log nodes lost.** "Start with an eighth of the nodes for logs, and trade only for lasting load" saved six cores of 41, which still misses 30, and left no room for a cold start. That column has five generators, and ended without an audit.
The run with 60 wrote 2,205M rows, and had 110,304 right answers and none wrong or failed.

Hosts took CPU from one machine after another, for a minute or two each. Such a node gave its leaderships to its two neighbours, which then often gave some away too. So leaders moved all the time, and each move stalled writes for 0.1 to 0.4 s.
Replacing such a node by one of the 190 idle ones is the option that has not been tried.

| Fault, with 60 | Longest stall; slowest write-to-answer, s |
|---|---|
| A log node is killed | 0.6; 0.8 |
| The controller's leader | 0.5; 0.2 |
| A pause, and starving | Void: by their traffic, both nodes had just given their leaderships away |
| A zone, with the controller's leader | 1.2; 5.1. Write-to-answer stayed at **0.4 to 1.9 s** until it was back. A reader had turned slow 3 s before |
| It returns | 0.5; 0.7, and **searches 6.9** |

**12M rows a second** followed for 70 s. The generators got about 11.3M through, on 56 to 87 cores, and writes stalled for up to 3.2 s. No read failed and none was wrong, but lookups and views took 16 s at p99.
The bottleneck is the heaviest leader: it had 610,000 rows a second, three times the mean, and its machine was full. Every mirror must follow it, and after 36 s some had lost their place in the hot tier. The ring did not grow, since under a quarter of it was busy.

## Three builds on the same 126 machines

Each ran the burst for 185 s with `cluster.log_nodes=60`, once, on busy hosts. They ran in the order second, first, third. The later two also have the day's other changes, and trades only after 15 s. No answer was wrong, and none failed.

| | `5a5a387d` | Budgets and short slices, `d051a1b3` | Budgets and other queues, `79c5e298` |
|---|---|---|---|
| From the 15th to the 90th second: the median interval's p99 of acknowledgments; of write-to-answer, ms | 28; 79 | 36; 112 | 36; 97 |
| The slowest search in the first 45 s, in seconds | 1.2 | 6.7 | 4.5 |
| A pause: longest stall; slowest write-to-answer | 0.2; 0.2, so it probably led nothing | 1.1; 1.0 | 0.9; 0.3 |
| A starved node | 2.7; 3.3 | 5.6; 4.9 | 1.3; 0.6 |
| A lost zone | 1.3; 1.3 | 3.2; 7.3 | 1.0; 1.5 |
| Slowest write-to-answer in the five intervals after that, ms | 451, 285, 1,008, 561, 881 | 5,210, 1,114, 618, 541, 424 | 209, 328, 141, 183, 147 |
| The slowest search as it returns | 6.2 | 2.6 | 4.2 |

So the lost zone got better. But **both later builds were worse in their first 90 s**, with more moves of leaders, which [did not repeat](#cold-starts-in-turn). Later trades had shown no gain, so they were taken out.
The profiled run, without them, still had searches of 10 s in its first 20 s.

Searches of seconds nearly always came in half minutes in which `trip_remainder_scans_total` rose. Those scans test rows in DuckDB where no piece covers them, as after a leader's move. Why they take seconds was not traced.

## Cold starts in turn

On another 126 machines the two builds took turns, with the same seed and 60 to 85 s of the burst. No answer was wrong, and none failed. They were stopped before their audits.

| In order; the first 45 s | `5a5a387d` | `79da9524` | `79da9524` | `5a5a387d` |
|---|---|---|---|---|
| The slowest search, s | 6.4 | 1.3 | 4.2 | 4.1 |
| The median generator's write-to-answer p99 in its worst 5 s, s | 6.1 | 1.7 | 1.1 | 1.5 |
| The same in the median interval from the 15th second, ms | 105 | 86 | 133 | 101 |
| Server cores; cores that the hosts took | 48; 9.6 | 47; 10.3 | 49; 11.7 | 48; 12.3 |
| A machine's longest freeze, s | 0.3 | 0.9 | 1.0 | 0.4 |

**Searches of seconds are not new**, so nothing was reverted. The earlier 1.2 s was the old build's best of three, and its hosts had taken 7.8 cores, against 10.5 and 11 from the later builds.
On both sets of machines the first run had the slowest search, whichever build it was. Two runs each cannot show a small difference.

One doubt remains. All three unprofiled runs with the other queues had [a freeze of 0.9 s](priority-inversion.md) in their first 45 s, at about the time of their slowest search. None of the old build's three had, though it too froze in its warm-up.

## Not run

A cluster of 1,000 machines was not to be had, so that size is still not run. Nor was the last build run on 300.
