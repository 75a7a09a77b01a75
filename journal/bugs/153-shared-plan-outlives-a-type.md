# A shared plan outlived its column's type

**Found by.** An independent tester (a model), on SQL's answers.

**How it showed.** After a table was made again with DATE for TIMESTAMP, one node answered `taken >= '2027-01-05 11:00'` otherwise than the
others.

**Cause.** The verdict that a statement's literals may become parameters was cached by its text alone.

**Fix.** The key has the sources, with their definitions and columns. If the cut then has another schema than the one that was judged, the
statement is planned again as written.

**Cost.** A look-up of the names for each run on the general path. A shape that does not parse is parsed each time.

**Test.** `NamesTest.aSharedPlanEndsWithItsColumnsTypes`. It fails without the fix.
