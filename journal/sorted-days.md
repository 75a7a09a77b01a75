# Sorted days

**Problem.** A stream writes every key into every file, and a settled file was never merged again. One meter's day took 1,409 GETs of a 710 MB table, and would take 20 million for a year of Halyard's meters.
One ERASE read the whole table, and rewrote from a quarter of it to all of it. [The design](../docs/internals/sorting.md) sorts each closed day into files of disjoint ranges of keys.

## Options

| Option | Verdict |
|---|---|
| One job for each range of keys, which reads its pages from all of the day's files | Reasoned. It rewrites rows once, but 4,000 files need 4,000 squared times 9 GETs. All jobs must commit together, so a failover loses hours |
| The same by hour, and then by day | Reasoned. Two rewrites, still 6 million GETs a day, and still a commit of many jobs |
| Merge any overlapping files again and again, each time at their own quantiles | Reasoned. It needs no agreement, but the edges never line up, so it takes further passes to finish |
| Cut at round numbers of the key's bits | Reasoned. They line up without any state, but one stray key far from the others costs many passes |
| **Whole files in, pieces out at shared cuts, which are read off the files' bounds** | Built. Every job is an ordinary merge with its own commit. Ten failovers in one day's sort left its rewrites at 2.00 |

Two choices made the rest simple. Ranges that only touch count as disjoint, so a writer may end a file anywhere and a huge key needs no rule of its own. And a slice of a merge decodes again the pages
that reach beyond it, which made the existing column-at-a-time writer exact without a merge of rows.

## What it gains

Three nodes and the stand-in store on four busy cores, so trust the counts. One day, 64 rows for each meter, `compaction.target_bytes` of 4 MiB, cold caches. GETs are those of data files. Each is a single run.

| | 6.4M rows, before | After | 64M rows, before | After |
|---|---|---|---|---|
| One meter's day, GETs | 186 | **4** | 1,409 | **5** |
| Its MB | 34 | 1.0 | 287 | 0.75 |
| Files that its ERASE rewrote | 8 of 22 | **1 of 19** | 45 of 191 | **1 of 195** |
| Rows that the ERASE scanned | 103% | 0.3% | 103% | under 0.1% |
| One 64th of the day, two columns, MB | 3.1 | 49 | 18 | 483 |
| Rewrites of each row, with other merges | 0.80 | 1.98 | 0.99 | 2.12 |
| From the last write until all was sorted | | 10 s | | 26 s |

The pause was 6 s there, and is 30 s by default. With the default target, a day of 64M rows became two files of 383 MB, and a meter's day took 7 GETs and 1.25 MB.
At 13M rows, it took 6 GETs with text keys, 4 with UUIDs, 5 with skewed keys, and 7 beside one key that had 70% of the rows.

With `cluster_by = 'feeder_id, meter_id'`, and feeders of 3.9 MB a day:

| | 6.4M rows, 20 files | 64M rows, 204 files |
|---|---|---|
| One feeder, all columns | 4.7 MB, **1.2 times its own** | 4.6 MB, **1.2 times** |
| The same without `cluster_by` | The whole table | The whole table |
| One meter | 45 GETs, 8,192 rows decoded | 209 GETs, 8,192 rows decoded |
| Its ERASE | 1 file, 3% of the bytes read | 1 file, 5% |

A day costs about 0.8 MB beyond the feeder's own rows, since the cache fetches 128 KiB of each column at least. So three times is met only from about 0.4 MB a day.

**A year.** One meter's 365 days, with 50 ms added to each request, took 6.6 s and 1,470 GETs at first. A lookup's task was hedged after 500 ms whatever its size, so every byte was fetched twice.
With more patience for many files it took 744 GETs, and with warm code 2.2 s. A second run, beside other work, took 3.3 s and 1,169 GETs. **Both miss the aim of 2 s**, on four cores that three nodes and the store shared, and which had to move 312 MB.

**The ERASE still scanned everything** after days were sorted. Its [last check](bugs/nothing-checked-an-erases-rewrite.md) distrusts all filters. It now keeps those that name keys, by which the statement found the rows in the first place.
That gives up one safeguard: a filter on the key that was damaged between the statement and the rewrite would no longer be noticed.

## What it costs

One pass takes 0.2 to 0.35 s of a thread for each million rows of 12 bytes, the higher with `cluster_by`. It reads each file once in runs of 4 MiB, and writes about one piece for each cell.
`SortPolicyTest` runs the real policy on files of 1,024 rows, where a merge takes 16:

| A day of | Rewrites | Files written | Most files for a key |
|---|---|---|---|
| 12 files | 1.00 | 12 | 1 |
| 40 | 2.00 | 85 | 1 |
| 400 | 2.00 | 1,390 | 1 |
| 4,000, which is more than 256 cells hold | 2.47 | 70,590 | 2 |
| 480, hour by hour | 2.00 | 2,762 | 1 |
| 4,800, hour by hour | 3.03 | 90,462 | 2 |
| 400 and 4,000, with skewed keys | 1.83 and 2.01 | 1,255 and 55,655 | 2 |
| 400 and 4,000, with one key in 70% of the rows | 1.31 and 1.78 | 747 and 9,621 | 2 |
| 200, and a quarter more that trickles in late | 4.71 | 1,333 | 4 |

With only three keys, the first version ran its seeds one after another, since they never gave a usable sample. Values that fill a file now serve as cuts.

**At 2 PB**, reasoned from those figures, with days of 250 GB for meters and 2 TB for sensors:

| | |
|---|---|
| Keeping up with 1.2M rows a second | Two to three rewrites: 0.5 to 1.3 cores, and 55 to 80 MB/s each way |
| Requests | Up to 1.6M GETs and 100,000 objects a day |
| Sorting what is there | 170 trillion rows of 12 bytes, twice or more: about 25,000 core-hours, or three weeks on 50 of 100 nodes |
| A meter's year | About 2,600 GETs and 450 MB, in place of 20M and 3 TB. Planning it reads about 46 MB of manifests |
| Its ERASE | 365 files, or 150 GB, in place of 90 TB |
| Five minutes of a past day | 288 times the bytes that it took before |

## What is left

- **Narrow ranges of time** in a sorted day read the whole day, and so does `since` with an old token. Views are the remedy. Keeping an hour's rows together within each range of keys would need 24 times the pages for a key.
- **With `cluster_by`, a key costs one GET for each file**, or 500 for a day of Halyard's meters. Filters in manifests would take 75 GB. One object for each day, laid out by the hash of the key, would make it two.
- **A lookup fetches about 1 MB for 50 kB of pages.** Smaller blocks in the file cache would cut a year's bytes tenfold, and those bytes are now what its time goes to.
- **The scrub of an ERASE lists the whole table**, which is 10,000 requests at 10M files.
- Sorting was not measured beside `halyard`. It has its own thread, and the pace of other bulk work.
