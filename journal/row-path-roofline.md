# What stops the row path at half of its target

**Problem.** The targets are twice 0.4.0's rows for each CPU-second, tighter tails, and a third and a tenth of the peers' CPU. [Four passes](row-path-fourth-pass.md) have met none of them.
This entry says from profiles what is left, and what another design would have to remove.

## The profile

async-profiler (`event=cpu`, with kernel frames) sampled all three nodes for 15 s, about a minute after their start, on an idle 32-core machine. The build was cbfe068f with less inlining, and each workload ran once.
The store and the caches were in RAM, so that the disk did not stall. That leaves out the kernel's work to write those files. No answer was wrong.

```sh
export JAVA_TOOL_OPTIONS="-XX:InlineSmallCode=1000 -XX:FreqInlineSize=100 -XX:MaxInlineLevel=9"
bench/measure halyard:25 --warmup 50 --in-ram store --in-ram cache --set node.real_time=false
bench/measure halyard-burst:25 --warmup 55 --in-ram store --in-ram cache --set node.real_time=false
```

| Cores | `halyard` | Burst | Of that, kernel | Floor, reasoned | What holds it above the floor |
|---|---|---|---|---|---|
| Producers' sockets | 1.35 | 1.39 | 0.88 | 1.0 | Little. Sending 46,000 acknowledgments a second takes 0.64, or 14 µs each, which on loopback includes the client's TCP |
| Log and syncs | 1.12 | 1.47 | 0.53 | 0.8 | Each batch touches its partition's objects on three nodes, and they have left the CPU's cache since the last |
| Queries | 0.73 | 0.76 | 0.11 | 0.3 | 3.7 ms for each of 200. They pin, verify and decode hot batches one by one |
| Mirrors | 0.29 | 0.32 | 0.04 | 0.05 | They do so again, for every batch |
| Views and index | 0.20 | 0.53 | 0.04 | 0.25 | And again. In a backfill nearly every row is a group |
| Seals | 0.37 | 0.71 | 0.05 | 0.25 | 180 ns for a row, of which [a third to a half waits for memory](seal-once.md#cheaper-seals) |
| Merges | 0.20 | 0.43 | 0.04 | 0 | Every row is encoded twice. The backfill's later merge is not in this profile |
| Store, commits and other virtual threads | 0.63 | 0.81 | 0.25 | 0.3 | Each row is uploaded twice, and fetched for merges and second copies. SHA-256 takes 0.10 |
| Compiler | 0.57 | 0.50 | 0.02 | 0 | It falls to about 0.3 in the third minute |
| Collector and the rest | 0.40 | 0.33 | 0.04 | 0.15 | |
| Sampled | 5.9 | 7.3 | 2.0 | 3.1 | |
| By the kernel's count, in the same run | 6.1 | 8.2 | | | The windows differ, and the SQL processes were not sampled |
| Thousand rows for each CPU-second | 231 | 469 | | | |
| Target, cores | 3.6 | 5.0 | | | |

Across all parts of the burst, switching threads takes 0.56 cores, copies 0.54 and CRC32C 0.28. In the sockets and the log, the copying and checksumming loops themselves take 0.40, which is half of [the earlier estimate](cache-misses.md).
Apart from the sockets' calls, no method of ours has over 0.15.

### Why a steady row costs twice a burst row

The burst adds 2.5M rows a second in only 500 batches, for 1.4 to 2.1 cores. So a row in a large batch costs 0.55 to 0.85 µs, through every stage but its later merge.
At that price `halyard`'s rows are 0.8 to 1.3 cores, or somewhat more since sensors' rows are wider. The other 4.5 to 5 are for 46,000 batches, 200 queries and the JVM, and the burst pays those too.
**So cheaper copies, checksums or encodings cannot reach the target: `halyard` would miss it even if rows were free.**

## What stops each target

| Target | What stops it |
|---|---|
| 5.0 cores in the burst, 3.6 in `halyard` | The kernel takes 2.0 and 1.7. All Java code would have to shrink by 40 to 55%, and it lies in ten parts |
| Write-to-answer p99 of 50 ms | It was 44 and 74 ms here. The acknowledgment alone took 25 and 41, in rounds that were [made longer to save CPU](cache-misses.md). With all files on one disk, [that disk](seal-once.md#the-stall-is-the-disks-write-cache) decides |
| Durable ack p99 of 1 s | Not CPU: [round trips to the store](store-path.md), one after another, each for the slowest of several requests whose p99 is 200 ms |
| `large` at 0.27 CPU-seconds for a million rows | The burst's added rows cost 0.16 in the sockets and the log, 0.14 in seals and 0.07 for the store: 0.37, before any fixed cost |
| `small` at 0.65 | A million rows are 25,000 batches. At this profile's prices they take 0.75 in the sockets, of which 0.47 is the kernel's. With the rows' own 0.37 it is missed before the log has run |

## The design that would be next

All of this is reasoned, and none was built. Together it would bring the burst to about 5 cores, and `halyard` to about 3.7.

| Change | Cores | Price |
|---|---|---|
| **One chunk for each table and round.** The leader joins a round's batches into one columnar record, with a list of their producers and positions. Followers, mirrors, views, lookups and seals then meet under 1,000 records a second, not 46,000 | 1.4 | A new format of the log. Recovering, trimming or moving one partition must cut chunks |
| **Final files from the seal**, every 15 s | 0.9 | [It was built, and stalled the disk](seal-once.md#the-stall-is-the-disks-write-cache) without a gain in all. It needs a disk for each log, and the chunks, so that a seal reads in order |
| **Compiled code in the release** | 0.4 | The JDK 25 [keeps only profiles](small-machines.md) |
| **One thread from the socket to the log** | 0.2 | [Measured](block-log.md#producers-sockets). That thread is then full in the burst |

The kernel's 0.9 cores for TCP stay, unless producers share connections, which this workload forbids.

## Less inlining, at the fourth try

The compiler was the only large cost that a local change could reach. Three earlier tries were undecided, since the host's load changed between runs by more than the gain. So four clusters now ran **at the same time**,
each with six cores for its nodes and its log in RAM: `halyard:80 --warmup 65 --scale 0.4 --set log.min_linger_micros=16000`. They shared one stall of about 2 s, so their p99s say nothing.

| One run each | As it was | **`InlineSmallCode=1000`, `FreqInlineSize=150`** | 1000, 100 and `MaxInlineLevel=9` | That, with C2's thresholds ten times higher |
|---|---|---|---|---|
| The compiler's CPU-seconds in three minutes | 188 | 132 | 116 | 88 |
| Its cores in the last two | 0.76 | 0.43 | 0.36 | 0.24 |
| All other threads' cores meanwhile | 2.48 | 2.45 | 2.45 | 2.73 |
| Thousand rows for each CPU-second | 186 | 201 | 202 | 191 |

The second is now in `jvm.options`. It saves 0.3 cores: 8% at this scale, and so about 5% of `halyard` and 4% of the burst, which agrees with [the one calm pair before](row-path-fourth-pass.md).
**It is a gain in a node's first minutes only.** The third saves no more in all, and warm lookups were timed only with the second.

Warm seals and merges cost the same. `SealMeasurements`, with two seals and 16 rounds, gave these ns for a row, sealed/merged:

| | Sensors | 40 rows in a batch | 100 columns, twice |
|---|---|---|---|
| As it was | 184/136 | 103/83 | 1,354/962; 1,286/952 |
| Less inlining | 182/132 | 102/84 | 1,352/1,045; 1,223/935 |

**Wrong guesses.**

- That code which runs 30 times a second is not worth compiling. With higher thresholds it stays in the JVM's profiling tier, which cost more than twice what the compiler saved.
- That less inlining slows wide rows by a quarter, as it seemed to in three runs on separate cores. The JVMs above shared one core at the same time, and so one neighbour on the host.
- That the log's copies were the largest cost. The copy into a follower's frame has 0.4% of the samples, and encoding acknowledgments 0.6%. Such steps cannot be told from the noise, and were not made.

## The burst on twelve nodes

The same command with `--nodes 12` held 4M rows a second on **15.9 cores, 1.9 times the three nodes' 8.2**, where the target is 1.3. Without the compiler it is 1.8 times. Write-to-answer p99 was 172 ms, over its limit. It is one run.

| Cores | Log | Syncs | Sockets | Queries | Mirrors | Compiler |
|---|---|---|---|---|---|---|
| 3 nodes | 1.52 | 0.18 | 1.58 | 0.88 | 0.36 | 0.49 |
| 12 nodes | 4.28 | 1.15 | 1.99 | 1.66 | 0.86 | 1.66 |

Half of the difference is the log's rounds. `Linger` goes by a node's own writes, and at 3,900 a second it makes rounds an eighth as long as on three nodes. In return the median acknowledgment took 8 ms, not 13.
Going by the cluster's rate should save up to 3 cores, which still leaves 1.5 times. That was not tried. The rest needs [fewer nodes with logs](few-log-nodes.md).

## Costs elsewhere, against 0.4.0

Each shape ran at a fixed rate with `--no-reads --warmup 15 --seconds 15`, on six cores without real-time priority. Four clusters ran at once on the idle machine, **and shared its disk**. The releases took turns three times,
before less inlining. 0.4.0's first turn is left out: its host was busy, it was slower in almost everything, and two shapes ran out of time. No answer was wrong.

| Shape, and rows a second | Cores without the compiler, 0.4.0 | Now | Thousand rows for each CPU-second, with it, 0.4.0 | Now | Ack p50/p99 in ms, 0.4.0 | Now |
|---|---|---|---|---|---|---|
| 1 row in a batch, 20,000 | 1.45; 1.55 | 1.47; 1.55; 1.68 | 9.8; 9.1 | 9.3; 9.0; 8.1 | 3.9/11; 4.0/12 | **4.2/917; 4.1/17; 4.5/134** |
| 6 rows, 120,000 | 1.62; 1.46 | 1.37; 1.37; 1.45 | 66; 70 | 71; 73; 66 | 4.0/9; 3.8/9 | **3.9/19; 3.9/13; 4.0/22** |
| 100 columns, 60,000 | 1.09; 1.10 | 0.98; 1.03; 1.13 | 37; 36 | 41; 37; 34 | 2.0/8; 2.2/8 | **2.1/8; 2.3/9; 2.6/10** |
| Texts of 500 to 1,000 words, 2,000 | 0.31; 0.31 | 0.29; 0.31; 0.34 | 2.6; 2.5 | 2.8; 2.9; 2.6 | 2.4/13; 2.3/15 | **2.3/19; 2.4/19; 2.6/27** |
| TLS, 40 rows, 500,000 | 2.41; 2.34 | 2.38; 2.48; 2.70 | 165; 146 | **135; 132; 122** | 3.3/99; 3.5/279 | **3.6/107; 3.8/149; 4.6/416** |
| TLS, 5,000 rows, 750,000 | 1.33; 1.08 | 0.97; 1.10; 1.02 | 517; 596 | 643; 584; 594 | 3.5/11; 3.2/16 | **3.2/21; 3.3/15; 3.5/28** |
| A lone writer, 100 | 0.26; 0.30 | **0.30; 0.34; 0.39** | | | 2.0/7; 2.4/7 | **2.2/8; 2.4/8; 2.7/9** |
| All at `durable`, 300,000 | 1.49; 1.12 | 1.21; 1.20; 1.23 | 136; 156 | 149; 152; 149 | 818/1,217; 778/1,142 | 588/877; 667/1,328; 645/1,230 |

Bold cells are over 5% worse. Small batches over TLS lose 15%, mostly to the compiler, which took 0.7 cores against 0.5. That was one more reason for less inlining, but the shape was not timed again with it on that machine.
**The slower acknowledgments are not explained.** Four clusters on one disk make poor evidence for tails, but they point one way.

These ran on four cores of a shared machine, with 5a5a387d:

| Measure | Figure | Against |
|---|---|---|
| Draining 9M rows after an outage (`bench/interfaces --only drain`) | 2.7; 1.8; 1.9 s, with **7.0; 4.1; 4.4 CPU-seconds** | 0.4.0: 2.3; 1.5; 1.9 s, with 4.8; 3.9; 3.8 |
| JSON Lines, CSV and Arrow at 5,000 rows a call, and `COPY` at 100,000, in rounds of 3 s on cold nodes | **206,000, 328,000, 438,000 and 522,000 rows for each CPU-second** | 1M, which [even Arrow misses](text-ingest.md#end-to-end) |
| The same on a later build, in rounds of 12 s, at a load average of up to 400 | **341,000, 550,000, 767,000 and 544,000** | Neither run had an idle machine |
| 500 tables with a trickle and a view each, rounds two to four | **2.3; 2.2; 2.2 cores, and 442; 438; 486 requests a second** | 0.6 and 150 |

Of the many tables' CPU, the compiler had 31%, switching threads 13%, the store's client 8% and saved versions 5%. [Their floor](many-tables.md) is 360 requests.
