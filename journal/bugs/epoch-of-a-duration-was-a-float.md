# `extract(epoch ...)` of a duration was a float

**Found by** an independent tester (a model), which compared the port with PostgreSQL 18.

**How it showed.** 2.5 seconds cast to `int` gave 2, its text lacked its zeros, and a DELETE missed its row.

**Cause.** The rule called DuckDB's DOUBLE a `numeric` without making it one. Dates, times and `julian` had the same.

**Fix.** They are computed from whole microseconds. `julian` of a timestamp is refused, in favour of `date_part`.

**Cost.** A stored view's column of such seconds is now a DECIMAL.

**Test.** "Durations and zones" in `postgres_dialect.sql`.
