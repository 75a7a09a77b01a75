# The JVM and the CPU on many small machines

A read hears from every leader, so with 300 nodes something that happens to a node once in five minutes happens to the cluster every second.
Release 0.2.0 needed five JVM flags, a linger and roles by hand for that. The aim was to need none, and to carry the burst on 40 cores. The first is met, and the
second is far off. Figures are single runs on [virtual machines](runs-separate-machines.md#the-machines) of two cores.

## Where the cores go

`halyard-burst --scale 0.1` on 30 nodes gives each the writes that it has in a cluster of 300: 155 batches a second. Shares are of one core, for the mean node.

| Threads | 30 nodes, G1 | 300 nodes, all reads | Reasoned floor | What it is |
|---|---|---|---|---|
| Log and its syncs | 19.5% | 21% | 7% | A round and an fsync for nearly every batch, on each of three replicas |
| Sockets of clients and peers | 4.3% | 8.4% | 4% | 155 writes, and 100 bundles of calls, a second |
| Mirrors | | 5.2% | 1% | Each of 64 owners of a table has every leader go through all its new rows |
| Compiler, in the third minute | 10% | 5.7% | 0 | Every node compiles the same code |
| Scans, views, seals, merges, the store | 7% | 8% | 1% | |
| SQL process; collector | 0.2%; 0.3% | 0.5%; 1% | | |
| The node | 43% | 51% | 13% | |
| The tunnel and the kernel's network, on top | 29% | 36% | | |

The floor takes a wake-up with its system calls as 50 µs, which is about what it costs here, and rounds of 12 ms. So it is 40 cores at 300 nodes by itself. The hottest frame is the kernel switching
threads, at 18% of all samples. I had expected pings, heartbeats, catalog news and small files to be the waste. Together they are about what an idle node uses, 2.1% beside the compiler.
The rest follows batches and rounds, which three busy nodes share among hundreds of writes and 300 quiet ones cannot.

| Tried | Result | |
|---|---|---|
| Every write lingers 12 ms | Log and syncs fell from 19.5% to 13.5%. The median ack rose from 4 to 15 ms, and write-to-answer from 45 to 61 | Not made the default: it saves an eighth of the CPU, and spends the limit that is already missed |
| C2's thresholds ten times higher | Compiler 6.3% against 9.1%, but other threads 31% against 26% | Rejected |
| Less inlining | Compiler 4.5% against 9.1%, and other threads the same | Kept on small machines. On three busy nodes [it gained nothing](cpu-floor.md) |
| Probing the carriers of virtual threads only while some wait | That thread fell from about 0.13% to 0.06% | Kept |

The compiler's settings ran side by side, on twelve nodes each of one cluster. Machines differ by more than some of these effects.

[Keeping the logs on fewer nodes](few-log-nodes.md) later brought the 124 cores to 75.

## An idle node

These are wake-ups a second and percent of a core, on a shared machine, for a node that is no voter, 40 s after a load on three tables. The first column is from 12 nodes and the others from 8, so trust the wake-ups.

| Threads | Before | With partitions | Without |
|---|---|---|---|
| ZGC's director | 95, 0.87 | 99, 0.54 | 99, 0.54 |
| The log | 31, 1.01 | 21, 0.71 | 0, 0.04 |
| Timers and the sampling of lag | 37, 0.51 | 7, 0.15 | 8, 0.19 |
| All, beside the compiler | 222, 3.5 | 172, 2.0 | 158, 1.75 |

Lag is now sampled only after a partition has moved, and a log without replicas ticks every 2 s. I found no flag for the director's hundred wake-ups. A log with replicas was not changed: its wake-ups are ticks and pings, which its lease of 600 ms needs.

## The collector

| On two cores | Its threads | Pauses |
|---|---|---|
| G1 | 0.3% | Young 8 ms at the median and 53 at p99, remarks 21 to 58. Over 300 nodes that is 0.4 s in every second. Under peak reads, 31 ms at the median |
| G1 with a touched heap and 96 MB of young | 0.2% | 6 to 35 ms on the node that I read |
| Generational Shenandoah | 4.8% | Up to 34 ms |
| ZGC with a heap that grows | 0.9% | Up to 40 ms, and a tenth of the samples in `fallocate` |
| ZGC with a third of the heap touched | 1% | Up to 504 ms, once an overload had made the heap grow |
| ZGC with all of it touched (chosen) | 1% | 0.1 ms at the median. Three over 30 ms in 40 s on 300 nodes |

ZGC's own pauses were never the trouble. A thread that needs a new page commits it itself, which is slow on a virtual machine, and a safepoint waits for that thread.
I thought that a third of the heap would do, since a node keeps a few hundred MB. But ZGC uses all that it has once had.

It has a price. 300 nodes took 30 s to be up, where 30 had taken 8 with G1. A node has 3.3 GiB resident where it had 0.6. Twelve nodes answered 35,000 to 38,000 lookups a second
at their peak, and 32,000 to 47,000 with G1. Machines with more than four cores keep G1, since nothing was measured there.

## The ahead-of-time cache

A cache was trained on 25 s of `halyard --scale 0.02`, with method profiles. One of three nodes then ran that again from an empty folder, with ZGC, on two cores of a shared machine.

| CPU-seconds, two runs each | Until it is ready | In the first 25 s of load | Of those and the start, compiling |
|---|---|---|---|
| Without | 7.3, 7.6 | 28.4, 28.9 | 12.5, 12.6 |
| With | 5.4, 5.0 | 30.1, 29.6 | 12.2, 11.7 |

It shortens the start, and the cold time under load not at all: the JDK 25 keeps profiles but no compiled code. It was dropped, since it also takes 78 MB and a training run for each
build of the JDK. Warming a node before it leads was not tried.

## A cold node that stays cold

Twelve log nodes took their share of the burst from their start, with all its reads. On the two slowest machines the real-time threads had 55% of a core, the tunnel about 50 and the host 22. A dozen ordinary
threads shared the rest, so C2 got 5 to 7% for half a minute, where it took 25 to 45% on the quicker ones. The mirrors' thread was one of that dozen: it is promoted only if it mostly sleeps, and waiting for a core
counts as being busy. Its answers took over 3 s while acknowledgments took 0.2.

| Same machines, one run each | Reads took over 5 s until | Failed reads |
|---|---|---|
| As it was | 45 s; and over 35 s in a second, shorter run | Some in the first |
| A script gave the compiler and the prompt threads `nice -10` | 20 s | None |

The node now does that itself on up to four cores, with -5 for the prompt threads, since [a busy one has starved sealing before](fair-cpu.md). Lowering the other threads would need no rights, but would also put them behind every other process.

## Rounds that made more rounds

| Seen on 99 nodes | Cause | Change |
|---|---|---|
| 38 questions to followers in each round of a mirror | A relay held its answers for 50 ms for one slow node, so all behind it looked late | It holds them for 20 ms. While many leaders are late, followers are asked eight times later |
| Relays handled 10,000 segments a second, and the machines stop at 16,000 to 20,000 | They now have logs too | 2.5 √N relays in place of 1.5 |
| After a zone's loss, reads took 20 s and did not recover | Probably this: a read left its owners after 250 ms for the general path, whose load kept the rounds slow | Beyond 24 nodes it waits up to 5 s |

They were made together, with the touched heap and real-time priority for the threads of reads, and next measured on 300 nodes. So their shares are not known.

That run also found a race. A relayed pull was moved to the mirrors' thread by one stage of a future, and read in the next. If that thread was quick, the next stage ran on the
caller, and two pulls wrote into one buffer. Six mirrors failed on the broken bytes. No answer was wrong, but one could have been. No smaller cluster relays pulls.
