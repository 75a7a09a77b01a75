# Why the burst's tails were slow

**Problem.** [Release 0.3.0's burst](runs-three-nodes.md) had an ack p99 of 216 to 569 ms where 0.2.0 had 43 and 57 in its good runs, and a stall of over
a second in every run. Two things that made stalls worse were found and changed. **The regression itself [remains](#against-020).**

**Method.** A temporary build logged each write that waited over 40 ms before the log or inside it, each long turn of the log's thread with its stack,
and the collector's pauses. A script sampled the log's threads every 8 ms, took the kernel's stack of any that slept on the disk, and then listed who
else did. The runs are single, of 45 to 65 s after 25 of warm-up, on a virtual machine with 32 cores that ran nothing else. Its host had other tenants.

## It is the disk, made worse by the write window

| ms | Ack p99 | Longest stall | Syncs that slept over 40 ms |
|---|---|---|---|
| 0.2.0 | 41 | 284 | 0 |
| The new code | 147 | 445 | 18 |
| The new code on a RAM disk | 38 | 143 | 0 |

That cleared mirrors, shelves, vouching and the runner, which all ran on the RAM disk too. In each long stall all three nodes' syncs slept at the same moment,
for 50 to 190 ms. A sync on this file system is three requests in a row (data, inode, flush), and all three were slow. The disk moved only 350 to 1,200 MB/s then, and
had moved 1,400 without a stall. It mostly happened while the machine also waited for its host's CPU, so we took the cause to be outside. The last section shows that this is not all.

What we did with it was our fault. While writes took at most 195 ms in the log, they waited up to 459 in front of it.
The [write window](fair-cpu.md) takes any delay of 10 ms for a standing queue, and shrinks to 2 MB. But a disk that is slow to answer needs a *larger* window for the same
rate. In a model with syncs of 20 ms at the median and room for any load, writes queued for 9 s. That also fits the
[collapse with idle sync threads](row-path-third-pass.md#against-020) that was never traced. Release 0.2.0 has the same window.

| Attempt | Result |
|---|---|
| Cut only after a second of delays over 50 ms | Cured the model. On a busy host syncs were slow for many seconds, and writes that took up to 565 ms in the log waited 4.4 s for it. It also let a flood in for that second. Removed |
| Learn the delay that remains at the smallest window | Reasoned only. On one-core nodes that delay is often the CPU's, and a flood would be let in again |
| Never cut below the rate that was carried before | Reasoned only. That rate is the demand, so any margin below it still builds a queue |
| **Tolerate what the node's own syncs take beyond their bytes**, four times over and up to 250 ms | Chosen. A disk that is short of bandwidth has little of it, so floods should be held as before. That was not run on separate machines |

With a library that made each of the log's syncs sleep for 15 ms at the median and 120 at p99, for 25 s:

| | Million rows a second | Ack p50 | p99 | p99.9 | View p99 |
|---|---|---|---|---|---|
| 0.2.0 | 3.65 | 59 | 359 | 3,273 | 3,222 |
| With the allowance | 3.99 | 63 | 346 | 482 | 146 |

They ran in different sittings. Of two traced runs on the real disk, one had syncs of 100 ms and no write waited 40 ms for the window. In the other writes took over 400 ms in the log, which is beyond the
allowance, and a queue of seconds formed again.

**Why 0.2.0 met fewer such stalls is not proved.** It writes no less. The one difference that we found on the disk is that the log now keeps rows for views, so a busy node
cycled through about 2.2 GB of files where it had used about 1.1, by our sums. A host that caches writes has to flush more of a larger ring. It now keeps half as much, which did not end the stalls.

## Between the stalls it is the collector

On the RAM disk some node was paused for 6% of the time, and a read needs all three. About 700 MB of the 1,536 were live, so G1 marked without a break, and most
young collections ran out of room. Four fifths of the large live arrays were the workspaces of seals and merges: one pool served both, so all four grew to a merge's size.

| Attempt | Result |
|---|---|
| A pool each for seals and merges; the sort borrows the keys' array | The median heap after a collection fell from about 720 MB to 640 |
| No copies in sums of ranges and in small groupings | With the new path for lookups, garbage fell from 1.5 to 1.3 GB a second |
| **A reserve of 25% and regions of 4 MiB** | Failed evacuations on one node fell from 24 to 2, and all pauses from 2.5 s to 1.7 in 45 s. Away from the disk's stalls, write-to-answer p99 was 39 to 55 ms |
| Start marking at 65%, regions of 8 MiB, no unloading of classes | Worse: 14 full collections of 150 ms |
| Generational Shenandoah | No pause over 10 ms, and a p99 of 46 to 57 ms away from stalls. But its own threads took 0.66 cores, where G1's take 0.2, and the host was too busy to compare the rest. Worth another try |
| ZGC | Its own threads took 0.8 cores. The disk was too slow in that run to judge its tails |

A quarter of the remaining pause time is the unloading of classes at the end of each marking cycle.

## CPU

| Attempt | Result |
|---|---|
| The trimmer searched every replica for rows that a view wants, 50 times a second. It now does so once for each segment | It was 1% of all samples, on the log's thread, and is gone from the profile |
| Read each staged block in order before gathering from it, again | No gain in a loop on a shared machine. Not kept |

**A trap.** In the first run on a fresh virtual machine, writing Parquet files took 3.8% of the samples, and in later runs 1.0. We take that for the first touch of
the machine's memory. So the final runs wrote 64 GB to a RAM disk first.

The profile, put together from those two and without the compiler's 0.8 cores, is as flat as [before](cpu-floor.md). Each point is about 0.085 cores.

| Stage | Share | Floor, cores | Its largest part |
|---|---|---|---|
| Producers' sockets | 19% | 0.3 | Sending 46,000 acknowledgments a second, 8%, nearly all in the kernel's TCP |
| Log and replication | 21% | 0.5 | None above 2% |
| Sealing and merging | 16% | 0.8 | Moving values into sorted order, 5% |
| Queries and mirrors | 15% | 0.2 | |
| Store calls and commits | 11% | 0.2 | Signing and sending uploads, 3% |
| Views and index | 8% | 0.2 | |
| Collector | 3% | 0 | |

Five cores would need every stage to cost 40% less. Sockets and the log alone take 3.4.

## Against 0.2.0

`bench/measure halyard:20,halyard-burst:170 --warmup 15 --set node.real_time=false`, alternately, 0.2.0 first. Every answer was right, and every run held 4M rows a second.
The newer commit also has cheaper lookups, so the gain in CPU is not all from the changes above.

| The burst; times in ms | 0.2.0 | `eac81133` |
|---|---|---|
| Thousand rows for each CPU-second | 443; 437; 451 | 477; 482; 498 |
| Ack p50 | 6.8; 7.2; 7.2 | 8.8; 9.3; 8.5 |
| Ack p99 | 28; 35; 53 | 1,078; 479; 56 |
| Longest stall | 226; 224; 754 | 2,011; 1,009; 196 |
| Write-to-answer p99 | 54; 56; 76 | 1,505; 599; 77 |
| Stretches of 5 s, of 34, with that over 100 | 0; 1; 1 | 5; 9; 3 |
| View p99.9 | 5,202; 51; 55 | 1,520; 687; 68 |
| **The disk's time for a write** | 0.28; 0.37; 0.42 | 0.74; 0.86; 0.66 |
| GB written | 170; 170; 170 | 178; 170; 179 |
| Seconds that the machine waited for its host's CPU | 7; 7; 15 | 16; 33; 4 |

The disk takes twice as long for a write under the new code, in every pair, and also in the run with the calmest host. So something that we do to it has changed, and we were wrong
to blame the host alone. The bytes are nearly the same, and we found no change in the way in which the log or the stand-in store writes a file.

## Neither the kept log nor the second copies

A later sitting switched off the two things that are new on the disk, in `halyard-burst --warmup 15 --seconds 45` without real-time priority, at `a9befaeb`. Three earlier runs, one of them 0.2.0's, did not
end in time while the host was short of CPU, and gave nothing. These are the other seven, in order.

| | Longest stall, ms | Write-to-answer p99 | The disk's time for a write, ms | In its worst quarter of a second |
|---|---|---|---|---|
| No second copies | **1,493** | 1,115 | 0.29 | 4.4 |
| Neither | 108 | 49 | 0.26 | 0.9 |
| Release 0.2.0 | **820** | 312 | 0.51 | 18.4 |
| Neither | 133 | 56 | 0.40 | 2.6 |
| No second copies | 94 | 49 | 0.33 | 1.5 |
| No log kept for views | 101 | 47 | 0.33 | 2.2 |
| **Unchanged** | 67 | 44 | 0.29 | 1.1 |

The unchanged code was the best of them, and 0.2.0 stalled too. So in a minute's run neither suspect shows, and the new code's disk is not slower. That does not explain the three long pairs above, and what
builds up only after a minute remains open. The disk's counters cover 40 s that end before the run does, so they may have missed a stall.

All variants had 3.3 to 4.9 GB of dirty pages at their peak, about what the three file caches hold, and those are never synced. The kernel writes such pages out in bursts. That is the next suspect, for both releases. Not tried:

- Have the cache start writing each file out as it is made, or keep files that a merge will soon replace out of it.
- Bisect on the disk's time for a write, in runs of three minutes.
- Count the requests by size and writer. In stalls up to 30 of the store's threads were syncing at once, and a merge uploads all its days together.

## A shorter ring of files

In five bursts of a minute, with `--counters log_sync_seconds`, 81 to 241 syncs took over 100 ms, and write-to-answer p99 was 810 to 1,849 ms. No pause of the collector was over 37 ms.
In the stretches of 5 s without a stall, that p99 was 48 to 102 ms. The virtual disk slows down once more than about 13 GB of distinct blocks are written in 30 s, which looks like a host's write cache.

So a node that cannot keep all the rows that views want now keeps none of them for a while, and it moves a quiet partition's records one allowance sooner.
The one burst after that had 4 such syncs, and a p99 of 156 ms, which still misses the limit. It ran on another machine and had other changes too, so the ring's own gain is not known.
