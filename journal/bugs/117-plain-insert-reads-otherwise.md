# A plain INSERT was read otherwise than DuckDB reads it

**Found by.** An independent tester (a model), on SQL's answers.

**How it showed.** `VALUES (1, 10) -- north<CR>, (2, 20)` was acknowledged with its first row alone. `1.2345678901234567e18` went into a
BIGINT as ...6800, where CAST gives ...6768.

**Cause.** Java's shortcut for a plain VALUES has a lexer of its own, which ended a comment only at a line feed, did not nest `/* */`, and
took an open comment for the end. It converted a DOUBLE by its printed digits.

**Fix.** `Tokens` reads comments as DuckDB does, and an open one is a token that nothing accepts. DDL shares that lexer. `PlainValues`
leaves a floating-point number to DuckDB once its digits and its bits could differ.

**Cost.** Such large numbers take the slower path.

**Test.** `NamesTest.aPlainInsertStoresWhatDuckDbDoes`. It fails without the fix.
