# `NOT IN $1` gave no rows if the array had a NULL

**Found by.** An independent tester (a model), on SQL's answers, as a lead.

**How it showed.** `k NOT IN $1` with `[null, 7]` matched nothing, where DuckDB's list literal matches all but 7.

**Cause.** An array after IN was unrolled into SQL's `IN (...)`, in which a NULL makes the test unknown.

**Fix.** An array with a NULL stays a list there. `= ANY` and `<> ALL` keep the meaning that they have in PostgreSQL.

**Cost.** Such a list is not used to skip rows.

**Test.** `ParameterValuesTest.anArrayAfterInActsAsAList`. It fails without the fix.
