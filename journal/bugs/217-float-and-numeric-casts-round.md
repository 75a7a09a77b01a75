# SQLAlchemy on asyncpg stored doubles as 32-bit floats

**Found by.** An independent tester (a model), on the clients and connectors.

**How it showed.** It writes `$1::FLOAT` for a `Double`, and 123456789.125 was stored as 123456792.0. `$1::NUMERIC` made 0.000 of 0.00012,
and `Column(Float)` created a REAL.

**Cause.** The PostgreSQL port left those type names to DuckDB, where FLOAT has 32 bits and NUMERIC three places.

**Fix.** On that port a bare `float` is a DOUBLE, in casts and in column definitions. A parameter that is cast to a bare `numeric` is taken
as a decimal with its own scale. `FLOAT(p)` is now a column type everywhere.

**Failed attempts and wrong guesses.** Dropping the cast was considered, but asyncpg takes the parameter's type from it.
The first fix kept the cast to `numeric` only while a statement was described. An unnamed column then had another name when it ran, and
asyncpg took that for a changed result. Both now get the same text (`aNumericParameterIsDescribedAsItRuns`).

**Cost.** A REAL column that an earlier release made from `FLOAT` is no longer equal to `$1::FLOAT` for a value such as 0.1, just as in
PostgreSQL. Widen it. SQLAlchemy on asyncpg itself was not run, for want of greenlet.

**Test.** `PostgresValuesTest.floatAndNumericMeanWhatTheyDoInPostgres`. It fails without the fix.
