# One large double made a long INSERT fail

**Found by** an independent tester (a model), on the fixes to SQL. The fix that made a plain INSERT convert as CAST does caused it, and no release had it.

**How it showed.** 5,000 rows of parameters, with one double of 1.7e15 for a BIGINT, ran out of memory for SQL. Nothing was written.

**Cause.** One such value sent the whole statement to DuckDB, which needs much memory for a long VALUES.

**Fix.** A whole double goes into a BIGINT by its exact value, which is what CAST gives.

**What is left.** A double with over 14 digits at its DECIMAL column's scale, or a declared `timestamptz` with an offset, still goes through DuckDB. Thousands of such rows in one statement can be refused.

**Test.** `ParameterValuesTest.aLargeWholeDoubleDoesNotFailALongInsert`.
