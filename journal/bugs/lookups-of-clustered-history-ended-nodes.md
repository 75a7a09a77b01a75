# Lookups of clustered history ended all nodes

**Found by** an independent tester (a model), on history.

**How it showed.** 48 clients each asked for one meter's 480 days, in a table with `cluster_by`. One or all three nodes of 576 MiB ended with `OutOfMemoryError`. Larger nodes refused most lookups.

**Cause.** Each sorted file's footer has a filter of keys of 256 KiB, which every reader decoded and kept. A task parsed up to 256 footers at once and held them, and no budget counted them.
Scans without a key, merges and the reads of directories of keys had the same mistake.

**Fix.** The filter stays in the file, and a lookup reads and verifies the block that has its word. Parsing waits for room. A task counts the footers that it holds, and takes half as many files at a time if they do not fit.
[Each reader's budget](../footer-budgets.md) is listed.

**Cost.** A lookup reads 2 KiB more from each cached file that has a filter. On a crowded node a task runs more and smaller statements. A single footer that needs over a quarter of `node.memory` is refused with `TOO_LARGE`. No format changed. The speed of single lookups was not measured.

**Test.** `TableFilesTest.aFooterLeavesTheFilterOfKeysInItsFile_whereDamageIsNoticed`, `ScanMemoryTest.aTaskCountsItsFooters_andTakesAsFewFilesAtATimeAsFit` and `KeyDirectoryTest.aLookupCountsWhatItReads_andWithoutRoomUsesOnlyWhatIsCached`.
They call methods that the fix added, so they were not run against the earlier code.

One run each on three real nodes that shared four cores of a busy machine. No node ended.

| Nodes | Days | Callers | Lookups |
|---|---|---|---|
| 576 MiB | 480 | 48 | All 96 right, in about 2 s |
| 384 MiB | 2,000 | 96 | 136 right, and 56 refused with 429 or 503 |
