# One long text ended a small node

**Found by** an independent tester (a model), on the operator's side.

**How it showed.** One JSON row of 30 MB, or a small gzipped body with a longer one, ended a node of 384 MiB.

**Cause.** The first guess was that the parsers' buffers were not counted. They were, but a request's charge was capped so that the largest could pass alone, and nothing bounded what it took beyond the cap.

**Fix.** Beyond the cap a request borrows from the [`Overdraft`](open-blocks-ended-a-small-node.md). It gets `TOO_LARGE` above a quarter of `node.memory`, and `OVERLOADED` while the heap has no room.

**Cost.** A text, on HTTP or the PostgreSQL port, can have a 24th of `node.memory`. A node of 512 MiB used to survive one of 30 MB when idle, and now refuses it.

**Test.** `SmallNodeRequestsTest.aValueThatTheHeapCouldNeverHoldIsTooLargeThoughAsManyBytesInShortRowsPass`.
