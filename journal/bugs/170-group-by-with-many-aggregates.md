# One GROUP BY with many aggregates ended nodes

**Found by** an independent tester (a model), on reads.

**How it showed.** A hundred aggregates over 600,000 meters ended one or two nodes with `OutOfMemoryError`.

**Cause.** A task's rollup was passed on at 131,072 groups, however many measures each had.

**Fix.** It is also passed on when groups times keys and measures reach a fixed number of bytes, and rows are added in parts small enough not to overshoot that. DuckDB merges the partial rows, and spills.

**Cost.** A rollup with very many groups sends more partial rows. It was not measured.

**Test.** `RowFilterTest.aRollupOfManyMeasuresHoldsFewGroups`.
