# `erased` took a missing mark for a finished scrub

**Found by** an independent tester (a model), on erasure. A reviewer (a model) found the unsynced mark by reading.

**How it showed.** Release 0.4.0 purged a table. After the upgrade its token reached `erased`, with the row in a log file of every node.

**Cause.** A node deletes a table's mark when it has scrubbed the table away, so it answered "clean" whenever it had none. But 0.4.0 made no marks, and a loss of power could take one, since its folder was never synced.

**Fix.** A node answers "clean" only for a table that it has scrubbed in this run, and otherwise scrubs when asked. Marks serve only the scrub that nobody asks for, and are synced. A folder with a log and no marks is scrubbed once, unasked.

Two hand-kept lists of folders became `NodePlace`. The scrub has a case for each place, and every in-process test cluster fails on a file outside them. A temporary folder that cannot be listed no longer passes for empty.

| Option | Verdict |
|---|---|
| Only scrub a folder without marks | Misses a single lost mark, and nodes that have made marks since their upgrade |
| A file for each finished purge | Spares the second scrub, but is a new stored format |

**Cost.** After a node has restarted or joined, the first wait for a purged table takes `gc.grace` again, and that node's log drops its durable rows. So does each log once after an upgrade from 0.4.0.

**Test.** `PurgeTest.nodesThatHaveNoMarkOfTheTableAreScrubbedAllTheSame`. It deletes marks; no test cuts the power.
