# One cast that was spelled in two ways had two meanings

**Found by** an independent tester (a model), on [the rewrite of casts of columns](casts-of-columns-were-duckdbs.md), which no release had.

**How it showed.** `SELECT e.t::timestamp ... ORDER BY t::timestamp` was not sorted, and such a GROUP BY was refused.

**Cause.** DuckDB binds equal keys once, so only one of the two casts got a type.

**Fix.** At first: casts with the same words shared a type. Then the rewrite was undone.

**Test.** `PostgresCastsTest.aCastOfAColumnLeavesItsStatementAsItIs` guards against its return.
