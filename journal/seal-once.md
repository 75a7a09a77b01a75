# Sealing a row once

**Problem.** In the burst, ten `durable` writes a second each sealed their whole table, and every other seal ended at 64 MiB. So every row was merged at once, and a backfill's rows again later.
Seals and merges took 1.45 of 9 cores, and their uploads and fetches more.

## What was built

- **Two chains.** A wait hurries only its partition. The others are sealed every 15 s, or at 384 MiB.
- **Days in the seal.** A sample finds the days that deserve a file, so a backfill loses its first rewrite. The second stays: a day's file has about 10 MB.
- **Final files.** A seal that will reach the settled size, judging by the last one, is sorted whole and never merged.
- **A pacer**, since large seals come in bursts.

A bulk seal takes seconds, and a wait for one of its partitions must sit that out. So a partition stays hurried after a wait, and if waits keep coming for new partitions, the whole table is hurried as before.
A rare wait on a very busy table can be seconds slower than it was. Overtaking the bulk seal would void all its work, and was not built.

*A wrong guess.* At first any wait that met a bulk seal hurried the table for 15 s. The one wait at the end of the benchmark's warm-up probably did just that, since half of all rows were still merged.

## Sorting 6 million rows in 90 MB

A seal is sorted in slices. Cut as the rows come, a settled file would be six sorted stretches, and every later lookup would read six pages of it. So slices can be ranges of keys, found from a sample.
Nanoseconds of thread CPU for each row, the range of the last four of six rounds, on a busy machine. The batches lay spread over three times their size, as in a log.

| Shape | Seals of 64 MiB, as before | Every slice a range of days and keys | Cut as they come, days regrouped | The same, by key |
|---|---|---|---|---|
| 5,000 rows a batch, random keys | 102 to 189 | 160 to 200 | **87 to 168** | 164 to 190 |
| 125 rows, 12 columns, neighbouring keys | 241 to 298 | 230 to 258 | 161 to 217 | **216 to 266** |
| 5,000 rows over 14 days | 81 to 139, unsplit | 246 to 281 | **97 to 118** | |
| 40 rows, random keys | 157 to 243 | 440 to 518 | **154 to 208** | |
| 8 rows | 424 to 669 | 471 to 734 | **406 to 519** | |
| Texts of 500 bytes | 2,365 to 3,487 | 3,795 to 4,458 | **2,805 to 3,185** | |
| 100 columns | 1,682 to 2,562 | 2,632 to 3,344 | **1,479 to 1,643** | |

The second column is the commit "Slice every large seal by day and key". We had reckoned its repeated passes by bandwidth, at 30 ns. But each pass misses the cache and the TLB anew for each batch, and for the backfill
that cost most of the merge that it saved. So ranges of keys are now only for files that stay, where they replace a merge of 220 to 350 ns. Copying each range out in one pass would need the seal's size in memory.

A profile of the old seal had a fifth of its time in two waits for memory: a batch's header, and then its values. The loader now touches 32 batches ahead. That was not timed by itself, but is the likely
gain of the third column. Reading a row of 40 bytes once would take about 4 ns, and sorting and packing nine columns in cache perhaps 40, so seals are still two to three times off their floor, and tiny batches ten times.

## The burst

`bench/measure halyard-burst:45 --warmup 15 --set node.real_time=false`, alternately on an idle 32-core machine, **without the pacer** and with the wrong guess above. Every answer was right. The host was short of CPU in the second run before.

| | Before | "Seal rows once" |
|---|---|---|
| Thousand rows for each CPU-second, without later merges | 358; 295; 436 | 421; 469; 422 |
| Million rows merged | 254; 257; 256 | 122; 119; 111 |
| Ack p99, ms | 73; 4,960; 24 | 1,696; 67; 255 |
| Durable ack p50, ms | 901; 3,607; 831 | 883; 782; 842 |
| Durable ack p99, ms | 1,434; 6,025; 1,230 | 2,732; 1,606; 1,578 |
| Durable lag p99, s | 15 | 23; 19; 19 |
| A node's resident GiB, with the mapped log | 3.2 | 6 |

The tails got worse. Three nodes now upload up to 24 parts of 16 MiB at the same moment, to a stand-in store on the log's disk, and the log grows to three times its size during so short a run.

**Durable acknowledgments gain little**, since they are mostly [the commit's round trips](store-path.md), and miss 1 s at p99 even under a light load.

## The pacer

A fixed rate would either slow the drain after an outage or do nothing for a burst. So the rate starts low after each pause and doubles while writers wait for it. It halves four times a second while the log's syncs are slow,
and a floor for each stream keeps seals going on a disk that is always slow. Paced files are synced as they are written. Saved pieces of views are not, nor copies of a backlog.

While CPU is short, large merges rest between slices. Lower thread priority would make them hold their memory for longer, which seals wait for. That rest was not measured.

## Why large seals are off by default

**The pacer did not cure the tails.** With it, and with the log of blocks, three runs of 35 s at 384 MiB had an ack p99 of 2,781, 732 and 2,583 ms, against 160, 182 and 40 for `d65cd1fa`. Each ran well for 15 to 30 s, and then
took fewer rows at low CPU. Durable lag reached 29 s. So the uploads were a wrong guess, or not the whole cause. One commit then ran with three sizes in turn (`halyard-burst:35 --warmup 15`), on a host that was often short of CPU:

| `seal.max_bytes` | Seconds waited for the host's CPU | Thousand rows for each CPU-second | Million rows merged | Ack p99, ms | Write-to-answer p99 | Durable ack p99 |
|---|---|---|---|---|---|---|
| 64 MiB | 318 | 306 | 200 | 279 | 1,467 | 1,593 |
| 128 MiB | 102 | 404 | 118 | 48 | 123 | 1,579 |
| 384 MiB, on a RAM disk | 5 | 421 | 127 | 45 | 93 | 1,658 |
| 64 MiB | 178 | 342 | 164 | 110 | 195 | 1,212 |
| 128 MiB | 159 | 323 | 130 | 271 | 467 | 1,648 |
| **64 MiB** | 11 | 406 | 194 | 27 | 42 | 1,182 |

The one run on a RAM disk had no such stall, which points to the disk. The three logs cycle through about 10 GB where they used 3, by our sums, and a host that caches writes must flush more of a larger ring. That is not proved.

So the default is 64 MiB again. The two chains and the pacer stay, but **by default no seal is split by day or final, and most of the gain in CPU is not taken.** 128 MiB had no long stall and merged a third less,
but its durable acknowledgments were slower, perhaps as a commit looks for 15 files from each seal. A log that gave back the space of followed rows sooner, or seals that add to a local file every few seconds, might have both. Neither was built.

The defaults against `d65cd1fa`, alternately (`halyard-burst:25 --warmup 15`). The log and the reads have changed in between too, and no run was longer than 45 s.

| | `d65cd1fa` | Two chains, 64 MiB |
|---|---|---|
| Thousand rows for each CPU-second, without later merges | 329; 366; 335 | 371; 361; 368 |
| Ack p99, ms | 59; 63; 96 | 55; 33; 55 |
| Write-to-answer p99, ms | 105; 118; 169 | 98; 55; 101 |
| Durable ack p50, ms | 917; 861; 930 | 794; 775; 794 |
| Durable ack p99, ms | 1,404; 1,261; 1,589 | 1,236; 1,377; 1,581 |
| Its slowest, ms | 1,499; 1,354; 1,790 | 1,410; 1,696; 2,351 |

## Elsewhere

With large seals, on a busy machine, against `d65cd1fa`. The drain after an outage was tested but not timed.

| | Before | After |
|---|---|---|
| 96 producers at `durable`, 100,000 rows a second: ack p99, ms | 1,196; 1,294; 1,163 | 1,249; 1,238; 1,207 |
| The same at 300,000 with `hot.max_bytes=256MiB`, one run | 1,222 | 1,419 |
| `large` with that budget: thousand rows for each CPU-second | 547 | 558 |

## The stall is the disk's write cache

`bench/measure halyard-burst:40 --warmup 15 --progress` now prints the disk's counters, and `--in-ram` moves some files off it. These are single runs of one commit, on an idle 32-core machine.

| `seal.max_bytes` | In RAM | The logs' files, GB | The disk's slowest 5 s: ms for a write, at MB/s | Ack p99, ms | Cores that seal and merge | Thousand rows for each CPU-second |
|---|---|---|---|---|---|---|
| **64 MiB** | | 5.6 | 0.34, at 987 | 31 | 1.50 | 406 |
| 384 MiB | | 14.8 | 28, at 459 | 8,176 | 0.81, and fell behind | 325 |
| 384 MiB | | 15.1 | 27, at 568 | 2,021 | 1.00 | 379 |
| 384 MiB | The store | 14.3 | 1.8, at 664 | 168 | 1.23 | 361 |
| 384 MiB | The store and the caches | 12.9 | 0.23, at 336 | 57 | 1.00 | 399 |

Large seals write fewer bytes, yet the disk turns 80 times slower. Three threads of Python then showed it without Tidewater. Each wrote and synced 1 MiB every 4 ms, round a file of its own.
Files of 1 GB and of 3.8 GB took that for 30 s, at about 1 ms for a sync. With 7.9 GB each, the disk fell from 790 MB/s to 470 once about 13 GB were written.

So this disk is fast only while the *distinct* blocks written in half a minute or so fit a cache, presumably its host's. Beyond that it takes less than the three logs' 585 MB/s. Slow seals then make the log longer still.
The log must keep a row until it is in the store, so a file that grows locally would have changed nothing. Any final file of 128 MiB means 15 s of log.

Large seals also gained no CPU in all, even where nothing stalled. **They are deleted**, with the ranges of keys and the seal's file for each day. Their last commit is "Show the disk over time in bench/measure".

## What can be encoded less often

| Option | Encodings of a live row; of a backfilled one | Price | |
|---|---|---|---|
| As it was | 2; 3 | | |
| Files of 64 MiB of rows stay | 1; 1 | Five minutes of sensors are 330 files where they were 35. 2 PB are 75 million files, and a scan of one backfilled day opens those of 14 | Reasoned |
| A backfill's first merge stays | 2; 2 | Files of 10 to 35 MB for ever | Reasoned |
| Each seal makes a file for each day | 2; 2 | 26 files a second, each with a PUT and a look in the commit that durable writes wait for. 1,400 wait to be merged | Reasoned |
| **A seal puts today apart, and the rest waits until one merge settles every day** | 2; 2 | One merge reads 2.3 GB. A backfilled day has files of about 150 MB, where the second merge made up to 512 MiB | Built |

[An earlier entry](lake-compaction.md) rejected that long wait, since lookups would open 300 files. With today's rows apart they open none of them. In `MergeModel`, ten minutes of the burst are rewritten 1.09 times in all, and
1.98 times without the wait. Under 25 files overlap the last five minutes. The inputs must fit a third of the cache, so by default this serves backfills of up to 17 days. Longer ones, hurried
seals and the last minute of a backfill go the old way. So **no row is encoded only once**: each is merged once, which is where its readers gain.

## Cheaper seals

`SealMeasurements` seals 64 MiB eight times and merges the files. The machine was so busy that rounds differed by half, so each step was judged by its share of a profile.

| Step | Share of the samples, before and after | |
|---|---|---|
| Rows that come in sorted runs are not staged | 9% to 1% of a merge within one day. In seals the gather grew by nearly as much | Kept |
| Close keys are sorted by counting | 12% to 7% of a backfill's seal; 5.5% to 3% of the sensors' merge | Kept |
| Days are regrouped by counting, and taken from the bounds if they are few | With the above, 13% to 7% of a merge that splits, and one decoding of the times less | Kept |
| One look at each batch's header, not three; tiny batches are read ahead | Batches of 8 rows: 290 to 320 ns for a row became 160 to 230, once warm | Kept |
| Packing four values at a time; narrow deltas in their own loop | 17% to 18.5% | Dropped |
| Unpacking two deltas from a word | 13.4% to 12.5%, and worse for other shapes | Dropped |
| Reading a block in order before gathering from it, for the third time | 18% to 13% in staged seals, and 2 points worse in merges | Dropped |
| Blocks of 16,000 rows | No change | Dropped |

Large batches went from 88 to 99 ns to 83 to 93. With 100 columns or long texts, any change was lost in the noise. What is left is flat: waits for memory are a third to a half, and nothing else is over 8%.
Only slices that fit the cache would end those waits, and they would give a lookup five row groups to search where it has one.

## The burst with all of it

One pair of `bench/measure halyard-burst:85 --warmup 15 --settle --set node.real_time=false`, on an idle 32-core machine. "After" also has [announced seals](store-path.md#seals-that-follow-the-commits). No answer was wrong.

| | Before | After |
|---|---|---|
| Seconds waited for the host's CPU | 6 | 68 |
| Thousand rows for each CPU-second; with later merges | 374; 357 | 427; 397 |
| Cores that merge; of the engine's processes | 0.79; 0.76 | 0.40; 0.11 |
| Million rows merged in all, of 400 sealed | 464 | 462 |
| Durable ack p50; p99, ms | 930; 2,828 | 787; 1,958 |
| Write-to-answer p99, ms (limit 100) | 1,348 | 788 |
| The slowest of billing's totals, ms | 225 | 1,858 |
| GB written; the largest node's peak, MiB | 90; 4,057 | 93; 4,227 |

**This does not show the modelled saving in rewrites.** Much of so short a backfill goes the old way, at its start and its end. And the old code merged far fewer rows than two rewrites of the backfill would be, which we cannot explain.
Over a third of the difference in cores is the engine's, which may only follow from the first run's longer stall. Runs of five minutes should decide whether the wait stays.

**Both runs stalled, from about 50 s on, with the same slow disk as above.** So seals of 64 MiB only put that off. The store's and the caches' files are all new blocks, and with the logs they seem to be enough.
