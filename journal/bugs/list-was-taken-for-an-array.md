# A list of one repeated parameter was taken for an array

**Found by** an independent tester (a model), on the fixes to SQL. No release had it.

**How it showed.** On the PostgreSQL port, `real_col IN ($1, $1, $1, $1)` missed its rows.

**Cause.** The port writes an array as a list, and marks it, since PostgreSQL rounds only a list's numbers to a `real`. The mark was a repeated first element, which a user can write too.

**Fix.** The mark is now a last item with a reserved string, which begins with a control character, as the marks of untyped values do. The translator removes it. To a node that does not know it, it only repeats the first element. DuckDB's dialect gets no mark.
Writing `= ANY(ARRAY[...])` would need no mark, but the translator makes a subquery of that, and a list of keys would no longer be looked up.

**Cost.** None that was measured.

**Test.** `test_a_repeated_parameter_is_no_array` in `test_random_rewrites.py`. Its form with four copies was an expected failure.
