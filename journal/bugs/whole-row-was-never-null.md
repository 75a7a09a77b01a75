# The whole row of an outer join was never null

**Found by** an independent tester (a model), which compared the port with PostgreSQL 18.

**How it showed.** After `LEFT JOIN r`, `r IS NULL` found nothing and `count(r)` counted unmatched rows. A review (by a model) added that rows in BETWEEN took a null for a value.

**Cause.** To DuckDB a table's alias is a struct, which exists even if all its fields are null.

**Fix.** A test for null asks each field. Elsewhere the row is null if a column is that cannot be null in a matched row, and without such a column it is refused (`BareNames`). BETWEEN of rows is two comparisons.

**Cost.** A test for null of a row that a subquery computed is refused.

**Test.** "Whole rows" in `postgres_dialect.sql`.
