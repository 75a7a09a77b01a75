# Runs: separate machines, up to release 0.2.0

[Later runs](runs-large-clusters.md) needed none of the settings that are named here.

## The machines

These ran on virtual machines with 4 GiB for each core, disks that write about 220 MB/s, stand-in stores with a median
latency of 50 ms, and no TLS unless it is named. Their traffic goes through tunnels that use the machines' own cores, with a round trip of
about 3 ms, and their processors vary by up to a factor of two. Each figure is from one run, and some are
from before later changes to scans. The systemd unit has not been run.

## Faults

Three nodes of 4 cores took `bench bulk --rate 1500000 --warmup 45 --seconds 320` from 240 producers, with a fault every 30 s.
No write failed, and all answers and the audit of 547M rows were right. A stall is the longest that any producer heard
nothing, read from the benchmark's progress lines. A star marks a fault that hit the controller's leader.

| Fault | Stall at each fault, s | Target | Stall after each return, s |
|---|---|---|---|
| `kill -9`, started again 8 s later | 0.63, 0.64, 0.56\* | 1 s | 0.13, 0.41, 0.12 |
| Pause for 6 s | 1.32, 1.15, 0.98\* | 2 s | 0.30, 0.27, 0.09 |
| Cut off from nodes, clients and the store for 8 s | 1.11, 1.02\*, 1.06 | 2 s | 0.07, 0.16, 0.16 |
| One-way cut for 8 s: what a node sends to the other nodes is lost | 0.99\* | 2 s | 0.07 |

The slowest write-to-answer took **8.3 s**, the length of the one-way cut, and ended just after it. Outside that cut the slowest took 1.7 s.

These faults were measured on like machines at the same rate with builds that led up to release 0.1.0, and not since.
No write failed, and the audit was right.

| Fault, as of release 0.1.0 | Times | Stall at the fault | Longest stall after the node's return |
|---|---|---|---|
| Power loss of one node | 1 | 0.86 s, and **1.9 s** in the next 5 s | 0.5 s |
| Power loss of all, restarted 1 s later | 1 | 7.2 s | |
| A clock set an hour ahead, then back | 1 | 0.13 s | |
| One disk at 20 operations and 5 MiB a second | 1 | 0.36 s | 0.13 s |
| Rolling restart | 3 | 0.42 s | 1.4 s |

Also as of that release, destroying one of three one-core machines, a voter, at 300,000 rows/s stalled writes for 1.9 s, and the
audit on the other two was right. A replacement is measured [below](#growing-and-replacing-with-tls).

Many producers make a failover slower, since [each must connect again](failover-with-many-producers.md). **With the 10,020
producers of `halyard`, release 0.2.0 missed both targets.** Its nodes accepted only a thousand connections a second. That limit is gone, but
the stalls have not been measured since. These runs of `bench/measure halyard --warmup 24 --seconds 22` had the nodes and
the generator on one otherwise idle 32-core machine. No write failed, and all answers were right.

| Fault | Options | Runs | Longest stall | Target |
|---|---|---|---|---|
| `kill -9` of the controller's leader | `--kill-after 38 --hit-controller` | 2 | **1.9 and 2.2 s** | 1 s |
| Pause | `--pause-after 38` | 3 | **2.8 to 2.9 s** | 2 s |

In the 5 s around a kill, the p99 of acknowledgments was 1.1 s. A third run's kill fell in the warm-up, and was not measured.

With eight busy loops beside each of three 2-core nodes, and `bench small --rate 100000` for 10 minutes, no node was declared
down, the controller held no election, and every answer was right. Stalls reached 16 s while the code was cold, and stayed
under 0.9 s after the first minute.

## Scaling

One-core nodes in three zones took `bench bulk --rate 0 --warmup 30 --seconds 45 --no-reads` from one generator of 4 cores,
with one store for up to 6 nodes, two for 12 and three for 24. Every audit was right.

| Nodes | Peak rows/s | Of linear |
|---|---|---|
| 3 | 1.20M | 1 |
| 6 | 2.53M | 1.05 |
| 12 | 5.06M | 1.05 |
| 24 | 8.11M | 0.84 |

The target is 0.8 of linear. The 24 nodes' rate cannot be kept up, since their durable lag grew to 45 s. Node processes used about
half of each core, and at most 2.3 GiB. [Scans](runs-history.md#scans-on-many-nodes) miss that target from 12 nodes on.

At 1.5M rows/s, killing a whole zone of 8 of the 24 nodes, with one voter, stalled writes for 1.3 s. All answers and the audit were right.

## Growing and replacing, with TLS

One-core nodes, set up with the scripts above and TLS between machines, took `bench bulk --rate 1500000 --seconds 260`. No write failed, and
all answers and the audit of 390M rows were right. At 24 nodes the machines used 35% of their CPU, the busiest 71%, and at most 1.3 GiB.

| Event | Longest stall | Outcome |
|---|---|---|
| 12 nodes are joined by 12 more | **4.2 s** | Within 47 s each led 10 partitions and held 30 replicas |
| A voter's machine is destroyed | **1.5 s** | |
| A new machine with an empty disk takes its name | 1.6 s | It caught up and led its share within 30 s |

## How the large clusters were set up

| Nodes | Settings | Why |
|---|---|---|
| 3 voters with 2 cores or more | `node.roles=controller` | Their work grows with the nodes, not with the traffic |
| About 3 √N | `node.roles=query` | Half of them [relay](../docs/internals/fanout.md), and the others commit and merge |
| The rest | `node.roles=ingest` | A merge saturates a one-core node, and then holds up every query |

One-core machines also need these, and a load that rises over some minutes while the JVM compiles:

```sh
# In cluster.properties
log.min_linger_micros=15000
view.save_interval=30s
# For run-node, with 4 GiB
export TIDEWATER_JAVA_OPTS="-XX:+UseSerialGC -Xms1400m -Xmn96m -XX:+AlwaysPreTouch -XX:MetaspaceSize=160m -XX:SweeperThreshold=100"
```

## Large clusters

These are single runs with the settings above, on the [virtual machines](#the-machines) of the other measurements, in
three zones. There a packet costs about 100 µs of a machine's own core. Eight generators of 4 cores ran `bench WORKLOAD --shard I/8`,
and a latency is the median of their medians, and the worst of their p99s.

### 80 nodes

70 ingest and 10 query nodes of one core took 0.27 of `halyard`'s writes and all of its reads. Once warm, write to answer was about 200 ms
at the median and 0.8 to 1.0 s at p99, with 18,034 answers right and none wrong. The reads then did not recover from a stall of 5 s, which led
to [changes in admission and hedging](one-core-nodes.md).

### 300 nodes

249 ingest and 51 query nodes of one core, with three voters of 2 cores and seven stores, formed a cluster in 11 s. The load was
raised in two steps of 70 s. Then came these runs, one after the other:

| | `halyard` | `halyard-burst` | The burst with a fifth of its reads, and faults | Limit for p99 |
|---|---|---|---|---|
| Length, rows | 100 s, 150M | 100 s, 401M | 140 s, 561M | |
| Writes that failed | 0 | 0 | 0 | |
| Answers and audits: right, wrong | 24,184, 0 | 3,349, 0 | 5,784, 0 | |
| Reads that failed | 0 | **16,819 of 20,000** | 0 | |
| Acknowledgment, p50 / p99 | 16 / 97 ms | 23 ms / 7.1 s | 17 / 881 ms | |
| Write to answer | 234 / **804 ms** | 17 / **48 s** | 346 ms / **11 s** | 100 ms |
| View | 246 ms / **1.5 s** | 14 / **30 s** | 934 ms / **16 s** | 1 s |
| Raw aggregate | 370 ms / **1.3 s** | 21 / **30 s** | 626 ms / **15 s** | 1 s |
| Search | 182 / 799 ms | 16 / **50 s** | 260 ms / **9.7 s** | 2 s |
| Durable acknowledgment, p99 | 1.4 s | **18 s** | **21 s** | 5 s |
| Lag of views, of durable, p99 | 0.5 s, 17 s | **85 s, 69 s** | **119 s, 32 s** | 2 s, 30 s |

| Fault in the last run, by `kill -9` | Longest that a producer heard nothing | Target |
|---|---|---|
| None | 1.1 s | |
| An ingest node | **1.2 s** | 1 s |
| The controller's leader | 0.5 s | 1 s |
| A zone: 100 nodes and a voter, for good | **4.0 s** | 1 s |

The last run's tails come from the half minute after the zone's loss, when some batches took 20 s. Its audit ran on the two zones that
were left, and found every acknowledged row once. No watermark fell in any run. One healthy node was declared down, in the burst.

| Machines, in `halyard` | CPU, mean / busiest | In the burst | Packets a second | Resident |
|---|---|---|---|---|
| Ingest | 54% / 82% | 67% / 88% | 2,000 | 1.8 GiB, of which 1.4 is the touched heap |
| Query | 34% / 64% | 53% / 84% | Up to 5,300 | 1.6 GiB |
| The controller's leader | 0.3 of a core | 0.6 | 2,800 | 0.4 GiB |

A machine is saturated at about 85%, since the host takes the rest. Of an ingest machine's 54%, reads take about 9, the log 9, the compiler 10,
and the kernel and the tunnel 22.

**What limited them.** In `halyard`, a query makes two trips through the relays, and each ends when the slowest of 249 nodes answers.
In the burst the leaders of the 16 partitions of notes, and the relays, had no CPU left. Calls then went round the slow relays and connected all
nodes to one another. They no longer do, but the run has not been repeated.

### 1,000 nodes

910 ingest and 90 query nodes ran on **983 one-core machines, so 17 machines held two nodes**. There were three voters of 4 cores and six stores.
All nodes were up 23 s after the first process started, and no healthy node was ever declared down.

The cluster lived for six minutes, so it was never warm. It first took 1.2M rows/s and 12 reads a second for 90 s, with no wrong answer but no audit.
Late in that step, write to answer had a p99 of 1.1 s in the median 5 s interval. Then it took the burst with a fifth of its reads for 100 s, and ten ingest
nodes of one zone were killed as that load began.

All 401M rows were written, and no write failed. 4,175 answers and audits were right and none was wrong. One read of 4,007 timed out.
The longest stall of a producer was **4.6 s**, and the slowest batch took 26 s.

| | p50 | p99 | Limit for p99 |
|---|---|---|---|
| Acknowledgment | 18 ms | 670 ms | |
| Write to answer | 2.5 s | **14 s** | 100 ms |
| View | 4.2 s | **20 s** | 1 s |
| Raw aggregate | 3.9 s | **14 s** | 1 s |
| Search | 381 ms | **5.7 s** | 2 s |
| Durable acknowledgment | 1.6 s | **18 s** | 5 s |
| Lag of views | 1.0 s | **30 s** | 2 s |
| Lag of durable | 13 s | **43 s** | 30 s |

| Machines | CPU | TCP connections | Resident |
|---|---|---|---|
| Ingest, every tenth one | About 40%; the busiest of all 84% | About 430 | 1.6 to 2.1 GiB |
| With two nodes | 65 to 87% | About 800 | |
| Relays | 50 to 70% | 4,200 | 1.6 GiB |
| The controller's leader | 0.5 of a core | 6,100 | 0.7 GiB |
| Stores | 0.5 to 1.1 of 2 cores | 3,800 | Up to 1 GiB |

**What limited it.** Probably the saturated machines, since every query waits for them: most of those with two nodes, and a few others.
More than half of the cluster's CPU was idle. Latencies fell by several times after the first minute, but the lag of some partitions' views grew through the last
25 s, and three of the eight audits took nearly two minutes. The cause of that was not established.

## What reads cost a node

`FanoutMeasurements`, among the test classes of `spi`, runs the real fan-out with a thread for each node and no sockets: 200 queries a second,
each a cut of 2,000 partitions and a lookup, with handlers that do nothing. Messages and bytes count both directions.

| Nodes | Calls | A coordinator's messages for a query | Median node: messages/s, kB/s, neighbours, CPU | Busiest node |
|---|---|---|---|---|
| 10 | Direct (default) | 18 | 1,440, 4,014, 9, 4.0% | The same |
| 10 | Relayed | 10 | 1,040, 3,958, 9, 3.1% | 1,580, 10,531, 9, 6.6% |
| 100 | Direct | 198 | 1,584, 710, 99, 2.0% | The same |
| 100 | Relayed (default) | 30 | 319, 578, 15, 0.7% | 2,896, 6,181, 99, 7.1% |
| 1,000 | Direct | 1,998 | 1,598, 345, 999, 1.8% | The same |
| 1,000 | Relayed (default) | 94 | 226, 223, 47, 0.5% | 5,942, 6,118, 999, 14% |
