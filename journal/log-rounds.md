# How long writes wait for a round

## Problem

`halyard` is 46,000 batches a second, mostly of 1 to 2 KB. A round of replication wakes the log, sync and network threads of three nodes, and a
profile showed those wake-ups and system calls costing as much as all the work on the records.

## Measurements

`LogBenchmark`: three logs in one process, real sockets and fsync, 2,000 partitions, 10,000 producers, 46,000 batches of 1,500 bytes a second, open
loop. Cores are for all three nodes. The machine was shared (load 10 to 20 of 32 cores, one disk), and each line is one run, so trust only large
differences.

| Policy | Log threads | Sync | Network | Total cores | Ack p50 | Ack p99 |
|---|---|---|---|---|---|---|
| Every event starts a turn | 1.81 | 0.85 | 1.48 | 4.1 | 1.2 ms | 10 ms |
| All events wait for a turn each 1 ms | 1.36 | 0.58 | 0.83 | 2.8 | 3.5 ms | 8 ms |
| Only clients' writes wait, 2 ms | 1.27 | 0.68 | 0.80 | 2.7 | 2.3 ms | 9 ms |
| The same, 3 ms | 1.19 | 0.69 | 0.71 | 2.6 | 3.0 ms | 10 ms |
| The same, 4 ms (chosen) | 1.11 | 0.44 | 0.59 | 2.1 | 3.8 ms | 11 ms |

The second and fourth lines ran under a profiler. Two further runs had a p99 of 77 and 140 ms while the log was growing on the shared disk. The
cause was not established; new files have since been made on another thread. With 300 batches of 225 KB a second nothing waits: 1.0 cores, p50 2.3 ms,
p99 4.2 ms.

Pacing every event makes a write wait three times: to be sequenced, on the follower, and for the acknowledgment. Pacing only the first gives the same
CPU time at two thirds of the latency. The wait grows with the rate from 2,000 to 10,000 writes a second, so a lone producer never waits.

## Wrong guess

We expected the work on each record to vanish beside the rounds. The log threads still take about 8 microseconds for each record on each replica, and
the profile is flat: a quarter is system calls, and most of the rest looks like cache misses on objects that are touched once in 40 ms. Followers now
apply 16 records to their producer state at a time, which cut that step from 12% of the thread to 5%. Keeping a partition's hot fields in flat arrays is
the next thing to try.

## In step

`halyard`'s producers write every 100 to 250 ms, so they hardly notice a round of 8 ms. A node now takes that when 10,000 writes a second come from senders with gaps of 120 ms or more.
Its socket loops rest until just before the next round, and wake again for the answers. [Together](cache-misses.md) that halved the syncs, and saved 0.25 of the 2.66 cores of sockets and log, in one run each.
It costs 3.5 ms of the median ack. We had reckoned that polling in step would hide that, and do not know why it did not. The two were not timed apart.

| Single runs on an idle 32-core machine, barely warm, without reads | |
|---|---|
| `small`: CPU-seconds for a million rows, and ack p99 | 2.45, and 11.9 ms |
| `large` | 1.50, and 9.8 ms |

**Shorter rounds lost.** With 1,000 closed-loop producers of three rows, an ack takes about two rounds. So "Fit a round's length to how often senders write" ended such rounds after 96 writes.
The peak was 350,000 rows a second with it and 355,000 before, so the rule was removed. Why that peak was [below 0.4.0's](row-path-redesigns.md) is still not known.
In one pair on a busy machine it was 7% lower, at the same CPU for a row and with less of it in the log's threads.
