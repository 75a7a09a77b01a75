# A failed batch was told a count that doubled rows

**Found by** independent testers (models), on the clients and SQL answers, and on the first fix.

**How it showed.** Of 1,000 INSERTs under autocommit, 700 were written. The error's detail said 190, and pgJDBC's update counts 510. INSERTs that wrote no row were not counted. With `reWriteBatchedInserts`, 256 rows were one statement.

**Cause.** pgJDBC sends a Sync of its own after about 255 statements, the same five bytes as the one that ends a batch, and may join entries. So no node can know a place in a batch. And the node counted changes, not statements.

**Fix.** The first told users to add the two counts, which was right only for the driver's defaults. Now the extended protocol gets no count, only the fact that statements took effect. A simple query, which the node sees whole, is told how many of its first statements are final, and of how many.
The manual says to put a batch in a block. After a change, `53000` and `53200` become `40003` too, since they ask for a retry.

**Cost.** Short batches lose a count that was right for them, as do several statements in one string of pgJDBC's; the node cannot tell them from the end of a long batch.

**What that left.** pgJDBC reports all entries since its last Sync as failed, because PostgreSQL would undo them: of 400 entries with a bad 301st, 300 were written and
the 300th was reported as failed. No answer changes that. We had declined to undo them, since it limits a request to one table, as a block is.

**The second fix.** The rows of the extended protocol's INSERTs and COPYs are held until the Sync, and written as one batch (`ImplicitTransaction`).

| Choice | Why |
|---|---|
| Refuse a second table, a read of the written one, a definition after rows, and `SHOW tidewater.token` | Writing the held rows first would keep such programs running, but a later failure would again report written entries as failed |
| Do not open a `Block` | Its first read chooses a cut of every table, and PostgreSQL's default gives each statement a fresh one |
| Judge a read by the cut that it returns | A block looks for the table's name in the text, which also finds strings and aliases. That would refuse requests that worked |
| Write at the highest level that was set for any row | `SET tidewater.level = durable; INSERT ...; RESET tidewater.level` is one request from pgJDBC |
| Keep the first batch without a copy, and 32 KiB without a share of the port's memory | Nearly every request has one INSERT, which must not be refused because others hold COPYs |
| A cancel ends the wait for the write, with `40003` | As it did for an INSERT. A COMMIT still cannot be cancelled |

A definition that comes before the rows still takes effect at once, and an error says so. Simple queries write each statement by itself, as before.

A wrong guess: that 40,000 entries with `reWriteBatchedInserts` would make the driver send a Sync of its own. Release 42.7.13 sent none, and rightly reported that nothing was written.

**Tests.** `PostgresBlocksTest.underAutocommitPgJdbcsCountsSayWhichEntriesAreWritten`, `whatCannotBeOneBatchBeforeASyncIsRefusedWithNothingWritten`, `aFailedMessageSaysHowManyOfItsStatementsAreFinal` and
`aFailedBatchInABlockLeavesNothingInAnyModeOfTheDriver`; `ErrorsTest.aRequestThatHasWrittenIsNotAskedToRetry`; in `test_postgres.py`, those of psycopg's `executemany` and pipelines and of asyncpg's batches.
