# On the PostgreSQL port, an UPDATE without its WHERE changed every row

**Found by** an independent tester (a model), on edits.

**How it showed.** `SET tariff = 0 is_closed` changed all rows, and `SET tariff = generate_series(1, 2)` reported each twice.

**Cause.** That dialect names every item of a SELECT, so the check let any alias pass. `generate_series` becomes an `unnest` only after the check.

**Fix.** The parser refuses an alias before either dialect reads the tree. In PostgreSQL's, `generate_series` counts as giving rows.

**Cost.** None.

**Test.** `SerialEditsTest.bothPortsRefuseAnUpdateWithoutItsWhereOrWithASeries`.
