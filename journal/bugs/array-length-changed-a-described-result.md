# asyncpg failed on an unnamed column that held an array parameter

**Found by** a developer (a model), trying the fixes to casts with asyncpg.

**How it showed.** `SELECT unnest($1::numeric[])` raised `InvalidCachedStatementError` for an array of two.

**Cause.** An array is described with one element and run with all. The column is named after its expression, so its name changed, which was
taken for a changed table.

**Fix.** Names that were made from an expression with a parameter are not compared.

**Cost.** None.

**Test.** `PostgresCastsTest.anArraysLengthDoesNotChangeTheResultThatWasDescribed`. It fails without the fix.
