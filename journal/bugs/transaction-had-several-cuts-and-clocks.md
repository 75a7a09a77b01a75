# A PostgreSQL transaction had several cuts and several clocks

**Found by** an independent tester (a model), on clients and connectors, which compared each scene with PostgreSQL 18. None needs a fault.

| How it showed | Cause | Fix |
|---|---|---|
| `BEGIN; CREATE TABLE archive AS SELECT * FROM inbox; DELETE FROM inbox; COMMIT` left 100 of 200 durable rows in neither table | CREATE TABLE AS counted as a definition, and read at the newest cut. The DELETE then chose the block's | It reads as any statement of the block does. The new table joins the block's cut as it was made, so it can still be read and filled |
| A SELECT read 6,117 rows by a condition on `now()`, and the DELETE after it took 6,265 | Each statement read the clock | The first statement's time holds until the transaction ends, also in views, on the short path and in a pipeline |
| Under `tidewater.at = 'durable'`, a block saw a payment without its earlier bill | It took each table's watermark when it first named that table | Its first read takes them all, by the code that chooses a block's fresh cuts |
| So did a pipeline under `default_transaction_isolation = 'repeatable read'` | A pipeline had no cut | With that setting, its first read opens a block that ends at the Sync |
| `COPY t TO 's3://...'` lacked the connection's last 100,000 accepted rows, and an import ranked before such rows | The tables to wait for were looked for after the first FROM | A COPY, and an INSERT with a query, wait for all that they name |

**A wrong guess.** The port shows `repeatable read` as its default level, so going by that would have made every read of the extended protocol choose a cut of all tables, and lose the short path. Only a level that the client has set counts.
Other pipelines read as they do under PostgreSQL's own default.

**Cost.** Not timed. A block's first read at `durable` asks for every readable table's watermark, and waits up to 2 s for those that it does not name. A table that is made later gets `40001` there, as in any block.

**Test.** `test_postgres_transactions.py`, of which seven forms failed before. `NamedTablesTest` has the tables to wait for. It tests a new function, so it was not seen to fail.
