# Where the time goes at full size

The first sections are of earlier builds. Release 0.6.0 has [a table for 300 machines](runs-release-clusters.md#where-the-time-goes), and [one for three nodes](#release-060-on-three-nodes) at the end.

## The questions

Earlier runs on 300 machines recorded cores and percentiles, but not what the machines did with their time. One machine cannot show that, since its nodes share cores and a disk, and their packets cost almost nothing.

1. On 300 two-core machines, in five minutes of `halyard-burst`, how long do the start, the requests and the drain take, beside what the hardware needs?
2. Are the machines busy, is there a tail of slow ones, or do they wait for each other?
3. Which machines are last, and why?

## Method

300 [virtual machines](runs-separate-machines.md#the-machines) of two cores ran `b128e762` with default settings, in three zones, with a round trip of at least 2 ms. Eight stand-in stores answered in 50 ms.
Once all nodes were ready, six generators of four cores ran `bench halyard-burst --seconds 300 --shard I/6 --seed S --threads 2`. The controller chose 60 log nodes, 30 readers and 6 hubs.

`bench/record-machine` ran on every machine, and `bench/where-time-goes` summed the records. It reads the node's metrics every 2 s, which costs the node something, so the cores of idle nodes are too high.
The machines' packets go through a tunnel that uses their own cores, and that counts as kernel and user time outside the node's process. This is one run. It wrote 1,202M rows, and all 60,156 answers and audits were right.

## The table, before this round's speed work

The load is open-loop, so the run takes its 300 s on any system that keeps up. What can be compared with a limit is each request, the CPU, and the phases before and after.

| Phase | Limit, and how it is counted | Half | 90% | Last | Up to the 90%, the machines were | Why the last were last |
|---|---|---|---|---|---|---|
| Start, until `/ready` | 12 s: a node's 23 CPU-s of compiling, on two cores | 63 s | 77 s | 121 s | Computing 63%, idle 34%, robbed by their host 2%. Disks were busy 3% | Four of the last five lost 19 to 41% of their time to the host. The other used 185 CPU-s in its warm-up, where the median node used 80 |
| Drain, until all is durable | 0.3 s: an upload, a manifest and a pointer in turn | 4 s | 4 s | 4 s | Waiting for seals, and for commits of 0.4 s each. Samples are 2 s apart | None was late with rows. Three kept under 1 KB of log for 10 s |

| Request, ms | Limit, and how it is counted | Typical | Slowest 1%: median and worst generator | Halyard's limit |
|---|---|---|---|---|
| Acknowledgment | 4.7: two round trips and an fsync of 0.7 | 10 | 87; 4,162 | |
| Write to answer | 10.7: that, and three round trips to an owner, a hub and the leaders | 54 | **1,949; 5,100** | 100 |
| View | 6: the three round trips | 50 | **2,841; 3,058** | 1,000 |
| Raw aggregate | 6, likewise | 125 | **1,077; 1,213** | 1,000 |
| Search | 10.7 | 69 | **5,708; 7,135** | 2,000 |
| Durable acknowledgment | 150: three writes to the store in turn | 742 | 1,493; 3,158 | 5,000 |

| Under load, mean and (most) | User | Kernel | Taken by the host | Idle | Disk busy | Sent, MB/s | The nodes' cores |
|---|---|---|---|---|---|---|---|
| 60 log nodes | 18% | 25% | 8.5% (**58%**) | 48% | 10% (23%) | 10.8 (35) | 28.6 |
| 6 hubs | 10% | 15% | 6% (13%) | 69% | 0% | 10.0 (18) | 1.3 |
| 30 readers | 7% | 6% | 4% (28%) | 83% | 0% | 0.8 (2) | 4.8 |
| 204 others | 3% | 3% | 3% (20%) | 91% | 0% | 0.6 (18) | 15.1 |
| 6 generators | 14% | 27% | 12% (35%) | 47% | 0% | 34 | |

The nodes took **50 cores**. The target is 30, and a bare skeleton of the data path on three nodes takes 2.5. Sending has no column of time: it is most of the kernel's share, at 2,100 tunnel packets a second on a log node.

## What it says

**The machines mostly wait, and they wait for one of them.** No disk or link is near its limit, and half of a log node is idle. But every read hears from all 60 leaders, so it takes as long as the one that is worst off at that moment.

| The slowest requests came from | Evidence |
|---|---|
| **The first 15 s** | Views took up to 11 s and searches 10 s. The nodes used 80 cores, and several log nodes had no idle time. One of them gave a quarter of its process's CPU to the compilers. The first mirrors did not fit, and were divided and made again |
| **One log node that is full for two seconds** | Lookups stalled for 2 to 3 s at the 116th and 234th seconds, and for 1.7 s at the 180th. Each time, one log node had no idle time, with a hurried seal, batched scans and the compiler at work. Its thread for mirrors' pulls waited for a core for 55 to 88% of the time, and twice its pulls fell from about 115 a second to 16. That thread has a niceness of -5, and the compiler -10 |
| **Robbed machines stay in the ring** | Two log nodes lost 50 to 80% of their time to the host for most of the run. They gave up their leaderships but kept their replicas, beside 204 spare nodes. Nodes were found slow 28 times, and most were back after 15 to 30 s. Even in calm seconds, hubs asked followers 200 to 500 times a second |
| One generator's acknowledgments | Its p99 was 4.2 s, against 69 to 155 ms on the others. Hosts took up to 35% of a generator's time, so this may be the generator's own |

| The CPU goes to | Cores | |
|---|---|---|
| The log and its syncs | 11.4 | 14,400 fsyncs a second for 46,300 batches, or 240 on each node |
| Nodes without a role | 15.1 | Virtual threads 3.7, which include second copies of 98 MB/s and the recorder's requests; compilers 2.4; the collector 3.0, half of it ZGC's director |
| Clients' sockets on log nodes | 3.2 | |
| Compilers on log nodes | 2.9 | |
| Mirrors' pulls | 4.5 | 5,800 calls to replicas a second, for 190 reads |
| Scans of recent rows | 1.7 | 38M rows a second |

So the order of work is: keep a leader's answers prompt while it is full; replace robbed machines by spares; make fewer and larger rounds of the log; and let idle nodes be idle.

## After packing, placement by weight and prompt leaders

The same run on `d3c9937d`. Every answer was right. The hosts took 37 cores from the machines, against 22 before, so the two runs do not rank the builds. The records were lost before the machines' shares of time had been written down.

| Phase | Limit | Half | 90% | Last |
|---|---|---|---|---|
| Start, until `/ready` | 12 s | 80 s | 101 s | 170 s |
| Drain, until all is durable | 0.3 s | 5 s | 5 s | 19 s |

| Slowest 1% on the median generator, ms | Before | After | Halyard's limit |
|---|---|---|---|
| Acknowledgment | 87 | 217 | |
| Write to answer, typically 58 | 1,949 | **1,406** | 100 |
| View | 2,841 | 664 | 1,000 |
| Raw aggregate | 1,077 | **18,530**, all in the first 45 s | 1,000 |
| Search | 5,708 | **4,238** | 2,000 |
| Durable acknowledgment, typically 1,669 | 1,493 | 4,569 | 5,000 |
| Lag of views | 813 | **3,166** | 2,000 |
| Cores, of which about 5 and 8 answered the recorder | 51 | **69** | 30 |

**It did not improve.** These were the suspects.

| Suspect | Evidence |
|---|---|
| One thread without priority for all batched scans of a two-core node | Scans fell from 43M to 5.5M rows a second |
| Cold spares that lead | 29 replaced robbed nodes, 21 of them in the first two minutes |
| A sealed file for each day, on 60 leaders | 50 files a second against 22, and merges of 6.4M rows a second against 3.9M |
| The first minute | Compilers took 15 cores |

## Pushing to 12M rows a second

The question was what breaks first at three times the burst, from three times the producers (`--scale 3`, 18 generators).

| Run | What happened |
|---|---|
| 192 machines, which a wrong option left cold | About 5M rows a second were taken. The ring never grew, which was then mended |
| 300 warm machines | About 10M were taken, with acknowledgments of up to 45 s. From the 17th second nearly all reads failed, and never came back |

Lookups whose mirror had fallen behind took the general path, where each asks every leader: 97,000 calls a second for cuts, 168,000 to vouch and 78,000 to find rows. That filled the leaders, so no mirror caught up.
The ring took the load for writes, and grew from 60 nodes to 120 and 237, which multiplied the calls.

## Since then

[The table for the steadier ring](steady-ring.md#where-the-time-goes) has the whole burst on the same 60 log nodes, but on 126 machines in all, since the other 174 would have been nearly idle.
[Late reads](reads-that-bend.md) has the collapse at 12M, on 12 leaders with that load each.

## Release 0.6.0 on three nodes

These are [three five-minute bursts](runs-release-0.6.md#the-main-job) of each release on one 32-core machine. Cores are the kernel's counts for each thread, grouped by the threads' names.
The skeleton is a bare data path that was measured earlier, without recovery, SQL, search or merges. The roofline is reasoned.

| Cores | 0.5.0 | 0.6.0 | Skeleton | Roofline | What holds it above |
|---|---|---|---|---|---|
| Producers' sockets | 1.52; 1.58; 1.35 | 1.35; 1.39; 1.50 | 0.96 | 0.85 | TCP for 46,000 batches a second, and checking and packing them |
| The log and its syncs | 2.12; 2.18; 1.83 | 1.02; 1.05; 1.20 | 0.40 | 0.25 | Each batch touches its partition's objects on three nodes |
| Queries and mirrors | 1.39; 1.45; 1.23 | 0.95; 0.94; 1.03 | 0.32 | 0.15 | Several readers each visit every batch |
| Seals and merges | 1.56; 1.26; 1.13 | 0.57; 0.60; 0.66 | 0.43 | 0.2 | Encoding. The merges that follow the burst are not in this table |
| Views and the index | 0.61; 0.48; 0.44 | 0.47; 0.50; 0.50 | 0.28 | 0.1 | In a backfill nearly every row is a group |
| Store, commits and other virtual threads | 0.93; 0.79; 0.69 | 0.42; 0.43; 0.45 | 0.08 | 0.08 | Uploads and second copies |
| The SQL engine | 0.93; 0.94; 0.80 | 0.01 or less | | | |
| Compilers | 0.61; 0.62; 0.56 | 0.22; 0.22; 0.25 | 0.02 | 0 | |
| The collector and the rest | 0.99; 1.10; 0.86 | 0.42; 0.40; 0.47 | 0.03 | 0 | |
| **All** | 10.7; 10.4; 8.9 | **5.4; 5.5; 6.1** | 2.5 | 1.6 | The target is 5.0 |
| Of that, in the kernel | 2.6; 2.2; 2.0 | 1.5; 1.5; 1.7 | | | |

The last column comes from [the profile](burst-cpu.md#the-profile). The largest gaps to the skeleton are the log and the queries, at 0.6 cores each. Closing either would meet the target.

| Request, ms | Limit, and how it is counted | Half | Slowest 1% | Slowest 0.1% |
|---|---|---|---|---|
| Acknowledgment | About 1: an fsync, and round trips on loopback | 11; 11; 14 | 33; 169; 1,245 | 200; 735; 3,715 |
| Write to answer | The same, and a lookup | 19; 20; 25 | 52; 203; 1,762 | 246; 835; 4,563 |
| View | Under 1 | 8; 9; 10 | 27; 30; 91 | 49; 50; 186 |
| Durable acknowledgment | 150: three writes to the store in turn | 624; 629; 698 | 1,085; 1,382; 3,047 | 1,288; 2,445; 4,751 |

The nodes use a sixth of the machine, so a request mostly waits. The typical one waits for rounds that are [kept long to save CPU](cache-misses.md).
The slowest answers wait for their acknowledgment, since views, which need no write, stay quick. We suspect the one disk under three logs and the store, and in the third run the host.
