# COMMIT ran a whole batch again

**Found by** an independent tester (a model), on edits. It came with [the one judge](../one-judge-of-edits.md), and was never released.

**How it showed.** A driver sent 2,000 UPDATEs by a NUMERIC key, and another row was edited before COMMIT. That took 53 s in the table's turn, and other edits timed out. No row was wrong.

**Cause.** A decimal parameter or a function gives a scan no filter. So any change touched every statement, and each was run again by itself.

**Fix.** Only an added row can come into a condition. The judge notes the range of added positions in each partition, and one query tries up to 256 conditions on those (`JointConditions`).
If it finds a row or fails, the conditions are halved. Only a single statement's own run gives a conflict, as before. If no row was added, no query runs.

**Cost.** The tester's COMMIT of 800 statements took 1.0 s, in one run on four busy cores. The judge reads all changes since the read, where it could stop early. Statements share a query only if they have the same FROM, without parameters. So a batch of `UPDATE ... FROM (VALUES ($1, $2))` is still run one by one where filters cannot clear it.

**Test.** `SerialEditsTest.aCommitJudgesABatchsConditionsTogether` bounds the queries, and has an edit bring a row into one condition of 40. It failed before.
