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

## Taking turns

At a fifth of the burst on four cores, acknowledgments' p99 was 25 to 80 ms in most steps, and 160 to 560 ms in every third. The nodes had begun together, so all sealed both tables within the same three seconds of every fifteen.
In the full burst that is 900 MB of files, and as much again for the store, at once. Now a backlog of 16 MiB or more is sealed at a moment that follows from the table's ID and the node's rank. Smaller ones keep together, and so share commits. The gain has not been timed.

## A full burst on a starved machine

This ran for 190 s on a 24-core virtual machine whose host took 1 to 7 cores, before clients packed and before nodes took turns. No answer was wrong, but **it missed four limits**, and did 411,000 rows for each CPU-second.
It spent 115 s catching up from a warm-up at a tenth of the rate. A bare probe's syncs took 260 to 670 ms in eight steps of that time, and once 190 ms afterward. Write-to-answer p99 was still 73 to 690 ms in most later steps, and 5 to 7 s in three.

Of 795 million rows, 77 million were merged. The disk took about 350 MB/s where it had taken 900, but the logs' files were 6.6 GB, as large as before, since they now hold 22 s.
The store was read for 17 GB. The disk's rate leaves no room for that during the run, so it was probably the audit, with caches smaller than the files. That was not proved.

| Share of the nodes' samples in the third minute | % |
|---|---|
| Sockets, of which 8.7 is the `send` of acknowledgments and 2.4 packing | 20.8 |
| The log and its syncs | 19.5 |
| Queries and mirrors | 15.1 |
| Seals; merges | 10.5; 2.2 |
| The store's client and commits | 8.9 |
| Views and the index | 8.9 |
| Compiler; collector | 6.4; 2.9 |

Within the log, no step is over 3%: sequencing takes 3.0, committing and releasing 3.4, following 1.9, and trimming 1.2. Most of each is waits for a partition's objects, among 2,272 partitions.
So what separates it from a bare data path is a cost for each batch, and only fewer batches or fewer partitions' worth of state would remove much of it.

## Against the last release

On a quiet machine with one real disk, `b9299c39` and `0fe5d212` ran the burst alternately, for 120 s and three times each. That compares all changes between them, so the steps' own gains at full size are not known.

| | `b9299c39` | `0fe5d212` |
|---|---|---|
| Thousand rows for each CPU-second | 435; 433; 464 | 584; 615; 608 |
| GB written to the disk | 111 | 46 |
| Million rows merged | 250 | 47 to 75 |
| Runs that held every limit | None | Two |

Write-to-answer p99 was 78, 573 and 63 ms. The miss was 10 s in which a bare probe's syncs took 90 to 318 ms. The disk still takes 88 bytes a row: about 53 for the logs, 21 for the store, and the rest for the caches' copies.

## What is left

- Sensors take 26 bytes a row in Parquet and 20 in the log. Floats with over 16,384 distinct values are stored plain, and differences of unordered numbers take a bit more than distances do.
- On twelve log nodes, 15 s of sensors make about 39 MB, which is barely final. On more, the first merge returns.
- A fast stream that does not pack, such as text, now keeps up to four times as much in the log as before. So does any below level 7.
