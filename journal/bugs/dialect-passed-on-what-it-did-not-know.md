# PostgreSQL's dialect passed on what it did not know

**Found by** a review of the design (by a model), and an independent tester (a model), which compared the port with PostgreSQL 18.

**How it showed.** Many expressions had DuckDB's value: `<> ALL` of a null array was true, `string_agg(s, NULL)` null, and `user` was `duckdb`. So did `percentile_disc`, DISTINCT in `array_agg`, arrays of several dimensions, casts of arrays, bits, `json_each`, `real` in a RANGE, a row or USING, negative intervals and dates before Christ as text.

**Cause.** A call without a rule went through, though the comparison with PostgreSQL covered only declared signatures of some types.

**Fix.** Each of those has a rule or a refusal. `shared.txt` lists every name that both systems have, and a test keeps it whole. A call of one is refused unless its operands have types that are compared, which now include implicit casts and more arrays. A list of signatures was the other choice. It would repeat PostgreSQL's resolution of overloads, and refuse DuckDB's own.

**Cost.** Clauses and operators with syntax of their own are still compared only by examples. The comparison takes about half a minute more.

**Test.** `test_every_name_that_both_have_is_listed`, `test_arguments_that_are_cast_implicitly`, and the end of `postgres_dialect.sql`.
