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

Two upkeep tests had taken 34 s each. They did not in five more runs, so the cause is from reading. A merge may leave exactly one fresh file behind,
which waited 30 s to be given its day, and the group then 3 s to be tidied. That wait is now two seal intervals.
