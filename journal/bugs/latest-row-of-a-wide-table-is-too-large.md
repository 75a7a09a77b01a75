# The latest row of a busy key was `TOO_LARGE` in a wide table

**Found by** a developer (a model), on real nodes, while repeating [another lookup](lookup-with-a-limit-reads-all-its-rows.md).

**How it showed.** With 3 million rows of one key in the log of a table of 1,000 columns, `SELECT * ... WHERE k = 1 ORDER BY ts DESC LIMIT 1` got `TOO_LARGE` every time on nodes of 1.5 GiB. It passed once the rows were in files.

**Cause.** A task reads the log in steps of about a hundred such rows, oldest first, so every step had a new winner. The coordinator gave those thousands of rows to DuckDB, which had too little memory to sort 1,000 columns.

**Fix.** Once it has kept 256 KiB more than is wanted, a task first finds the best values among the rows that it has pinned, and keeps no worse ones.

**What failed.** The first version began after 1,024 rows. Those were still too many for the coordinator to sort without DuckDB.

**Cost, and what is left.** Such a task reads its key and sort columns twice. DuckDB still refuses to sort rows of that width on such a node, if there are over 2 MiB of them.

**Test.** `RowFilterTest.theLatestRowsOfAWideTableComeWithFewThatHaveLost` gets 5,220 rows without the fix.
