# A tall sparse table made a huge index piece, and took minutes to read

**Found by** an independent tester (a model), as a lead. A developer (a model) found the slow read while trying it.

**How it showed.** A table had 990 empty decimal columns and 40,000 rows in files. A new search index had done no row after 40 s.

**Cause.** Since this round a scan packs wide rows a few at a time, and it decoded all the rows of eight pages again for each few. Behind that, a backfill sizes a step by the rows before it,
and its first has 25,000. A null takes its column's full width in a piece, so that one would have had 400 MB, and nothing bounded a later one. A piece must fit in the file cache.

**Fix.** Each part of a read decodes only its own rows. A piece from history that passes 160 MiB is given up, and its step is cut to a quarter. The same index is now whole after 40 s.

**Cost, and what is left.** A step may be read twice. An index still keeps nulls at full width, so this table's takes 640 MB. Leaving them out needs another format.

**Tests.** `RowFilterTest.eachPartOfWideRowsLoadsOnlyItsOwn`, `TableFilesTest.eachPartOfWideRowsIsDecodedFromItsOwnPlace` and `IndexKindTest.aTallSparseStepOfHistoryIsRefusedBeforeItsPieceIsHuge`.
