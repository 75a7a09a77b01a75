# Products of bare `numeric` casts overflowed

**Found by** an independent tester (a model), on [the rewrite of casts of columns](casts-of-columns-were-duckdbs.md), which no release had.

**How it showed.** Products of bare `numeric` casts overflowed.

**Cause.** A product has the places of all its factors.

**Fix.** At first: views, and statements that multiply, kept three places. Then the rewrite was undone.

**Test.** `PostgresCastsTest.aCastOfAColumnLeavesItsStatementAsItIs` guards against its return.
