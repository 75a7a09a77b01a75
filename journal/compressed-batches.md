# Raw or compressed batches

## Problem

Each byte of a batch is copied about 15 times and written to three disks. With three nodes on one disk, the log's 560 MB/s is the larger
part of the burst's disk traffic. But the log is also the hot tier, which queries read in place.

## Codecs

The benchmark's own batches, one core of a shared machine. Each cell has bytes, and nanoseconds to encode and to decode, for one row.
*Narrowed* stores each column of whole numbers as distances from its least value, in as few bytes as they need.

| Batch | Raw | Narrowed | LZ4 | Zstandard 1 |
|---|---|---|---|---|
| `large`, 5,000 rows | 40 | 21; 9, 6 | 26; 79, 18 | 21; 109, 47 |
| `small`, 40 rows | 42 | 25; 23, 18 | 31; 92, 22 | 25; 261, 141 |
| Sensors, 125 rows | 58 | 39; 40, 42 | 42; 89, 28 | 33; 246, 112 |
| Collectors, 8 rows | 52 | 40; 74, 77 | 37; 126, 50 | 33; 881, 331 |
| Notes, 25 rows | 309 | 295; 87, 42 | 224; 1,079, 243 | 144; 1,877, 594 |

The last three lines ran first, and their times for narrowing probably include the JVM's warm-up.

## Built both ways

Narrowing was the best for its CPU, so it went end to end: commit `87d2081`, removed in `eff6927`. The client narrows, the same bytes go to the log and
the followers, and a reader widens a column when it asks for it. Raw batches kept working.

Three nodes had six cores of a noisy virtual machine. Cores leave out the JVM's compiler. `large` is the median and range of three alternating runs.

| `large`, 1.5M rows and 10 lookups a second | Raw | Narrowed |
|---|---|---|
| Disk, MB/s | 197 (189 to 233) | 95 (95 to 98) |
| Log and sync threads, cores | 0.64 (0.62 to 0.76) | 0.52 (0.42 to 0.60) |
| Lookups, cores | 0.07 (0.06 to 0.13) | 0.58 (0.48 to 0.59) |
| All, cores | 1.44 (1.32 to 1.53) | 1.83 (1.64 to 1.97) |
| Rows that a backlog's budget holds, from the sizes above | 1 | 1.9 |

| CPU-seconds for a million rows, single runs | Raw | Narrowed |
|---|---|---|
| `large`, closed loop, no reads, idle machine | 0.59 | 0.77 |
| `small`, the same | 1.63 | 1.86 |
| `small` at 0.5M rows a second, noisy machine | 5.2 | 5.6 |

The closed-loop narrowed runs had a short warm-up, so they include compiling again.

## Choice

Raw. Halving the bytes saved only a fifth of the log's CPU, since syncs and wake-ups cost the same, and every reader then paid to widen: the leader's
check, the seal, and each lookup. Readers that worked on narrowed values would avoid much of that, but every filter and rollup would need a second form.
Memory budgets, which count the log's bytes, would also have to count widened ones.

Narrowing wins where the disk or the length of an outage is the limit: it halves both. It may also win between machines, where bytes cost more
CPU than over loopback. That was not measured, and neither was the burst.
