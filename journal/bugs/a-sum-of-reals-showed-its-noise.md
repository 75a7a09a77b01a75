# A sum of REALs showed its noise as a `numeric`

**Found by** an independent tester (a model), on [the rewrite of casts of columns](casts-of-columns-were-duckdbs.md), which no release had.

**How it showed.** `sum(real)::numeric` gave 2.60000000149012.

**Cause.** Such a sum is a DOUBLE in DuckDB.

**Fix.** The rewrite was undone.

**Test.** `PostgresCastsTest.aCastOfAColumnLeavesItsStatementAsItIs` guards against its return.
