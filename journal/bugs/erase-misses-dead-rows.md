# An ERASE missed deleted rows that met its condition

**Found by** an independent tester (a model), on both dialects.

**How it showed.** After a DELETE by `attributes['customer'] = 7`, the same ERASE counted no row, and an earlier cut kept the customer. With a computed interval of months and hours, it counted 81 rows of 85.

**Cause.** An ERASE tests dead rows with a text of its own. That cast JSON columns to TEXT, lacked the planner's guards, and stood in a TRY, so a row on which it failed was passed over. The proof that it agrees with the SELECT sees only live rows.

**Fix.** The text has each column's own type, and passes through `ValueGuards`, the one list that SELECTs and views use too. REPLACE WHERE checks its new rows with the same text.
An ERASE also counts the rows that would meet its condition if every part that fails were in its favour. If those are more, it is refused. A part may fail on a row that another part rules out.

**Cost.** A second scan for an ERASE that does more than compare columns with values. An ERASE such as `code::INTEGER = 7` is refused if a dead row has no number there, until it says `TRY(code::INTEGER)`.

**Tests.** `DuckDbFaultsTest.anEraseTakesTheDeletedRowThatItsSelectGave` and `anEraseFailsIfItsConditionDoesOnADeadRow`, and the ERASEs of `test_random_rewrites.py`.
