# History is made from files, once, into layers by day

**Problem.** Making a view or index over history was quadratic. Each leader took its own partitions, a step at a time by position. But a file has one range of positions for all its partitions,
so each step read most of the table. An index read each row 14, 32 and 106 times at 2M, 8M and 32M rows, and a view 12, 20 and 33 times at 64M, 256M and 512M.
One lost piece, a restore or an ERASE started that again from nothing.

## What a piece stands for

Only the chosen option was built.

| Option | Verdict |
|---|---|
| A range of positions for each partition in every file's entry | Compaction by day scatters late rows, and sorting by key scatters all rows. The ranges of a file would still cover the day |
| A piece for each file, as ClickHouse's projections | Every merge and every sorted day would make its pieces again, and the catalog and each manifest would have to change together |
| Pin one version for the whole backfill, and tick off its files | At 2 PB the pin lasts for days, keeps all garbage and holds up every ERASE. A new committer cannot pin that version again |
| A piece for a range of time or of keys, each one scan | It needs no pin. But a day of 26 billion rows must be cut further, and no cut by time or key suits both sorted and unsorted files |
| **Positions and days define a slice. Files only divide the work within it** | Chosen. A pin lasts for one day's jobs, and whatever happens to the files between two slices does not matter |

The price is that a slice's pieces are all or nothing, and that a view cannot use a layer at a cut that ends inside it.

**Where to part days.** One slice for each day reads a file once for each day that it spans. After a load in the order of keys, all files span all days. So the planner parts days only
where at most a quarter as many rows lie across the cut as have ended since the last one. That bounds the reads at 1.25 for each row on any layout, and such a table gets one slice.

**Who starts it.** If each leader skipped its own partitions, twelve leaders would make twelve layers over the same files. The first one skips them all.

**What went.** The survey scanned `_partition` and `_position` of the whole gap only to learn where epochs end. The catalog knows that. Parking kept new rows out of steps
while pieces piled up behind a long gap. Now the boundary jumps the gap, and nothing piles up. Below level 7 the old path remains without parking, so a long backfill there keeps its new pieces on the disk.

**A race that the model did not show.** On three leaders a view read each row once, and on twelve twice. I first blamed start records that were not yet durable, and wrote a test for that, which passed.
In fact a leader asked the catalog for its epochs, another skipped the history meanwhile, and the first then scanned the gap that it had measured. It now looks at its gaps again.

## Folding

Each leader merged only its own pieces, and a read fetched them whole. One feeder's 60 rows took 14, 28 and 54 MB on 3, 6 and 12 leaders. The options that lost were only reasoned about.

| Question | Options | Chosen |
|---|---|---|
| How to fold pieces that leaders keep merging | A fold that names its inputs would lose every race with them | One edit moves all of them into a layer, where only the committer works |
| One history, or layers | With one boundary for all days, a cut a minute old lies inside it, and a view must be computed from seven years of rows. A boundary for each day is 2,500 times 2,000 positions | Layers that are joined when they span at most four times their age. A cut of age T then costs the rows of 4 T at most, and seven years take about 25 layers |
| Cuts just before a fold | They lie inside the new layer, which has an hour's rows | A gathered layer keeps its pieces by position for ten minutes |
| Late rows | Joined into one small slice of 30 days, they would tie 30 large days together when layers are joined | Slices are joined only if they are small in all layers, and within 32 days |
| The manifest's size | One object for all layers would be written again for each day of a backfill | A page for each 32 days. With 51,100 pieces in seven years, a save uploads under 10 KB, and the whole is over 2 MB |
| Fetching by block | A piece that is private to one read would parse and map its footer each time | One open piece, whose cached copy has holes |

## ERASE

| Option | Verdict |
|---|---|
| Patch the pieces in place, and keep the storage ID | Every old manifest, unsaved piece, open piece and cached total would need a guard of its own, and a missed one shows an erased row. Only reasoned about |
| Copy all pieces to the next storage ID | It is safe, but an index is larger than its table |
| **A new storage ID, whose first manifest names the old pieces that are clean** | Chosen. All that kept erased rows out before still does, and any failure only makes a slice again |

A view's rows must be read before the files lose them, so the patch is a step before the rewrite. The trap was retention: an ERASE does not see expired rows, but a piece can still hold them. Such slices are made again.

The reads that an ERASE stopped had another cause. A keyed table is read without its lists meanwhile, and that ranked all its rows in one statement. With 19M rows and 384 MiB of spill space, a view was refused and the Iceberg catalog gave no table for minutes.
Ranked a run of days at a time, the view answered in 17 s and the catalog after 20 s, on four busy cores. That is still the time of a scan, for as long as the ERASE is pending.

## Figures

Three nodes shared four cores of a machine with a load of over 100, so only the counts are exact. Each ran once. A 0 means that the logs still held the rows, which are then not scanned.

| Shape | Rows | Reads of each row, to make it | An ERASE of one key: pieces from rows | Pieces rewritten | Rows scanned, of all |
|---|---|---|---|---|---|
| A view by hour and feeder | 3M, 30M | 0, 1.00 | Under 0.01, 0.01 MB | 2, 22 MB | 2%, 1% |
| A view by meter, without time | 3M, 30M | 0, 1.00 | Under 0.01 MB | 5, 13 MB | 2%, 1% |
| A view of a table without time | 3M, 30M | 0, 1.00 | Under 0.01 MB | 0.1 MB | 2%, under 1% |
| A view by hour, on a keyed table | 2M, 20M | 0, 1.00 | Under 0.01 MB | 1, 14 MB | 6 and 24 times |
| An index | 1M, 10M | 1.00, 1.00 | None | 34, 34 MB, of 137 and 911 | 2%, under 1% |

One feeder's hour of a view by the minute, with cold caches, fetched 0.5 MB on 3 leaders and on 12. Making that view read each row once on both, and so did one over 16M and 160M rows.
The index's figures are from jobs of 200,000 rows, whose pieces were then all merged, and so written twice. Jobs now take a million.
The keyed table's scans did not make the view, which was patched. They were those of its lists of dead rows, which [are now kept too](erase.md#the-lists-of-dead-rows).

## Reading less of a piece

A feeder's long range read 75 times its own bytes: a block of 2,048 rows for each 64 minutes, rounded up to the cache's 128 KiB. Ordering a whole day by group would make a read of all groups for an hour 24 times dearer, which is the trade that [sorted days](sorted-days.md) met.
So past days have windows of six hours. By count, a feeder's day is then 4 to 8 blocks in place of 23, or about 10 times its own bytes with the footer, and all feeders' hour reads six. With the cache's smaller blocks, one feeder's hour fetched 0.2 MB on 3 leaders and on 12.

A search fetched its pieces whole. It now fetches the sections, runs the query on them, and fetches the blocks with hits. A rare word took under half of the bytes in `LayersTest`. Each section has one checksum, so the index itself is still fetched whole.

## Beside the main job

`bench/measure halyard:40 --scale 0.04 --warmup 25 --history 1000000:5`, with three nodes, the store and the generator on four cores of a busy machine. Each ran once, and every answer was right.

| | Write-to-answer p50; p99, ms | Nodes' cores | Seconds for a view | Limits |
|---|---|---|---|---|
| No history | 10; 49 | 1.6 | | Held |
| Views of 48M rows, already sorted | 21; 132 | 2.9 | 7 to 12 | One missed |
| Views of 120M rows, and their sorting | 31; 108 | 3.1 | 7 to 14 | One missed |
| The same, resting from 40% of the CPU on | 23; 96 | 2.9 | 14 to 20 | Held, narrowly |

Backfills rested only beyond 90% of the CPU, and reads queue long before that. A lower priority for their threads would be better, but their work runs in pools that reads share. A sort has one thread on half of the nodes, and was left as it was.

## At 2 PB

This is arithmetic, for seven years of 300,000 rows a second, which is 66 trillion rows.

| | Before | Now |
|---|---|---|
| A new view | It never finished | About 0.33 µs a row, or 6,000 core-hours. On 300 nodes that give it one core each, a day takes 30 s and all of it 20 hours |
| A new index | It never finished | About 3.3 µs a row with its merges, or an hour on one core for each billion texts |
| A feeder's month of a view by the minute | 200 GB | Four windows a day, at one or two blocks each, and a footer: some 20 MB. Its own rows are 2 MB |
| A save of a manifest | 50 MB | The leaders' pieces of an hour, and about 130 page names |
| Erasing a meter from that view | All rows again | Its rows, and one rewrite of the view's 290 GB |

## What stands between this and the limit

- A search fetches the whole index of each piece, and an ERASE rewrites each piece of a view that it reaches, not just the blocks.
- Every node holds all pages in memory, and a starting node gets them in one message. That is about 50 MB on the wire for an index of 380,000 pieces, and was not tried.
- A table without a time column has one slice. It shows no progress until that is done, and a new committer starts it again. Slices by range of keys would suit it once it is sorted.
- While an ERASE is pending, views are computed from rows, though the heir could serve a table without a primary key. The check of the rewrite also scans all positions of the footprint.
- A view with `min` or `max` makes a day again if an erased row had the extreme of any group. Computing just those groups would need the table ordered by them.
- Backups hold no pieces, so a restore from one makes every stage again, though only once.


## The main job beside history, at full size

One run of `bench/measure halyard:90 --warmup 30 --history 1000000:24` on 32 idle cores, at `0fb68c275`, held every limit. Write-to-answer had a p99 of 65 ms, against 33 to 38 alone. The nodes took 10.3 cores.
The days were sorted in the first two thirds of the run, and seven views were made, in 10 to 17 s each.
