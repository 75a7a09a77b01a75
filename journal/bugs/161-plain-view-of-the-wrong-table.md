# A plain view was dropped with the wrong table

**Found by.** An independent tester (a model), on SQL's answers.

**How it showed.** A view of `readings` with a subquery on `tariffs` went when `tariffs` was dropped.

**Cause.** A view belongs to its first reference, and subqueries were numbered before the block's own FROM.

**Fix.** References are numbered from WITH, then FROM from the left, then the subqueries of expressions.

**Cost.** A view of an earlier release keeps its table until it is made again.

**Test.** `NamesTest.aPlainViewBelongsToTheFirstTableOfItsFrom`. It fails without the fix.
