# A few reads of a corrected view ended a node

**Found by** an independent tester (a model), on overload.

**How it showed.** With one corrected row in each of 95,000 groups, eight reads at once ran a node of 1.5 GiB out of heap.

**Cause.** Each read kept up to 100,000 groups of boxed values, which no share counted. The resolver's answer, and the rows that `PieceRows` holds back, were not counted either.

**Fix.** All three borrow from the node's pool. A read never waits for that, since its own scans wait on the same pool. Without room it computes the view from rows, which can spill, or passes its held rows on.

**Cost.** Such reads are slower when many come at once, or on a small node.

**Test.** `LeastNodeTest.floodsOfReadsOfCorrectedViewsEndNoNode`.
