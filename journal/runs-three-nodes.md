# Runs: writes on three nodes at 0.3.0

**Question.** Did this release's leases, vouching, mirrors and engine process cost the write path anything? The machine had 32 AMD EPYC cores
and one disk. Release 0.2.0 (`5facfc6`) and the new code ran alternately, 0.2.0 first, without real-time priority. Each cell has the three runs in
order, and times are in ms. No answer was wrong.

## The burst got slower tails

`bench/measure halyard-burst --warmup 25 --seconds 100 --set node.real_time=false`. Every run held 4M rows/s.

| | 0.2.0 | `d9663604` |
|---|---|---|
| Thousand rows for each CPU-second | 327; 374; 380 | 399; 373; 355 |
| Ack p50 | 11; 8.4; 8.6 | 12; 35; 33 |
| Ack p99 | 753; 43; 57 | 264; 569; 345 |
| Ack p99.9 | 1,353; 105; 109 | 516; 4,858; 4,139 |
| Write-to-answer p50 | 29; 24; 24 | 30; 63; 68 |
| Write-to-answer p99 | 882; 71; 103 | 333; 599; 432 |
| View p99 | 9,216; 42; 49 | 191; 741; 1,054 |
| Search p99 | 771; 76; 103 | 296; 530; 303 |
| Lag of views p99 | 3,084; 122; 123 | 122; 250; 125 |
| Durable ack p99 | 1,492; 880; 868 | 1,310; 1,502; 1,378 |
| Seconds that the machine waited for its host's CPU | 242; 82; 165 | 10; 70; 18 |

The CPU is the same and the tails are worse. The host does not explain it, and both wrote 105 GB. Our mistake was to run this comparison
only at the end, after each change had been timed on its own workload.

## It was not the catch-up window

I guessed that the new window for catch-ups also throttled a follower that was merely the slower of two, so that every quorum hung on the other.
`c60ec253` held back only a follower that had been away. It ran alternately with `b80344e9`, for 60 s each, this time with the disk's counters.

| | `b80344e9` | With the change |
|---|---|---|
| The disk's time for a write | 1.04; 2.08; 0.89 | 1.39; 0.92; 2.30 |
| Ack p50 | 13; 35; 9.9 | 16; 11; 70 |
| Ack p99 | 385; 338; 216 | 263; 217; 2,527 |
| Write-to-answer p99 | 561; 467; 356 | 375; 320; 2,427 |
| Thousand rows for each CPU-second | 364; 403; 431 | 378; 399; 364 |

It showed no gain, and was removed. In all six runs the ack's median rises with the disk's time, so the shared disk probably explains the medians.
It does not explain the tails. With the disk at its quickest the p99 is still 216, where 0.2.0 had 43 and 57 in its good runs, and the new code is
as slow when it runs first. Every run had a stall of over a second. [Tracing them](burst-tails.md) led to the disk after all.

## `large` and `small` are unchanged

`bench/measure large,small --node-cores 0-5 --load-cores 6-13 --set compaction.enabled=false --warmup 20 --seconds 10 --set node.real_time=false`

| | 0.2.0 | `05919d64` |
|---|---|---|
| `large`, CPU-seconds for a million rows | 1.22; 0.80; 1.02 | 1.17; 1.20; 1.04 |
| Ack p99 | 14.8; 6.5; 8.2 | 9.0; 8.6; 8.3 |
| Write-to-answer p50 | 18.8; 12.0; 15.4 | 15.3; 14.9; 13.3 |
| Write-to-answer p99 | 56; 25; 45 | 31; 32; 26 |
| `small`, CPU-seconds for a million rows | 2.16; 1.90; 1.87 | 1.83; 1.87; 1.98 |
| Ack p99 | 78; 25; 16 | 19; 20; 23 |
| Write-to-answer p50 | 25.9; 23.1; 24.0 | 20.6; 22.2; 22.2 |
| Write-to-answer p99 | 188; 80; 50 | 56; 53; 74 |

The ranges overlap, except that `small` answers about 2 ms sooner at the median. A node's peak memory is about 330 MiB higher.
