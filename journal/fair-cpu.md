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

