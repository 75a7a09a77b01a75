# A rewritten ASOF join changed what names mean

**Found by** an independent tester (a model), on recent changes to SQL. No release had it.

**How it showed.** After `l ASOF FULL JOIN r USING (k, ts)`, `count(r.*)` gave 11 for 7, `* EXCLUDE (l.k)` was `INTERNAL`, and `SELECT r.*` with a `GROUP BY` was refused.
A join of 200,000 rows to 200 wide ones was `TOO_LARGE` with 96 MiB.

**Cause.** A fix for [a join that never ended](outer-asof-join-never-ended.md) stored the join's rows, sorted a slice of them for each relation, and turned `r.k` and `r.*` into fields of a hidden struct.
That struct was never NULL, and the binder could not see that its fields were the relation's columns.

**Fix.** The join stays as written, and its left side is padded so that DuckDB never meets the case in which it stalls.

| Failed attempt | Why |
|---|---|
| Joining the padding by all of USING, with a NULL time | After an earlier `ASOF RIGHT JOIN`, the merged time became the left side's. A mark now keeps the rows apart |
| Hiding the padding from each `COLUMNS('pattern')` with a lambda | For a column that a FULL join merges, a lambda gets the text of a `COALESCE`. Beside `_position`, patterns had the same fault. The lambda now takes the name out of that text |

**Cost.** A few rare forms are still refused.

**Tests.** `OuterAsOfJoinTest`, and `theRowsOfAnOuterAsOfJoinNeedNotFit` in `SecondPlansTest`.
