# A transaction undid another change, or doubled a day

**Found by** two independent testers (models), on edits and on the promises.

**How it showed.** A REPLACE WHERE in a transaction undid an UPDATE or a DELETE of a key that it took over, and two of an empty day both stayed. A DELETE hid a row that an INSERT had just reopened at the same version.

**Cause.** COMMIT proved only that no edit had touched the rows which met the condition. It looked neither at streamed rows, nor at the other rows of its new keys, nor at rows that had come into the condition.

**Fix.** [The judge](../one-judge-of-edits.md) checks all three. My first version passed result batches to a filter that goes by field IDs, which results lack, so it saw no change; the seeded test caught that.

**Cost.** More transactions get `40001`. A COMMIT reads the table's changes if another edit has come between, and may run its conditions again. Not measured.

**Test.** `SerialEditsTest.changesAtOnceGiveWhatSomeOrderOfThemGives`. `transactionsOnOtherRowsCommitSideBySide` and `anyConditionConflictsOnlyWithAnEditThatBringsARowIntoIt` keep it from refusing too much.
