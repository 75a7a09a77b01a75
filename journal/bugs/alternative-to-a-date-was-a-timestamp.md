# A prepared statement changed its answer at the fifth run

**Found by** an independent tester (a model), on the change that gave strings the types that they meet. It was in no release.

**How it showed.** With pgJDBC's `setTimestamp`, `coalesce(?, day)` gave a TIMESTAMP until the driver had it described, and then a DATE.

**Cause.** The rule that a parameter keeps its time of day when it is compared with a date was applied to alternatives too.

**Fix.** An alternative to a date is a date, as in PostgreSQL.

**Test.** `PostgresUntypedValuesTest.anAlternativeToADateIsADate`.
