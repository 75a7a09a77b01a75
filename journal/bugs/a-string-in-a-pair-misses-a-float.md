# A string in a pair before IN misses a float (open)

**Found by** an independent tester (a model), on the mends of the SQL rewrites. 0.6.0 has it too.

**How it showed.** On the PostgreSQL port, `('0.3', id) IN ((r, 1), (f, 2))`, with a `real` and a `float8`, missed a row that PostgreSQL finds. With a cast on the string, the row is found.

**Likely cause.** The string takes one type for all pairs, where PostgreSQL gives it each pair's type in turn. That was mended for a single value, but not within a row. It was not traced, and no fix was attempted.

**Test.** `test_expected_failure_of_a_string_in_a_pair_beside_two_floats` in `test_random_rewrites.py`.
