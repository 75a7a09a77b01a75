# A string in a pair missed a float

**Found by** an independent tester (a model), on the mends of SQL. 0.6.0 has it too.

**How it showed.** On the PostgreSQL port, `('0.3', id) IN ((real_col, 1), (float8_col, 2))` missed a row.

**Cause.** The string became a value of the first type that it met. PostgreSQL compares each pair by itself.

**Fix.** A compared field that meets several types, with a float among them, stays a string. The translator gives it each other field's type in turn, as it does outside a row.

**What stays.** A list of over 100 pairs, or 500 outside a WHERE, is left to DuckDB's own IN, which has one type for each field. The string takes the widest, so it can still miss a `real` in a field that has `float8` values too.

**Cost.** None that was measured.

**Test.** `test_a_string_in_a_pair_takes_the_type_of_each_float` in `test_random_rewrites.py`. Its first form was an expected failure.
