# One judge of edits

Statements, large INSERTs and transactions each decided for themselves whether "the table has changed", and each missed some cases. Now an attempt carries what it has read, and `EditJudge` decides.
[The manual](../docs/internals/edits.md#the-judge) has its rules.

**The rule.** An edit may commit if it would have read the same just after the table's last edit. The order of commits is then a serial order. A streamed row comes before the first edit whose basis has it, and after all earlier ones.

| Choice | Why it lost |
|---|---|
| Any edit since the read is a conflict | Two transactions on different rows could never overlap |
| Compare only the rows that edits added or removed | A row is streamed into a transaction's condition, another edit reads it and the transaction's old rows, and no order is left. So streamed rows up to the last edit's basis count too |
| Run every statement again at COMMIT | A driver's batch has thousands, and would hold the turn for all of them |
| Filters alone | A join or a function gives no filter, so any edit would be a conflict. They now only pick the conditions to try |
| Run each of those again | A batch by a decimal key has no filters, and [held the turn for a minute](bugs/commit-ran-a-whole-batch-again.md). They are now tried together, on the added rows |

**What it does not order.** Edits of different tables, a transaction's SELECTs and its statements without rows, and an INSERT of up to 32 MiB without a producer, which is a batch and has [a narrower rule](bugs/small-insert-wrote-back-a-row.md).
With a version column, a row that is streamed at the same version between a DELETE's last look and its commit can be read for a moment, and is then hidden, as if it had come just after the DELETE. Streams never wait, so that moment cannot be closed.

**The test.** `SerialEditsTest` stops a statement, a transaction or an ERASE after its read, runs one or two other changes, and compares rows and counts with a model in each possible order.
On the code of 0.6.0, 10 of 48 rounds were wrong without a key and 6 of 48 with one. With a version column it stopped at a COMMIT that gave another error in place of `40001`.
