# Short reads outlasted their timeout

**Found by** an independent tester (a model), in a surge of writes.

**How it showed.** Reads of a view with `timeout_ms` 10,000 got their errors after 15 to 26 s.

**Cause.** A mirrored read's timers ran on the mirrors' thread, which was seconds behind just then. Each of the read's steps waited for that thread again.

**Fix.** `OverdueReads` ends every read that waits for a mirror or a batch at its deadline, from the JDK's timer thread. The mirrors' own timers remain, since they free what the read holds and let a few reads name a missing partition.

**Cost.** One entry in a queue for each read, which was not timed. A statement that runs by itself is not covered: on full nodes such reads ended up to 0.8 s late.

**Test.** `LateReadsTest.whileTheMirrorsThreadIsStuckABatchAnswersOrTheReadEndsAtItsDeadline`, and `OverdueReadsTest`.
