# REPLACE WHERE with `now()` lost rows

**Found by** an independent tester (a model), on edits.

**How it showed.** Restating the last hour from itself left 42 to 87 rows fewer each time, at 1,000 rows a second, with no error.

**Cause.** Each part of a statement was a query with its own start, and `now()` is that start.

**Fix.** Parts share the whole's clock. REPLACE WHERE also fails, without effect, if a name passes to another table or a plain view is replaced between the plans of its two queries.

**Cost.** A part's `started_at` in `system.queries` is now its statement's.

**Test.** `SerialEditsTest.aStatementHasOneClockInAllItsParts`. No test covers the check of names.
