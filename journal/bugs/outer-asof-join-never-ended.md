# A RIGHT or FULL ASOF join never ended

**Found by** an independent tester (a model), on analysts' SQL.

**How it showed.** A join of five rows waited, idle, until its timeout.

**Cause.** It is in DuckDB's `physical_asof_join.cpp`. A group of keys without left rows has a stage without work. A task that comes by moves the group on by only one stage, finds nothing to do and sleeps until another task does the same. A join that runs as one task has no other.

**Fix.** DuckDB no longer gets such a join. `OuterAsOfJoins` makes its rows from an INNER or LEFT ASOF join and the right rows which that did not take. A subquery would hide the names of the two sides, so each
side is a slice of those rows under its own name, and a positional join puts the slices together. Under USING, a side's own value of a merged column comes from a hidden column.

| Failed attempt | Why |
|---|---|
| Telling DuckDB of one more thread | The join is still one task when its rows flow straight into the result |
| Also sorting the join's block, and giving its windows a partition | Another tester found that it stalls before a positional join, a sample with a seed or a second ASOF join |
| `preserve_insertion_order = false` | A prepared statement then loses the order of its `ORDER BY` |
| DuckDB 2.0.1 | Its source has the same stages. The fix, `fe9ee98b391`, is later, and says that the join can also lose rows |
| `debug_asof_iejoin` | By reading, it needs a type with an infinity |

**Cost.** The join's rows are stored twice and sorted once more. Three rare forms are now refused with advice: a join that names a column of an enclosing query, one whose right side is itself a join by USING, and USING beside `#n`.
Beside USING, `* EXCLUDE (r.k)` of a merged column no longer binds.

**Test.** `OuterAsOfJoinTest`.
