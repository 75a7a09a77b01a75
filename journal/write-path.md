# The write path: CPU and the slowest acknowledgments

## Problem

Sockets and the log took 30% of the burst's CPU. The ack p99 of `large` was 11 ms against a target of 2.8, and nobody knew why.
[Performance](../docs/performance.md) has the results. The figures here are single runs.

## The floor

A small C program wrote to a 64 MiB file and synced after each write, on a shared virtual machine with ext4.

| 180 KB, then a sync | CPU, µs | p50, µs |
|---|---|---|
| A new file with reserved blocks | 402 | 909 |
| A recycled file that is also mapped (what the log does) | 168 | 406 |
| The same, written through the map | 263 | 516 |
| `O_DIRECT`, recycled | 170 | 392 |
| `O_DIRECT` and `O_DSYNC`, recycled | 164 | 378 |

20 KB took nearly the same CPU, 162 µs. So it is the number of syncs that costs. `O_DIRECT` gains nothing, and the hot tier would
lose the page cache, so it was not built. On an idle machine the second line was 172 and 323, with a p99 of 473.

The other unit costs are from profiles with kernel stacks, on shared machines. Waking a thread takes about 25 µs, and going to sleep 20.
Sending one acknowledgment takes about 12, because over loopback the sender also runs the receiver's TCP.

| For one batch, on three nodes | Floor | Measured, idle machine |
|---|---|---|
| `large` | 3 syncs, 15 copies and 17 wake-ups: about 1.5 ms | 2.0 to 2.1 ms |
| `small` | A read, an acknowledgment and 3 records: about 20 µs | 40 µs |

## CPU

| Attempt | Why | Result |
|---|---|---|
| The log runs on the event loop of its streams | A record crossed two threads on each hop, and was copied to the heap for one of them | With the next line, `large` fell from 0.46 to 0.22 cores a node on a shared machine. That flatters it: the second run had no reads and a RAM disk |
| Frames are gathered at their own size, from a pool | Netty's default allocator freed and mapped big buffers again. Regrowing and faults were a tenth of these threads in the burst | Gone from the profile |
| A sync waits up to 1 ms for the round's other pushes | Nodes in step still synced twice a round | `small` fell from 1,705 to about 900 syncs a second, and its sync threads from 0.26 to 0.12 cores. Its p50 did not rise |
| A hot record is verified once a second | Every query checksummed the same new records | Not measured alone |

The profile is now flat: about 30% is the kernel's TCP, and most of the rest is cache misses on a connection's and a partition's objects.
We estimated 8% for an epoll loop of our own, which would also need its own TLS, and 3% for prefetching partitions. Neither was built, nor was
io_uring, since the cost is inside TCP and not in entering the kernel.

**A wrong comparison.** The peers' CPU figures behind the targets come from closed-loop runs at their peak, and we had set ours at 1.5M rows a
second beside them. Wake-ups and syncs are then spread over few rows, for any system. Both kinds of run are now published.

## Where slow acknowledgments wait

A temporary build stamped every write at six points, and logged every sync, long turn and safepoint on the same clock. The usual
`large` write takes 0.3 ms to encode, 0.4 to reach the leader, 1.2 to replicate (0.5 of it the sync) and 0.15 to return.

We had suspected the disk. It explained 1 to 4% of writes passing 2.8 ms, and moving the store and the file caches to a RAM disk did not
close the gap. Stages that touch no disk had a p99 of 3 to 4 ms too, which is one scheduler tick. The kernel's `schedstat` confirmed it: with two of six cores
in use, the log's threads waited to run for 0.2 s in each second. This kernel packs waking threads onto busy cores, so others may suffer less.

| The write path's threads, idle machine | Log threads' wait, ms a second | `large` p99, ms | `small` p99, ms |
|---|---|---|---|
| Ordinary | 169 | 13.7 | 17.9 |
| A time slice of 0.1 ms | 178 | 9.9 | 21.5 |
| That, and nice -10 | 141 | 10.9 | |
| Real-time (chosen) | 5 | 10.5 | 9.2 |
| Real-time, also for the generator's network threads | 1 | 5.2 | |

The lines ran in turn on one cluster, so later ones are warmer. Much of what is left in `large` is the generator waiting in the same way. We
left it alone, since the peers' generators have no such help. Of the 2.7% that passed 2.8 ms in the last line, the disk explains 1.0.

Real-time threads can starve a node, so a thread has the priority only while it runs or waits to run less than about half the time. It needs root or
`LimitRTPRIO`. **The published figures were taken as root, with it in effect, and the peers had nothing like it.** They also give the p99 without it.

The second cause was the collector. G1 shrank an idle heap to 54 MB, after which each seal's arrays started a marking cycle with pauses of
16 to 40 ms.

| Heap | Result |
|---|---|
| It may not shrink (chosen) | `small` went from 36 safepoints in 11 s to 5 in 8 s. Young pauses in `large` became rarer but longer, up to 133 ms, in a new process |
| Also a pause goal of 20 ms | Worse, on a shared machine: more was promoted, and pauses reached 170 ms, nearly all of it the kernel supplying new pages |
| ZGC | No pauses, but `small` took 18% more CPU and had a p99 of 79 ms |
| Touching the heap at start | Not tried. It should remove those long pauses, and would cost seconds at start and the whole heap on an idle node |

## Other shapes

Found by [timing the Java client](runs-interfaces.md#writing-through-the-java-client). The machine was a quarter slower in the second run.

| Gap | Cause | Before | After |
|---|---|---|---|
| One producer of single rows | Its own rate made the log linger, and it has only 32 batches in flight. A sender now counts once in a round | 9,100 a second | 20,400 |
| Cyrillic text | A branch for each character in the UTF-8 check | 0.3 GB for each CPU-second of the caller | 1.2 |
| Decimals | Each was checked as a `BigDecimal` | 9M rows, likewise | 26M |
| `add` with 500 columns | A type switch tried its guards one by one | 28,000 rows, likewise | 42,000 |
