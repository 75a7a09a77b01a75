# A parameter after a numeric was described as text

**Found by** an independent tester (a model), which compared that day's fixes with the last release and PostgreSQL 18.

**How it showed.** asyncpg could not send a number for `coalesce(extract(hour FROM ts), $1)`, nor for `coalesce(price, $1)`.

**Cause.** DuckDB infers no type there, and `coalesce` lacked the rule that CASE and `greatest` have.

**Fix.** It has that rule.

**Cost.** None.

**Test.** `test_no_parameter_beside_a_fraction_is_described_as_whole`.
