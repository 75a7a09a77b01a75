# asyncpg's `executemany` wrote its first rows twice when a column was widened

**Found by** an independent tester (a model), on the clients and SQL answers.

**How it showed.** A REAL became a DOUBLE while 1,500 rows were inserted. The call succeeded, and the table had 1,658.

**Cause.** The next Bind failed with the routine `RevalidateCachedQuery`. asyncpg then prepares again and repeats the whole batch, which PostgreSQL would have undone.

**Fix.** Once a statement of the request has taken effect, the errors that drivers and frameworks repeat by themselves become `40003`: that one, `26000` and `40001`. The detail says that statements took effect.

**Cost.** Such a batch fails. Going on would store values that the driver has rounded to the old type.

**Test.** `test_postgres.py::test_asyncpg_is_not_told_to_repeat_a_batch_that_has_written`.
