# On a full node, a view's steps waited in DuckDB

**Found by** a surge on nine log nodes, once [views slowed writes](../stages-slow-writes.md).

**How it showed.** Views were up to 16 s behind, and acks took as long, while the thread of their steps was neither running nor waiting for a core. In two nodes' profiles it waited for DuckDB for 9 and 15 s of 50.

**Cause**, by reading. A simple view groups its rows in Java only with a reservation, and gets none while a seal or merge waits for the pool. It then fell back to DuckDB, just when the node was full.

**Fix.** Work that fits in a 256th of the node's memory needs no reservation. While the pool has no room, a step takes only as many rows as that.

**Cost.** More and smaller pieces while the pool is full.

**Test.** `ViewKindTest.aStepNeedsNoDuckDbWhileSealsFillThePool`.
