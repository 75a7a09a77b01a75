# A pair in a subquery took two NULLs for equal

**Found by** an independent tester (a model), on both dialects. A guard of 0.6.0 caused it.

**How it showed.** On the PostgreSQL port, `day >= ... AND (customer, contract) IN (SELECT ...)` gave rows whose pair had a NULL, and a DELETE took them.

**Cause.** The guard that keeps an IN's key from failing on decided rows put the whole pair into a CASE. DuckDB compares a row field by field only where it is written out. Any other is one struct, in which NULL equals NULL.

**Fix.** Each field that may fail gets the CASE by itself. The same guard now reaches an IN within a longer operand. It also reached into the branches of a CASE, which [changed values and was taken out](regressions-of-the-rewrites.md).

A correlated subquery is still computed for rows that its guard rules out, and can fail there. Hiding the outer columns from it would slow every `a = 1 AND EXISTS (...)`, so that was not built.

**Cost.** None.

**Tests.** `test_random_rewrites.py` draws row values, guards, subqueries, grouping sets, windows, floats, JSON and NULLs. It compares queries, DELETEs, ERASEs and views with PostgreSQL and a plain DuckDB.
On 0.6.0, 31 of its first 300 queries differed from PostgreSQL, and 24 from DuckDB. `postgres_clauses.sql` has the plain forms.
