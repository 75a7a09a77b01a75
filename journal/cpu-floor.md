# Where the CPU goes, against the floor

The target is the `halyard` burst, 4M rows a second, on 8 cores. It takes about 14.5. Figures are from an idle virtual
machine with 32 cores, and are single runs unless they have a range. Profiles are async-profiler's, from an overloaded machine
at 0.15 to 0.3 of the rate, so they show shapes and not amounts.

## Floor and profile

The floor is only reasoned, from 45 bytes a row, 46,500 batches a second and the assumed unit costs below. The shares are
CPU by thread over `halyard` and then the burst, warm-ups and audits included: 1,023 CPU-seconds.

| Stage | Work that cannot be avoided | Floor, cores | Measured share |
|---|---|---|---|
| Sockets | 900 MB/s at 4 GB/s; a read and a write for each batch, 6 µs | 0.5 | 19% |
| Log | 540 MB/s written and checksummed at 2.5 GB/s; 0.5 µs a record on each replica; 750 fsyncs | 0.3 | 11% |
| Sealing | A sort, and 4 ns for each of 11 values in a row | 0.2 | 5% |
| Compaction | Two rewrites with decoding, in a long run | 0.6 | 4% |
| Views and index | 20 ns a row; 20 µs a note | 0.2 | 6% |
| Queries | 200 a second at 1 ms | 0.2 | 17% |
| Store calls and other virtual threads | Signing and sending 300 MB/s | 0.2 | 8% |
| Compiling; collecting | None once warm | 0 | 13%; 3% |
| Threads that had ended (compilers, query pools), and the rest | | | 14% |
| All | | 2.2 | |

Work on rows is near its floor. The distance is in work for each batch and each query: wake-ups, system calls, cache misses
on 2,000 partitions' state, and planning. For `large` the same sums give about 0.3 CPU-seconds for a million rows, and for
`small` 0.5. They take 1.16 and 2.05, and compiling was a quarter of all their CPU.

## Attempts

The first five were measured only together. Over three alternating runs, `halyard` went from 121,000 (112,000 to 129,000)
to 156,000 (155,000 to 161,000) rows for each CPU-second, and `large` and `small` each took about 14% less CPU.

| Attempt | Why | Result |
|---|---|---|
| Keep small rollups of files and hot ranges | The ten-second aggregate read every row about 100 times | Its p50 fell from 104 to 25 ms |
| Poll busy sockets once a millisecond | Waiting in epoll cost more than reading | Over `large` and `small`, socket threads fell from 38 to 31 CPU-seconds. The ack p50 of `small` rose from 4.7 to 5.7 ms |
| Large batches share the round that is due | Each began its own, with an fsync | Not separable |
| Huge pages | Sealing gathers at random from arrays of megabytes | Sealing fell from 17 to 14 CPU-seconds. One cold burst with them and one without came out the same |
| Compact object headers, no leak detection | The log's thread is bound by cache misses | Not separable; that thread fell from 25 to 22 |
| Less inlining (`InlineSmallCode=1000`, `FreqInlineSize=150`, `MaxInlineLevel=9`) | The compiler was the largest user in short runs | Rejected. It fell from 51 to 36 CPU-seconds, other threads took more, and the rate was the same: 410,000 against 406,000 |

Nothing was tried for the ack p99 of `large`, which did not move, and its cause is not known.

## The burst collapsed

An early burst held 4M rows a second for 40 s, at 221,000 rows for each CPU-second. We took that for the baseline, which was
wrong. With the changes above it ran on 12 cores for 15 s, then fell to 1.6M rows a second on 23 cores, and a node died. The
first complete version collapses too, in three runs of three. So the gain of eleven times on the burst is the absence of a
collapse, and not speed.

Half the profile was DuckDB grouping rows. A read of a view computes the rows that the view has not reached. Above a million,
which is a lag of 0.4 s, it ran the view's statement on them, and that has no WHERE. Each of 70 reads a second grouped and sent
the whole backlog, and in a backfill nearly every row is a group. That took the CPU that the view needed.

| Step | Result |
|---|---|
| Filter those rows in Java before the statement | Not enough. The next run did not end within 150 s, though its host was also short of CPU |
| Also let such lookups take turns on each coordinator | Warm, three runs of three hold the rate. Cold, nodes stay under 3.3 GiB and take 3.8M to 3.9M rows a second, but are still behind after 55 s |

The loop is damped and not gone: one warm run in three had a view lag of 8.5 s. Both cold runs also dipped after 50 s. We
suspect the kernel writing back cached files on the log's disk, and did not check.

## What to try next

- Searches have the same loop and take no turns. Reads could wait briefly for a stage instead of scanning what it lacks.
- A read verifies the checksum of every whole record that it pins. Under lag that was a third to a half of the scan threads' time.
- A kept rollup of a file is not used when the catalog has passed the query's cut, which is just when queries are late.
- The JVM's ahead-of-time cache, for the cold start.

Routing by key, compressed batches and other seal intervals were not built or measured.
