# Where to read rows that have just become durable, and how often to seal

Both questions were put to `halyard` at a quarter of its size: three nodes on six cores of a virtual machine, 30 s of warm-up and
60 s measured, with each variant run twice in turn. The machine's host was busy, so the tails moved severalfold between runs and are
left out. CPU-seconds are of the whole run, which took about 500. Every answer was right.

## The hot tier against cached files

A sealed row is in two places on its leader: in the log, as it was written, and in a cached file, sorted by key. Reading the log for
longer would spare a lookup the many small files of the last few seconds, and a table with durable writes gets ten of those a second.

We built that as a catalog that shows scans each table as it was 15 s ago, with `hot.window_bytes` at 1 GiB. It was removed in
commit `750f2e9`.

| | Files, as soon as they are committed | The hot tier for 15 s more |
|---|---|---|
| Rows for each CPU-second | 86,000; 89,500 | 86,400; 85,800 |
| Scan threads, CPU-s | 15; 16 | 19; 19 |
| Write-to-answer p50, ms | 25; 22 | 35; 41 |
| Raw aggregate p50, ms | 29; 26 | 32; 35 |
| Totals for one feeder p50, ms | 44; 61 | 249; 176 |
| Peak GiB of a node | 1.3; 1.3 | 1.7; 1.6 |

**Files won.** We had expected the index of hot keys to beat opening files. But a sensor's 15 s lie in 150 batches, each a few cache
misses and a checksum, where a file has them side by side in one page. And a filter on any other column can skip pages of a file, but
no batch of the log.

The hot tier does win where positions are asked for and not keys. A view's next step and a repeated aggregate want just the rows of
the last moment, which no file can give without a filter on every row. So scans of given ranges ask the hot tier first, and all others
read files.

## The seal interval against compaction

It is only a setting, so nothing was removed. It governs the sensors and the notes here. The meters are sealed for their durable
writers in any case.

| `seal.interval` | 1 s | 4 s | **15 s** |
|---|---|---|---|
| Rows for each CPU-second | 80,900; 76,300 | 85,200; 81,900 | 86,000; 89,500 |
| Virtual threads (uploads, commits), CPU-s | 64; 65 | 49; 50 | 42; 42 |
| Sealing, CPU-s | 15; 16 | 14; 15 | 15; 16 |
| Merges of small files, CPU-s | 9; 10 | 7; 8 | under 4 |
| Scan threads, CPU-s | 11; 14 | 14; 15 | 15; 16 |
| Write-to-answer p50, ms | 28; 44 | 25; 31 | 25; 22 |
| Lag of durable p99, s | 1.6; 1.8 | 4.8; 5.0 | 15.4; 15.5 |

We had thought of compaction as the price of a short interval. It is the smaller part: requests to the store and commits cost about three
times as much. Sealing itself costs the same for each row. The scans do gain a little from a smaller hot tier, but a tenth of what is lost.

15 s stays. It keeps half of the 30 s limit on lag in hand, and whoever needs a row in Iceberg sooner asks for `durable`, which seals at
once. At the burst's full rate the interval hardly matters, since files then reach `seal.max_bytes` in about 3 s.
