# One large double made a long INSERT fail

**Found by** an independent tester (a model), on the fixes to SQL. The fix that made a plain INSERT convert as CAST does caused it, and no release had it.

**How it showed.** 5,000 rows of parameters, with one double of 1.7e15 for a BIGINT, ran out of memory for SQL. Nothing was written.

**Cause.** One such value sent the whole statement to DuckDB, which needs much memory for a long VALUES.

**Fix.** A whole double goes into a BIGINT by its exact value, which is what CAST gives.

**A second fix.** A double with many digits for a DECIMAL, and a declared `timestamptz` with an offset, still went through DuckDB. The first is now
rounded in Java as DuckDB does it, and the second is read as an instant, as its binary form is.

**Tests.** `ParameterValuesTest.aLargeWholeDoubleDoesNotFailALongInsert`, `NamesTest.aLongInsertCastsDoublesAsDuckDbDoesTheirText` and
`PostgresCastsTest.aLongInsertOfTimesWithOffsetsNeedsNoCasts`.
