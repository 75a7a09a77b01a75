# A plain view's names bound to its reader's columns

**Found by.** An independent tester (a model), on SQL's answers.

**How it showed.** Two views of the latest row, each right alone, gave 7740 for 4100 when joined. A view whose column was renamed read
another table's column of the old name.

**Cause.** A view was pasted in as a subquery, and DuckDB lets a subquery see the relations to its left and those of enclosing blocks.

**Fix.** Wherever a subquery could see such columns, the view becomes a CTE of the outermost block, which sees none.

**Failed attempts and wrong guesses.** The review advised hoisting every view. A lookup through a view of a view would then have scanned the
table, so a view that can see nothing stays a subquery.

**Cost.** A reader's conditions no longer move into a view that stands in an expression's subquery, or in a subquery on the right of a join.

**Test.** `NamesTest.aNameThatOthersHaveToo` and `aPlainViewFailsWhileItsColumnIsGone`. They fail without the fix.
