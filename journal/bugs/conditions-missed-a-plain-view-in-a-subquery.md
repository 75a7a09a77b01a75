# A plain view in a subquery read all history

**Found by** an independent tester (a model), on the fixes to SQL. The fix for a plain view's names caused it, and no release had it.

**How it showed.** With the store down, `SELECT (SELECT sum(wh) FROM usage WHERE ts > ...)` got `UNAVAILABLE` for a file of 2020.

**Cause.** Such a view had become a CTE of the outermost block, and conditions moved only into a CTE of their own block. That was recorded as a cost in speed.

**Fix.** A CTE of the outermost block with one reader takes a copy of that reader's simple conditions. It stays where it is, so it still sees no other columns.

**Wrong guesses.** The test's first draft also had a view that is `SELECT *` of another view. Conditions pass a star only over a table, here as in any subquery, so that input was taken out.

**Cost.** None known.

**Test.** `NamesTest.aConditionReachesAPlainViewInASubquery`.
