# A conversion failed on rows that a join leaves out

**Found by** comparing answers with one DuckDB's. It stood as a known issue.

**How it showed.** `text = 10` failed on rows that only a join or an `IN (SELECT ...)` leaves out, and `id = 'x'` failed though no row reached it.

**Cause.** The planner moved such a condition to its table. Where it did not, the coordinator's DuckDB did. One DuckDB moves it too, but its own scan first skips rows by the join's keys, and our inputs cannot.

| Option | Verdict |
|---|---|
| Do not move the condition | DuckDB still does |
| `TRY` alone | It would hide the error of a row that does reach the condition |
| **Move a form that passes the rows on which it fails, and run the real one last** | Chosen: `LateConversions`. A dependence on `1 IN (SELECT 1)` keeps DuckDB from moving it |

My first version took a column's type only from `KeyFlow`, which knows no bare name beside a `VALUES`. I took the rewrite to be always safe, and so guessed by name there. [It was not](delayed-conversions-took-the-keys-of-joins.md).

**Cost.** A block with a join or a subquery whose WHERE converts a text column, by a cast too, is no longer aggregated on each node in a broadcast join. Its filter still runs there.

Other conditions get [a second plan](conversions-in-on-and-subqueries-met-rows-left-out.md).

**Tests.** `DifferentialSqlTest.aConversionFailsOnlyOnRowsThatReachIt`. The two statements that were expected to fail are now in `tricky-queries.sql`.
