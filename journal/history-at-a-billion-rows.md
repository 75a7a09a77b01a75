# Reading two years of history

**Targets,** for a billion rows and a store that takes 50 ms: one meter's month in 500 ms uncached and 50 ms cached, and a cached scan
within 1.2 times DuckDB alone. The [figures](runs-history.md#a-billion-rows) have a page of their own.

| Run | Month, uncached: median, slowest | Cached: the same | Scans against DuckDB |
|---|---|---|---|
| 42 million rows, on a machine at a load of 145, by CPU time | 321 ms, 501 ms | 46 ms, 85 ms | 1.27 |
| A billion rows, with the same way of reading, on a machine of its own | 328 ms, 666 ms | 13 ms, 30 ms | 1.06, 1.01, 1.07 |
| The same after scans were [cut into shrinking tasks](sharing-a-scan.md), and other changes | 312 ms, 509 ms | 15 ms, 44 ms | 1.11, 1.10, 1.15 |

**Two wrong guesses.** We expected the 1.27 to need work on checksums or on the engine. It was the small table and the busy machine: the
nodes' idle CPU counted against a scan of 2 CPU-seconds. We also expected larger files to slow lookups down, but a month has about as many
files as before, and the tail of each still comes in one request.

The last row's scans are slower against DuckDB. Smaller tasks probably cost that: each starts a statement and sends its own groups. We
kept them, since they are what evens out a large cluster. DuckDB itself was a quarter to two fifths slower in that run, so the ratios are rough too.

**Uncached lookups** take two rounds of requests, and each round waits for its slowest. Two remedies were only reasoned about. Fetching a
whole row group in one request would cut the requests to a third, but add 60% to some 30 MB, which these machines move in 0.1 s. Smaller
cache blocks would do the opposite. Neither looked like a clear gain, so about one lookup in a hundred may pass 500 ms with this store's tail.

**Checking.** A reading is a hash of its meter and hour. So the load, the lookups and the scans can run in separate processes, with nodes
restarted between them, and need no record of what was sent. None of the scans is a plain rollup, since nodes keep those results for each
file and a repeat would read nothing.
