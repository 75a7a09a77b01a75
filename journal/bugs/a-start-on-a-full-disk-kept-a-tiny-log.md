# A start on a full disk left the log a tiny budget

**Found by** a developer (a model), while working on full disks.

**How it showed.** After the disk was cleared, the node kept a `hot.max_bytes` of as little as 1 MiB until it restarted.

**Cause.** The default was worked out once, at the start.

**Fix.** The log already measures its disk. When that would give a quarter more, it raises its budget, its window and the size of new files. Raising the budget alone would have meant thousands of files of 1 MiB. It never lowers them, since a disk that fills has its own refusal.

**Cost.** None.

**Test.** `LogPartTest.theDefaultBudgetGrowsWhenADiskThatWasFullAtTheStartIsCleared`.
