# The first row of a small, wide table was too large

**Found by** a developer (a model), on real nodes.

**How it showed.** On nodes of 1.5 GiB, `SELECT * FROM t ORDER BY ts DESC LIMIT 1` got `TOO_LARGE` for 1,000 rows of 1,000 columns. Without the `LIMIT` it passed.

**Cause.** For an order with a constant limit, DuckDB makes room for over 10,000 rows in every column, however few there are, and cannot spill that.

**Fix.** A statement with a limit that DuckDB has refused memory gets one last try, in which its limits are not constant (`SqlText`). DuckDB then sorts. Its optimizer can be set only for the whole database,
and choosing by width beforehand would have made a full sort of queries that fit today.

**Cost.** A statement with a limit that never fits is refused twice before its client hears of it.

DuckDB's sort has [a bound too](a-sort-of-many-wide-rows-was-too-large.md).

**Test.** `EngineProcessTest.theFirstOfFewWideRowsAreFound` fails without the fix.
