# The whole row of an outer join needed a qualified key

**Found by** an independent tester (a model), which compared that day's fixes with the last release and PostgreSQL 18.

**How it showed.** `count(u)` after `LEFT JOIN u ON tid = t.id` was refused.

**Cause.** Only a name with its table counted as proof that a row had matched.

**Fix.** A bare name counts too.

**Cost.** None.

**Test.** The line with `ON other = d.id` in `postgres_dialect.sql`.
