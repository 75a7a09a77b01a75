# A bare `numeric` cast rounded the value beside it

**Found by** an independent tester (a model), on [the rewrite of casts of columns](casts-of-columns-were-duckdbs.md), which no release had.

**How it showed.** `coalesce(price::numeric, rate)` stored 0.1235 for a rate of 0.12345678.

**Cause.** DECIMAL(38, s) leaves no room for its neighbour's places.

**Fix.** The rewrite was undone.

**Test.** `PostgresCastsTest.aCastOfAColumnLeavesItsStatementAsItIs` guards against its return.
