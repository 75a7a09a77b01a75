# A small INSERT wrote back a row that an edit had taken

**Found by** a developer (a model), by reading. It was reproduced before the fix.

**How it showed.** Beside `INSERT INTO t SELECT id, a + 10 FROM t` without a producer, a deleted or erased row came back, and an UPDATE was lost. A transaction's COMMIT did the same after a DELETE or an UPDATE, and wrote rows that had been erased in another table.

On real nodes of 0.6.0, a DELETE beside a loop of such INSERTs left its row in 20 of 20 tries. With the fix it left none.

**Cause.** Such an INSERT is a batch, which no judge sees. COMMIT looked only for an ERASE of its own table, and only after a BEGIN.

**Fix.** `SmallInserts` checks two things just before the write. No table that was read has had an ERASE. And if the batch replaces rows that were live at the cut that it read, it takes a turn among the edits, and no edit may have changed those rows.
It keeps the turn until its rows are replicated, so the next edit reads them. After a conflict a statement reads again, in its turn, and a COMMIT fails with `40001`.

| Not chosen | Why |
|---|---|
| Make it an edit | It would need the store, take a tenth of a second, and take the table's lookups off its mirrors |
| Make it an edit only after a conflict | Each such edit is a conflict for the others, so all would become edits |
| Check without a turn | A DELETE takes far longer than the INSERT, so most races are with one that has read and not yet committed |
| Judge by its scans' filters, as for an edit | "Insert what is missing" has no filter, and its COMMIT would fail beside any UPDATE |

**What stays.** A table's very first edit can pass between the check and the write, since tables without edits take no turns. So can an ERASE where no turn is taken, and an edit that takes over a turn which was lost in a pause. No fence in the logs closes those moments.
Without a primary key, a copy outlives the DELETE of its original, as in PostgreSQL.

**Cost.** Only an INSERT that reads its own table pays, and only if that has a primary key and has had an edit. It looks its keys up once more. If it replaces rows, it takes turns with the table's edits and with others of its kind, so it can wait or get `OVERLOADED` as they do. Its level is then at least `replicated`.
On three nodes and overloaded shared cores, eight clients made 33 such statements a second, against 48 on 0.6.0. In a table without edits they made 42 against 58, so that one run each shows only that the cost is not large. Twelve of them during a store outage each took under 0.2 s.

**Test.** `SerialEditsTest.aSmallInsertWritesBackNoRowThatAnEditHasChanged`, `aTransactionWritesBackNoRowThatAnEditHasChanged` and `aSmallInsertOfNewKeysOrFromAnotherTableTakesNoTurn`.
