# The changes of a view were not its change

**Found by** an independent tester (a model), in plain use.

**How it showed.** Of the readings 600, 600 and 50, one 600 became 500. With `changes`, a view with `HAVING sum(wh) > 1000` gave no row, and one with `sum(DISTINCT wh)` gave -100 for 500.
A plain view with a sum gave 1100, the estimate plus its correction.

**Cause.** A view ran on the changed rows alone, a materialized one once for each sign. That is its change only for plain sums and counts: `max`, `avg` and the row of an empty table were wrong too.

| Option | Verdict |
|---|---|
| Refuse views that do not add up | The manual promises their changes |
| Subtract the two cuts' whole views | Reads all groups, and a float sum can differ between two reads of the same rows |
| **Find the groups in which rows came or went, finish those at both cuts, and give the rows that differ** | Chosen: `ChangedGroups` and `ViewDifference`. Pieces serve both reads, and the plan that grouped by the sign is gone |
| Pass `_sign` through plain views | A feature, and no help with aggregates. `PlainViewChanges` refuses all but those whose changes are just new rows |

A `SELECT DISTINCT` that hides a key can make one row of several groups, so such a view is read whole at both cuts.

**Retention and ERASE** stay outside changes, as for tables: a bill must not refund what has expired, and a refusal would stop `follow` every day. So a group's -1 row lacks the rows that they removed.

**Cost.** Three reads for one, of which two cover the changed groups' whole history. The groups' keys narrow those, unless one is null. The rows differ from the last release's, but `sum(_sign * wh)` of a sum is the same.

**Test.** `ViewChangesTest`. It compares a table and nine views with a plain DuckDB over seeded histories of corrections, DELETEs, ERASEs and retention, which the model works out by itself.
`CorrectionsTest` and the checker's `CorrectionsExact` had the old rule in their models, and now take the difference of the two cuts.
