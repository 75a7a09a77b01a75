# A query that filled the spill space alone was told to retry

**Found by** an independent tester (a model), on the [fix for the opposite mistake](query-was-blamed-for-the-spill-of-others.md).

**How it showed.** Beside a long sum, a split query got `OVERLOADED`, where it used to be halved and answered.

**Cause.** Any busy statement counted as a holder of spill space, and a part was halved only on `TOO_LARGE`.

**Fix.** A part is halved on either refusal. A statement is excused only if the spill folder still has bytes once its own are gone, or if another is refused within 200 ms of it. A first try asked whether the folder is empty, but DuckDB keeps an empty file there.

**Cost.** Such a refusal can take 200 ms longer. A holder that ends just between the failure and the look is missed.

**Test.** `EngineLimitsTest.aSortIsNotExcusedByAStatementThatHoldsNoSpillSpace`.
