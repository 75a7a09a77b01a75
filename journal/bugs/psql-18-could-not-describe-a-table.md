# psql 18 could not describe a table

**Found by.** An independent tester (a model), on SQL.

**How it showed.** `\d` of a table or materialized view failed.

**Cause.** psql 18 always asks for foreign keys, with `pg_partition_ancestors`, which the catalog lacked.

**Fix.** The function is there, and has no rows.

**What failed or was guessed wrong.** The tests ran only an older psql.

**Cost.** None.

**Test.** `test_the_catalog_answers_psql_18_on_foreign_keys`.
