# Reading two years of history, measured small

**Targets,** for a billion rows and a store that takes 50 ms: one meter's month in 500 ms uncached and 50 ms cached, and a cached scan
within 1.2 times DuckDB alone. This run had **42 million** rows, so it does not show that they are met.

**Method.** Three nodes and the stand-in store on one machine, whose 32 cores were at a load of about 145 from other work. Hourly readings
of 2,400 meters over 730 days went in by `INSERT`, and compaction made 506 files of 86 MB, about one a day. Times are over HTTP.

| One meter's month: `count(*)` and a sum over 744 rows | Least | Median | Most |
|---|---|---|---|
| Uncached: caches deleted, nodes restarted and warmed on another month, then 7 months once each | 265 ms | 321 ms | 501 ms |
| Cached: 41 meters, after 150 others | 30 ms | 46 ms | 85 ms |

| `avg(wh * wh)` by feeder `WHERE wh % 7 <> 0`, which DuckDB must run; mean of 5, same answer for the first group | CPU | Ratio |
|---|---|---|
| DuckDB alone through JDBC with 3 threads, on copies of the same files | 1,744 ms | 1 |
| All three nodes' processes, cached | 2,208 ms | 1.27 |
| The same, less what the nodes used when idle just afterward (300 ms a second) | 1,990 ms | 1.14 |

An earlier round, a few seconds after compaction and with fewer warming runs, took the nodes 2,678 ms. The difference was not profiled.
At a billion rows a month has as many files, but they are 24 times larger, so a lookup fetches larger footers and page indexes.
