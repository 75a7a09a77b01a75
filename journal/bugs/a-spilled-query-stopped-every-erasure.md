# After a query had spilled, `erased` was never reached

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** One query spilled on a node, and ended. Every later ERASE and PURGE waited for that node "to finish with" a file in `engine/spill`.

**Cause.** A scrub waits until the temporary files that it has seen are gone. Three kinds stayed:

| File | Why | Fix |
|---|---|---|
| `_owner` | DuckDB keeps this empty mark while its database is open | The scrub ignores it |
| Those of a statement without inputs | Its prepared plan was kept for the next use, with its hash tables. With inputs DuckDB plans each run anew, so no table's rows were kept | Such a statement is not kept |
| Those that statements share | DuckDB does not clear a freed block, and deletes a file only with its last block. Under overlapping queries, erased rows could stay | The scrub has the SQL process open a new database. The old one closes when its statements have ended (`Databases`) |

**What failed.** At first the old database kept all its memory, and the new one got half as much. The process passed its limit and was killed. They now share it.
Two other ways were dropped on paper: a restart would break off results, and holding new statements back could deadlock, since one feeds another.

**Cost.** A statement without inputs is prepared each time. While two databases are open, each can count on only half the memory, so a large query can get `OVERLOADED`, and each may fill the spill space.
That happens only if a scrub meets spill files, and it can then wait for statements that began after it.

**Tests.** `EngineLimitsTest.aStatementLeavesNoSpillFileBehind` and `spillFilesGoWhileStatementsSpillWithoutAPause`, and `PurgeTest.aQueryThatHasSpilledAndEndedIsNotWaitedFor`.
