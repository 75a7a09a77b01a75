# Writes were lost or doubled after a swap of names

**Found by** an independent tester (a model), on the clients. `guarantees.md` had called both failures rules.

**How it showed.** A producer filled `reads_new`, followed its rename to `reads`, and after the next swap wrote durable rows to `reads_old`.
After a copy and a swap, a retry over HTTP or by `tidewater sql` took effect again. A later sequence got `SEQUENCE_GAP`, whose advice doubled the batch.
The sink would have written its whole topic into the copy, and `load` all its files (only read).

**Cause.** Nothing recorded that a name had belonged to another table.

**Fix.** Definitions keep their former names, and each writer is refused where it could repeat what a former holder has. See [the design](../writes-after-a-swap.md#former-names).
The first rule for `load` [broke nightly rebuilds](load-took-a-rebuilt-table-for-a-copy.md), and was replaced.

**Cost.** A new component of the definition, at feature level 8. A producer's first request without an ID asks each former holder's leader, and fails if one does not answer.
A job that renames its table away and then repeats the same bare request must pass `table_id`. After a swap, the sink waits for an operator.

**Test.** `StaleWritesTest`, `SinkTaskTest.aCopyThatHasTakenTheTablesNameGetsNoRecordUntilAnOffsetIsChosen`, `RepeatedLoadTest.aCopyThatHasTakenTheTablesNameGetsNoFileOrStatementTwice` and `test_copy.py`.
