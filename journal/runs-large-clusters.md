# Runs: large clusters, at release 0.3.0

These are single runs with default settings unless one is named, in three zones, on [virtual machines](runs-separate-machines.md#the-machines) of two cores and 8 GiB. In each large
cluster, two or three machines had three quarters of a core or more taken by their host. [Small machines](small-machines.md) says where the CPU goes, and what was changed.

The first section is the latest. The others are from before [hubs](hubs.md), [copies](mirrors-under-overload.md) and [few log nodes](few-log-nodes.md), and show what those were for.

## With hubs, copies and few log nodes

Six generators ran `deploy/run-client CONFIG bench halyard-burst --seed S --shard I/6` against 300 nodes that had just started, with stand-in stores at 50 ms. No answer was wrong in any run.

| Run | Cold | Warm | Faults |
|---|---|---|---|
| `0daa49bc`, 96 log nodes | Never recovered | 75 cores; write to answer about 150 ms at p99 | A restarted node stayed saturated. From the next pause on, [reads failed to the end](mirrors-under-overload.md#reads-that-miss) |
| 27 nodes of the same shape and load for each, after the changes for that | Recovered in 10 s | | All five faults below, and no read or write failed |
| `74d36c36`, 96 log nodes, `--warmup 50 --seconds 300` | **Reads failed until the warm-up's pause**, and were slow for 20 s more | Below | Below |
| The same machines, started afresh with 144 log nodes, for 80 s | Reads took up to 26 s, and were back under 0.7 s after 55 s. The one generator that I read had no failure | 105 cores and falling, of which much was still the compiler | Not run |

The small rehearsal misled me about the cold start. It gave each log node the rows and reads that it has among 300, but not the 132 mirrors, 64 scans and ten times the connections.

For the third run, the warm figures are from its 60th to 145th second. Each generator prints a p99 for every 5 s. These are the range of the six generators' medians of those, and the worst of all.

| | Median p99, ms | Worst | Limit |
|---|---|---|---|
| Acknowledgment | 27 to 34 | 57 | |
| Write to answer | **98 to 119** | **888** | 100 |
| View | 120 to 133 | 206 | 1,000 |
| Raw aggregate | 165 to 215 | 591 | 1,000 |
| Search | 124 to 181 | 371 | 2,000 |
| Lag of views | 360 to 400 | **12,300** | 2,000 |

The nodes used 78 cores, against a target of 40. The view's lag rose for 20 s and fell again, with no fault at work, while query nodes scanned more than usual. It was not traced. A mirror's round took 25 ms at the median and
about 55 at p99, and its thread 6% of a core on a leader, where [extracting for each owner](hubs.md#extracting-once) had taken 12.

The faults followed in the same run, 25 s apart: `kill -9` of a log node, the same for the controller's leader, a pause of 6 s for the first one's neighbour, and `kill -9` of a zone, which was started again 40 s later.
[The manual](../docs/large-clusters.md#what-to-expect) has the stalls. Up to the zone's return no read failed on the generator that I followed. Over the whole run, 16 of about 60,000 did, and no write. When the zone returned, its 100 cold nodes took back their shares as
followers, hubs and owners within ten seconds, and the run ended 20 s later, before that had settled. Only leaderships [go back by steps](leaders-follow-cpu.md). The other duties should too.

Because of the cold start and the faults, the run as a whole missed the limits for every read but the totals. Five clean minutes, `halyard` itself and 1,000 nodes were not run.

## 300 nodes

Eight generators of 4 cores ran `deploy/run-client CONFIG bench WORKLOAD --seed S --shard I/8`, with ten stand-in stores, at `add4a8e9`. The nodes were up 31 s after their start.
`halyard --scale 0.25 --seconds 45` warmed them. A figure is the median of the generators' medians, then the median and the worst of their p99s.

| | `halyard --warmup 45 --seconds 60` | `halyard-burst --warmup 20 --seconds 300` | Limit for p99 |
|---|---|---|---|
| Rows | 90M | 1,202M | |
| Answers and audits: right, wrong, failed | 21,194, 0, 0 | 64,208, 0, 0 | |
| Server cores, with the SQL processes | **127** | **124** | 40 |
| Acknowledgment, ms | 5 / 23 / 46 | 5 / 24 / 1,125 | |
| Write to answer, ms | 75 / **163 / 179** | 78 / **161 / 1,545** | 100 |
| View, ms | 101 / 185 / 193 | 91 / 175 / 496 | 1,000 |
| Raw aggregate, ms | 188 / 458 / 479 | 198 / 538 / 767 | 1,000 |
| Search, ms | 69 / 190 / 322 | 75 / 220 / 1,007 | 2,000 |
| Durable acknowledgment, worst p99 | 1.6 s | 1.9 s | 5 s |
| Lag of views, of durable, worst p99 | 0.3 s, 26 s | 0.4 s, 18 s | 2 s, 30 s |

The burst's worst acknowledgments are one generator's, whose host took more than half of its cores for over a minute. Release 0.2.0, with roles by hand, had a worst
write-to-answer p99 of 783 ms and a view lag of 34 s, on about 90 cores. So the tail is five times shorter, the median is the same, and the CPU is a third more.

An earlier burst of 70 s had 67 / 154 / 168 ms for write to answer. Letting a shard's pull take more rows, and asking followers after 40 ms in place of 50, did not improve on that,
though the machines were others. A read spends 70 ms where a program that only moves the bytes needs 14. What it waits for was not traced; the relays' pace and the starved machines are the suspects.

**Every run starts badly.** Its tables are new, so all reads take the general path while 128 owners load their mirrors. On warm nodes reads then took 5 to 20 s, for 15 to 25 s. In the
earlier cluster, after the same short warming, the burst's reads failed for 50 s. The figures above leave that time out.

A node that had just started, with no tables, used 3.6% of a core beside its compiler. ZGC's director was 0.75 of that. The target for an idle node is 2%.

## Faults in the burst

`halyard-burst --warmup 20 --seconds 145` followed on the same cluster. All 581M rows were written, and 32,013 answers and audits were right and none wrong.

| Fault | Longest stall of a producer | Target | Worst write-to-answer p99 in 5 s; about 250 ms before |
|---|---|---|---|
| `kill -9` of a node, started again 8 s later | 0.63 s | 1 s | 310 ms, and 420 ms after its return |
| The same for the controller's leader | **1.4 s** | 1 s | **3.7 and 5.1 s**, then as before |
| A pause of 6 s | 1.0 s | 2 s | 1.0 s for 10 s |
| `kill -9` of a zone: 100 nodes and a voter | **2.2 s**, and later **6.5 s** | 2 s | **Rising to 30 s. 1,193 reads failed** |

The zone's nodes were all declared down within 1.4 s. Then the survivors were overloaded until the run ended 37 s later, and nine of them were declared down too. The SQL processes took up to 78% of a core, and
nodes had 600 threads. A third of the owners were new, and each loads its shard by a scan of the whole table with a filter in SQL on every node. That is the likely cause. A new owner could copy its twin's rows instead, which was not built.
Letting reads wait longer for their owners, which I had expected to cure this, did not.

In the earlier cluster the stalls were 0.64, 1.8, 1.1 and 3.0 s. There I had left the killed node down. It shared partitions with the zone that I killed 70 s later, and those had not got a new third replica by then,
though `cluster.replace_after` is 60 s. With one replica left they stopped, and so did all reads of their tables.

## A cluster that never recovered from its start

A third cluster of 300 was to test one change: a twin now serves alone while the other owner is down. It ran `05919d64`, and took the burst straight after 40 s of `halyard --scale 0.25`, as the
earlier cluster had. That one had recovered in the pause after its warm-up. This one did not. A minute later only 63 of 132 mirrors were serving, 2,200 SQL statements were running, and reads took up to 27 s.

I killed the zone all the same. The controller had grown patient with nodes that all answered late, so it took 17 s to declare them down, and writes stalled for 29 s. In all, 11,788 reads failed. The audit found
all 461M rows, and no answer was wrong. **So the change is still unmeasured**, and an overload by mirrors' loads can last for as long as the reads do. The cluster that held had been through `halyard` at its full rate first.

## Peak reads on 12 and 48 nodes

Eight generators shared one table of 240 partitions, wrote 60,000 rows a second to it, and read skewed keys with tokens from 256 closed-loop readers for each node. Every answer was checked, and none was wrong or failed.
The nodes were in their second minute, except for the first column's view reads on 48 and its open loop, which are from their fifth.

| | Every busy node asks the leaders | Busy nodes copy an owner, as now |
|---|---|---|
| Lookups a second, 12 nodes | 35,000 to 38,000 | 58,000 |
| The same, 48 nodes | 126,000 | **78,000, or 0.34 of linear** |
| View reads a second, 12 nodes; 48 | 20,000; 136,000 | 57,000; **109,000, or 0.48 of linear** |
| 2,000 lookups a second on 48 nodes, open loop, p50 / p99 | 29 / 74 ms | 59 / 144 ms |
| The same with one node paused for 300 ms in every 2 s | 30 / **287 ms** | 58 / **284 ms** |

The target is 0.8 of linear. The columns are from different builds and machines, and the second had generators of 4 cores in place of 8, and a round trip of 3 ms in place of 2 with 48 nodes. Packets probably set these rates:
node processes used about 0.6 of their two cores, at 14,000 to 20,000 segments a second. In the second column the busiest nodes, probably the owners, took 32,000. So copying helped 12 nodes, and seems to have hurt 48.
A paused node's 300 ms shows in the p99 either way, and why was not traced.

## One core

Twelve nodes of one core held every limit of `halyard-burst --scale 0.02 --warmup 50 --seconds 45` with default settings, on 3.5 cores, with a write-to-answer p99 of 86 ms. 1,000 were not run.
