# Conversions in ON and in subqueries met rows that a join leaves out

**Found by** the developers (models), as what was left of [an earlier fix](conversions-met-rows-that-a-join-leaves-out.md).

**How it showed.** `cells JOIN kinds ON cells.kind = kinds.kind AND s::INTEGER > 5 WHERE name = 'Year'` failed on the text of another kind. So did `strptime`, a condition on several columns, a subquery's item, and text against a number in a parameter.

**Cause.** One DuckDB's scan skips rows by the join's keys before any expression sees them. Our inputs cannot. Delaying every such condition had been tried, and [took the keys of joins](delayed-conversions-took-the-keys-of-joins.md).

**Fix.** A statement that fails on a value before its first row gets a second plan (`SecondTry`), so one that works keeps its speed. There `JoinedRowsFirst` drops each table's rows that have no partner,
and `LateConversions` runs all other conditions that may fail after the keys. A row that does reach the expression still fails. `strptime` of one column in WHERE is delayed in the first plan too.

**Cost.** A statement with a join or a subquery and a truly bad value runs twice before its error. The second plan reads the partners' tables again, and aggregates on the coordinator.

**What is left.** A result that has begun cannot be planned again. DuckDB computes about 1 MB of it first, so this takes a larger result that streams.

**Tests.** `SecondPlansTest`. For one run, `DifferentialSqlTest` was made to use the second plans, and compared 462 of them with plain DuckDB.
