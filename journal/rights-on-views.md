# A right on a view alone

**The problem.** A dashboard's key had to be able to read every raw row behind its views. A key on a view must get that view's rows and nothing else.

The key's `read` set holds the view's ID beside those of tables, so no stored format changes, and a replaced view, which has a new ID, is not covered. A view that is read by such a right is *sealed*.
It becomes `SELECT * FROM view`, and the names within that need no right. Both kinds of view go this way, so hidden columns such as `_position` are out of reach without a rule of their own.

## What could tell of the table

| Way | What is done | Why not otherwise |
|---|---|---|
| A reader's condition that fails, as `name::INT = 1` does, on a row that the view leaves out | A `LIMIT` that no condition moves past | Hiding the error's text is not enough, since whether it fails is one bit, and a search needs few. Running again behind the limit only after a failure would be quicker, but a result that has begun cannot be run again |
| An error's text | Only the code is given, once rows are read. The view is bound by itself first, so an error in binding is the reader's own and is shown | Values stand in DuckDB's messages in too many forms to cut them out |
| `at`, `since`, `changes`, `follow` | Refused, except for the cut that a PostgreSQL block takes itself | Tokens have a checksum and no signature. Two made-up cuts one position apart would give one row of a `sum` |
| The result's cut and laggards | Left out | Positions count the table's rows |
| `EXPLAIN`, `SHOW CREATE`, system tables, metrics, the Iceberg catalog | Refused, or only the view's name and columns | |

**The limit's cost.** It keeps filters from the scan, so a chart of one day would read all the view's rows. It is left out where it protects nothing: for a view that drops no rows, for a materialized view without `HAVING`, whose `WHERE` runs before its groups are made,
and for a plain SELECT whose conditions only compare columns with constants. That last rule needs the columns' types. DuckDB casts the *column* in `text = 5` and in `bigint = 1e-30` written as a decimal, and either cast can fail.

That list of exceptions [leaked](bugs/view-key-read-hidden-rows.md), and the limit now always stands.

**What stays.** A key can time its reads. Sealed reads take the general path, since the plan cache and the mirrors check the right on the table. A dashboard cannot follow a sealed view; signed tokens would allow that.
None of the options was timed.

**Test.** `test_secure.py`, over HTTP and in a PostgreSQL transaction. It passes without the limit too, and nine more small cases gave no failure either: DuckDB's order of conditions or the second plan saves each.
So no test shows that the limit is needed. It stays because a result that has begun has no second plan, and a conversion is known to fail there on rows that a join leaves out.
