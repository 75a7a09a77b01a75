# An old copy of the store brought back erased rows

**Found by** an independent tester (a model), on the operator's procedures, from another's lead.

**How it showed.** The store was copied, an ERASE reached `erased`, and the nodes restarted on the copy. The table had no write in between. Reads gave the erased row, and nothing was reported.

**Cause.** An old copy is recognized by its count of log records and floors, which an ERASE does not change. The committer entered the controller's definition over the old files, and that says that the rows are gone.

**Fix.** `TableWriter` takes the store for an old copy if the definition has rows as removed whose rewrite the stored version never began, or as scrubbed while that version has not ended it. The table then refuses reads and writes.
Adding ERASEs to the count was the obvious fix, but nodes exchange that number, and a committer of the earlier build would have taken its own store for old.

**What is left.** A copy from the middle of a rewrite passes, if it is put in place before that ERASE has reached `erased`.

**Test.** `OldCopyTest.aCopyThatLacksOnlyAnErasesRewriteDoesNotBringItsRowsBack`.
