# Runs: each interface, at release 0.2.0

`.tools/bin/python bench/interfaces --seconds 2` gave the first three tables, in single runs on an idle 32-core AMD EPYC virtual machine.
It starts three nodes with `node.cores=2` and fsync on, and checks every answer. Server CPU is that of all three nodes, with replication,
sealing, compaction **and the JIT compiler**. Rounds are short, so the cases marked *cold* are mostly compiling. Use these figures to compare
shapes, and [the benchmark's](../docs/performance.md) to size a cluster.

## Writing

Unless stated, rows are meter readings of 7 columns, with a time, a key and a short text. Three threads write over HTTP, and one through the others.

| Through | Rows in a call | Median call | Rows for each server CPU-second |
|---|---|---|---|
| HTTP, JSON Lines | 1 | 2.4 ms | 400 |
| | 5,000, *cold* | 16 ms | 204,000 |
| | 300,000 | 320 ms | 433,000 |
| | 20, each 50 KB of text | 8.1 ms | 865 |
| | 200, each 500 numbers | 19 ms | 5,600 |
| | 1,000 of those, 98% null | 25 ms | 14,600 |
| HTTP, CSV | 5,000, *cold* | 23 ms | 152,000 |
| HTTP, Arrow | 5,000 | 5.6 ms | 454,000 |
| Python, Arrow | 1, *cold* | 1.8 ms | 210 |
| | 100,000 | 42 ms | 575,000 |
| PostgreSQL, `INSERT` | 1 | 2.0 ms | 170 |
| | 1,000 statements in a block | 42 ms | 14,600 |
| PostgreSQL, `COPY` | 100,000 | 91 ms | 577,000 |
| `load`, CSV | 10 | 0.9 s | |
| | 2 million | 4.5 s, and 14 s of its own CPU | 385,000 |
| `load`, JSON Lines | 2 million | 5.8 s, and 14 s | 676,000 |

- JSON and CSV **miss** the aim of 1M rows for each CPU-second. Most of the cost lies after the parser: in a profile, decoding alone
  ran at 1.2M rows a second for JSON and 2M for CSV.
- A null takes its type's full width in a batch and in the log, unless its whole column is null in that batch.
- A write that travels alone pays for a round of replication and three fsyncs. Send batches.

## Reading

| Through | One key's total among 2 million rows | All of those rows |
|---|---|---|
| HTTP, JSON | 3.4 ms | 1.6 s |
| HTTP, CSV | 3.1 ms | 2.1 s |
| Python, Arrow | 3.9 ms | 0.5 s |
| PostgreSQL | 1.5 ms | 1.0 s |
| `sql --format csv` | 0.65 s | 2.5 s |

## Starting and idling

| Measure | Figure | Aim |
|---|---|---|
| `up` in a new folder, three runs | 4.4 to 5.1 s | 5 s |
| An idle node with one table, 20 s after its last query | 3.3% of a core | 2%, **missed** |

An idle node wakes for the timers and heartbeats that detect a failure within a second. On a shared machine, one with 20,000 partitions took about 8%.

## Writing through the Java client

One thread writes as fast as it can for 4 s, after a warm-up as long, and the row count is checked. These are single runs on a noisy
8-core virtual machine, with six cores for the nodes. Here server CPU leaves out the compiler and compaction.

| Shape | Rows a second | Rows for each server CPU-second |
|---|---|---|
| Meter readings, 5,000 a batch, one producer | 9.0M | 2.3M |
| The same rows one by one, with `add` | 4.2M | 1.7M |
| 700,000 a batch (28 MB) | 7.7M | 1.8M |
| One a batch, waiting for each | 870 | 750 |
| One a batch, one producer, not waiting | 20,000 | 15,000 |
| One a batch, 200 producers | 146,000 | 56,000 |
| 40 a batch, 20,000 producers and partitions | 3.0M | 670,000 |
| 40 a batch, 100 tables | 5.8M | 1.1M |
| Two decimals, a date and a flag | 7.8M | 1.8M |
| 500 numbers | 163,000 | 33,000 (133 MB) |
| 50 KB of text | 7,100 | 1,200 (59 MB) |
