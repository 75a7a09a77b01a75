# `INSERT ... SELECT` got `CUT_EXPIRED` without naming a cut

**Found by** an independent tester (a model), on reads.

**How it showed.** When retention set a floor while the statement read its source, it got 410 and no hint, where a SELECT gets `UNAVAILABLE`.

**Cause.** An error that had an outcome went round the place that changes that code, so that the outcome would not be lost.

**Fix.** The code is changed and the outcome kept. It cost nothing.

**Test.** `RunningQueryTest.anInsertThatRetentionOvertakesKeepsItsOutcome`, which covers the changed error but not the coordinator's call of it.
