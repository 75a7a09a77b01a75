# `load` went round for ever on files without rows

**Found by** an independent tester (a model), on imports and exports.

**How it showed.** 2,500 Parquet files without rows sorted before one with rows, on a store that answered in 100 ms. `load` read the first 1,450 or so again and again, and the table stayed empty.

**Cause.** A step without rows made no edit, so it recorded none of its files. Each `PARTIAL` statement begins at the first file that is not recorded.

**Fix.** Every step of an incremental import that has read a file commits an edit, which may add no rows.

**Cost.** One commit for such a step. Nodes of 0.6.0 read such edits at level 7, which one run showed with a view, a primary key and `since`. An empty file that is later replaced counts as changed, as it did when it shared a step with rows.

**Test.** `CopyTest.aStepThatMeetsOnlyFilesWithoutRowsRecordsThem`, which failed before the fix.
