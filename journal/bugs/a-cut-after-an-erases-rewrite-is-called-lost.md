# A cut from after an ERASE's rewrite is called lost

**Found by** an independent tester (a model), on cuts. **Not fixed.** It is a regression: `after` and `since` took such a cut until every use of a token began to check its schema version.

**How it shows.** A backup has a pending ERASE. Its rewrite then ends, and a client takes a cut. After a restore the rows are the same, but `after`, `since` and `at` get `POSITION_LOST`, with the advice to run a statement again. No row is lost or wrong. The client needs a new cut. A backup from after the rewrite avoids it.

**Cause.** `TableDefinition.afterRewrite` makes a schema version of its own. That version is beyond the fork, so `TokenCheck.requireVersions` takes it for a statement that the restore undid.

| Option | Verdict |
|---|---|
| Allow one more version if the backup has a pending ERASE | Unsafe, so not tried. A DELETE or a second ERASE can take that number before the rewrite ends, and its cut is the same token. The client would read rows that it had removed, with no error |
| Check versions only for `at`, as before | Brings back that wrong answer for every undone DELETE |
| **Keep the refusal** | Chosen |

**What a fix needs.** A change of format, since the backup cannot know what made a later version. A cut must also carry the version of the last DELETE, ERASE or ALTER before it. If that one is in the backup, `TokenCheck` can lower the cut's version to the fork's. Merged tokens must keep the larger one, and tokens without it must still be refused.

**Test.** `TokenCheckTest.expectedFailureOfACutFromAfterTheRewrite`, which also shows that the two tokens are equal. `aCutFromAfterAnotherEraseIsLost` holds what a fix must keep.
