# Without a primary key, copies outlived an ERASE or retention

**Found by** two independent testers (models), on edits and on the promises, and a review of the code (by a model).

**How it showed.** Beside a REPLACE WHERE that restated a day, nine of ten erased customers could still be read. A transaction brought back a row that retention had removed. By the code, `erased` could miss a failed COMMIT's files.

**Cause.** Only tables with a primary key fenced edits. COMMIT was a query without tables, so it wrote no note and checked no source.

**Fix.** In any table that has had edits, an ERASE takes a turn and a hold, and starts again if rows were added since its cut. A floor refuses rows of its times while it is due, and is enforced only once earlier edits are announced. COMMIT names its sources. A block that has inserted copies of its own table's rows gets `40001` if that has had an ERASE since. Those rows are a batch, so an ERASE that is under way at that COMMIT still leaves them, as it does any write.

**Cost.** An ERASE of such a table holds up its edits while it scans, and changes the definition twice more. An import of old rows waits while a floor is due. Not measured. A committer that still runs 0.6.0 does not apply the new fences.

**Test.** `SerialEditsTest.withoutAKeyNoCopyOutlivesAnEraseOrAFloor`, `aTransactionsInsertBringsNoErasedRowBack` and `aCommitNamesTheTablesThatItHasCopiedFrom`; `EditFencesTest`. No test covers the floor's wait for an unannounced edit.
