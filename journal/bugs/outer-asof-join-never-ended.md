# A RIGHT or FULL ASOF join never ended

**Found by** an independent tester (a model), on analysts' SQL.

**How it showed.** A join of five rows waited, idle, until its timeout.

**Cause.** It is in DuckDB's `physical_asof_join.cpp`. A group of keys without left rows has a stage without work. A task that comes by moves the group on by only one stage, finds nothing to do and sleeps until another task does the same. There is no other task in three cases:

| The join runs as one task | Fix |
|---|---|
| On a small node, which told DuckDB of one thread | It tells of one more than it lends. With two, that also keeps both tasks from falling asleep together |
| When its rows flow straight into the result. A prepared statement, as all ours are, always keeps their order | `SqlPrinter` gives the join's block an `ORDER BY` if it has none |
| Under a window over all rows | It gives that window a partition |

| Failed attempt | Why |
|---|---|
| Only the first fix | Its test had an `ORDER BY`, and the tester's query, which has none, still hung |
| `preserve_insertion_order = false` | A prepared statement then loses the order of its `ORDER BY` |
| DuckDB 2.0.1 | Its source has the same stages. The fix, `fe9ee98b391`, is later, and says that the join can also lose rows. Check that before an upgrade |
| `debug_asof_iejoin` | By reading, it needs a type with an infinity |

**What is left.** Another tester found that it still stalls if a positional join, a sample with a seed or a second ASOF join stands before the sort. A sort right after the join would need a subquery, which hides the names of its two sides.

**Cost.** The result of such a join is sorted once more.

**Test.** `OuterAsOfJoinTest`.
