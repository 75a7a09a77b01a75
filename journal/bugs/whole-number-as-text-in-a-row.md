# An untyped whole number is compared as text in a row

**Found by** an independent tester (a model), on the fixes to SQL and the clients.

**How it showed.** On the PostgreSQL port, `(id, s) = ($1, $2)` with `09` does not find 9. Cast the parameter.

**Cause.** In a row DuckDB makes text of the column. The planner follows texts that spell fractions or times, but not whole numbers.

**Fix.** Every untyped value gets the type that it meets, by [one mechanism](untyped-values-were-typed-form-by-form.md).

**Test.** `PostgresUntypedValuesTest.eachFormGivesPostgresAnswer`.
