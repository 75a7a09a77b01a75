# `TABLESAMPLE SYSTEM (100)` had no rows

**Found by** an independent tester (a model), which compared the port with PostgreSQL 18.

**How it showed.** PostgreSQL gives all rows. On the other ports, `SYSTEM (100 ROWS)` gave none either.

**Cause.** DuckDB's parser takes a bare size for rows. It gives that many of `range`, so it presumably goes by an estimate of its input's size, which our inputs lack.

**Fix.** The port writes PERCENT after the size, before the parser can round it. A system sample of so many rows is drawn by reservoir. `REPEATABLE` is refused on the port, since rows arrive in any order.

**Cost.** None.

**Test.** `postgres_dialect.sql`, and `PostgresDialectTest.aSystemSampleOfSoManyRowsHasThem`.
