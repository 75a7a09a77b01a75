# Sealing once, from packed batches

**Problem.** Seals and merges took 1.14 of the burst's 7.55 cores, and their uploads and fetches much of the store client's 0.81. Every row was merged at least once.
[Large seals had been built and deleted](seal-once.md), because 15 s of raw rows made the logs outgrow the disk's write cache. [Packed](packed-batches.md), 15 s take about what 5 s did.

## What was built

- A seal takes up to 256 MiB, so the burst's go by the interval. From 200,000 rows it writes a file for each day that a sample finds heavy. Hurried seals do so too, since one wait for a whole table would otherwise bring the merges back.
- A sealed file of one day is final from 32 MiB. A backfill's files are smaller, and wait for the sorting of their day. `BackfillMergePolicy` is deleted.
- `RecordWriter` sorts packed batches as records of a few words.
- A seal's uploads are paced by their total size. By each file's size, a backfill's fifteen would all have counted as urgent.
- Paced files are synced every 2 MiB. For each row group, a backfill's seal would have made about 180 syncs.

## The writer

Tiles are cut where the batches' keys part, which their heads show. Each column of a tile gets one packing that covers its batches', and a row's codes are joined into words.
Rows go to their day's part of the arrays as they are joined, so the sort and its gathers stay within one day of one tile.

The throw-away version had an encoder of its own, without zstd. This one hands `ChunkEncoder` pages of codes, and widens only a dictionary's entries or a page that gets no dictionary.
So there is one encoder, and floats are divided once for each distinct value. Times on a grid get a dictionary, which is new.

Nanoseconds of thread CPU and bytes for each row, for seals of 200 MiB of raw rows that had been packed. The range is that of the last nine of twelve rounds, with both writers in turn in one JVM, on a busy machine.

| Shape | `SortingWriter`, one file | `RecordWriter`, by day | Bytes |
|---|---|---|---|
| Sensors | 168 to 220 | 154 to 191; 133 to 177 with reading ahead, in a later run | 25.9; 26.1 |
| Backfill of 14 days | 104 to 128 | 82 to 114, for 15 files | 15.5; 11.8 |
| `large` | 90 to 117 | 73 to 93 | 13.2; 13.2 |
| 99 columns | 952 to 1,183 | 823 to 1,243 | 180; 188 |

**The writer alone gains a fifth, less than the throw-away version's 30 to 55%.** That one was compared with a `SortingWriter` that also split days, and had neither hashing nor zstd.
Of its time, half is encoding pages, a fifth joining, an eighth writing the file, and under a tenth sorting. Hashing codes is 9%, which a table indexed by code would halve.

Full-precision floats and other raw columns of up to 8 bytes go into records as their bits. Tiles with text go to `SortingWriter`, but still as tiles. So do batches under 32 rows.

*A cut that was nearly missed.* A record counted for at least `seal.max_bytes` divided by the limit on records, so the two limits added up. By our sums the meters' seals would have been cut in three, with the backfill's files.
Now that weight applies only when the waiting records are too many, and bulk seals may have twice as many as before.

## An eighth of the burst

`bench/measure halyard-burst:60 --warmup 50 --scale 0.125`, alternately, with `seal.max_bytes` and `compaction.target_bytes` at an eighth too. Nodes, store and generator shared four cores with builds, so only the counts mean much. No answer was wrong.

| | `b128e762` | Packed and sealed once |
|---|---|---|
| Million rows sealed | 56.3; 55.2 | 59.0; 57.1 |
| Million rows merged | 56.4; 60.2 | 9.2; 8.4 |
| MB written to the store | 2,368; 2,435 | 1,242; 1,205 |
| MB read from it | 316; 337 | 56; 34 |
| Requests to it | 9,227; 9,593 | 5,869; 5,728 |
| Durable lag p99, s | 15.8; 15.5 | 17.8; 17.6 |

**Some of that is put off, not saved.** Before, a merge split the backfill by day within the run. Now its small files wait for the sort of their day, which the merged files need as well.
`wide` at a fifth of its rate merged 1.64 of its 2 million rows before, and none after.

## What is left

- Sensors take 26 bytes a row in Parquet and 20 in the log. Floats with over 16,384 distinct values are stored plain, and differences of unordered numbers take a bit more than distances do.
- On twelve log nodes, 15 s of sensors make about 39 MB, which is barely final. On more, the first merge returns.
- A fast stream that does not pack, such as text, now keeps up to four times as much in the log as before. So does any below level 7.
