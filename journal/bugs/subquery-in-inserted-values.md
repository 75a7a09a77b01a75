# An INSERT's VALUES could hold no subquery

**Found by** an independent tester (a model), on the change that gave strings the types that they meet. It was in no release.

**How it showed.** `INSERT INTO r VALUES ((SELECT max(id) + 1 FROM r))` was refused on every interface.

**Cause.** The test for JSON's null put the value in `TRY`, where DuckDB takes no subquery and no volatile call.

**Fix.** Such a value is computed outside `TRY`.

**Test.** `PostgresUntypedValuesTest.anInsertsValuesMayHoldSubqueriesAndVolatileCalls`.
