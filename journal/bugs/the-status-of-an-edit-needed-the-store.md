# The status of an edit needed the store, and ever more of it

**Found by** an independent tester (a model), on edits at their limits.

**How it showed.** After 20,000 edits, the status or retry of an early DELETE got `UNAVAILABLE` every time, and the retry held up the table's other edits. In an outage the status failed for any edit in a page, for a DELETE that found no row, and after a change of committer for all edits.

**Cause.** The call made sure that its catalog was current, and then searched the pages of edits one after another. Nothing recorded which edit a sequence had made, or that it had made none.

**Fix.** A [receipt](../edit-receipts.md) in the log gives the edit's number. Pages only make the token exact, and without them the token covers the edit. The status of an old batch no longer settles other producers' edits. Sweeps, backups and the search for an edit of 0.6.0 read pages 16 at a time.

**Cost.** See the design. An edit that is still pending needs the store to be finished. So does the first status call for one of 0.6.0 that lies in a page, if the committer has changed during the outage.

**Test.** `EditStatusTest.anEditThatLiesInAPageIsSettledWithoutTheStore`, and the status calls of `EditCommitterTest`.
