# Views, indexes and `resolved` claimed the rows of edits before they had them

**Found by** an independent tester (a model), on fresh reads and stages. The wait was a known issue.

**How it showed.** After an edit had added 600,000 notes, a wait for the index returned in 0.03 s. No watermark, progress or gauge was behind, and the next search scanned the table for 6.8 s.
And `/v1/progress` had nothing waiting for `resolved` in a table whose rows all came by edits, while waits for the same token ran out.

**Cause.** Figures come from partitions' leaders, and the partition of added rows has none. So it was dropped from tokens, and given to every stage at once. Progress listed only the partitions of a token's logs, of which such a token has none.

**Fix.** The committer, which makes that partition's layers, reports it as a leader would. A wait, a progress call and a watermark ask it, until their node has heard that the stage has the rows.
A watermark's token counts only the edits whose rows the stage has, as that of `resolved` already did. The partition shows in `behind`, `system.watermarks` and `stage_lag_seconds`.

| Way to keep a watermark from falling when a slice is lost, a stage is rebuilt or the committer moves | Result |
|---|---|
| Give no token while any added row is missing | A table with steady UPDATEs might never have one |
| Store the highest figure in the manifest | A rebuilt stage has another manifest, and it is one more format |
| A new committer or stage gives no figure until it has all that the table had when it began | Chosen. It is the rule for new leaders |

**Cost.** One more message, from feature level 8. Below that, views and indexes still claim such rows. After an edit that adds rows, each node asks the committer until its stages have them, ten times a second for each wait.
A view or index that is made after an import has no token until it has that history. A wait for a view after an UPDATE now lasts for a few writes to the store. None of it was timed.

**What stays.** The lag of `resolved` in that partition counts from when the answering node first saw it there. `positions` still has only the logs' partitions, since clients index it.

**Test.** `AddedRowsStagesTest` holds the committer's work, and all four forms failed before.
