# A RIGHT or FULL ASOF join never ended on a small node

**Found by** an independent tester (a model), on analysts' SQL.

**How it showed.** A join of five rows waited, idle, until its timeout.

**Cause.** It is in DuckDB's `physical_asof_join.cpp`. A group of keys without left rows has a stage without work. A task that comes by moves the group on by only one stage, finds nothing to do and sleeps until another task does the same. A small node tells DuckDB of one thread, so there was no other task. The first guess, that it waited for a lent thread, was wrong: plain DuckDB with `threads=1` hangs too, and with two tasks on one thread it does not.

| Option | Verdict |
|---|---|
| DuckDB 2.0.1 | Its source has the same stages. The fix, `fe9ee98b391`, is later, and says that the join can also lose rows. Check that before an upgrade |
| `debug_asof_iejoin` | It needs a type with an infinity, and is slow for many keys |
| Rewrite it as two joins | The helper columns would show in `*`, `COLUMNS` and whole rows |
| **Tell DuckDB of one thread more than a small node lends** | Chosen. With two threads it also keeps both tasks from falling asleep together |

**What is left.** Directly under a window without `PARTITION BY` or `ORDER BY`, DuckDB makes only one task, so the query still ends at its timeout. Plain DuckDB hangs on it with any number of threads.

**Cost.** None measured. On one thread the second task mostly finds the work done.

**Test.** `OneThreadEngineTest`, which also has the expected failure.
