# One float in a list made floats of all its numbers

**Found by** an independent tester (a model), on the clients.

**How it showed.** On the PostgreSQL port, a DELETE took more rows than PostgreSQL's with `numeric_col IN (real_col, 0.1)`, `numeric_col = ANY($1::real[])`, `real_col = ANY($1::numeric[])` and `bigint_col BETWEEN a_float AND 9007199254740992`.
`UPDATE ... SET price = price * $1` with a NULL was refused too.

**Cause.** DuckDB brings all operands of IN and BETWEEN to one type. PostgreSQL compares each bound, and each item that names a column, by itself, and compares a `real` with an exact number as `float8`.
The port also writes an array parameter as an IN list, whose numbers PostgreSQL rounds to a `real` that they meet. The UPDATE's guard asked for the type of a NULL that has none.

**Fix.** Where an exact number meets a float, the translator follows PostgreSQL's steps. An unrolled array that a `real` could round has [a mark](list-was-taken-for-an-array.md), which the translator recognizes. A function as the mark would have broken DuckDB's dialect on that port.
A materialized view from before feature level 8 keeps its meaning.

**Cost.** None that was measured.

**Tests.** `test_exact_numbers_meet_floats_one_by_one` and `test_a_decimal_can_be_set_to_its_product_with_null`, in `test_random_rewrites.py`.
