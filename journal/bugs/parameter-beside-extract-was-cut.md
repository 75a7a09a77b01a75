# asyncpg cut a parameter beside `extract`

**Found by** an independent tester (a model), on the clients and the PostgreSQL protocol.

**How it showed.** `extract(hour FROM ts) >= $1` with 10.5 matched 10 o'clock, and a DELETE took those rows. So did `date_part`, `sign`, `round` of integers and `coalesce` with them.

**Cause.** These are a `numeric` or a float in PostgreSQL and an integer in DuckDB, which gave the parameter its type.

**Fix.** Such a value is cast to its own type wherever it meets one without a type (`Conversions.besideUntyped`). Casting it always would break stored views such as `make_date(extract(year ...), 1, 1)`. Parameters of `CASE`, `greatest`, `nullif` and `round` are now described too.

**Cost.** A comparison of such a view's column with an untyped parameter skips no pieces.

**Test.** `test_no_parameter_beside_a_fraction_is_described_as_whole`.
