# A third pass over the row path

**Problem.** The burst took 9.4 cores against a target of 8, and [the profile was flat](cpu-floor.md). The SQL engine had also moved to a
process of its own, which `bench` did not count: 0.15 cores in the burst. It does now.

Profiles are from four cores of a shared machine with a load of 50 to 110, at up to a fifth of the burst. The compiler still had 20% of the
samples there after 200 s, and rows for each CPU-second were too uneven to compare. So **no change below was timed by itself in a cluster.**

## Changes

| Change | Evidence | Expected |
|---|---|---|
| Mapped files are read as plain native memory | `isAlignedForElement` was the hottest Java frame, at 2.8%. It is only a frame when a read is not inlined, and batches and records lie in three classes of segment. In a small loop a read takes 10 ns with three classes, and 1.2 with two; 9 and 0.27 in a counted loop | 1 to 3%. Some of those samples are cache misses, which stay |
| A loop with 768 connections polls every 2 ms, not 1 | Nine such loops wake 9,000 times a second, at [about 45 µs](write-path.md) | 2%, for about 1 ms more on each visit to such a loop |
| A busy sealer looks every 100 ms or when its gap ends, not every 20; a task that is due starts without the timer's thread | 0.6% and 1.1% of the samples | Under 1% |
| Proving a table's positions reads the clock twice, not once for each partition | 0.3% | 0.3% |

An idle table's sealer now sleeps, and its upkeep backs off to once a minute. They had woken four times a second.

## Not kept

| Idea | Why not |
|---|---|
| Count the engine by listing the node's children at each sample | It was built, and took 1.4% of the CPU, since Java reads a file for every process on the machine. The list is now kept for 10 s |
| Heap regions of 16 MiB, and no unloading of cold code | Marking takes 0.15 cores in the burst, and in one log large arrays began a cycle twice a second. But in a pair of runs at 1M rows a second, few cycles began that way, and pauses with large regions were twice as long in all. One pair on a shared machine proves little either way |
| Keep the compiler away from libraries | The AWS SDK, its HTTP client, Iceberg and Jackson are 7% of its time. Half is our own log, columns and batches. The largest single methods were `TableFiles.seal` and `BatchCheck.verifyColumns`, with 4 to 5% each |
| Seal a backfill into a row group for each day, and let the first merge copy those | Reasoned only. It saves about 0.3 cores. But a group would have 21,000 rows, so a page spans a fifth of all keys. A read of one feeder would decode a fifth of the backfill, and the final files would overlap for good |
| Leave uploads unsigned over plain HTTP | Reasoned only. About 1%, for which nothing would prove a body |
| An HTTP client of our own, which sends more than 8 KB at a time | All sending of uploads is 0.5% |

## A stall in the tests

Two upkeep tests had taken 34 s each. They did not in two more runs, so the cause is from reading. A merge may leave exactly one fresh file behind,
which waited 30 s to be given its day, and the group then 3 s to be tidied. That wait is now two seal intervals.

## Against 0.2.0

The burst on an idle machine with 32 cores, alternately, with 20 s of warm-up and only 16 s measured. So the nodes were still compiling, and
these figures are far below those of five minutes. The newer commit, `d22e7071`, also has the mirrors and much else. Every answer was right.

| Three runs each | 0.2.0 | `d22e7071` |
|---|---|---|
| Rows for each CPU-second | 293,000; 302,000; 331,000 | 266,000; 343,000; 330,000 |
| Socket threads, cores | 2.26; 2.17; 2.16 | 2.14; 1.84; 1.85 |
| Log threads | 2.21; 2.08; 2.00 | 2.51; 1.87; 1.75 |
| Sealing | 1.12; 0.87; 0.93 | 0.94; 0.75; 0.74 |
| Optimizing compiler | 0.78; 0.68; 0.84 | 1.32; 0.97; 0.95 |
| Collector | 0.29; 0.21; 0.20 | 0.46; 0.42; 0.37 |
| Ack p50, ms | 10.6; 8.8; 7.6 | 40.7; 8.4; 8.5 |
| Write-to-answer p99, ms | 276; 352; 404 | 500; 152; 554 |
| Durable ack p99, ms | 1,020; 1,048; 1,148 | 1,343; 1,046; 1,120 |

The median is 9% higher but inside the old range, so **no gain in the total is shown**. In two runs of three the row path took about 0.7 cores less,
and compiling, collecting and the engine's process took most of that back. The first run was the worst of all six.

**An open question.** One run of 75 s, just before these changes, fell to 2.3M rows a second with acknowledgments of 30 s, while the nodes used only 7 cores.
It followed a run of 0.2.0 that had written 107 GB to the same disk and held the rate, at 373,000. Its sync threads were nearly idle and its merges
took twice as long, which points at the disk. But a cause in the product was not ruled out.
