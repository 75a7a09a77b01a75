# Tied `arg_max` calls gave a row that was never written

**Problem.** An estimate (500, 'estimate') and its correction (520, 'actual') had the same time. `arg_max(wh, ts), arg_max(quality, ts)` gave
(520, 'estimate'), in plain queries and in views. Each call was split into the greatest pair of rank and value, so each settled its tie alone.
The rule was documented, but one DuckDB keeps the first of the tied rows for every call, `arg_min` included. The differential test missed it
because it ranks by a unique column, to have one right answer.

| Option | One row? | The same answer at a cut? | 5M rows, 1,000 groups, 2 threads, one run in plain DuckDB |
|---|---|---|---|
| The greatest (rank, value), as before | No | Yes | 59 ms |
| DuckDB's `arg_max` over rows, and again over partial rows | Yes | No: it depends on the order of arrival, and a view's merge could change it | Under 50 ms |
| The greatest (rank, every call's value) | Yes, if each state holds all values, because nulls are skipped call by call | Yes, but adding a column changes the others' answers | Not measured |
| **The greatest (rank, -partition, -position, value)** | Yes | Yes, in every statement | 88 ms |
| The same key given to `arg_max`, and to `max` for the states | Yes | Yes | 136 ms |

**Choice.** The position, since the row that wins is then the first one written to its partition, as in a DuckDB with one thread. A joined row has no
position, and giving the broadcast tables theirs would change a NATURAL JOIN, so joins take the second option. Views have no joins.
`first`, `last` and `any_value` with ORDER BY, and `arg_max_null`, were never split, so a block with one runs in one DuckDB. Mirrors hold no such view.

A tuple as the rank becomes one state for each field. That lets a view say `arg_max(x, (ts, version))`.

**Stored views.** Their pieces have already mixed the rows, and lack the positions. A view whose text names one of these functions gets a new
storage ID, so it is built again, and is computed from the table until then. A false match, such as a column `max_by_day`, costs one rebuild.
Raising the layout number of all views would have been simpler, and would have rebuilt every view of every cluster.

**Tests.** `TiedRowsTest`, and `ViewKindTest.onlyViewsThatSettleTiesLeaveTheirPiecesOf040Behind`.
