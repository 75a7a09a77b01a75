# A small INSERT wrote back a row that an edit had taken

**Found by** a developer (a model), by reading. It was reproduced before the fix.

**How it showed.** Beside `INSERT INTO t SELECT id, a + 10 FROM t` without a producer, a deleted or erased row came back, and an UPDATE was lost. A transaction's COMMIT did the same after a DELETE or an UPDATE, and wrote rows that had been erased in another table.

On real nodes of 0.6.0, a DELETE beside a loop of such INSERTs left its row in 20 of 20 tries.

**Cause.** Such an INSERT is a batch, which no judge sees. COMMIT looked only for an ERASE of its own table, and only after a BEGIN.

**Fix, in part.** `SmallInserts` looks for changes that have committed since the read. If an edit has changed a row that the batch replaces, the statement reads again in a turn. After an ERASE in any table that it read, it reads again without one, if it has the time. It reads at most twice. A COMMIT after BEGIN fails with `40001` instead.

**Still open.** An edit or ERASE that has read and not yet committed is not seen, and neither is an ERASE during the second read. A DELETE takes far longer than a quick INSERT, so beside a loop of those the row still comes back. The fix helps a slow read and a transaction.
A COMMIT also passes an ERASE in a table that has been purged since.

**The first fix was taken back.** In "Keep a small INSERT from writing back what an edit has taken", every INSERT that replaced rows held a turn until they were written. That left no row in those 20 tries. But an independent tester (a model) found that it was no fence, and that it [broke everyday use](small-inserts-waited-behind-edits.md).
Rows still came back when the committer moved (2 of 6 tables after a kill), as an outage ended (4 of 16 rounds), and in a table's first edit or with only ERASEs (every time). Turns live in the committer's memory, and only an edit's commit is fenced.

| Not built | Why |
|---|---|
| Make it an edit | It closes the race, and a producer does just that. But it needs the store, queues behind every edit, and takes the table's lookups off its mirrors |
| Wait for the turn only briefly | Such INSERTs would still run one by one, and a slow store would open the race again |
| The batch carries its cut, and ranks there as added rows do | A mark takes only the position that it names, so marks, the log's records, every reader and the resolver would have to change |
| The batch carries its count of edits, and leaders refuse it for keys that an edit holds, as for an ERASE's late rows | This looks like the closed rule. Every edit of a keyed table would have to tell the leaders its keys and then look again, and the hold would have to outlive a leader. There was no time to build and test that |

**Cost.** An INSERT that reads its own table asks for one more cut, if that has a primary key and has had an edit. It looks its keys up only if an edit has come between. A second read doubles its time, and after an edit it can wait or get `OVERLOADED` as edits do.

**Test.** `SerialEditsTest.aSmallInsertWritesBackNoRowThatAnEditHasChanged` and `aTransactionWritesBackNoRowThatAnEditHasChanged`. What is open: `expectedFailureASmallInsertUndoesAnEditThatHasReadAndNotCommitted` and `expectedFailureATransactionWritesAnErasedRowOfAPurgedTable`.
