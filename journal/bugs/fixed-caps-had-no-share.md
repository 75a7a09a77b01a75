# Waits and other holders had fixed caps outside the plan

**Found by** a reviewer (a model), by reading. A developer (a model) showed it for waits.

**How it showed.** Six clients waited for `durable` in a store outage, and a node of 384 MiB ran out of heap. About 100 MB of its dump were waits. The other holders were not seen to end a node.

**Cause.** Leaders took 200,000 waits whatever their memory, and a client's own node any number. Committers, hubs, mirrors' copies, batches, token checks, sorts and running DELETEs each had a constant. The shares also come to 99% of the heap, which left nothing for loans or the collector.

**Fix.** Each has a `MemoryShare` within the pool's last third. Those that can do with less take more only while it is idle, and the others borrow from the `Overdraft` or get `OVERLOADED`. Lists of dead rows count in joins and conversions too.
Once a collection leaves over 80% of the heap in use, that third is not handed out, and mirrors and resolvers shrink to an eighth. The shares then come to under two thirds of the heap.

**What failed or was guessed wrong.** Smaller shares for good were dropped on paper: they would cost every node for a state that hardly occurs, and the shares are only estimates. At first each wait took the pool's lock, on the log's thread too, and a crowd of them forced 36 full collections in a run. Budgets now take no shared lock, and a crowd on a network thread forces no collection.

**Cost.** A node takes about 21,000 native waits for each GiB of `node.memory`, so fewer than 200,000 under 10 GiB. A batch of reads takes more rounds while the pool is busy. Room for the collector comes only after a collection has shown the need.

**Test.** `HeapBudgetTest`, `FoundRowsTest` and `LeaderWaitsTest.waitsBeyondTheirMemoryAreRefusedUntilOthersEnd`.
