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

**A year**, before tiles. One meter's 365 days, with 50 ms added to each request, took 6.6 s and 1,470 GETs at first. A lookup's task was hedged after 500 ms whatever its size, so every byte was fetched twice.
With more patience for many files it took 744 GETs, and with warm code 2.2 s. A second run, beside other work, took 3.3 s and 1,169 GETs.

**The ERASE still scanned everything** after days were sorted. Its [last check](bugs/nothing-checked-an-erases-rewrite.md) distrusts all filters. It now keeps those that name keys, by which the statement found the rows in the first place.
[That was judged safe](erase.md#what-the-last-check-trusts).

## Short times: tiles

Ordered by key alone, a 64th of a day read 16 to 27 times the bytes that it had before the sort. No layout removes that trade: if a short time is to cost 1/T of a day, a key lies in T places.
The question is only where those places are, given that a key may take 12 requests.

| Option | Verdict |
|---|---|
| A file or a full row group for each hour | Reasoned. A key takes 24 requests for each column |
| Small row groups by hour, side by side for a range of keys | Reasoned. A key is one request, but footers grow sixfold, and a scan of one column fetches nearly all of them |
| A second copy in order of time | Reasoned. It doubles 2 PB |
| Sorting only days that are a week old | Reasoned. A key's year then costs a week of unsorted days, which is most of what it cost |
| **Pages by hour within each row group** | Built. Row groups, footers and whole scans stay as they were. A key fetches its row group, and an hour a few pages of each |

Tiles gain nothing by themselves. The cache's blocks of 128 KiB were a third of a column chunk, so they became 16 KiB. DuckDB is given whole chunks, so Java now picks rows if the filters leave under a sixth of the pages.
The three were not measured apart. Seven columns, the default target, cold caches, single runs:

| A day of | MB | One key: GETs, MB | A 64th of it, two columns: GETs, MB | Rows decoded for that |
|---|---|---|---|---|
| 4M rows, 64 for each key | 46 | 2, 3.3 | 35, 1.5 | 3% |
| 40M rows | 465 | 3, 3.3 | 391, 16 | 3% |
| 20M rows, 8,640 for each key | 226 | 3, 3.2 | 177, 10 | 4% |
| 4M rows with text keys | 52 | 2, 2.6 | 43, 2.6 | 7% |
| 4M rows in feeders of 1.6 MB, with `cluster_by` | 47 | 4 and the directory's 2, 2.7 | 81, 5.6 | 11% |
| 40M rows in such feeders | 489 | 6 and 2, 2.2 | 742, 68 | 12% |

A short time fetches 3 to 5% of the day. In the table further up, which has four columns, that was 68% when sorted and 2.5% before. It still takes a request for each column of each row group, and so far more requests than before the sort.
A key pays with 3 MB where it took 1.25, and decodes 24 pages in place of one. Small feeders get wider tiles, since one that shared its tiles would cost a whole row group to read. One of them fetched 2.0 times its own bytes at both sizes.

**A wrong guess.** We bridged only gaps of up to 96 KiB, and the key with 8,640 rows took 13 GETs. A request costs about as much CPU as a megabyte does, so blocks within 8 MiB are now joined into five requests at most.

**A trap.** Long values can divide the tiles of one range of keys into several row groups. A file that ended between two of them would overlap the next, and be sorted again without end. `TimeTilesTest` has that case.

**A year**, at 50 ms a request, with cold caches. Three nodes and the store shared four cores of a machine with a load of 75 to 150, so the times are those of too little CPU:

| 365 days of | Code | GETs | MB | Seconds | CPU-seconds |
|---|---|---|---|---|---|
| 19,200 rows, which lay in three files | Warm | 78 | 5 | 0.25 | 0.6 |
| 200,000 rows, without tiles | Just started | 1,818 | 94 | 3.1 and 4.3 | 9 and 13 |
| 192,000 rows, without tiles | Warm | 1,835 | 92 | **2.1** | 6.9 |
| 192,000 rows, with tiles | Warm | 1,393 | 1,365 | 5.9 | 14 |

The last row fetched every day whole, and then again in a hedge. So merges of under 2M rows now get no tiles, and a lookup's hedge waits 60 ms for each file.
**The aim of 2 s is missed narrowly for small days on these four cores, and not shown for large ones**, whose year is 1.2 GB. That should take under a second on three machines, but no year of such days fitted the disk.
[Later runs](runs-history-and-edits.md) took 1.7 s for small days, and count the rounds of requests.

## A key under `cluster_by`: directories

A lookup by key opened every footer of the day: 45 and 209 GETs in the table above. With full-sized files it would also read a page for each feeder of the file that passed.

| Option | Verdict |
|---|---|
| The files' Bloom filters in one object, laid out by hash | Reasoned. It names the file but not the place in it, and at 500 files passes two wrong ones |
| Filters in the manifests | Reasoned. 75 GB |
| A hidden view by day, key and feeder | Reasoned. Layers and ERASE would come free, but each step of the live stream would group 3M keys |
| An object that the catalog names | Reasoned. Commits, garbage, backups and outside readers would all have to know it |
| **One replaceable object for each day, from the key's hash to the row group** | Built. It names the files that it covers, so any version of it is right, and no commit knows of it |

Its price is a rule of its own for ERASE and PURGE, since a hash of 40 bits says whose rows were there. The first draft forgot PURGE, whose cleaner deletes only names that it knows.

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
| A meter's year | About 1,500 GETs, or 2,600 with `cluster_by`, and 1.2 GB, in place of 20M and 3 TB. Planning it reads about 46 MB of manifests |
| Its ERASE | 365 files, or 150 GB, in place of 90 TB |
| Five minutes of a past day | About 12 times the bytes that it took before, in 83,000 requests for each column |
| A day's directory of 3M keys | 24 MB, and about a minute of one core to write |

## What is left

- **A short time takes many requests**, and `since` with an old token reads the whole day. Views are the remedy.
- **A key fetches its whole row group.** Half the size would halve that, and double the requests of a short time.
- **Planning a lookup under `cluster_by`** still lists every file of its days, and an ERASE opens their footers.
- **The scrub of an ERASE lists the whole table**, which is 10,000 requests at 10M files.
