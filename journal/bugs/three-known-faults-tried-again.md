# Three faults of earlier runs, tried again on running nodes

**Found by** a reader of the journal (a model), who listed them as open or unverified: known bugs 9, 13 and 29. A developer (a model) tried each on three small nodes on one busy machine. No code was changed for them.

| Fault | What was run | Result |
|---|---|---|
| 9. [Lookups timed out](../runs-outages.md) after a kill or a restart with a large backlog | The store was down, and each node had 1 GB of backlog in 22M rows, with a heap of 576 MB. Under writes and lookups one node was killed, and started 20 s later | None of 661 lookups failed, and the slowest took 0.9 s. All rows were there once, and durable 13 s after the store was back |
| 13. [Almost nothing drained](../backlog-beyond-memory.md) to a slow, throttled store | For two minutes it passed 600 kB/s, with 200 ms of latency, and refused half of all requests. 100,000 rows came each second | No write or lookup failed, and the store was called down once. **But only 3% of the rows became durable**, and none after the first 30 s. All were durable 6 s after the store was mended |
| 29. [A read hung](../followers-vouch.md) on a node under a one-way cut | For 9 s one node's packets from the others were dropped; then the connections that it opens; then those that it accepts | In the first two, its reads got `UNAVAILABLE` within 2.5 s. In the third some took 8 s, and were [then refused](233-node-cut-from-the-controller-holds-queries.md). All worked again 5 s after the cut |

**What is left.** The small drain of 13 [has since been explained and fixed](nothing-drained-to-a-slow-store.md). Fault 9 was first seen with four times this backlog, on single cores,
and neither that nor the paging of an index of 55M records was run. Nor was a table that nobody has read for 20 minutes.

**Test.** None in the project for 9 and 29.
