# Python's `to_dicts` dropped columns that share a name

**Found by** an independent tester (a model), on the clients and SQL answers.

**How it showed.** `SELECT *` of a left join gave the other table's null as `meter_id`.

**Cause.** In pyarrow's `to_pylist` the last column of a name wins.

**Fix.** The first keeps the name, and later ones get a number, as in DuckDB.

**Cost.** A program that read the last one must use its new name.

**Test.** `test_client.py::test_dicts_keep_columns_that_share_a_name`.
