# The disk's slow spells

**Problem.** With [packed batches](packed-batches.md), `d3c9937d` ran `halyard-burst` for 300 s three times on a quiet 32-core virtual machine, and held its limits in none.

| | First | Second | Third |
|---|---|---|---|
| Thousand rows for each CPU-second | 632 | 650 | 645 |
| Write-to-answer p50; p99, ms (limit 100) | 23; 873 | 21; 885 | 20; 115 |
| A bare probe's longest sync, ms | 329 | 364 | 181 |

The probe was slow in spells, every 30 to 40 s. The disk took 370 MB/s, or 92 bytes a row: 53 for the logs, 21 for the stand-in store and 14 for the caches.

## The period is not ours

`perf record -a -e block:block_io_start -e block:block_rq_issue -e block:block_rq_complete` gave every request's writer, size and time in the device, through 200 s on another such machine.

- Requests of over 20 ms came at the 86th, 119th, 152nd, 186th, 220th and 252nd second, for up to 7 s. That is every 33 s.
- Nothing in the guest has that period. Seals come every 15 s, and its kernel lets pages stay dirty for 600 s. Its own writeback never ran, and the file system has no journal.
- A flush took 0.06 ms, so the host only caches what it is given. Linux writes such pages out after 30 s, and looks every 5. **We take the spells for that**, but cannot see the host.
- In a spell, the delay followed our bytes. The worst quarters of a second had 76 to 106 MB for the store beside the logs' 50, or 200 MB of discards.

Our bursts had three causes. The pacer's floor was for each caller, so a backfill's fifteen files all waited 250 ms side by side and then went at once. Seals synced their files in spells too. And spare log files were deleted fifty a second.

*Wrong guesses.* We had suspected the guest's writeback of unsynced files, and seals that land together. *A trap.* The only stall of over 200 ms in that run was the profiler's: files of the machine's image that had never been read took that long, and held up the writes behind them.

## What was built

| Change | Why this form |
|---|---|
| A busy log **claims** its disk while syncs are 5 ms late. Paced uploads, merges and writeback stop | It spends credit that quick times have earned, so a disk that is always slow is shared as before |
| Writers take turns at the pacer | One file at a time reaches the store |
| Seals do not sync. `Writeback` does, a MiB at a time, at 70% of the kernel's limits | A seal can then wait out a spell in memory. It is [the class that was set aside](disk-traffic.md), with rests in place of a rate |
| The stand-in syncs each MiB, where it was two | A sync of the log waits behind one step |
| Spares go one a second | |

They were timed only together. Hosts differ by more than any of them could gain.

| One run each, on three machines | Seconds waited for the host's CPU | Probe's longest, ms | Write-to-answer p99 | Longest stall | Limits |
|---|---|---|---|---|---|
| Before, 200 s | 44 | 122 | 74 | 287 | Held |
| After, 110 s | 14 | 30 | 56 | 113 | Held |
| After, 110 s | 2 | 19 | 47 | 81 | Held |
| After, 300 s | 714, with the next | 208 | 68 | 345 | Held |
| After, 300 s, with the collector's flags below | | 205 | 451 | 832 | **Two missed** |

**So three runs of three were not shown, and nor was the size of the gain.** The later runs also had [small changes for CPU](burst-cpu.md). The first run's slowest sync was the profiler's doing, and its next was 71 ms.
Two short runs after 15 s of warm-up had a p99 of 88 and 115 ms. The first had a quick disk, and the second a host short of CPU.
The last run's worst 20 s had a quick disk, late timers and pauses of 70 ms, so its host was short of CPU. It also ended in a spell of 20 s, and the durable lag reached 27.5 s where it is usually 21. The benchmark counts that as growth, and claims probably added to it.
Claims then lasted 6 s, and the pacer came out of one at its least rate. Now they last 4 s, and it resumes at 100 MB/s. That was not timed again.

Twelve nodes met a spell with syncs of 959 ms, and stalled for 3 s. Each log took 17 MB/s, and only one of 20 could claim. Now 8 can.

## What is left

- The worst request of the 300 s that held took 100 ms while only the logs wrote. No pacing helps there.
- A claim does not stop the stand-in from joining the parts of a file of 150 MB.
- The bytes are as many as before, 90 a row over five minutes. Writeback only puts off the first 9 GB.
- Between spells p99 is 35 to 50 ms, and the collector sets it. Some node is paused for 2.3% of the time, for 12 ms on average, and a read needs all three. `MaxTenuringThreshold=1`, with rarer unloading of code, made twice as many marking cycles and no fewer pauses.

| Not built | Why |
|---|---|
| Packing from 8 rows | By our sums 6% of the log's bytes, for dearer reads of each small batch |
| Not caching past days' files | 7 bytes a row, but billing's totals read them every 10 s, and would go to the store for hundreds of files |
| Idle I/O priority | It orders requests that wait, and this device takes 256 at once |
| A second sync while one runs | It would spare half a sync's time. But Linux reports a failed write to one caller only, so the other could vouch for lost pages |

## Three runs of five minutes, with the cap on a claim

These ran `d66e7dfa5` on an idle 32-core machine, with `bench/measure halyard:15,halyard-burst:300 --warmup 15 --set node.real_time=false`. Other workloads ran between them, and no earlier build did. Every answer was right.

| Run | Rows for each CPU-second | Ack p99 | Write-to-answer p50, p99 | Longest stall | Limits |
|---|---|---|---|---|---|
| 1 | 690,861 | 35 ms | 20, 54 ms | 194 ms | All held |
| 2 | 691,024 | 35 ms | 20, 52 ms | 152 ms | All held |
| 3 | 698,009 | 108 ms | 20, **133 ms** | 365 ms | Write-to-answer missed |

In the third, reads without a write before them were as quick as in the others, so the wait was for the log. No probe of the disk ran beside it. On another day `d3c9937d` gave 632,000 to 650,000, with p99s of 873, 885 and 115 ms.
