# A materialized view with COLUMNS or `#n` in its WHERE counted the wrong rows

**Found by.** An independent tester (a model), on SQL's answers.

**How it showed.** `WHERE COLUMNS(*) IS NOT NULL` gave sums of 30 and 1100 for 10 and 500.

**Cause.** A view reads only the columns that it names, so the star saw just those. Stars were refused in every clause but WHERE.

**Fix.** They are refused there too. Such a view of an earlier release now fails with that reason when it is read, and has to be dropped and
made again. `system.columns` passes over it.

**Failed attempts and wrong guesses.** Supporting them was considered, but the wrong pieces that are already stored would have gone on being
served.

**Cost.** That upgrade step. Opening such an old view was not run.

**Since then.** The refusal broke stored views, so [the star is now expanded](stored-view-with-columns.md).

**Test.** `NamesTest.aStarInAMaterializedViewsWhereMeansTheTablesColumns`.
