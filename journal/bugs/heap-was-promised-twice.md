# The shares of the heap came to nearly twice the heap

**Found by** a reviewer (a model), by adding them up.

**How it showed.** It did not, on a running node. The plan counted 37.4% of `node.memory` on a heap of 37.5%, and left out resolvers, deletion vectors, definitions, manifests, small requests, waiting reads and the rows that mirrors hand on.

**Cause.** Parts took their own fractions of the heap, and the resolvers' share was paid for with memory outside it. Waiting reads had a share for each table. A resolver shrank only in its next step, so tables that were loaded in turn held 1 + 1/2 + 1/3 + ... shares.

| Option | Verdict |
|---|---|
| A larger heap | Existing nodes would not start |
| Halve every share | It would halve mirrors, resolvers and the number of tables, for a state that hardly occurs |
| **Three kinds of cut** | Chosen |

- Pure caches hold soft references, and leave the sum.
- Definitions are counted at their present weight. Beyond a 64th they shrink mirrors and resolvers, to an eighth at the cluster's limit.
- The rest is in the table.

| Share of `node.memory` | Was | Is | Cost |
|---|---|---|---|
| The log's indexes | 1/20 | 1/64 | At 4 GiB a backlog has at most 335 million batches, and had 1,070 million |
| Producers | 1/32 | 1/64 | At 4 GiB, those beyond 65,536 are paged from the log |
| Hot keys | 1/32 | 1/64 | Lookups scan a long backlog sooner |
| Fetches | 1/48 | 1/64 | Fewer at once |
| Manifests that stay parsed | 3/64 | 1/128 | More of them go through the cache, and may need the store |
| Mirrors' rows in flight | 1/64 | 1/192 | Large answers take the general path sooner |

None of these costs was timed. The sum still leaves the collector no room when every share is full, and does not count the lists of dead rows that travel with each scan.

**Tests.** `MemoryPlanTest`, `ReadBatcherTest.allTablesShareTheRoomAndTheFloodedOneGivesWay` and `WinnerIndexTest`.
