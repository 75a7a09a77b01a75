# Each role has as many nodes as its load needs

**Problem.** 300 two-core nodes took 78 to 105 cores for a job of 9 ([the runs](runs-large-clusters.md)). Every role followed the number of members. 144 nodes held logs, so few writes shared a round. Over 150 coordinated about one read a second each,
so their code stayed cold. Every table had 32 shards, whatever its size. And owners and hubs were functions of who was up, so a zone that returned took a third of them within seconds, and reads took 20 s.

The rules are in [the manual](../docs/large-clusters.md#which-nodes-do-what) and [the controller's page](../docs/internals/controller.md#readers-hubs-and-shards).

## Where a role starts

| Option | Tried | Verdict |
|---|---|---|
| Start with all nodes, and shrink | Reasoned | Every node compiles every path in the first minute, which is the cost to be avoided |
| Start with three, and grow | Reasoned | The burst comes at once, and no replica moves for balance while nodes answer late |
| Size the ring by rows a second | [Rejected before](few-log-nodes.md) | A row's cost depends on its table and the machine |
| **Start with a fifth for logs and a tenth for reads, and go by reports from there** | Built | The number of members is the only sign of a load that has not come yet |

A fifth of 300 is 60. That is reasoned, from the log of blocks being cheaper than the one for which 45 were too few and 96 enough. Up to 12 nodes all hold logs, as users of small clusters expect.

Log nodes lost their query role from twice their number of members on. With a ring of 12, that would have halved the scans of 24 nodes. So it also takes 64 members, from which scans lose about a fifth.

## Memory sets the number of readers

I had expected CPU to: 200 reads a second fit on two nodes. But five minutes of both tables of readings are about 9 GB, or 18 with twins, and a node of 8 GiB has 470 MB for mirrors. At three quarters full, that is over 50 readers.
A node without logs leaves 0.14 of its memory unused, so it now gives mirrors twice their share, and 30 do.

That also ruled out hashing for shards. With 80 copies on 30 readers, a hash gives the fullest about twice the mean. So the controller lists their owners. Lists are also sticky: new readers move nothing.

A mirror is not always worth its readers. At a tenth of the burst on 36 nodes of 2 GiB, the readings would need about 20 readers for ten lookups a second, which cost 120 calls to leaders without them. Hence the bar of 25 saved calls a second for each reader.
It lies between that case's 6 and the full burst's 200 or more, and is not tuned further.

Views and small tables stay hashed, so the state does not grow with the tables. When a lost zone's ten readers are replaced in one change, both owners of a subject can be new: 32 of 200 subjects would have been loaded by a scan. A first owner now asks the next eight in the hash's order for a copy, which leaves under 10.

## Dividing a table that is being read

| Option | Verdict |
|---|---|
| Switch at once | Reads wait for the scan |
| The new owners load ahead, report, and then the controller switches | Reasoned. They need the subjects and their start times, which only reads bring |
| **Reads go to the new owners first, and to the former ones when those miss** | Built. The misses start the loads, and need no further message |

On 13 nodes in one process, a growing table went from one shard to two and then eight under 70 checked lookups a second. Each step took one scan, no read left the mirrors, and the slowest took 76 ms.
A single owner's move needs nothing of the kind, since its twin serves.

## What went wrong

- **All log nodes were outliers.** A node was slow at six times the median node's answer time, for up to a fifth of the members. Now the median node is idle, and the ring is a fifth. In the simulation, an overload of the whole ring took its nodes off duty. The limit now holds within the ring and the readers too.
- **Readers doubled from 3 to 27 in 25 s** on a machine with a load average of 290. A node's figure leaves out its compiler's time, which is wall time, so starved nodes looked idle. A spare node must now be idle by the machine's whole load too, and the readers busy for two measurements.
- **A move overfilled a disk.** Twelve nodes with six in the ring and 400 MiB each lost their store at `--scale 0.04`. The ring doubled in one step, and every node held backlog 10 s later, with no wrong answer. But they ended with 92 to 438 MB, since two producers wrote 62% of the rows and moves go by count.
  No replica now moves for balance to a fuller disk. Homes by bytes would mend the rest, and are not built.

## On 300 machines

With default settings, the cluster chose 60 log nodes, 30 readers and 6 hubs. Within about 4 s of the burst's start it had divided the readings into 32 and 8 shards, and no size changed after that. In the second minute, a log node took 0.53 of a core, a reader 0.16 and a hub 0.25.
Calls from a coordinator to an owner were about as many as the view reads, so the client did send lookups to their owners.

Two things were wrong. All three committers were readers, since both are taken in the order of IDs. And the controller made a change in every second, while each 5 s had a write that stalled for 80 to 200 ms.

The run did not record what changed. The likely cause is the few machines whose hosts took their CPU: such a node gave away a sixth of its leaderships in each second, and got them back from one a second up. A simulated node that is saturated for 10 s in every 30, for two minutes, caused 64 rounds of moves.
With steps of a third of its share, and a minute before any goes back, it causes at most six. Small clusters keep the fine steps, since one node there is a third of the capacity.

No read failed through a lost zone and its return, and one mirror needed a scan. But the returning nodes got warm one by one over 50 s, with up to seven changes a second. In the simulation, ten such log nodes caused 27 rounds of moves. Leaderships now go home
only every 4 s, which makes that at most 11, and nobody prepares for mirrors that it will not get. With 10 s, four tests took the rest for the end of balancing.

Replacing such a node by a spare one was the other option. It takes as many rounds, copies replicas too, and the hosts' trouble passed within a minute.

## The ring that never grew

Three times the burst met 60 log nodes all at once, on 192 machines. They had 1% idle for 150 s and took 5M rows a second, and the ring never grew, beside 94 spare nodes.

| Cause | Evidence | Change |
|---|---|---|
| A node's figure left out its compilers' *wall* time | On the median log node they ran for 0.12 of a core, and waited for 1.45. So a full machine reported about a fifth, which counts as calm. Background work took it for idle too, and did not give way | It leaves out their CPU time, from the kernel |
| Most other nodes had to be under 50% | The overload spilled over: the median one had 1.1 of its two cores idle, and stolen time counts twice | They must be 25 points under the ring's busy quarter, and half a ring's worth of them is enough |
| It would have grown by half, after 15 s and a pause in the moves | By reading | A ring that is mostly saturated doubles after 6 s |
| 32 times a log node was found slow among equally full ones | They were compared with the idle median node | Nobody is slow in a role that is mostly saturated |

The first cause was known from the readers that doubled, above, and had been mended only for the spare nodes. In the simulation, a full ring of 24 has 48 nodes after 10 s, and is even. Copies take no time there.
The rows were not what filled those machines: the log's thread had 0.17 of a core, and reads that had left the mirrors took about 0.5.

## The controller with 1,000 members

`CostTest`, simulated, with 2,272 partitions and default sizes. The CPU is the leader's deciding alone, without sockets, in one run on a busy machine.

| | Seconds | Changes | CPU, ms | News for each node |
|---|---|---|---|---|
| Idle | 10 | 0 | 132 | 0 |
| A zone is lost | 10 | 2 | 257 | 7 KB |
| It returns cold | 8 | 6 | 232 | 30 KB |
| It is warm, and gets its duties | 12 | 13 | 223 | 30 KB |

Deciding does not grow badly. But the news of a lost zone is 5 MB in all, over twice what the leader sends at once, and went out in the order of IDs. The ring, the hubs and the readers now get it first.

## What a returning zone still costs

Its readers and hubs come back one at a time, but its leaderships come in rounds, and every read waits for every partition. On nine nodes under a light load, the longest stall of a write in those rounds was 54 to 89 ms, and write-to-answer p99 rose from 13 to at most 77.

I suspected the client's 40 ms between two questions for a route, and it now asks the refusing node at once. On six nodes of one machine that showed **no gain**: the longest stalls in each 5 s were 17 to 67 ms, and 18 to 66 with the client of 0.4.0. There all nodes hear together.
It is kept for large clusters, where the readers hear after the ring. Traced moves took 5 to 35 ms from the refusal to the acknowledgment.

## Telling the client a key's owner

The client cannot know which parameter is the key, so it asks about a frequent statement every 2 s, by a method of its own. A hint in each answer would have changed the format that old clients read. A client that gathers reads into packets does not route them. The gain, one round trip between nodes, was not measured.
