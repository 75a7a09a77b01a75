# A parameter's first use cut down its other uses

**Found by** an independent tester (a model), on the change that gave strings the types that they meet. It was in no release.

**How it showed.** `INSERT INTO r (day, ts) VALUES ($1, $1)` stored midnight on the PostgreSQL port, as did `date($1), $1`.

**Cause.** The first use decided the type of all. In PostgreSQL neither an INSERT's column nor a function does so in that way.

**Fix.** The first use decides only if every use is a comparison, an alternative or a written cast. Else each is converted by itself.

**Test.** `PostgresUntypedValuesTest.eachColumnThatAParameterIsStoredInGetsAllOfIt`.
