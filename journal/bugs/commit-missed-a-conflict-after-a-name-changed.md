# COMMIT missed a conflict after a name had changed its meaning

**Found by** an independent tester (a model), on the mends of COMMIT, by reading the code. 0.6.0 has it too.

**How it showed.** Another edit brought a row into a transaction's condition, and COMMIT passed with a result that no serial order gives. Meanwhile a DELETE's view had been replaced, an UPDATE's other table had given its name to a view, or a column's name had passed to another.

**Cause.** COMMIT runs a condition again from its text, under today's names. Only an UPDATE that named a plain view was checked for a change of meaning.

**Fix.** One rule for every condition that is run again: the result counts only if no name has passed to another table or view since its statement began, and its table has the same columns, both now and at the cut of the new run. Otherwise COMMIT gets `40001`.
The first form made that check within each condition's own run. It failed the test that counts a batch's runs, so the check is now one step after all of them.
The second form took a name in another letter case for a new name, and so missed a view that came back in capitals.

**Cost.** A change of any name in the cluster counts, but only if another edit has also added a row that the filters cannot rule out.
The check first made a COMMIT of 800 statements take 3.3 to 4.1 s, against 0.6 to 0.8 s without it (four pairs of runs, side by side on busy cores). We took the first slow run for noise.
Each condition held a definition from before the other edit, so looking up the cut's columns asked for a new one each time. With the node's present definition, both builds took 0.7 s (one pair). No test guards that time.

**Test.** `SerialEditsTest.aConditionIsNotRunAgainOnceItsNamesMeanOtherwise`. All five forms failed before their fix.

Another case of that class, `withoutAKeyNoCopyOutlivesAnEraseOrAFloor`, failed once meanwhile with a retryable error. By reading, the scrub of its first ERASE had condemned the files of a later statement, whose protecting turn the test takes away. Waiting for `erased` in between took about a minute, so its second scene now has a table of its own.
