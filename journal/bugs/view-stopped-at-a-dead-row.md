# A view stopped for good at a row that had been replaced

**Found by** an independent tester (a model), in plain use.

**How it showed.** A reading of 2147483647 was corrected or deleted, and a view with `sum(wh * 3600)` was made later. It answered rightly, but every wait for it ran out.

**Cause.** Pieces count all rows that were written, and reads subtract the dead. So the stage failed on a row that no read sees.

| Option | Verdict |
|---|---|
| Build pieces from live rows | Reads would subtract the dead twice |
| A count of failed rows in each piece | The cleanest, but a change of format |
| Raise the watermark without pieces | The view would be computed from ever more rows |
| **Leave out just the rows that fail and are dead** | Chosen |

The catch-up halves a failing range down to single rows. It leaves one out if a saved list has it, and that list lacks the view's partials, as it must. Reads of that list's times then use no pieces. That now holds at cuts before the row's death too, where the read must fail.

**What is left.** Until all nodes are upgraded, or while lost lists are being made again, a read at such an earlier cut can lack the row instead of failing.

**Cost.** Views of a table without a primary key are computed from rows at cuts before its last DELETE. Finding the rows was [slow at first](a-view-passed-dead-rows-one-by-one.md). Leaving out a whole dead range is not safe, since a dead row that does not fail may later be subtracted.

**Test.** `DeadRowFaultsTest.aViewPassesDeadRowsOnWhichItFailsAndCutsAtWhichTheyLivedStillFail`.
