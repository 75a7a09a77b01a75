# Making views again at feature level 7

**Problem.** Three kinds of stored piece may be wrong. DuckDB 2.0.0 took `INTERVAL 1 MONTH` for `INTERVAL 30 DAY` if one statement had both. A view in PostgreSQL's dialect keeps the translation of the level at which it was made.
And a piece could [lack a row without saying so](uncomputed-ranges.md). No piece records which build made it, and old builds make pieces until the level is raised. So the raise is the first moment at which new pieces can be trusted.

| Option | Verdict |
|---|---|
| A task that alters each table after the raise | It could compile the views. But reads between the raise and its edit would need a second mechanism, and it must be resumed after a crash |
| Nodes derive the storage ID from the cluster's level | No edit is needed. But plans, stages and resolvers notice changes by a table's revision, and mirrors by its schema version |
| **The raise itself changes the definitions** | Chosen. It is one edit in the store's record and in Raft, so a crash leaves both or neither. Dropped tables are in the same state. A restored backup of level 6 is a cluster of level 6, and gets the same raise |

A rebuilt view has a new storage ID, as after an ERASE. That names its pieces and the resolver's partials. Mirrors go by the table's schema version, so that rises too.
The controller does not write the new definitions to the tables' catalogs, since each committer enters any revision that it hears of. A `CREATE MATERIALIZED VIEW` that read the old level is refused after the raise, and tried again.

**Which views are left alone.** Building a view over a long history is costly. The best test would be whether [`SortedRollup` runs it](rollup-without-duckdb.md), but that takes a compiled plan, and the controller has no SQL engine.
`SimpleRollups` is therefore a closed grammar over the text: plain columns, one bucket of time, and five aggregates of plain columns. It is wider than `SortedRollup` in taking text keys and `avg`, which DuckDB groups and adds without evaluating an expression.
Two different buckets are not allowed, since two intervals in one statement are what the bug needs. Whatever the grammar does not know is rebuilt, which costs only time.

**Followers.** A view's `changes` are computed from rows at both cuts, by today's engine and translation. So they cannot report the correction, and at first a follower's copy kept its wrong values in silence.
Now the view records the schema version that the raise made (`remadeIn`), and its changes since an earlier cut get `CUT_EXPIRED`. No option passes over that, as for a mended DELETE.

**Tests.** `RaisedViewsTest` and `RaisedTranslationTest`.
