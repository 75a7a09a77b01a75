# Checking every answer at 4M rows a second

## Problem

A five-minute burst writes 1.2 billion rows in 14 million batches, and 200 answers a second must be judged while it runs.
Each answer is right only at its own cut, which may include batches whose acknowledgments have not arrived yet.

## Options

The first three were only estimated.

| Option | Estimate | Verdict |
|---|---|---|
| Bounds: at least what was acknowledged before, at most what was sent after | Cheap | Thousands of rows are in flight, so one missing or doubled row passes |
| Keep a recipe for each batch, and replay for each read | 450 MB for five minutes, and growing; every read replays millions of rows | Unbounded |
| Totals for all subjects, less a scan of the rows beyond the cut | 400,000 rows a read, 80M a second | Dearer than the load itself |
| **Totals for a sample of subjects, less a journal of the batches beyond the cut** | Chosen | Exact, and bounded |

A cut must cover all that was acknowledged before its read began. That rule is checked, and it also bounds the journal:
whatever lies under the floor of the oldest open read is inside every cut still to come. A read is judged once the batches
sent before its answer have been acknowledged, since only then are their positions known.

The sample of keys is the same in every run. Under Zipf skew the hottest key has 1% of the rows, and a run whose seed
happened to sample it would time a quite different query. The cost is that reads never touch most keys; the audit covers
all rows, with a checksum of every column that prefix sums over the pool give in constant time for a batch.

The checker's SQL is tested on plain DuckDB, at a cut in the middle of the writes, with one row doubled and then removed.

## What the generator itself costs

Measured against a server that acknowledges at once, on a 32-core virtual machine that was busy with builds (load 10 to 13).

| Run | Result |
|---|---|
| `halyard-burst`, 10,060 connections | Holds 4.0M rows/s on about 4.5 cores, half of it system time for 46,000 messages a second; 0.6 GB of live heap |
| The same, ack p99 once warm | 3 to 5 ms with G1, whose pauses took 17 ms; 2 ms with ZGC |
| The same, first 5 s | p99 350 to 520 ms, from cold code. Short runs need `--warmup` |
| `large`, closed-loop | 61M rows/s |
| `large`, ack p50 and p99 | 1.7 and 2.9 ms at first; 1.4 and 2.7 ms with rows invented before their due time |
| `small`, ack p50 and p99 | 0.3 ms, and 7 or 27 ms in two runs |

The floor of `large` looked like the cost of copying 180 KB, or of TCP's slow start on 96 mostly idle connections. Both guesses
were wrong: one connection gave a median of 1.2 ms, and batches of 10 rows at the same pace gave 1.0 ms. Since `small`, whose
threads never go idle, gets 0.3 ms, the rest is probably the time that this machine takes to wake four idle threads in turn.
