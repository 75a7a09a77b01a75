# Delayed conversions took the keys of joins

**Found by** an independent tester (a model), which tried to break [the fix for conversions](conversions-met-rows-that-a-join-leaves-out.md).

**How it showed.** `FROM x, y WHERE x.s::BIGINT = y.id` timed out on 200,000 and 100,000 rows, and so did such an EXISTS. `s::INT = m` got INVALID_SQL where `m` was the alias of a subquery.

**Cause.** `LateConversions` wrapped the condition in TRY and CASE. That left DuckDB no join key, and TRY can hold no subquery. The belief that the rewrite is always safe was wrong.

**Fix.** A condition is delayed only if it names one column, of its block's own FROM. One that calls `error()` still runs only last, outside TRY. A type is guessed by name only in the outermost block, and never for an alias. At first I left out computed columns too, but a subquery shows a column in doubt as computed, and two tests failed. Undoing the whole rewrite was the other option, but `text = 10` would have failed again.

**Cost.** The other conditions can again fail to convert a row that a join leaves out, as in the last release. `TRY_CAST` avoids that.

**Test.** `DifferentialSqlTest.onlyAConditionOnOneColumnOfItsOwnBlockIsDelayed`.
