# A lookup with `LIMIT 1` worked through all of its key's rows

**Found by** an independent tester (a model), as a lead. A developer (a model) repeated it on real nodes.

**How it showed.** In a table of 1,000 columns, one key had 3 million rows. `SELECT * ... WHERE k = 1 LIMIT 1` timed out after 20 s every time, from the log and from files. Without the `WHERE` it took under 2 s.

**Cause.** A lookup picks its rows in Java, and runs the fragment on each 4 MiB of them, with nulls at their full width. Each run kept its first row, but the task did not know of the limit, and its rows are held back until it ends.

**Fix.** The fragment carries how many rows are enough, and a task that has given them picks no more.

**Cost, and what is left.** None was seen. A limit of 100,000 rows or more, or one that is computed, is still not passed on.

**Test.** `HeavyRequestsTest.aLookupEndsOnceItHasEnoughRowsForItsLimit` counts 11 runs of DuckDB without the fix, and one with it.
