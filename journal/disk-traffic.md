# What the burst asks of its disk

**Problem.** With three nodes and the stand-in store on one disk, write-to-answer p99 was [1.4 to 2.9 s in every long burst](row-path-fourth-pass.md), against a limit of 100 ms.
In the slow steps, writes and discards were both slow. All runs below are single, on three idle 32-core virtual machines, A, B and C. No answer was wrong.

## Discards are not the cause

A script stood in for the product. Three threads each wrote and synced 1 MiB at 195 MB/s, round a ring. Three more wrote new files, and synced every 2 MiB.

| Machine | Ring, GB | New files, MB/s | Deleted | The disk's MB/s | The slowest sync in each 5 s, ms |
|---|---|---|---|---|---|
| A | 5.4 | 270 | Never | 858 | 4 to 8, once 46 |
| A | 5.4 | 270 | After 3 s | 858 | 10 to 13 |
| A | 2 | 270 | After 30 s | 858 | 4 to 8, then 7 to 19 |
| A | 0.3 | 900 | Never | 1,488 for 25 s, then 1,334 | 5 to 13, then 67 |
| B | 0.3 | 1,200 | Never | 1,237; 1,157; 1,014; **570** | 17 to 37 |
| C | 0.3 | 1,200 | Never | 1,790; 1,789; 821; **558; 545** | 7 to 56 |
| C | 4 | 130 | Never | 718 | 6 to 11 |

On A, discards of 270 MB/s added about 6 ms to the slowest sync. They were not tried by themselves on B or C, but those collapsed with none, after about 13 GB of new blocks.
That is the [host's write cache](seal-once.md#the-stall-is-the-disks-write-cache) again. **Machines of this kind differ:** on A the unchanged code held every limit for 80 s, at a p99 of 62 ms.
With `gc.grace=1h` and a larger cache it had 157, in a stall at about the time that the logs deleted 2 GB of spare files. The file system has no journal, so journal commits play no part.

## The bytes

`FIEMAP`, twice a second, told which blocks of each file had reached the disk. This is the run on A: 99 GB for about 440 million rows.

| Writer | Bytes for a row | Floor | Deleted |
|---|---|---|---|
| Three logs, and all that is not below | 154 | 143, from the batches' sizes | Reused, but for spares |
| The store: seals and small merges | 22 | 19 | After `gc.grace` |
| The store: large merges | 15 | 15 | No |
| Caches: a backfill's seals | 8 | 0 | Within two minutes |
| Caches: fetched inputs of merges | 12 | 0 | Within a minute |
| Caches: outputs of large merges | 15 | 0, if they are never read | When evicted |

Pieces of views were too few to show. So bytes can fall by a fifth at most. But what counts is the *distinct* blocks in half a minute: the logs' ring of 5.5 to 6.8 GB, and 8.6 GB of new files.

## What was tried

`bench/measure halyard-burst:110 --warmup 40 --set node.real_time=false`. Each row adds to the one above.

| | Machine | Waited for the host, s | Ring, GB | Small cached files on the disk, GB | A write in the worst 10 s, ms | Write-to-answer p50; p99 | Durable ack p99 | Thousand rows for each CPU-second |
|---|---|---|---|---|---|---|---|---|
| Before | B | 3 | 6.0 to 6.8 | 13.1 of 28 | 15 | 66; 2,140 | 2,996 | 457 |
| 1 to 4 | B | 139 | 4.2 to 4.7 | 9.5 of 29 | 16 | 28; 563 | 1,788 | 446 |
| 5 | C | 14 | 3.3 to 4.2 | 7.4 of 30 | 2.0 | 25; 170 | 1,483 | 437 |
| `seal.max_bytes=32MiB`, `hot.window_bytes=64MiB` | C | 160 | 2.5 to 2.8 | 3.5 of 28 | 0.4 | 23; 95 | 1,102 | 425 |

On B the ring is all of the logs' files, and on C those written in the last 15 s. Steps 1 to 4 were timed only together, but the ring shows the first, and the cached files the third.

1. **A fast log keeps no rows for views.** It used to try every 105 s, grow by 2 GB on three nodes, and give up.
2. **Spare log files are deleted one a second,** where it was fifty.
3. **`Writeback`.** Seals and fetches are no longer synced at once, but just ahead of the kernel's own limits. A merge drops the inputs that it fetched as soon as it has read them.
   These machines let pages stay dirty for 600 s. At Linux's default of 30 s a backfill's seals would still be written, so the gain would be smaller. That was not run.
4. **Large merges stop while a busy log's syncs are late.** The pacer's floor is for each stream, so a merge kept writing at several times 40 MB/s. Holds spend at most 20 s that were saved up in quick times.
5. **Room is made with the newest dirty file.** *Oldest first was a wrong guess:* once dirty pages were at their limit, it wrote each file just before its deletion.

The last row wrote *more* than the one before, 137 GB against 131, and yet the disk never slowed down. So in this one pair the ring mattered most. Its three slow steps, of 244 to 327 ms, did not follow the disk and are not explained.
But its large merges wrote 12.8 GB against 8.1, presumably as its seals were too small for the backfill's wait. That is also the best evidence so far for that wait, which stays.

So those settings are not the defaults. Instead a log that takes over 125 MB/s *surges*: it keeps a quarter of its window, and a table with half a seal is sealed after 1.5 s.
In the burst that halves the sensors' seals, which held up the ring for 2.9 s each, and leaves the backfill's nearly whole. Slower logs are not changed. This rule was first timed in [the release's runs](runs-release-figures.md).
**It is not enough:** over five minutes p99 was 277, 521 and 1,383 ms, and the worst steps still followed the disk. The ring was 3 to 4 GB.

A surging log keeps no rows for unsaved views, so after a failover in a burst they are refilled from files. A follower that lags also leaves the window sooner. Neither cost was measured.

## Not built

| Idea | Why not |
|---|---|
| Not caching the merged files of past days | It would save about 10 bytes a row, and the first scan after a load would be cold |
| Reusing cached files' blocks | Discards proved cheap |
| [Narrowed batches](compressed-batches.md) | They would halve the ring and the log's traffic, but need a new format |
| Cheaper proofs of a leader's position while syncs are slow | Each inquiry goes through every waiting call's partitions. That follows a stall, and starts none |
