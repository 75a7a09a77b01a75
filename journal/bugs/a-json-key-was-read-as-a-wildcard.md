# The JSON key `*` gave every field

**Found by** an independent tester (a model), on the PostgreSQL port. 5a5a387d has it.

**How it showed.** `doc ->> '*'` gave a list of all values, and a key with backslashes gave null.

**Cause.** DuckDB puts a key into a path without escaping it. The rules guarded only against keys that start like a path.

**Fix.** A key with a star, a quote or a backslash becomes a JSON pointer. Other keys do not, since a pointer reads `0` as a place in an array.

**Cost.** A regular expression for each row, if the key comes from a column.

**Test.** `postgres_clauses.sql` and `postgres_parameters.sql`.
