# After a restore, a result's own cut was refused with the same `since`

**Found by** an independent tester (a model), on the fix for [bug 231](231-cut-of-durable-rows-is-called-lost.md), which caused it. No release had it.

**How it showed.** A restore lost a start record of the `at` cut, and no row. The read `since` an earlier cut was right, but the same read `at` its result's cut got
`INVALID_REQUEST`, "An 'after' or 'since' token lies beyond the 'at' cut". So did `after`, and the first read too if its `since` token had no last rows.

**Cause.** The result's cut has last rows in place of all start records. The earlier token's start records had survived and stayed as they were, and the two were compared by position.

**Fix.** A start record that lies beyond the `at` cut counts as its last row. The token names that row, or else the replicas are asked for it.
Lowering only the lost start records would not do: the last row before a lost one can lie below an earlier one that survived.

**Cost.** One round trip, once for each node and start record, for such a token without last rows. If no replica answers, it is refused as before.

**Tests.** `RestoredCutTest.theCutOfAResultIsReadAgainFromTheSameStart` and `CutChooserTest.aStartRecordIsBeyondACutOnlyIfItsLastRowIs`.
