# A broadcast join sorted by the other table's column

**Found by.** An independent tester (a model), on SQL's answers.

**How it showed.** `SELECT r.day AS read_on, f.day ... GROUP BY ALL ORDER BY day LIMIT 3` was sorted by `r.day` once one table was large.

**Cause.** ORDER BY was matched only with explicit aliases, and then the first table that had the name won.

**Fix.** A name is resolved only if it has one candidate, and the names that items take from their columns count. A name that is in doubt as
a column, or that is a table's, no longer falls through to an alias. Two of the tester's leads went the same way: an alias in QUALIFY, and a
column of HAVING under GROUP BY ALL, now keep the block on the coordinator.

**Cost.** Such statements are not pushed down.

**Test.** `NamesTest.aNameThatOthersHaveToo`. It fails without the fix.
