# EXISTS dropped rows if its block aggregated through a subquery

**Found by** an independent tester (a model), who read `KeyFlow`.

**How it showed.** `EXISTS (SELECT 1 FROM z WHERE z.k = a.k AND z.k = 2 ORDER BY (SELECT max(z.n)))` is always true, yet only the rows of `a` with the key 2 came.

**Cause.** An aggregate belongs to the block whose columns it names, so this block has a row even if its WHERE leaves none. The planner knew that of the select list alone, and passed `k = 2` on to `a`.

**Fix.** `Aggregation.mayAggregate` looks for an aggregate at any depth of every clause but FROM and WHERE, where DuckDB refuses such ones.

**The same mistake elsewhere.** `follow` took `HAVING (SELECT sum(r.wh)) > 1000`, and tested each increment alone. It is refused now.
My first rule took every name that a subquery was not known to have for an outer one, and so refused an average over `VALUES`. `IncrementsTest` caught that.
I read the other rules that pass filters on, in `KeyFlow`, `InnerFilters`, `Filters`, `DynamicFilters` and `Pruning.rowFilters`, and found none that loses a row.
A block that aggregates in this way can show no plain column, so no filter can enter it.

**Cost.** An EXISTS with an unrelated aggregate in those clauses no longer narrows the outer table.

**Tests.** The last group of `tricky-queries.sql`, and `ViewChangesTest.followRefusesAConditionOnAnAggregateInASubquery`.
