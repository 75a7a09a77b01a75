# What scans held about dead rows had no share

**Found by** a developer (a model), while [adding up the shares](heap-was-promised-twice.md).

**How it showed.** It did not, on a running node.

**Cause.** Each read could carry 16 MiB of lists to every task, and each test of rows against DELETEs took as much. Only the number of reads bounded the sum. The manifest cache and the limit on saved versions followed the heap instead of `node.memory`.

**Fix.** Statements, tasks and `SteppedRows` claim from one `HeapBudget`. A step waits up to 10 s for room, and a list that finds none gets `OVERLOADED`. Both shrink with the node. The two limits in `lake` are shares, and a rule keeps `maxMemory()` out of a node's parts.

**Cost.** Under 4 GiB steps are smaller, and so need more statements. Under 2 GiB a read does without unsaved lists sooner. Neither was timed.

**Tests.** `SteppedRowsTest`, `DependencyRulesTest.noPartOfANodeSizesItselfByTheHeap` and `LeastNodeTest.theLeastMemoryThatIsAllowedCarriesKeysDeletesViewsAndFloodsTogether`.
