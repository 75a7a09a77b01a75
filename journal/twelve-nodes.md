# Twelve nodes keep their logs on six

**Problem.** The burst took [1.8 times the CPU on twelve nodes](burst-cpu.md#twelve-nodes) that it takes on three, where the limit is 1.6. The ring had at least twelve places, so every node had rounds and syncs
of its own, compiled the log's code, and had to answer every read. The load needs about six cores.

`990ce45bd` ran `bench/measure halyard-burst:40 --warmup 25 --set node.real_time=false` on an idle 32-core machine, three times in each way. No answer was wrong.

| | Thousand rows for each CPU-second | Against three nodes | Ack p99, ms | Write-to-answer p99, ms (limit 100) |
|---|---|---|---|---|
| Three nodes | 612; 624; 591 | | 27; 31; 30 | 44; 48; 49 |
| Twelve, all with logs | 258; 275; 269 | 2.27 | 193; 84; 86 | **354; 111; 104** |
| **Twelve, with `cluster.log_nodes=6`** | 400; 411; 387 | **1.53** | 24; 24; 25 | 40; 46; 59 |

The first two rows waited 13 to 43 s for the host's CPU, and the third 4 to 8 s, which flatters the third. The runs are short, so the compilers count for more than they would over five minutes.

| Cores | Log and syncs | Optimizing compiler | Sockets | Virtual threads | Batched reads and their trips |
|---|---|---|---|---|---|
| Three nodes | 1.12 | 0.55 | 1.50 | 0.52 | 0.56 |
| Twelve, all with logs | 2.99 | 2.20 | 1.85 | 1.20 | 1.55 |
| Twelve, six with logs | 1.71 | 1.50 | 1.53 | 0.90 | 0.85 |

So the least ring is now half of the nodes, from 6 to 12. Clusters of up to six nodes, and from 24, are unchanged. The runs used the setting, which gives twelve nodes the same ring as the new default.

| Other options | Verdict |
|---|---|
| Rounds of 12 ms beyond six nodes | [Built earlier](burst-cpu.md#twelve-nodes), with no gain shown |
| A fifth of the nodes, from 6 | Reasoned. It would also halve the ring of 24 to 30 nodes, whose owners expect more load, and nothing was measured there |
| A ring of three | Not timed. It might reach the aim of 1.3, but each node would hold every row, and none could be drained without a move of all |

## The price

- A sudden load that needs more than six machines meets six, until they have been saturated for 6 s and the ring has doubled. That was not run on twelve separate machines.
- An outage of the store fills six disks to 35% before the ring doubles, and the moves copy that backlog. [Disks then fill unevenly](roles-by-load.md#what-went-wrong).
- A lost log node stalls a sixth of the producers, and not a twelfth. In return, clusters from seven nodes have spares to replace it.

What stands between 1.53 and the aim of 1.3 is mostly the twelve compilers, at one core more than three, and the six logs, at 0.6.

## What a reader found

A second reader (a model) saw that six places give each of three zones two, which is fewer than a partition's replicas. With two zones lost or drained, the ring stood at two nodes beside idle ones, and the last drain was refused with "Add a node first".
A ring of twelve had hidden that, but `cluster.log_nodes=3` had the same fault. Now each zone that is left may have three nodes as soon as one zone has gone.
