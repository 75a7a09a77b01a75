# A large cluster keeps its logs on few nodes

The sizes and the rules for growing have since been [replaced](roles-by-load.md).

**Problem.** 300 nodes of two cores used 124 cores for a job that takes three nodes 10, and as many at 1.5M rows a second as at 4M.
[Half of it](small-machines.md#where-the-cores-go) was the log: each leader got 155 batches a second, so nearly every batch had a round of replication and three
fsyncs to itself, 1.35 ms in all. Every read also heard from 300 leaders, and waited for the worst of their hosts.

The floor for that layout is 40 cores, which is the whole target. So no trimming of it could be enough.

| Option | Tried | Result |
|---|---|---|
| Linger longer on all 300 | Earlier, with 12 ms | An eighth less CPU. At 155 writes a second, a round still holds only two |
| Keep replicas everywhere, and let fewer lead | Reasoned about | A leader would take its neighbours' windows, and so send to four followers in place of two. Few rounds are saved |
| Roles by hand | In 0.2.0, 250 and 50 | An operator has to guess the load, and the other nodes' disks are never used |
| Size the ring by rows or writes a second | Reasoned about | The cost of a row depends on its width, its views and the machine |
| **Start with 96 nodes, and grow by their own reports of CPU and backlog** | Built | Below |

## How many

`halyard-burst` is 46,000 batches and 4M rows a second. The costs are those measured on the 300 virtual machines; the sums are estimates.

| Log nodes | Batches a second on each | Rounds a second in all, at 8 ms | Cores for rounds, at 1.1 ms | Share of a node's two cores |
|---|---|---|---|---|
| 300, no linger | 155 | 46,000 | 63, measured | 0.25, measured |
| 96 | 480 | 12,000 to 18,000 | 13 to 20 | About 0.3 |
| 66 | 700 | 8,000 to 12,000 | 9 to 14 | About 0.4 |
| 24 | 1,900 | 3,000 to 4,500 | 3 to 5 | About 0.8 |

From that I chose 64, which left room for half of a dead neighbour's load. It was too few, since I had underrated the tunnel, which took as much as the node:

| On virtual machines of two cores, single runs | Result |
|---|---|
| The whole burst on 45 log nodes | Saturated, with 170 of 200 percent busy. Acknowledgments took 170 ms at p99 |
| 12 log nodes and 33 others at 0.18 of it, as 66 would be loaded | Warm, 108 to 125 percent busy, of which the node 58. Cold, they collapsed for 45 s |
| **300 nodes with 96 log nodes, warm** | **75 cores in place of 124**: 0.52 for a log node and 0.11 for another. Acknowledgments 17 / 45 ms, where they had been 5 / 24. Write to answer 150 ms at p99 |

The last run had other changes to reads too. The target of 40 is still missed. A log node's 0.52 was 0.19 for the log and its syncs, 0.12 for mirrors' pulls and 0.07 for clients' sockets.

On a shared machine, four nodes without reads made these counts, for each node and second. Their cores were nearly saturated in the last two lines, which gathers writes by itself, so the linger's own share does not show.

| Batches | Linger | Wake-ups of the log and its syncs | TCP segments sent, with the clients' | CPU beside the compiler |
|---|---|---|---|---|
| 155 | None | 2,050 | 1,350 | 47% |
| 700 | None | 560 | 2,660 | 51% |
| 700 | 8 ms | 450 | 2,730 | 53% |

Three segments for each batch are the write, its answer, and the client's bare acknowledgment of that. No layout saves those.

Fewer nodes alone would have saved little. Lingering began at 2,000 writes a second, so 700 would each still have had a round. In a cluster of more than 24 nodes, 32 producers on a node now
make it linger 8 ms. Three nodes are unchanged, since there those milliseconds are most of a write-to-answer.

The default was 96 at first. A cold cluster of 300 [did not recover from the burst](runs-large-clusters.md#with-hubs-copies-and-few-log-nodes) with that, and did with 144, on the same machines. So it is 144, although that costs more CPU. The figures here are for 96.

## One place decides

The other parts choose owners, relays and mergers by members' roles. So the controller's link shows them only the roles in use, and none of them had to change.
A node joins the ring in the same change that shows it as up. Otherwise the twelve newcomers of a growing cluster would count as query nodes for a second, and every mirror would move twice.

The ring keeps no target size: each zone has as many places as the fullest. A lost zone's places so stay empty until it returns, as before.

## Two mistakes

- Pressure first went by the process's CPU, at 70%. The 45 saturated nodes would have shown about half, and never asked for more. It now goes by the machine's.
- A node that cannot reach the store gives up its partitions, unless a third of the members say the same. But nodes outside the ring seldom use the store. So in an outage, all 96 would have been taken for the few.
  Reading the log of a small run brought that to mind.

In that run, four log nodes of nine, with 64 MiB each, lost their store. The ring grew to six and then nine, within 50 and 70 s, and the audit was right. The load's three heavy partitions stayed where
they were, since moves go by count, so their nodes filled up all the same.

## The price

- The ring never shrinks by itself.
- It takes a minute short of CPU to grow, and then the moves. A sudden load beyond 96 nodes is refused for that long, and new log nodes are cold.
- An outage of the store fills 96 disks and not 300, until the ring has grown. Growing copies the backlog of the partitions that move.
- A killed log node stalls a 96th of the producers, and not a 300th.
