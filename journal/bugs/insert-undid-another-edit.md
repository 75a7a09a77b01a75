# An INSERT of its own rows undid another edit

**Found by** an independent tester (a model), on edits.

**How it showed.** Beside `INSERT INTO t SELECT ... FROM t`, large or with a producer, an UPDATE was lost and a deleted row came back. The seeded test then showed that it also overwrote streamed rows, and brought back expired ones.

**Cause.** It read before it had the turn to commit, and then took a fresh cut as its basis.

**Fix.** [The judge](../one-judge-of-edits.md) has it read again, in its turn, if another edit or a floor has changed what it read. Its basis is the cut that it read. Taking both turns first would have been simpler, but a long INSERT would then always hold up DELETEs.

**Cost.** After a conflict it does its work twice, and holds up the table's edits the second time. Not measured.

**Test.** `SerialEditsTest.anInsertReadsAgainAfterAnEditOfItsRowsAndLeavesAStreamedRowAsItIs`, and the seeded test there.
