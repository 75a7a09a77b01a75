# A cut from after an ERASE's rewrite was called lost

**Found by** an independent tester (a model), on cuts. It was a regression: `after` and `since` took such a cut until every use of a token began to check its schema version.

**How it showed.** A backup has a pending ERASE. Its rewrite then ends, and a client takes a cut. After a restore the rows were the same, but `after`, `since` and `at` got `POSITION_LOST`, with the advice to run a statement again.

**Cause.** `TableDefinition.afterRewrite` makes a schema version of its own. That version is beyond the fork, so `TokenCheck` took it for a statement that the restore undid.

| Option | Verdict |
|---|---|
| Allow one more version if the backup has a pending ERASE | Unsafe. A DELETE or a second ERASE can take that number before the rewrite ends, and its cut is the same token |
| Check versions only for `at`, as before | Gives a wrong answer for every undone DELETE |
| A second version in each cut | We first thought that a fix needs this, and left the bug open. Every client that merges tokens would have to learn it |
| Let a rewrite make no version | Mirrors and batches end by that version, also on a node that has not heard of the rewrite |
| Let statements skip numbers that are kept for rewrites | The restored cluster cannot know that every node followed the rule |
| **A cut for a client names the last statement's version** | Chosen. Both versions have the same rows and columns, and the ERASE's own token already was such a cut |

A conversion that begins a generation is covered in the same way.

**Cost.** None in format.

**What is left.** A cut that an earlier build gave out is still refused. So is one that was chosen between two rewrites and handed out after the second, which a rewrite's wait for running statements all but rules out.

**Tests.** `ManyDeletesTest` compares the two cuts on running nodes. `TokenCheckTest` has the restore, and the statements that must still be called lost.
