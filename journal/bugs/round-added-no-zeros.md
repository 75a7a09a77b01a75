# `round` to more places added no zeros

**Found by** an independent tester (a model), on the PostgreSQL port. 5a5a387d has it.

**How it showed.** `round(i * 0.5, 2)::text` was `3.5`, not `3.50`. `trunc` did the same.

**Cause.** DuckDB never raises a scale when it rounds. Our comparison of functions reads numerics as numbers, which hides zeros.

**Fix.** With written places, the result is cast to that scale. With computed ones, its text comes from `pg_numeric`. A null parameter for the places gives null.

**Cost.** A view's column that is rounded so has the larger scale. A sum of `round(x, $1)` goes through `pg_numeric`.

**Test.** `postgres_clauses.sql` and `postgres_parameters.sql`.
