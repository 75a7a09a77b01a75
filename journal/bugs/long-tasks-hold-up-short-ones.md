# Long queries made short ones time out

**Found by** an independent tester (a model), on cuts, scans and budgets.

**How it showed.** Beside two long queries on each node, queries of a table of 5,000 rows got `TIMEOUT`.

**Cause.** Since this round all scan tasks waited for memory in one line.

**Fix.** Tasks of over 32,768 rows have a line of their own and two thirds of the room. They wait until their deadline, and no longer fail after 30 s.

**Cost, and what is left.** A node of 1.5 GiB runs two long tasks at once, not three. A task keeps its room while its reader stands still: with two open cursors on 480,000 recent rows, a third hung. That is open, and the smaller share probably makes it come one cursor sooner.

**Tests.** `TaskMemoryTest`, with one expected failure, and the tester's script holds. The tests were not run without the fix.
