# What a small batch costs on its way through the log

**Problem.** After [blocks](block-log.md), sockets and the log still took about 3 cores for 46,000 batches a second. That is 60 µs a batch, for perhaps 15,000 instructions.

**Method.** async-profiler with kernel frames (`event=cpu`), on `small` with 8,000 producers and 40,000 batches of 10 rows a second, on a shared machine.

| µs for a batch, on its three nodes | Kernel | Java |
|---|---|---|
| Polling and reading it | 4 | 6 |
| Sending its answer. On loopback that includes the client's TCP, and its acknowledgment | 14 | 4 |
| The socket loop's rests | 2 | |
| The log's threads | 6 | 18 |
| Syncs | 4 | |

A pointer chase over 64 MB took 160 ns a step on that machine, and independent loads took 10. A node's partitions, producers and connections come to about 50 MB, and each is used once in 50 to 250 ms.
So we took the Java time for cache misses. The machine has no counters to prove that.

**The floor is higher than was thought.** The kernel's TCP alone takes 18 µs, which is 0.8 cores in `halyard`. In `small` it is about 0.45 of the target's 0.65 CPU-seconds for a million rows.
In the burst, copies and checksums of the rows' bytes are another 43% of the log's threads, or 0.8 cores, in seven places of which none has over 0.2.

## What was tried

| Change | Result, in single profiles |
|---|---|
| Group prefetching of a round's partitions, writers and batches, on leader and followers | Sequencing fell from 4.2 µs to 1.7, and the prefetch took 1.6. Committing did not gain, since each of a round's three passes now loaded everything. Log threads: 0.98 cores to 0.95 |
| Commit only once two nodes have synced, which leaves one pass; and apply a leader's records to its producers' state 16 at a time, as followers do | Together with longer rounds, committing fell from 5.0 µs to 2.5, and the log's threads from 23 to 18 |
| Prefetch a connection's Netty objects from one array ("Prefetch a connection's objects together") | Socket threads: 1.27 cores before and after. Removed |
| Send a lone answer straight to the socket, without Netty's queue and flush task | About 1 µs, which is within the noise |
| Prefetch the indexes and records that a query or seal pins | Not timed by itself. Pinning was 3% of `halyard` |
| [Longer rounds, and socket loops in step with them](log-rounds.md#in-step) | See there |

Then `bench/measure halyard:15 --warmup 30 --set node.real_time=false` ran on an idle 32-core machine with a calm host, once for each build. Every limit held, and no answer was wrong.

| | Before | All but the rounds | With the rounds | And less inlining |
|---|---|---|---|---|
| Socket threads, cores | 1.43 | 1.39 | 1.35 | 1.31 |
| Log and sync threads | 1.26 | 1.27 | 1.06 | 1.08 |
| C2 | 0.75 | 0.58 | 0.67 | 0.45 |
| Thousand rows for each CPU-second | 229 | 244 | 245 | 271 |
| Ack p50 and p99, ms | 6.7, 19 | 6.6, 15 | 10.1, 20 | 10.0, 21 |
| Write-to-answer p50 and p99 | 14, 39 | 14, 28 | 18, 31 | 18, 32 |

**Only the rounds show in the threads that were changed.** The total's first step is mostly the compiler's noise. So all prefetching was removed again, and the build without it was not timed.
It is in "Prefetch a round's partitions and producers together" and "Prefetch the records that a query or seal pins". The single pass, the lazy ledger and the direct answers stay, on the busy machine's evidence alone.

**A trap in applying lazily.** Reading a producer first applies what is committed. If that also shelved, it could drop the writer that the sequencer holds, and a later write would miss an uncommitted batch. So only a commit shelves.

**Wrong guesses.**

- That prefetching would remove most of the Java time. Perhaps few of the loads overlap, since each partition is a chain of five. Fewer objects for a partition were not tried.
- That `Partitions.find` was hot, with a tenth of the log's samples. The same samples later went to `HashMap.getNode`: the profiler seems to charge an inlined method for its neighbours' loads.
- That the log's thread could poll the producers. In the burst it has 0.6 cores on each node, and the sockets 0.55, so the connections would have to leave it just when it matters.

## The compiler

It is in no loop. In two minutes a node compiled 5,000 methods with C2, and threw away 414. The queue is simply long, and a local cluster does not [warm up](cold-nodes.md).

Less inlining (`-XX:InlineSmallCode=1000 -XX:FreqInlineSize=150`) saved 53 of 297 CPU-seconds in the first 30 s of the run above, and no other thread was clearly slower.
It was not adopted: [a longer run](cpu-floor.md) found no gain, and warm lookups and scans were not timed with it.
