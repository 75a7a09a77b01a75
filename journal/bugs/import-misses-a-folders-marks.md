# An import took the files of an unfinished export

**Found by** an independent tester (a model), on imports and exports.

**How it showed.** `COPY ... FROM '.../part-*.parquet'` took 1,000,000 of 3,000,000 rows from a folder with `_UNFINISHED`. `table/*.parquet` and `table/r=1/` took the files of a Delta table.

**Cause.** The guards looked only at keys that the pattern's own listing happened to show. They also asked for `_SUCCESS` after the listing, so an export that ended in between was taken in part.

**Fix.** `FileListing` asks for the marks of the address's folder, and for a table's log in that and in every folder above it that the nodes may read. Below, it refuses any file under a marked folder, in whichever order the two are listed.
An export's files count only if `_SUCCESS` was seen before them. Otherwise they are listed again.

**Cost.** Two listings for each statement, and two for each folder of its address. One file of a Delta table is now refused too. A table's log outside `external.locations` cannot be seen.

**Test.** `SourceFilesTest`. It uses the new class, so it was not run on the old code. The tester's case was.
