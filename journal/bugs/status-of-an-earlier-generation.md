# Status calls that 0.3.0 had settled were refused or denied

**Found by** independent testers (models), on the fix for [bug 103](103-status-of-another-holders-batch.md), which caused both. No release had them.

**How it showed.** After an upgrade, a call that named an earlier generation about a batch of 0.3.0 got `FENCED` with outcome `unknown`. And Java's `status(id, sequence, 0)` said `not_written` of a batch that a producer had written.

**Cause.** Earlier releases stored only a producer's latest generation, and the leader looked no further. The Java method's generation used to limit the fence alone, and a producer does not tell its own, so callers pass 0. No Java producer writes under 0.

**Fix.** The leader looks for the batch's record, which names its generation. If that has gone, the producer's next record can still prove that no later generation wrote the batch.
On the native port, generation 0 without a holder asks about whichever batch has the sequence, as it did.

**What is left.** Once the records have left the log nothing tells who wrote such a batch, and 0.3.0's `written` was a guess. A retry of one of the last 32 batches still settles it, since that compares the rows.

**Cost.** Such a call reads the partition's records up to the batch. Attempts that went over HTTP under generation 0 must be settled over HTTP.

**Tests.** `HoldersTest.whatNeitherTheStateNorARecordTellsIsUnknown`, which merges its generations by having too many, and `RetriesTest.aJavaCallerHearsOfAnyBatchUnderGenerationZeroAndReadsAtNoCoveringToken`.
