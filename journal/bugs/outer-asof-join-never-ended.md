# A RIGHT or FULL ASOF join never ended

**Found by** an independent tester (a model), on analysts' SQL.

**How it showed.** A join of five rows waited, idle, until its timeout.

**Cause.** It is in DuckDB's `physical_asof_join.cpp`. A group of keys without left rows has a stage without work. A task that comes by moves the group on by only one stage, finds nothing to do and sleeps until another task does the same. A join that runs as one task has no other.

**Fix.** No group is without left rows. `OuterAsOfJoins` pads the left side with one row for each key of the right side. Such a row has no time and matches nothing, and after a FULL join it is dropped.
The join and its relations keep their names, so DuckDB's binder decides what each name means.

| Failed attempt | Why |
|---|---|
| Telling DuckDB of one more thread | The join is still one task when its rows flow straight into the result |
| Also sorting the join's block, and giving its windows a partition | Another tester found that it stalls before a positional join, a sample with a seed or a second ASOF join |
| An INNER or LEFT ASOF join and the right rows that it left over, dealt out to slices under the relations' names | [It changed what names mean, and did not fit in memory](a-rewritten-asof-join-changed-what-names-mean.md) |
| `preserve_insertion_order = false` | A prepared statement then loses the order of its `ORDER BY` |
| DuckDB 2.0.1 | Its source has the same stages. The fix, `fe9ee98b391`, is later, and says that the join can also lose rows |
| `debug_asof_iejoin` | By reading, it needs a type with an infinity |

**Cost.** The right side is stored once, and the left passes one more hash join. `expectedFailureOfRareForms` has the three forms that are refused. So is a random key on the right side, which the padding would draw again.

**Test.** `OuterAsOfJoinTest`.
