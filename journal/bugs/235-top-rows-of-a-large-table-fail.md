# `ORDER BY ... LIMIT` failed on a table of over 128 MiB

**Found by.** An independent tester (a model), on the operator's tools.

**How it showed.** Every node answered with an internal error of DuckDB, for small limits with further columns.

**Cause.** A large scan reads parts of files by a filter on `file_row_number`. DuckDB's late materialization rewrites a scan by that same
column, and fails on it.

**Fix.** That optimizer is turned off.

**Cost.** A top-N over a whole file reads all of its selected columns. That was not measured.

**Test.** `DuckEngineTest.theTopRowsOfAPartOfAFileAreFound`. It fails without the fix.
