# Any plain view counted as the edited table

**Found by** an independent tester (a model), on edits. It came with [the one judge](../one-judge-of-edits.md), and was never released.

**How it showed.** A transaction's `UPDATE t ... WHERE id IN (SELECT id FROM v)` got `40001` after an edit of another row of `t`, though `v` read only another table.

**Cause.** A statement that reads its own table twice cannot be judged by its condition, and every plain view was taken for such a read.

**Fix.** A view counts only if its sources lead to the table, at any depth. So a transaction's later UPDATE may now name other views too.

**Cost.** A condition that names a view is tried again only while no name in the cluster has changed its meaning. Otherwise it is a conflict, as it was.

**Test.** `SerialEditsTest.aPlainViewCountsAsTheTablesThatItReads`, which failed before. No test replaces the view before COMMIT.
