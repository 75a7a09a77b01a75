# asyncpg could not pass a `timedelta` or a `time`

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** `$1::interval`, `$1::time` and `$1::smallint` were described as text, so asyncpg wanted a string.

**Cause.** A parameter's type was read as a result's is, and only the types that a batch can hold were known.

**Fix.** Those types are named for parameters too.

**Cost.** With asyncpg such a parameter no longer takes a string, as in PostgreSQL.

**Test.** `PostgresCastsTest.aParameterIsDescribedByItsCast`. It fails without the fix.
