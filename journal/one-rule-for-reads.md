# One rule for refusing reads

**Problem.** Eight classes decided whether a read was let in, each added for [one scene](overloaded-reads.md). On [`panels`](other-shapes.md) none of them acted, and reads waited for 27 s. Reading them gave three reasons.

| Gap | Why `panels` fell into it |
|---|---|
| Each shape of statement had a queue and a verdict of its own | Spread over many shapes, an overload makes no one queue grow enough to be shed |
| Long queries had only a bound of 128 | A panel became long once its window had 7 million rows, and two ran at a time |
| No queue compared its pace with a read's timeout | A queue that stood without growing was left alone, however slow it was |

## The design

`ReadQueue` is now the only class of a coordinator that refuses a read for waiting. Mirrors, batches and both lanes of queries enter their reads there on the thread that received them, and say when each is served.
They keep their own order and their own places, but no bound or verdict. `FloodGate` and `StarvationGate` are gone, and so are the bounds in `MirroredReads`, `ReadBatcher` and `QueryLanes`.

| Option | Verdict |
|---|---|
| One queue in front of all paths, which lets a window of reads through | Reasoned. By Little's law the window should be the rate times a target delay. But when a read takes longer than the target by itself, as from the store, the window shrinks to its floor. A floor that suits cold lookups is seconds of heavy panels |
| One verdict for the whole node | Reasoned. Ten thousand lookups a second would hide a flood of aggregates, both in the test of growth and in the room |
| **One rule, and a queue for each thing that reads wait for** | Built. It measures only the wait until a read is served, so slow service is never taken for a queue |

The rule gained one clause: a read is refused at once if the backlog's pace says that it could not start in its time. That covers long queries, which come too seldom for a test of growth.
The pace leaves out its longest pause. Otherwise the first reads after a failover would be refused for the failover's slowness.

A unit test showed a fault in the first version. It forgot the pace whenever the backlog was short, so a slow queue was shed, forgot, grew for 20 s and was shed again.

**Three of the eight stay, since they guard something else.** `EventLoopCongestion` keeps a thread's turn short for writes, before a statement has been parsed. `FallbackBudget` rations a worker's CPU between a lagging view and its readers.
`FallbackLimiter` refuses nothing, and paces the reads that leave a mirror while it is being made.

## Measured

These are single runs of `bench/floods flood --nodes 3 --seconds 40`, with three nodes on three cores of a busy machine, and the load on a fourth. The first run found a peak of 3,071 reads a second, and the others were given that.
The load's one core left up to a third of the flood's reads unsent, so the nodes saw two to three times the peak. In every later run, the lookups' mirror outgrew its memory in the flood, and batches had to carry them. No answer was wrong, late or without a hint.

| Build | Reads answered in the flood, of the peak | Calls not answered from 15 s after | Not answered in 1 s from 15 s after |
|---|---|---|---|
| Before | 107% | 2,348 | 11% |
| One rule | 113% | 321 | 26% |
| Also no waiting for a mirror that has not fitted | 115% | 9,205 | 34% |
| **Also memory of their own for small lookups** | **145%** | **0** | **0%** |

**The rule alone did not pass, and the next step seemed to make things worse.** After the second run we blamed the attempts to make the mirror again, during which all but 30 reads a second waited. That did stall them for 2 s.
But with the waiting gone, batches were refusing a third of half the peak. A profile showed the nodes a third idle, and lookups waiting for memory.
Every task that read a file reserved 10 MiB, and on a node of this size that let one task run at a time. So each lookup of 0.2 ms waited behind every rollup. A lookup of a few pages now reserves what it can need, from a part of its own.

The final build then played the other scenes once, while the machine's load average was about 150.

| Scene | Outcome |
|---|---|
| `flood` for its whole 120 s | Every limit held, with 104% of the peak answered. Answered reads had a p99 of 1.4 to 5.2 s, so they were not prompt |
| `lopsided` | Both limits held, but the load's connections ran out before the node refused anything |
| `restart`, at 1,535 reads a second | **Missed**: 3,866 reads were not answered, of which 3,074 found no free connection and 9 were late. The build before missed 4,039. These nodes are too small for a warm-up |
| Peak of mirrored lookups, by `bench-reads native`, once warm | 39,200 and 41,500 a second, against 36,200 twice before. That was one cluster of each build, so it shows no cost and no gain |

## What a log node spends on others' scans

On 60 saturated log nodes of two cores, batched scans of recent rows kept six threads of each busy, and writes got what was left. Each table had four threads for them.
All tables' scans now share half as many threads as the node has cores. They also pass over packed batches by their bounds, so a window of 10 s no longer costs as much as the whole backlog. Neither was measured on such a cluster.

## Left

- Nodes with an eighth of a core were not run. Without `StarvationGate`, a queue that serves nothing at all is taken for a failover, and is bounded only by its memory and its reads' timeouts.
- A request's time in its socket is still not counted.
- A statement that a node has never seen takes a cut and a plan before it can be refused.
