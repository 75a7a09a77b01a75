# The burst's last six cores

**Problem.** `d3c9937d` did 632,000 to 650,000 rows for each CPU-second over five minutes. The target is 800,000, or 5 cores, and a bare skeleton takes 2.5.

## The profile

async-profiler sampled the three nodes in the third minute, on a quiet 32-core virtual machine. A thousandth is 0.006 cores.

| Part | Thousandths | Its largest parts |
|---|---|---|
| Producers' sockets | 240 | Sending acknowledgments 108, polling and reading 39, checking batches 20 |
| The log and its syncs | 180 | Sequencing 32, committing 24, following 20 |
| Batched reads | 125 | Hot rows 29, files 24, the index of hot keys 22 |
| Seals | 123 | Encoding 50, writing the file 20, joining records 17 |
| Views and the index | 85 | Sorting and grouping new rows 35 |
| Virtual threads | 75 | Uploads 15, second copies and other reads 11 |
| Mirrors | 50 | |
| Compiler; merges; collector | 40; 21; 15 | |

The kernel has 31%. Apart from `send`, no method has 2%. Six readers visit each of 46,000 batches a second: the view, a mirror, recent totals, the index of keys, and a seal twice.

## Small steps

The first three were timed in a loop on batches like `halyard`'s, as the best of eight rounds on a busy machine.

| Step | Before | After | |
|---|---|---|---|
| A word of distances is checked with one addition, whose carries show any beyond the bound. ns a row, sensors and meters | 21.6; 9.8 | 16.4; 7.1 | Kept |
| A view finds a row's bucket with a product in place of a division | 25.2; 40.9 | 23.6; 37.8 | Kept |
| Codes of up to 16 bits index a seal's dictionary directly | 147; 115 | 139; 110 | Kept |
| A pin touches the indexes and records of 32 partitions ahead. Thousandths, in the two readers that pin most | 19 | 14 | Kept, on two profiles of different machines |
| Work goes to the thread that was busy last, whose cache is warm. Samples of batched reads; of views' steps | 9,840; 5,460 | 9,570; 5,720 | Dropped. It is "Give work to the thread that was busy last" |

Together they are about 2% by the profile. One run of 300 s with them gave **652,000**, which cannot be told from the runs before. **The target is missed by a fifth.**

*Wrong guesses.* That the check was slow because of `MemorySegment`: unpacking takes 1.1 ns a value, cache misses included. That repeated totals read rows again: they read each about once.

| Not built | Why |
|---|---|
| Clients delay their bare TCP acknowledgments | On loopback those are about a third of our `send`. A timer would send the same packets on another account, so nothing is saved |
| Longer steps for views | Views would be staler |
| One pass over new rows for all readers | It is the only large step left above the kernel. The view, mirrors, totals and keys take about 150 thousandths, and might take 80. Each reads at cuts of its own, so it is a redesign of all four |
| The log's thread polls producers | Sockets and log would fill one thread on each node |

## Through to final files

`bench/measure halyard-burst:60 --warmup 15 --settle` gave 503,000 rows for each CPU-second on barely warm nodes, and **444,000** with the merges that followed. Those rewrote 221 of 300 million rows. The sorting of closed days comes later, and is not counted.
`b9299c39` merged 165 million of its 155, and gave 234,000 and 216,000. But its host took away so much CPU that it fell behind, so only its counts mean anything.

## Twelve nodes

| Cores | All | Log and syncs | Sockets | Compiler | Virtual threads | Batched reads | Mirrors |
|---|---|---|---|---|---|---|---|
| Three nodes, 15th to 95th second | 7.15 | 1.31 | 1.55 | 0.62 | 0.56 | 0.68 | 0.36 |
| Twelve, 45th to 115th | 12.5 | 2.92 | 1.81 | 1.65 | 1.13 | 1.64 | 0.74 |

Those ran one after the other, and give 1.8 times the CPU for a row. The limit is 1.6, so **that is missed**. Each node has rounds, a compiler and 4 MB/s of second copies of its own, and answers every read.
Rounds of 12 ms would save 0.6 cores by our sums, which is not enough. They were built, in "Gather seldom senders' writes for 12 ms beyond six nodes".
Both runs with them waited over 1,300 s for their host's CPU and fell behind, so they showed neither a gain nor that it is harmless. The change is taken out.
A run with `cluster.log_nodes=6` kept up on 11.3 cores, on a host that was nearly as bad. A smaller ring [was timed later](twelve-nodes.md), and meets the limit.

## Large and small

At their peak, with `--rate 0 --no-reads` on six cores and without compaction, one run of 6 s each took 0.25 and 1.27 CPU-seconds for a million rows. The limits are 0.40 and 1.6.
