# A sort of many wide rows was too large

**Found by** a developer (a model), as what was left of [an earlier fix](first-rows-of-a-wide-table-were-too-large.md).

**How it showed.** `ORDER BY` got `TOO_LARGE` for 30,000 rows of 1,000 columns on a node of 1.5 GiB, even with a `LIMIT`.

**Cause.** DuckDB's merge pins 122,880 rows at a time, and 2,048 more of each run, however wide they are.

**Fix.** A statement that never fits gets a second plan. `OwnSorts` has each block with an `ORDER BY` give its rows with DuckDB's own sort key, and `DiskSort` merges them on the node's disk.

| Failed attempt | Why |
|---|---|
| `PRAGMA verify_parallelism`, which merges 2,048 rows at a time | In 64 MiB it sorted 160 MB, but not 400 MB, since each run stays pinned |
| That with `debug_force_external` or `operator_memory_limit` | More runs pin more |
| Taking the key for a BLOB | A key of up to 8 bytes is a BIGINT. Running `DifferentialSqlTest` on second plans found that |

**Cost.** Such a statement fails once first, and then all its rows go to the coordinator. The sort takes about 8 MiB of heap outside the node's pools. A sorted statement that never fits for another reason runs once more before its error.

**What is left.** DuckDB still sorts for windows, `DISTINCT ON` and correlated subqueries, by a collation or an interval, and where `DISTINCT`, `GROUP BY ALL` or a set operation is ordered by an expression.

**Test.** `SecondPlansTest.manyWideRowsAreSorted`.
