# A parameter's offset counted beside a DATE in a row, and in BETWEEN

**Found by** an independent tester (a model), on the fixes to SQL and the clients.

**How it showed.** Through pgJDBC, paging by `(day, id) > (?, ?)` repeated its first page from Berlin and skipped rows from New York. `ts BETWEEN ? AND now()` gave 9 or 15 rows for 14.

**Cause.** The [fix for paging on a TIMESTAMPTZ](keyset-paging-lost-its-offset.md) dropped the offset beside a TIMESTAMP, and forgot DATE. In BETWEEN, DuckDB gives all three operands one type, so the other bound made the parameter an instant.

**Fix.** A DATE counts as a TIMESTAMP does. In BETWEEN, the first value that the parameter is compared with decides, as in PostgreSQL.

**Cost.** No further binding.

**Test.** `PostgresCastsTest.aParametersWordOrZoneMeansWhatItDoesInPostgresWhereverItStands`.
