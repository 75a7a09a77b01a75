# A JSON field failed in joins and windows

**Found by** an independent tester (a model), which compared that day's fixes with the last release and PostgreSQL 18.

**How it showed.** `j::json ->> 'k'` got a Binder Error in a window's keys, and in a WHERE beside a join or a subquery. A stored view failed once a document repeated any key, even one that it did not read.

**Cause.** The translation refused some values with `error()`, which DuckDB counts as volatile and so allows neither there nor within the TRY of `LateConversions`. The check for repeated keys looked at all keys.

**Fix.** Every rule fails through `pg_error`, which is deterministic. A condition with a user's own `error()` runs only last. Only the key that is read must be unique.

At first `pg_error` was missing from `functions.txt`, so no materialized view could use these rules.

**Cost.** `ViewFormatTest` no longer freezes the translation of `->>`, since its module lacks the port's functions. A stored view still fails if the key that it reads is repeated.

**Test.** "Rules that may fail for a value" in `postgres_dialect.sql`, and `test_a_condition_that_converts_and_calls_error_beside_a_join`.
