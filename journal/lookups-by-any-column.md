# Lookups by any column, and statements of any shape

**Problem.** On [`panels`](other-shapes.md), six cores were saturated at 120,000 rows a second, and reads waited for 27 s.

All figures here are single runs of `bench/measure` on four cores of a busy machine, which the generator and the store shared with the three nodes. The logs were in RAM.
Profiles are async-profiler's, of the nodes' JVMs, from the 60th to the 80th second. The compilers took 36 to 40% of every profile, so all code was still lukewarm.

## What the work should cost

Half of the 60 panels a second ask for one of 4,000 regions. Only the table's key had an index or an order, so each of them gave DuckDB every row of the window.
After a minute that is 7 million rows, of which 1.2 million lie in 25,000 hot batches that are pinned, verified and copied through a socket. The answer is made of 1,500 rows.
So the scans did 4,000 times the work that the answers need, and the factor does not fall with time. In a full window of 15 minutes, even 3 ns a row would take eight cores.

The other half ask for a key, but `date_trunc`, `time_bucket` or a CTE kept each from finishing in Java, and so out of batches.

## Options for the regions

| Option | Verdict |
|---|---|
| A mirror whose key is the region | Reasoned. The window has 90 million rows, which is over 2 GB for each set of columns |
| A declared secondary index | Reasoned. Users would have to know that they need one, and writes would pay for it whether or not it is read |
| An index from value to row for each file | Reasoned. A region has a row in nearly every page, so the other columns would still be decoded in full |
| Bloom filters for pages | Reasoned. They rule out nothing, for the same reason |
| **An index of hot batches, and local copies of files that are sorted by the column** | Built. Both are what the key already has, so the readers did not change |

**Which columns.** The catalog's bounds say nothing of text, and take three status codes for hundreds of values. So each node counts what its tasks find. The first tasks pick their rows in Java to learn that.

**When to copy.** A merge takes about 19 ns a value, and a scan about 1.2. A file is copied once its scans have read 16 times its values, which is the rule for renting or buying skis: at worst, half of the work is wasted.
Recent files are merged away within seconds, and many are never copied.

## Each change's gain

The first two rows have all of the workload's rows, and a quarter of its reads, since the first build could carry no more here.

| Build | Reads | Panel p50; p99, ms | Write-to-answer p99, ms | DuckDB's processes, cores |
|---|---|---|---|---|
| Before | A quarter | 510; 5,276 | 1,386 | 0.63 |
| Sought columns | A quarter | 108; 2,363 | 488 | 0.35 |
| Also batches for any statement over a few recent rows, and time buckets and CTEs in Java | All | 81; 1,640 | 1,936 | 0.30 |
| Also [one rule for refusals](one-rule-for-reads.md), and hot batches skipped by their bounds | All | 31; 320 | 501 | 0.27 |

The third run also had less inlining. Every answer was right in all of them.

The fourth run held every limit of `panels` but that of write-to-answer, on 3.1 cores. Its build had packed batches and sealing once too, so the gain is not that of reads alone.
It refused 2,643 attempts, which the client repeated. We did not record when, and no measured read took over a second at p99.9, so they were probably all in the cold warm-up.
Compiling took about a third of the cores. Of what reads cost, the largest part was now the upkeep of mirrors, which answered a quarter of the lookups and view reads.

## Statements of any shape

A panel by region cost three to six fragments and one last statement in DuckDB, each a few milliseconds, for a few hundred rows. It now goes into a batch as a plain read of rows, and DuckDB runs once, or not at all.
Nothing predicts whether the rows are few. A batch that finds too many declines the statement, which then skips ever more batches, as before.

We did not teach Java `%` and `OR`, which two of the workload's five filters use. Any list of operators ends somewhere, and one statement over a few rows is cheap whatever it says.

## What is left of `halyard`'s reads

In a profile of the full burst on three nodes, the threads of reads had 15% of the samples, and nothing was changed for them but the skipping of hot batches.
The aggregates' hot rows took 2.4%, lookups' files 2.1%, the index of hot keys 1.7%, leaders' answers to mirrors 2.5%, and sending batches 2.7%. Pinning the same new rows for each of these readers is about 2% in all.
No one part is large. One pass over new rows that feeds them all is the next step, and would save about a third of the 15%, by our estimate.

## A wrong guess

We expected `gateways` to be held up by its scans of tiny batches. At 0.35 of its rate it held every limit on these four cores. All reads together were 18% of the samples, the log's thread 32%, and the sockets 15%.
A tiny batch costs the servers about 100 µs, of which the largest part is one `send` for its acknowledgment, on the log's thread. At the full rate, its panels by site would each have read 300,000 batches, which the index now spares them.
