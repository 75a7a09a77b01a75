# COMMIT missed a conflict after a name had changed its meaning

**Found by** an independent tester (a model), on the mends of COMMIT, by reading the code. 0.6.0 has it too.

**How it showed.** Another edit brought a row into a transaction's condition, and COMMIT passed with a result that no serial order gives. Meanwhile a DELETE's view had been replaced, an UPDATE's other table had given its name to a view, or a column's name had passed to another.

**Cause.** COMMIT runs a condition again from its text, under today's names. Only an UPDATE that named a plain view was checked for a change of meaning.

**Fix.** One rule for every condition that is run again: the result counts only if no name has passed to another table or view since its statement began, and its table has the same columns, both now and at the cut of the new run. Otherwise COMMIT gets `40001`.
The first form made that check within each condition's own run. It failed the test that counts a batch's runs, so the check is now one step after all of them.

**Cost.** A change of any name in the cluster counts, but only if another edit has also added a row that the filters cannot rule out. It was not timed.

**Test.** `SerialEditsTest.aConditionIsNotRunAgainOnceItsNamesMeanOtherwise`. All four forms failed before the fix.
