# A removed node kept rows that were later erased

**Found by** an independent tester (a model).

**How it showed.** `erased` was reached while nodes that had been drained, stopped and removed still had the rows in their logs and caches.

**Cause.** An ERASE scrubs only members. A node that gave up its replicas kept its log files and its cache.

**Fix.** A node that stops in good order, and has just heard that it is drained and holds no replica, empties every `NodePlace` that can have rows.

**What failed or was guessed wrong.** The first idea was that a node wipes itself when it is removed. But only a stopped node can be removed, so its stop is the last chance.
One that was killed, down or cut off keeps its rows, and the manual and the command say to wipe its disk.

**Cost.** A node that is drained for a restart comes back with an empty cache.

**Test.** `DrainedNodeTest`.
