# A failed batch was told a count that doubled rows

**Found by** independent testers (models), on the clients and SQL answers, and on the first fix.

**How it showed.** Of 1,000 INSERTs under autocommit, 700 were written. The error's detail said 190, and pgJDBC's update counts 510. INSERTs that wrote no row were not counted. With `reWriteBatchedInserts`, 256 rows were one statement.

**Cause.** pgJDBC sends a Sync of its own after about 255 statements, the same five bytes as the one that ends a batch, and may join entries. So no node can know a place in a batch. And the node counted changes, not statements.

**Fix.** The first told users to add the two counts, which was right only for the driver's defaults. Now the extended protocol gets no count, only the fact that statements took effect. A simple query, which the node sees whole, is told how many of its first statements are final, and of how many.
The manual says to put a batch in a block. After a change, `53000` and `53200` become `40003` too, since they ask for a retry.

**Cost.** Short batches lose a count that was right for them, as do several statements in one string of pgJDBC's; the node cannot tell them from the end of a long batch.

**What is not fixed.** pgJDBC reports all entries since its last Sync as failed, because PostgreSQL would undo them. No answer changes that, and undoing them would limit every request to one table, as a block is.

**Tests.** `PostgresBlocksTest.aBatchIsToldNoCountSinceItsDriverSplitsAndJoinsIt`, `aFailedMessageSaysHowManyOfItsStatementsAreFinal`, `aFailedBatchInABlockLeavesNothingInAnyModeOfTheDriver` and `expectedFailureUnderAutocommitPgJdbcReportsWrittenEntriesAsFailed`; `ErrorsTest.aRequestThatHasWrittenIsNotAskedToRetry`.
