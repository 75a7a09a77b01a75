# The burst for five minutes, on one disk

**Problem.** The burst had only been run for 20 s. Its first run of five minutes, on an idle machine with 32 cores, gave every answer
right and missed the rate. For two minutes write-to-answer p99 was mostly 50 to 500 ms. After that, acknowledgments took 4 to 20 s
for long stretches, while the nodes' CPU fell from 11 cores to 3.

Idle cores pointed at the disk, which three logs, three file caches and the stand-in store shared. The kernel's count of dirty pages
climbed to 9 GB, and the first long stall came as it began to write them back.

| Cause | Change |
|---|---|
| The store synced each part of a large upload, and then synced the joined object | Parts are not synced. They never outlived the process anyway |
| The store synced 250 MB at once | It syncs every 2 MiB |
| Merged files stayed dirty in the nodes' caches until the kernel wrote gigabytes of them at full speed | A large merge syncs each row group |

Fresh files are deliberately not synced. They are merged and deleted within seconds, so they never reach the disk at all.

The changes were measured only together, and with a change to compaction that rewrites a backfill less often. The first run's host
was also shorter of CPU.

| One run each | Before, 300 s | After, 220 s |
|---|---|---|
| Million rows a second | 3.81 | 4.01 |
| Write-to-answer p50 and p99, ms | 106; 18,700 | 30; 1,080 |
| Dirty pages, most of the time | 6 to 9 GB | 4 to 5 GB |

What was left came at 160 s. All fourteen days of the backfill had reached a hundred files together, and six merges of them ran at
once. The disk went from 800 to 1,270 MB/s. Such merges now take turns, one for every two nodes. We also thought of giving each day its
own threshold, but that would not help when a backfill ends and all its days go quiet together. They had also come due too early:
seals of uneven size slipped past the rule that a split by day waits for 32 files. That is fixed as well.

**A wrong turn.** The kernel's count of bytes written by each process said that the log wrote twice what it was given. The disk's own
count showed no such thing. We take it that a large page is counted whole each time a few bytes of it are dirtied.

**What it means elsewhere.** About 560 of the 800 MB/s are the three logs, and 200 the store. With a disk for each node and a real
store, a disk would get about a quarter of this load. That has not been run at the burst's rate.
