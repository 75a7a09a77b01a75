# Runs: release 0.6.0 on one machine

Each section is one sitting on a fresh virtual machine with 32 cores and one disk, in which the builds took turns. 0.5.0 is `b9299c39`, and each build used its own generator. These are all the runs that were made.
No answer was wrong or unchecked. "Waited" is the seconds that the machine's CPUs waited for their host. [The manual](../docs/performance.md) has the commands.

Only the main job and the comparison with the first complete version ran on the last commit before two small fixes, of casts and of lost zones. The other sections ran on commits of the same day, which lack some fixes and [the changes for floods](giving-up.md).

## The targets

| Measure | Must | Aim | Figure | What stands between |
|---|---|---|---|---|
| The burst for five minutes on one disk | Every limit in three runs of three | Write-to-answer p99 of 50 ms; no stall over 250 | **Missed: one of three.** 52, 203 and 1,762 ms; stalls of 320, 807 and 1,618 | Acknowledgments that stall. The third run's host was busy. In the second, views stayed at 30 ms, which points at the disk that all share. No probe ran, so that is not proved |
| Its rows for each CPU-second | 1.35 times 0.5.0 | 1.65 times, or 800,000 | **Must met, aim missed:** 717,000. That is 1.91 times these runs of 0.5.0, and 1.46 times its calm 491,000 | Half a core, [spread over all parts](where-the-time-goes.md#release-060-on-three-nodes) |
| The same through to final files | Better too | | 657,000 against 361,000, in one pair | |
| Twelve nodes against three | 1.6 times the CPU | 1.3 | **Must met:** 1.53 | [Twelve compilers and six logs](twelve-nodes.md) |
| The four workloads | Their limits | | **Met by `wide` and `texts`.** `gateways` held in one run of three, and `panels` in two | The misses are the runs with a busy host. They took up to 70% of their cores, and mostly less |
| At twice their peak | 80% answered; normal in 15 s | | **Missed** by `gateways` and `texts` | [Producers that give up, and the index](giving-up.md) |
| `large` against Fluss with Iceberg's writer | A half | A third | **Both met** at the peak: 0.29. At 1.5M rows a second it is 0.97 | At that rate, probably the compilers and rounds of nodes that are 20 s old |
| `small`, likewise | A quarter | A tenth | **Must met** at the peak: 0.22. At 1.5M rows a second it is 0.50 | [The sockets alone](row-path-roofline.md#what-stops-each-target) take more than a tenth |
| Peak lookups | No slower | HTTP and PostgreSQL at 1.5 times the Java client's CPU | **Not shown** for Java and HTTP. The aim is missed, at 1.9 to 3.2 times | 0.5.0 had one calm run. Java's reads share packets, and the others cannot |

## The main job

| Times are p99 in ms, unless named | 0.5.0 | `79a7d4245` |
|---|---|---|
| Waited | 120; 714; 881 | 69; 79; 731 |
| **Burst, thousand rows for each CPU-second** | 375; 363; 414 | 732; 717; 655 |
| With `--settle`, in the first pair | 361 | 657 |
| Million rows a second | 4.00; 3.80; 3.72 | 4.01; 4.00; 4.00 |
| Ack p50 | 134; 15,730; 2,013 | 11; 11; 14 |
| Ack | 3,852; 22,270; 28,180 | 33; 169; 1,245 |
| Longest stall | 1,960; 2,359; 3,740 | 320; 807; 1,618 |
| Write-to-answer p50 | 188; 15,070; 1,959 | 19; 20; 25 |
| Write-to-answer (limit 100) | **3,850; 20,960; 27,710** | 52; **203; 1,762** |
| View (1,000) | **1,932; 3,396; 2,167** | 27; 30; 91 |
| Raw aggregate (1,000) | 229; **1,022**; 280 | 39; 36; 88 |
| Search (2,000) | **3,684; 20,770; 27,560** | 46; 189; 1,075 |
| Durable ack (5,000) | **5,439; 23,460; 29,620** | 1,085; 1,382; 3,047 |
| Billing's totals (10,000) | 2,458; 2,023; 1,780 | 182; 392; 305 |
| Lag of views (2,000) | 951; 345; 495 | 121; 121; 122 |
| Lag of the index (2,000) | 104; 103; 102 | 102; 102; 104 |
| Lag of durable (30,000) | 16,520; 17,450; 17,010 | 18,760; 21,250; 26,530 |
| GB written, the first with its later merges | 310; 291; 278 | 140; 118; 119 |
| The largest node's peak, MiB | 4,236; 3,946; 3,974 | 3,727; 4,014; 4,310 |
| **`halyard` for 15 s, thousand rows for each CPU-second** | 189; 178; 221 | 231; 256; 254 |
| Its ack | 30; 35; 32 | 22; 21; 23 |
| Its write-to-answer | 81; 55; 44 | 35; 33; 52 |
| Its durable ack | 933; 1,227; 964 | 1,099; 967; 938 |

Both builds held every limit of `halyard`. 0.5.0 did far worse in the burst than on its own day, and a build that falls behind also wastes CPU, so **the ratio of 1.91 flatters this release**.
Later merges add 11% to this release's CPU and 4% to 0.5.0's. So some work is put off, but the total still falls by 45% in that pair. The lag of durable is longer than it was, and came near its limit once.

Three runs of an earlier build of this release, on a calmer day, gave 691,000 to 698,000, with a write-to-answer p99 of 52, 54 and 133 ms and stalls of 152 to 365 ms. It did not run beside this one.

## Against the first complete version

`halyard` ran for 12 s after 12 s of warm-up. The burst was not run again, since the time ran out. In an earlier run that version collapsed in it, at 45,000 rows for each CPU-second.

| Times in ms | `31c8267` | `79a7d4245` |
|---|---|---|
| Waited | 2.9; 20; 9.7 | 0.4; 0.6; 5.1 |
| Thousand rows for each CPU-second | 122; 119; 126 | 262; 243; 213 |
| Ack p50 | 5.3; 5.5; 5.3 | 9.7; 9.9; 10.5 |
| Ack p99 | 63; 85; 23 | 20; 20; 24 |
| Write-to-answer p50 | 18; 18; 18 | 18; 18; 20 |
| Write-to-answer p99 (limit 100) | **125**; 96; 46 | 32; 34; 42 |
| View p99 | 121; 53; 44 | 19; 26; 41 |
| Raw aggregate p99 | 226; 175; 233 | 34; 35; 47 |
| Search p99 | 151; 106; 53 | 39; 33; 35 |
| Durable ack p50 | 453; 453; 502 | 621; 655; 657 |
| Durable ack p99 | 992; 963; 948 | 1,017; 1,001; 1,265 |
| The largest node's peak, MiB | 2,007; 1,951; 1,852 | 2,381; 2,400; 2,356 |

A row takes half the CPU, and reads' tails are shorter. Median acknowledgments of both levels are slower, and a node takes about a fifth more memory.

## Beside the peers

No run waited over 1.3 s. Each peer's count of rows matched. CPU is in seconds for a million rows.

| Measure | 0.5.0 | `8084470d0` | Peer |
|---|---|---|---|
| Iceberg's writer with zstd, CPU | | | 0.67; 0.61; 0.60 |
| `large` at its peak, CPU | 0.67; 0.58; 0.66 | 0.31; 0.27; 0.31 | Fluss 0.39; 0.36; 0.48, plus the writer |
| Its million rows a second | 10.4; 11.9; 10.9 | 28.6; 30.9; 26.7 | Fluss 13.3; 13.3; 12.1 |
| `large` at 1.5M rows/s, CPU | 1.76; 1.62; 1.33 | 1.25; 1.10; 1.35 | Fluss 0.72; 0.68; 0.67, plus the writer |
| Its ack p50, ms | 3.1; 2.8; 2.4 | 2.3; 1.9; 2.5 | Kafka 6.7; 5.2; 5.3 |
| Its ack p99 | 56; 11; 12 | 8.3; 7.7; 8.1 | Kafka 15.4; 13.1; 11.8. Fluss 13.2; 12.6; 13.8 |
| Its write-to-answer p50 | 15; 14; 12 | 12; 11; 13 | QuestDB 105; 101; 107 |
| Its write-to-answer p99 | 130; 47; 54 | 59; 69; 65 | QuestDB 319; 199; 415 |
| `small` at its peak, CPU | 1.51; 1.39; 1.93 | 1.56; 1.32; 1.40 | Fluss 6.35; 6.19; 5.65, plus the writer |
| Its million rows a second | 3.0; 3.2; 2.5 | 3.7; 4.1; 4.1 | Fluss 0.9; 0.9; 1.0 |
| `small` at 1.5M rows/s, CPU | 2.24; 2.14; 2.31 | 2.32; 2.19; 2.11 | Fluss 3.83; 3.78; 3.79, plus the writer |
| Its ack p50, ms | 6.1; 6.1; 6.5 | 6.0; 5.8; 5.8 | Fluss 67; 64; 61 |
| Its ack p99 | 119; 27; 132 | 14; 13; 18 | Fluss 132; 126; 119 |
| Its write-to-answer p99 | 151; 63; 269 | 43; 55; 59 | |

- Packing halved the CPU of `large` at its peak. **`small` shows no gain in CPU.**
- A peer's run counts the best of two or three phases of 3 or 4 s. Kafka was still warming up: its first phase had a p99 near 200 ms or more.
- A write-to-answer p99 is the slowest of about 80 answers, or of 23 for QuestDB.
- 0.5.0 itself was slower than [in its own sitting](runs-release-peers.md), where `large` took 0.44 at its peak and 1.04 at 1.5M rows a second. The warm-ups here were 2 to 4 s shorter, and the machine was another.

## Lookups and the four workloads

Each turn ran lookups alone, and then two of the workloads side by side. Those always ran on `990ce45bd`: `gateways` and `wide` in 0.5.0's turns, and the others in its own. `panels` had no preloaded history, so its scans were warm.

| | 0.5.0 | `990ce45bd` |
|---|---|---|
| Waited, in the whole turn | 161; 55; 0.3 | 119; 1.3; 0.4 |
| Java client, thousand a second | 52; 61; 121 | 72; 104; 111 |
| HTTP | 42; 22; 62 | 34; 51; 58 |
| PostgreSQL | 11; 17; 37 | 31; 61; 54 |
| Java client, µs of CPU | 46; 27; 27 | 22; 36; 30 |
| HTTP | 55; 90; 53 | 52; 76; 68 |
| PostgreSQL | 271; 137; 99 | 72; 70; 87 |
| Cores of the writes alone, which are taken off that CPU | 2.9; 3.4; 1.9 | 3.1; 1.1; 1.0 |

The last row is measured on cold nodes, and moves a read's CPU more than the builds do. So compare the rates. In its own sitting 0.5.0 gave 124 and 101, 64 and 58, and 53 twice, and our calm runs are near those.

| p99, ms | Ack | Write-to-answer | Panel, or search | View | Cores |
|---|---|---|---|---|---|
| `gateways` | **115**; 47; 15 | **195; 101**; 33 | 328; 209; 87 | 125; 55; 21 | 4.2; 3.3; 2.9 |
| `wide` | 61; 31; 27 | 79; 43; 35 | | 26; 13; 11 | 2.2; 1.5; 1.4 |
| `panels` | 55; 17; 17 | **203**; 34; 35 | 231; 50; 52 | 179; 39; 31 | 4.0; 2.5; 2.7 |
| `texts` | 17; 10; 10 | 42; 30; 19 | 64; 47; 35 | 27; 15; 18 | 2.9; 2.3; 2.3 |

## Twelve nodes, and imports

These have their own entries: [twelve nodes](twelve-nodes.md), and [history and edits](runs-history-and-edits.md).

## Figures of earlier builds, not measured again

The manual had these, mostly from single runs on shared machines. The rows on history and outages are from release 0.2.0.

| Measure | Figure | Target | Run |
|---|---|---|---|
| One meter's month among a billion rows, median | 312 ms uncached, 15 ms cached | 500 ms, 50 ms | [History](runs-history.md) |
| A cached scan of those rows, against DuckDB alone | 1.10 to 1.15 times | 1.2 | |
| That scan from 3 to 24 nodes | **0.67** of linear | 0.8 | |
| Planning one day among 4 million synthetic files | 83 ms | 200 ms | |
| 4M rows/s on 48 nodes through 20 minutes of a slow store | No refusal; drained in 739 s | | [Outages](runs-outages.md) |
| Rows taken at three times the peak load | 94% of the peak | 90% | |
| JSON Lines, CSV and `COPY` on cold nodes, thousand rows for each CPU-second | **206, 328 and 522** | 1,000 | [Roofline](row-path-roofline.md) |
| 500 tables with a few rows and a view each | **2.2 cores; 440 store requests a second** | 0.6; 150 | |

Beside the sorting of 576M rows of history and one new view of them after another, `halyard` held every limit in one run, with a write-to-answer p99 of 65 ms. That was `bench/measure halyard:90 --warmup 30 --history 1000000:24`.
