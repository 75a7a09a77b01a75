# A log of blocks

**Problem.** Sockets and the log took 3.4 to 3.9 cores in the burst, where a prototype without epochs, admission or readers took 1.2. The profile was flat, because each record
was handled by itself at every step. The leader read it back through the mapped file and checked it once for each follower, and again to commit it. It was an item in a push, and another in the
acknowledgment. Each follower indexed it at once, and read and checked it again to apply some 80 bytes of its head.

## Decision

| Question | Chosen | Instead of |
|---|---|---|
| What a block is | A stretch of the WAL's buffer, sent with its segment's checksum mask. The records' heads are its directory | A new entry type with a directory of its own. That needs a second replay and a second way to verify a record. Now no byte on the disk differs |
| What makes an acknowledged offset safe | The follower compares each head with its partition's fence and last mark, and a record that it cannot take ends the session | Reading no heads, and ending the session at every fence, discard and assignment. But followers also repair each other, so a block can repeat a record, and on replay a repeated record removes the later ones. Every hedged read with a repair would have had to end the session |
| When a follower indexes | A partition's 16 records at a time, from one array of heads, or when anything asks for that log | All partitions at a barrier. Reasoned: a barrier short enough for the tail finds under two records of each partition |
| What the leader keeps for an acknowledgment | One location for each follower, since blocks go in the WAL's order | A queue of records for each follower |
| Where producers' sockets are read | On the port's loops, as before | One loop: see below |

Followers no longer read a record back to commit it. So damage on a follower's disk is found when the record is next read, or at a restart.

## What blocks gain alone

`LogBenchmark`, alternately on a very busy shared machine. The lone writer's p99 was anywhere from 3 to 120 ms there.

| Three runs each | Before | Blocks |
|---|---|---|
| 30,000 batches of 1 KB a second on 2,000 partitions: log threads, cores | 0.80; 0.85; 0.85 | 0.75; 0.65; 0.71 |
| 300 small batches a second on one partition: ack p50, ms | 1.27; 0.98; 1.04 | 1.15; 0.84; 1.14 |

In a profile of `small` with blocks, the kernel's share of the log's threads is about a third. Sequencing and committing have a sixth each, and following an eighth.

## Producers' sockets

All three ways were built on top of blocks, and took turns on an idle 32-core machine: `bench/measure halyard:15 --warmup 32 --set node.real_time=false --set node.warm_up=never`. Every limit held and no answer was wrong.

| Two runs each | **Spread over the port's loops** | One loop of their own | Polled by the log's thread, once a round |
|---|---|---|---|
| Socket, log and sync threads, cores | 2.99; 2.68 | 2.67; 2.55 | 2.38; 2.41 |
| The busiest kind of thread, cores on each node | 0.40; 0.35 | 0.40; 0.38 | 0.69; 0.69 |
| Thousand rows for each CPU-second | 213; 238 | 232; 233 | 236; 245 |
| Ack p50, ms | 7.0; 6.7 | 7.6; 7.3 | 6.5; 6.3 |
| Write-to-answer p50, ms | 14.7; 13.6 | 13.2; 12.5 | 11.3; 11.0 |
| Waiting for the host, s | 28; 4 | 7; 0.6 | 2; 0.6 |

The third is the cheapest and the quickest, by 0.2 cores and 1 ms. It lost because its one thread is 69% busy before the burst, and the loss of a node gives it half as many producers again. That case was reasoned, not run.
It is in "Try polling producers' connections from the log's thread, once a round", which also has to poll every millisecond when idle. Connections that leave the log's thread when it gets busy would have both.
The totals of the first two cannot be told apart in these runs.

The second, "Read all producers' connections on one loop", was merged first. It was then timed together with blocks against the commit before both, on a host that was busy, and unevenly.
The peaks are closed-loop, without reads, for 4 to 7 s after 9 s of warm-up. The burst had 15 s after 32.

| | Before | Blocks and one loop |
|---|---|---|
| Peak of `small`, million rows a second | 2.56; 3.71 | 2.90; 3.22 |
| The same with 3 rows in a batch | 0.241; 0.386 | 0.221; 0.301 |
| Its ack p50, ms | 8.1; 7.2 | 10.7; 9.7 |
| Peak of `large` | 7.5; 15.5 | 11.2; 16.8 |
| Waiting for the host in those runs, s | 265; 35 | 145; 87 |
| The burst's socket, log and sync threads, cores | 3.97 | 3.26 |
| Its thousand rows for each CPU-second | 346 | 419 |
| Waiting for the host in it, s | 417 | 152 |

Both bursts missed the write-to-answer limit, and the calmer host flatters the second. Tiny batches lost 8% and 22% of their peak, the first on the calmer host. Presumably the one loop was full, or rested where three had not.
That is too much for 0.1 to 0.3 cores, so the loop was removed. The peak was not timed again on that machine, and blocks alone were never timed there against the commit before.

## Not built

- **A connection that keeps its table, producer and right.** In a profile of `small`, those look-ups had about 4% of the samples of the socket and log threads. Every revocation, drop and schema change would have had to void them.
- **One copy.** A batch is still copied to the heap, to the WAL's buffer and to each follower's frame. The lobby and the fair queue hold the first, and encoding frames has under 1% of those samples.
- **Dropping followed blocks from the page cache.** A small program wrote and synced rounds of 750 KB, and dropped two thirds of each. It kept 23 of 64 MiB, and took 422 to 452 µs of CPU a round against 522 to 555, which is not explained.
  But views, hedged reads and a new leader read followers' rows, and would wait for the disk. It was not tried in a cluster.

## Planted bugs

Each ran against the first 300 seeds of `Simulation`, and of `VouchingSimulation` if it survived.

| Bug | Found |
|---|---|
| A fence does not end the session | Seed 46 |
| A block that failed is acknowledged | Seed 174 |
| A feed counts the blocks of an earlier session | Seed 54 |
| An acknowledgment covers one push too many | Seed 119 |
| It covers records that were sent outside blocks | Seed 105 |
| A record is appended without comparing its mark | Seed 1 |
| A truncation, or a discard, keeps the heads | Seed 1 |
| A commit shows unflushed records | Seed 4 |
| Trimming overlooks records that are not indexed | No seed. `FollowingTest` now does |
| A summary overlooks them | No seed: an earlier call had indexed them, and the runs were identical |
| A block's record of a fenced epoch is skipped, or taken | No seed, and the runs were identical. Another node's fence has ended the session by then, and after its own the leader waits for nothing |

**The heads' array kept its largest size** until its partition was idle and durable. A follower that catches up fills it in every partition, to about 100 KB each, outside any budget. Now a commit shrinks it.

**Wrong guess.** That a request would be much cheaper on a loop that finds 30 at a time than on one that finds 10. It fell by about a tenth: most of it is the kernel's TCP.
