# A key of grouping sets was computed anew from rolled-up columns

**Found by** an independent tester (a model), on both dialects. The seeded comparison with PostgreSQL found the later causes.

**How it showed.** With `CASE WHEN meter IN (SELECT ...)` in both the select list and `ROLLUP`, subtotals had another group's label. A plain GROUP BY of it was refused. 16 of 920 random statements that computed further from a key also differed. Those 16 were not kept, so new ones were drawn.

**Cause.** DuckDB finds a key in later clauses by its spelling, and computes whatever it does not find from the other keys. The spelling differed in five ways:

- Each mention of a table got a name of its own.
- A key such as `(a, b) = (1, 2)` became an AND, which DuckDB merged with an AND around it.
- A key's inner conditions were translated differently in HAVING.
- The guard for an IN's key changed a key that stood beside another condition.
- DuckDB's parser makes one list of `a AND (b AND c)`. PostgreSQL does so only from the left.

**Fix.** Equal subqueries after a GROUP BY share their tables' names. One in WHERE does not, since its scan may be narrowed. A key is translated alike everywhere, is left alone by the guard [once it has been computed](regressions-of-the-rewrites.md), and stands in a cast within an AND or OR of its own kind. Casting it in GROUP BY too was tried first, and broke the search for the types of untyped values.
The fifth is refused under grouping sets on the PostgreSQL port, since the parentheses are gone by then.

Two refusals nearby are mended: JSON keys that differ only in case, and `GROUPING` of a key's second alias.

**Cost.** That one refusal.

**Tests.** `test_random_rewrites.py`, `postgres_clauses.sql` and `duckdb-faults.txt`.
