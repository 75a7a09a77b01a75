# What stops a large cluster of small machines

Relays made the reads cheap: on 80 warm one-core machines they took about a tenth of each core. The cluster still collapsed, several
times and for several reasons. Every query waits for the slowest node, so the mean says little. Each figure is from one run.

## The writes were the larger part

I had assumed that reads were the cause. With no reads at all, an ingest node used 50% of its core for 150 to 230 small writes a
second, and only a third of that in the JVM. It handled up to 4,000 packets a second, half of them bare TCP acknowledgments of the
log's one-way messages. Delaying those acknowledgments, and letting the log gather writes for 15 ms, left 2,100 packets with all the reads on top.

## A stall that never ended

After three good minutes one node stalled for 5 s in a merge, and reads never recovered. Four things made a late query cost more than a
punctual one, so the backlog fed itself:

| Cause | Change |
|---|---|
| Each node admitted 16 queries, so 1,280 could run on every node at once | The coordinators of a large cluster share their places |
| A cut that had waited lay below the catalog's boundary. Files were then filtered by position, and no kept rollup served | A cut is raised to the boundary, and renewed after a second in the queue |
| Every task that was 500 ms late was hedged | Only when at most six are outstanding |
| Equal rollups of a new file all ran at once, so none finished in time to be kept | They take turns |

They were made together, so their shares are not known.

## The compiler

C2 took 12% of a core in the fourth minute, and its bursts and the code cache's full collections (230 ms each) were the tail.

| Tried | Result |
|---|---|
| C1 alone | Worse. The log took 12% of a core instead of 7%, and 80 and 300 nodes both collapsed |
| C2 at a low priority | Worse from a cold start. The busiest nodes had no idle time, so they stayed in slow code, and stayed the busiest |
| No collections for the code cache, and a heap touched at start | Kept. In a minute 271 nodes had no full collection and no pause over 100 ms; before, 80 had 74 such pauses in two |
| Raising the load over some minutes | Kept. A cold cluster of this kind cannot take the full load at once |

## Merges

A merge went to the node that wrote most of its input, which is the busiest ingest node, and its result made that node the choice for
the next level too. Five or so saturated nodes then held up all 300. So ingest nodes got no query role, and merges and committers avoid relays.

## A thousand

Membership was the easy part: 1,000 nodes joined in 23 s, and the controller's leader used half a core. The reads took seconds with the mean machine at 40%.
To reach the number I had put two nodes on each of 17 machines, and those were saturated throughout. That was a mistake in a system that waits for its slowest
node: 983 nodes would have told more. [The figures](runs-separate-machines.md#1000-nodes) are therefore no measure of what a warm, even cluster of that size does.
