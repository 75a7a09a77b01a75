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

With that, three runs of 300 s at commit `25c1bb1` all held the rate, at 425,000 rows for each CPU-second (407,000 to 435,000), with
1.1 rewrites of each row and every answer right. Each followed 30 s of `halyard` and 20 s of warm-up.

| Median and range, ms | p50 | p99 | p99.9 |
|---|---|---|---|
| Ack | 6.8 | 112 (99 to 147) | 356 (268 to 522) |
| Write-to-answer | 21 | 143 (129 to 217) | 506 (358 to 591) |
| Durable ack | 552 | 1,311 (1,207 to 1,445) | 1,867 (1,726 to 2,238) |
| View | 11.5 | 36 (35 to 45) | 113 (76 to 4,899) |
| Search | 24 | 136 (128 to 190) | 349 (284 to 465) |
| Lag of views | 82 | 123 (122 to 123) | 144 (142 to 1,822) |

Write-to-answer still misses its 100 ms. In about three of four stretches of 5 s its p99 is under that, mostly 40 to 70 ms. The rest
have spikes of up to 740 ms, and the acks' tail is of the same size. We suspect the disk, and did not prove it. One run also had a stall
of view reads of about 5 s, whose cause is not known.

A node was killed in one shorter run, at 0.4 of the burst on a shared machine. Write-to-answer p99 was 1,530 ms in those 5 s, and 130 ms in
the next, as it had been before.

**A wrong turn.** The kernel's count of bytes written by each process said that the log wrote twice what it was given. The disk's own
count showed no such thing. We take it that a large page is counted whole each time a few bytes of it are dirtied.

**What it means elsewhere.** About 560 of the 800 MB/s are the three logs, and 200 the store. With a disk for each node and a real
store, a disk would get about a quarter of this load. That has not been run at the burst's rate.
