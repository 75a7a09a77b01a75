# A second plan drew a sample twice

**Found by** an independent tester (a model), on recent changes to SQL. No release had it.

**How it showed.** A CTE drew 5,000 of 80,000 rows with `ORDER BY random() LIMIT`. The rows in it and the sorted rows not in it came to only 75,288 different ones, if that sort did not fit in memory.

**Cause.** Each sort that `OwnSorts` takes is a statement of its own, which computes again the CTEs that it can name. The check for volatile CTEs ran after the CTE's own sort had been replaced by an input, and so saw no `random()`.
It also overlooked samples, and a `LIMIT` among equal rows.

**Fix.** A sort stays with DuckDB if such a CTE has a limit, a sample, a volatile function or a sort that was taken, and both the sort and another part of the statement read it. At first any such CTE in scope was enough, which refused sorts that were its only reader, or did not read it.

**Cost.** That query gets `TOO_LARGE`, as it did before there were second plans. To answer it, the CTE's rows would have to be kept across statements.

**Test.** `expectedFailureOfAWideSortThatSharesASample` in `SecondPlansTest`.
