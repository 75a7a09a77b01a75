# A test held a resolver too early

**Found by** CI, once, in `AddedRowsStagesTest.resolvedIsWaitedForThoughNoLogHasARow`.

**How it showed.** With the resolver held, only the edits' partition should be behind. The list never became just that. The test was first weakened, and lost the scene of a table's only edit.

**Cause.** The test was wrong. It held the resolver as soon as the stage had a token. But a first leader has recovered nothing, so position 0 is a proven figure, and the stage has a token before the resolver has taken any step.
Each log then has a start record that the held resolver never passes, and after 1 s its partition is behind too. A resolver that is held from before CREATE TABLE shows this: a token, and both empty partitions behind. The failed run's own state was not kept.

**Fix.** The test waits until `resolved` has reached the epoch of every log. It demands the exact list again, for a table's only edit and for its second. A log may be in that list only if its epoch has risen since.

**Cost.** None.
