# Names that differ in the case of a letter beyond ASCII were taken for one

**Found by.** An independent tester (a model), on SQL's answers.

**How it showed.** `WHERE "zähler" = 5` tested another table's `"ZÄHLER"`.

**Cause.** The planner used Java's `equalsIgnoreCase`, and DuckDB folds only ASCII.

**Fix.** All of the planner compares by `Identifiers.same` and `fold`. Looking for the same mistake showed that an INSERT into `sira` could
fill `sıra`, so a schema now prefers the column that DuckDB would read.

**Cost.** None.

**Test.** `NamesTest.aNameThatOthersHaveToo` and `anInsertTellsADotlessLetterFromItsTwin`. They fail without the fix.
