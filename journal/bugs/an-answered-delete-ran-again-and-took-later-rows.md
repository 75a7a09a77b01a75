# A DELETE that had been answered ran again, and took later rows

**Found by** an independent tester (a model), reading the code of edits.

**How it showed.** A node paused while it ran a DELETE with a producer. The retry on another node found no row, and the job then loaded 40 batches. The paused node went on, and deleted them all, though they were durable.

**Cause.** The late attempt's edit became pending, and asked the log whether the record under its sequence was its own. The log had forgotten the checksum after 32 sequences. `EditCommitter` then took any record of the same generation for its own.

**Fix.** The guess is gone. A pending edit commits only if the record, or the leader's copy of it in the statement's [receipt](../edit-receipts.md), has its checksum. That holds for every kind of edit, for a sequence that a batch has taken, and at level 7.

**Cost.** See the design. Under a leader of 0.6.0, a pending edit whose own record has been forgotten is dropped.

**Test.** `EditCommitterTest`'s model log now forgets, and its producers stream on without settling. With the guess put back it fails at seed 5, and without the look at the copy at seed 10. `LogPartTest.aStatementsRecordIsCopiedBeforeItIsForgottenUnlessItHasItsReceipt` covers the real leader.
