# A transaction's UPDATE moved values between columns

**Found by** two independent testers (models), on edits and on the promises.

**How it showed.** A transaction read, two columns swapped names, and it updated a third. The two values were exchanged. After ADD COLUMN it got `42703`.

**Cause.** It read by the names of its cut, and wrote by today's. COMMIT compared the columns with those at the statement, never with the cut's.

**Fix.** The statement gets `40001` if the table had other columns at its cut, and the judge compares the cut's columns with those at the commit. A column that was only added hinders no DELETE.

**Cost.** A DELETE in a transaction now gets `40001` after a rename, drop or widening, as the manual said.

**Test.** `SerialEditsTest.aTransactionWritesOnlyUnderTheColumnsThatItHasRead`.
