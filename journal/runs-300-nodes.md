# Runs: 300 nodes, with roles sized by load

## The questions

One machine runs 36 nodes at a tenth of the burst ([spare nodes](spare-nodes.md)). That leaves these open, since they need 60 leaders, 14 GB of mirrors, hundreds of members and packets that cost CPU:

1. Do 300 two-core nodes hold every limit of `halyard-burst` for five minutes, with write-to-answer at 70 ms, on 30 cores?
2. Do they within 15 s, if the whole burst comes as soon as they are ready?
3. What does a killed, paused or starved node cost, and the loss of the controller's leader?
4. What does a zone cost that is lost, and returns all at once?

One run answers all four. The highest rate, lookups on 12 and 48 nodes, and 1,000 nodes come after those.

A second run asks the first four again: do rarer moves of leaderships, quicker followers, a longer warm-up and the pieces' second copies shorten the tails that stolen CPU and a returning zone caused?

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

## Not run

1,000 nodes were not run, since 300 do not hold every limit yet.
