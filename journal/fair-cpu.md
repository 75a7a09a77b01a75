# Fair shares of the machines themselves

## Problem

At three times their peak, three one-core nodes took 74% of that peak, and a quiet producer's p99 was 12 s. [Budgets](fair-shares.md) were shared fairly, but
the queues were not: 240 flooding producers kept 32 batches each in flight, which is 16 s of work in sockets and in the log's queue. Everyone waited in
that line, and much of it had been given up by the time it was read.

## Options

| Option | Verdict |
|---|---|
| Refuse the heavy at the door | Reasoned only. A refused batch has already crossed the network and been checked, and it comes again, with all that followed it |
| Stop reading a flood's socket | Reasoned only. The 32 batches would wait in the kernel, where nobody can take them back. It also holds up the quiet producers, status calls and liveness probes that share the connection |
| A fixed limit on bytes in the log | Reasoned only. What suits one core at 3 ms would throttle a cluster with 80 ms between its zones |
| **A window that follows the delay, a fair queue before it, and a client that holds back** | Chosen |

The window watches the *quickest* write of each 100 ms, since a pause delays some writes but only a standing queue delays all. So it sees a shortage on any
replica, and stays wide open otherwise. The queue is deficit round robin, with small writes of senders that have credit served first.

## What failed on the way

- Cutting the window by a third whenever writes were late lost 11% of the throughput on a modelled 80 ms path, since two cuts came before the first showed. The cut is now in proportion to the delay.
- The first run on machines had 99% goodput and a quiet p99 of **6 s**. The nodes held 50 MB of waiting writes each, because a producer that was opened again
  began with its whole window. A new producer now starts with 64 KiB in flight. I changed two more things at once, so their shares are unknown: a quiet
  producer no longer waits for its turn in the round, and its generator got a machine of its own. Together they gave 456 ms.
- A flood's first batch counted as quiet, and could use up the room that is kept for quiet ones. A unit test found that.

## The rest of the tail

| On three saturated one-core nodes | Quiet p99 |
|---|---|
| The collector that the JVM picks for one core, the serial one | 456 ms on machines. On a shared machine its young pauses took 200 to 470 ms, every 5 s |
| ZGC, on a shared machine | 70 to 350 ms in intervals of 5 s |
| **G1 with a pause goal of 20 ms** | 168 ms on machines, with 94% goodput |
| The same, with sealing, merging and the compiler at `nice 8` | About 150 ms in intervals of 5 s, as without it |
| And the log's and the network's threads at real-time priority | About 135 ms, but sealing starved, and after a minute all writes stalled for 13 s |

I expected priorities to remove the rest, and they did not. A quiet write still follows the flood's admitted batches through the stream to a follower, and these
machines spend half of the core on their tunnels. So the target of 100 ms is missed. A stream of its own for small writes was not tried.

One run with two cores for each node on a shared machine gave a quiet p99 of 123 ms, but only 64% goodput, with the nodes half idle for its second half. Its generator had to make
21 million rows a second, and I did not establish whether that or the window held the rate down.
