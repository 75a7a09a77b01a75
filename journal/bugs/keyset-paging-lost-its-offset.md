# JDBC's keyset paging skipped or repeated rows outside UTC

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** `WHERE (ts, id) > (?, ?)` on a TIMESTAMPTZ read 20 of 100 rows from Berlin, and never ended from New York. A parameter in a CTE, a subquery, `greatest` or arithmetic lost its offset too.

**Cause.** pgJDBC sends a time untyped, with its offset. Where DuckDB inferred no type, the planner took the text for a time without a zone.

**Fix.** Such a parameter is [marked](word-after-a-time-on-postgres.md). It is an instant, unless the bound plan shows that it meets a TIMESTAMP, beside which PostgreSQL ignores the offset.

**What was guessed wrong.** The first fix looked for that TIMESTAMP only among a function's or a comparison's operands, and not in a join's condition or in the fields of rows, so paging on a TIMESTAMP went wrong in its turn. It also trusted an inferred `timestamptz`, which `nullif` still lost. Comparing answers with PostgreSQL showed the last two.

**Cost.** One more binding for each such statement, which is cached.

**Test.** `PostgresCastsTest.aParametersWordOrZoneMeansWhatItDoesInPostgresWhereverItStands`.
