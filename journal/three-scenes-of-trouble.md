# Where three scenes of trouble stand

Each runs on one machine. No checked answer was wrong in any run. The figures are from single runs, on four shared cores.

| Scene, and its target | Result | Cause of the miss | Attempts |
|---|---|---|---|
| One node half fails: writes stall for under 5 s, and `durable` for under 30 | **Held** in each way that was tried. The longest were 4.1 and 17.2 s | | [One rule over small trials](half-failed-nodes.md) |
| A planned restart at half the peak: no read fails | **Missed** with a core for each node, below. With two cores, [three of four runs](runs-scenes.md) failed no read | Two nodes lack the CPU for it | [A warm-up and hot files](cold-nodes.md), [fewer seals and cheaper pages](runs-scenes.md), [queues and a retry budget](overloaded-reads.md) |
| Twenty minutes of a slow store, with a failover and a restart: rows become durable throughout, and lookups are back within 30 s | **Missed** in [the last three full runs](runs-stalls.md#the-long-gap), with 2 to 94 lookups refused late. New rows reached the store at least every 77 s. A later run of 330 s [held](reads-that-bend.md#floods) | [A cold node takes its leaderships back](bugs/reads-wait-while-a-cold-node-takes-over.md), on a third of a core and without a warm-up | [Six other causes were mended](runs-stalls.md#a-slow-store). Holding back moves failed, since their end is never reported |

The slow store was not run again for 0.6.0, and has never had twenty minutes with a core for each node.

## The planned restart, with 0.6.0

`bench/scenes restart` had one core for each of three nodes. The peak was 12,550 lookups a second in both runs, so the restart met 6,275.

| `node.memory` | Ready after | Failed | Lookup p99 in each 5 s from the stop, ms |
|---|---|---|---|
| 1.5 GiB | 15 s | **138,852** | 11,141, 1,810, 4,194, 13,566, 16,253, 498, 475, 627, 274 |
| 3 GiB | 104 s | **50,603** | 14,549, 138, 72, 1,237, 1,647, 93, 203, 334, 42, 69, and then see below |

The second was traced by each thread's CPU.

- At half the peak the nodes were already 77 to 86% busy. Batches are smaller at a lower rate, and a lookup costs more as the table fills. So half the peak is far more than half the CPU.
- At the stop both survivors were saturated, and their compilers took a fifth of each core. They refused 5,269 reads in those 5 s, and none in the next 40.
- They then carried the load at 88 to 100%, while the third warmed up for 91 s.

From about the 55th second a build shared the cores, so the rest of that run says nothing. It had a second spell of 10 s as the node went on duty, and its failures are in the count.
In the first run the node was ready too soon to have warmed up. Why was not traced.

Nothing was changed for this. No queue can give two cores the work of two and a half, so a cheaper lookup or a fourth node is what it takes.
