# Runs: history and edits, at release 0.6.0

The aims for years of history and for edits, and how each stands. Every figure is one run. Unless it says otherwise, three nodes and the stand-in store shared four cores with one or two other such clusters, on a machine with a load of 50 to 190.
So counts are exact, CPU is rough, and times are rougher. Each command checks its rows, and none was wrong. [The manual](../docs/history.md#figures) has the commands.

The runs of 4M rows a day and those of edits came before the last one or two changes to lookups at old cuts, which they do not use. The run of 8M keys came before the last.

## History

| Job | Aim | Smaller | Larger | Verdict |
|---|---|---|---|---|
| One meter's day, cold | Under 12 GETs | 4M rows: 2 GETs and 2.4 MB. With `cluster_by`, 9 and 1.8 MB | 40M: 3 GETs of data and 2.5 MB, but 12 in all. With `cluster_by`, 5 and 2.6 MB, and 9 in all | Holds for data. See below |
| Its year, at 50 ms | Under 2 s | Days of 192,000 rows: 1.69 s, 3.6 CPU-s, 2,203 GETs, 180 MB | 40 days of 2.1M: 0.51 s, 1.3 CPU-s, 107 GETs, 88 MB | Holds for small days. Not shown for large ones |
| One feeder's month | Under 3 times its bytes | 9M rows: 20.9 MB for 5.0, or **4.2 times**, in 194 GETs | 86M: 80 MB for 42, or 1.9 times, in 209 GETs | Holds for 1,500 meters, and misses for 180 |
| A new view | Under 1.5 reads a row | 4M: 1.00, 9 CPU-s | 40M: 1.00, 18 CPU-s | Holds |
| A new index | The same | 0.4M: 1.00, 15 CPU-s on cold code | 1.00 at 10M [in an earlier run](layers.md#figures) | Holds |
| One feeder's hour of a view | Under 1 MB | 3 leaders: 0.22 MB | 12 leaders: 0.22 MB | Holds |
| ERASE of one key, in four days | Only its files, and no read stopped | 4M: 4 of 12 files, 4% of the rows read, none of 8 loads refused | 40M: 4 of 96 files, none of 23 refused | Holds |
| Correcting a quarter | Under 12 rows read each | 8M: 5.9 and 6.1, 14 and 19 CPU-s | 40M: 8.8 and 11.1, 81 and 95 CPU-s | Holds |
| A first sum at a cut before that, in Java and in DuckDB | 3 times the plain time | 1.3 and 1.9 | 1.7 and 2.7 | Holds |
| The same, after it | | 1.5 and 2.4 | 2.0 and **4.8** | Misses for one |
| The same, halfway | | **17 and 25** | **24 and 30** | Misses |
| `halyard` beside a view and a sort | Every limit | | Held on 32 cores, [in an earlier run](layers.md#the-main-job-beside-history-at-full-size) | Not run again |

**The day's other requests.** The command counts every GET that the store gets during the read. For the larger day without `cluster_by` those were 17 in one run and 12 in the next, so it reported a miss both times.
Only 3 were for data. The nodes had just restarted, and the rest are probably their own duties, but a run that was to list them ran out of time.

**A year's rounds.** With 250 ms a request, the small days took 4.11 s, so the read waits for 12 requests in a row. That is its 2,200 GETs through the 64 of `store.max_requests` on three nodes, and 0.6 s at 50 ms. The rest is CPU.
Nothing was changed since it took 2.1 s, on a table with `cluster_by`, so read it as about 2 s on four busy cores. At 250 ms the 40 large days were hedged, and fetched 141 MB.
A year of those would take 1,000 GETs, 0.8 GB and 12 CPU-s. That is over 2 s on four cores, and should be under it on three machines. Its 9 GB did not fit the disk.

**Small feeders.** A day cost 0.7 MB for 0.17 MB of rows. By the code, that is the file's tail and the gaps that are bridged to keep a read within five requests. It is the price of a meter's day in few requests.

**Sums at a cut.** [The lookups](corrections-by-key-range.md#the-first-read-at-a-cut) explain the cuts halfway. The sum that took 4.8 times needed none. It took 3.7 times when it was repeated, with 4.9 times the CPU, beside a build.
The table has a quarter more rows, and DuckDB calls a function for its deletion vectors. It was not profiled.

**A wrong measure.** A stage can be reached while the layer of an edit's rows is still being made. So the first runs counted half of a view's reads, and 2.5 reads a row for the index that followed. The command now waits until scans have ended.
It waited too briefly for the index of 4M rows, whose count is left out, and with it the rows that the larger ERASE read.

## Edits

| Job | Aim | Measured | Verdict |
|---|---|---|---|
| Storing the bill of 3M customers, from 24M readings | 1.2 times its SELECT | 14.5, 24.2, 15.1 and 16.2 s, against 21.0, 16.3, 18.2 and 15.3. On warm nodes that is 0.8 to 1.5 times, and 1.06 at the median. CPU: 1.04 to 1.12 times | Holds at the median |
| An import's CPU | 1.5 times DuckDB's sort and rewrite | 0.7 to 1.1 times [in an earlier run](imports.md#measurements) | Not compared again |
| An import on 3 and 12 nodes | 0.8 of linear | **0.75, 0.71 and 0.79** | Misses narrowly |
| 10,000 edits of 4M rows | The last as quick as the first | The first thousand took 144 ms each on cold nodes, the second 96, and the last 84. CPU: 145, 74 and 53 ms | Holds |
| Three scans afterwards | Twice a fresh copy's time | 1.6, 1.7 and 1.2 times | Holds |
| A killed coordinator or committer, or a lost reply | Whole or absent, and once | Left to [the tests and `check`](edits.md) | Not measured here |
| `halyard` beside an import | Every limit | All held, with 11,026 right answers and no wrong one. p99 in ms: acknowledgment 33, write to answer 57, view 43, aggregate 77, search 56 | Holds |

No code was changed for the bill or the scans, whose earlier runs gave up to 1.5 and 2.3 times. Storing adds a few seconds of CPU whatever the SELECT takes, so a bill of under 5 s can still miss.
The scans now waited until both tables' merges had ended. A scan of under 128 MiB is not shared out, so it still matters in how many files a small table lies.

The imports and `halyard` ran on 32 idle cores, at `990ce45bd`. Beside `halyard`, eight imports of 24M rows took 3.3 to 6.8 s each, and the nodes used 9.8 cores.
For the scaling, each node had two cores of its own and 15M rows, and compaction was off:

| Nodes | Seconds, in turn | CPU seconds for a million rows | Millions of rows a second for each node |
|---|---|---|---|
| 3 | 5.45, 4.58, 4.23 | 0.51, 0.38, 0.33 | 2.75, 3.28, 3.55 |
| 12 | 7.23, 6.43, 5.37 | 0.63, 0.51, 0.40 | 2.07, 2.33, 2.79 |

The loss is nearly all in the CPU for each row, which is 21 to 34% higher on twelve nodes, and not in waiting. They share one machine's caches and memory, which is the likely cause. Separate machines were not tried.

## At 2 PB

This is arithmetic, for 170 trillion rows. The entries on [sorting](sorted-days.md#what-it-costs), [views](layers.md#at-2-pb) and [corrections](corrections-by-key-range.md#one-pass-for-a-burst) have the rest.

| Job | There |
|---|---|
| Importing all of it | 19,000 core-hours, and 25,000 more to sort it. The import takes a week on 100 nodes of two cores, if they lose no more than twelve did |
| A meter's year | 1,100 GETs, or 2,600 with `cluster_by`, and 0.9 GB |
| A feeder's month | 80 MB, whatever the table's size |
| The first Iceberg load during a meter's ERASE | Two columns of one file for each day, on one node. For seven years that is 2,500 files, so it will answer `UNAVAILABLE` after 150 s, and succeed later |
| A first sum at a cut halfway through a five-minute burst of 32M corrections | 80 CPU-seconds for the lookup, beside the scan itself |
