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
