# After a flood of long texts, searches failed

**Found by** the runs of an earlier release, which listed it as a known limit.

**How it showed.** With three times the peak on three one-core nodes, 1,428 of 2,400 searches failed. None was answered in the 30 s after the flood.

**Cause.** Nothing tied writes to the index. A search gave up on it after 2 s without a step, or 4 s of a gap, and tested the rows itself. That costs about as much as indexing them.

**Fix.** The work that waits for a view or index counts in the log's admission, as the cause `stage`. A search waits for the steps and the catch-up while they make progress. [The design](../stages-slow-writes.md) has the options and numbers. Up to 4 of 2,400 still fail, with a hint.

**Cost.** A table takes rows only as fast as its slowest view or index. At the peak, the median search took 80 ms in place of 30. A search of an index that hangs waits up to 10 s, or 15 s for a gap, where it waited 2 or 4.

**Test.** `BudgetTest.aStageThatIsBehindGivesRefusalsUnlessTheStoreIsDown`, `StepPaceTest`, `GapFillingTest` and `StepTargetsTest`. They test new code, so they were not seen to fail before it. The scene was.
