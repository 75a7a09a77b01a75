# Long queries made short ones time out

**Found by** an independent tester (a model), on cuts, scans and budgets.

**How it showed.** Beside two long queries on each node, queries of a table of 5,000 rows got `TIMEOUT`.

**Cause.** Since this round all scan tasks waited for memory in one line.

**Fix.** Tasks of over 32,768 rows have a line of their own and two thirds of the room. They wait until their deadline, and no longer fail after 30 s.

**Cost, and what is left.** A node of 1.5 GiB runs two long tasks at once, not three. A third cursor on 480,000 recent rows that hung behind two others was put down to this, wrongly: it waited for a place among `query.long_concurrency`, as in 0.3.0, with no memory reserved on any node.

**Tests.** `TaskMemoryTest`, and the tester's script holds. The tests were not run without the fix.
