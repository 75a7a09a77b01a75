# A repeated Python write skipped rows that retention or an ALTER had taken

**Found by** an independent tester (a model), on the clients.

**How it showed.** A backfill was killed after 24,000 of 48,000 rows. Retention removed those and was reset. The second run was acknowledged, with 24,000 rows in the table. With a column dropped and added in between, half of the rows had null there.

**Cause.** The client [counted its earlier rows](python-skipped-rows-that-were-deleted.md) only after a DELETE or ERASE, and a count says nothing of values.

| Option | Verdict |
|---|---|
| Always count, or after any change to the definition | It needs no list of losses. But it refuses keys without the read right after each day's floor, and any backfill that has some expired rows. And it misses columns |
| Write just the missing rows | Reorders them, and a second kill would double some |
| **The node says what a table may have lost (`RowLosses`)** | Chosen |

Retention counts only while the table would keep a row that a floor has removed. A name counts as replaced if it has meant another field, by whatever steps, or was a REAL and is a DOUBLE.

**Cost.** Two more fields in a table's description, and at times one more number in a bookmark, which earlier clients pass over. A write whose column was replaced is refused until its earlier rows are deleted, since it would double them. A new way to lose rows must be added to `RowLosses`.

**Tests.** `test_rows_that_an_earlier_retention_took_are_written_again` and the three after it, in `test_split_writes.py`.
