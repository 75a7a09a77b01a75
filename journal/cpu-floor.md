# Where the CPU goes, against the floor

The target is the `halyard` burst, 4M rows a second, on 8 cores. It took 14.5, and now takes 9.4. Figures are from an idle
virtual machine with 32 cores, and are single runs unless they have a range.

## Floor and profile

The floor is only reasoned, from 45 bytes a row, 46,500 batches a second and the assumed unit costs below. The shares are
async-profiler's, with kernel stacks, from a shared machine at 0.7 of the burst, 90 s after the nodes started. That run was held
back by its disk, so it shows proportions. The cores are those shares of 11, which is what the burst
took when the profile was made.

| Stage | Work that cannot be avoided | Floor, cores | Share | Cores |
|---|---|---|---|---|
| Producers' sockets | 180 MB/s at 4 GB/s; a read and a write for each batch, 6 µs | 0.3 | 16% | 1.7 |
| Log and replication | 540 MB/s written and checksummed at 2.5 GB/s, and 720 through sockets; 0.5 µs a record on each replica; 750 fsyncs | 0.5 | 22% | 2.4 |
| Sealing | A sort, and 4 ns for each of 11 values in a row | 0.2 | 7% | 0.8 |
| Compaction | Up to two rewrites with decoding | 0.6 | 7% | 0.8 |
| Views and index, with the nodes' part in reading them | 20 ns a row; 20 µs a note | 0.2 | 10% | 1.1 |
| Queries | 200 a second at 1 ms | 0.2 | 11% | 1.2 |
| Store calls, commits and other virtual threads | Signing and sending 300 MB/s | 0.2 | 12% | 1.3 |
| Compiling; collecting | None once warm | 0 | 11%; 2% | 1.4 |
| The rest | | | 2% | 0.3 |
| All | | 2.2 | | 11 |

**The profile is flat.** The hottest single frame is the kernel switching threads, at 5%. Three costs that the floor leaves out run
through every stage:

- **Waking threads.** Switching and the scheduler's locks are 9% of all samples. A lookup alone is handed from thread to thread about ten times.
- **Fresh pages.** Every sealed, merged or fetched byte gets a new page in the kernel's cache, which is 4.6%. The log avoids that by
  recycling its files. We reasoned that recycled cache files would all be written to the disk, where most are now deleted first.
- **Cold caches.** A seal costs 80 to 170 ns a row in a loop of its own, and about 230 in the burst. A lookup's file costs 25 µs in a loop
  and 230 in a running node.

## First attempts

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

That damped the loop and did not end it: one warm run in three had a view lag of 8.5 s. It ended when
[reads began to wait for a stage](reads-of-a-lagging-stage.md). Both cold runs also dipped after 50 s, which was probably
[the disk](five-minutes-on-one-disk.md).

## Second attempts

Together with the work on the log and the views, these took the burst from 276,000 rows for each CPU-second, over 20 s, to
425,000 (407,000 to 435,000) over 300 s. A longer run has less compiling and more merging, so the two are not quite alike. The changes
were not timed one by one. The shares are from profiles at 0.7 of the burst, before and after. The
compiler took 30% of the first and 11% of the second, so they are given without it.

| Attempt | Before | After | |
|---|---|---|---|
| [Finish plain statements without DuckDB](plain-queries-in-java.md) | 9.6% | 0.9% | The engine's threads |
| [Keep rollups by position](plain-queries-in-java.md#repeated-aggregates); verify a hot record once; bounds for more pages | 7.3% | 5.7% | Scan threads, over more files |
| [Encode within a core's cache](own-parquet-pages.md#making-it-cache-friendly); rewrite a backfill less often | 17.5% | 16.0% | Sealing and merging. Only merges that split by day gained clearly |
| [Read durable rows from the hot tier](hot-tier-or-files.md) | | | No gain; removed |
| [Seal more often](hot-tier-or-files.md#the-seal-interval-against-compaction) | | | 10% worse at 1 s |
| Send a second copy of a slow write to the store | | | For the durable ack, which waits for the slowest of a commit's five objects. It adds 2 to 3% to the requests |

## What to try next

All of this is only reasoned about, and the savings are read from the profile.

| Idea | Might save |
|---|---|
| Run a short query on one thread, from the socket to the answer | 3% |
| Merge each node's fresh files on that node. Two thirds of a merge's input now come back from the store. Lookups would open more files | 2% |
| Hash and checksum a file while it is written, in place of reading it twice more | 0.7% |
| Read the store's answers and sign its requests without the SDK's pipeline | 1% |

They come to about half of the 1.4 cores that are missing. The rest would have to come from the path of each small batch.
