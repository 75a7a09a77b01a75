# A task that had given rows could not go on

**Found by** an independent tester (a model), on budgets. A developer (a model) found the frozen node by reading.

**How it showed.** With `query.spill_bytes` at 200 MiB, paused cursors failed where 0.3.0 finished. A scan also failed if a node died after its rows had left.
If that node froze and the controller had no quorum, the scan waited until its deadline.

**Cause.** Since this round, a task that stood still for 5 s gave way to others, and no task could run again once a row of its had left. Only the controller could end a wait for a later page.

**Fix.** A task that stands still borrows its memory, and so leaves the line. One that is lost all the same runs again, on its own node or another, and goes on if checksums show that it
begins with the same rows (`GivenRows`). A node that owes a page is probed through the fan-out.

**Cost, and what is left.** A task that goes on reads its first rows again. It fails with `UNAVAILABLE` if they come in another order: if they have moved to files,
or if the other node lacks some of its partitions or has no copies of a late backlog. Going on by position would mend that, and was not tried.

**Tests.** The three of `ResumedTasksTest` fail without the fix. `TaskMemoryTest` covers the loan, and the tester's script holds.
