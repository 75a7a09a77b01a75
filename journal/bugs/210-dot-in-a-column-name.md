# pyiceberg could not filter on a column with a dot in its name

**Found by** an independent tester (a model), on the lake.

**How it showed.** Any filter on `"temp.max"` failed with `No match for FieldRef.Nested`.

**Cause.** Files had the user's name for the column, and pyiceberg takes a dot there for a path.

**Fix.** A file has `_x2E` for each dot. Readers of the table go by field ID. Names in a file are also made unique, which mends a lead of the same
report: a user's column called `_tidewater_dropped_3` could clash with a dropped one, and got no bounds.

**Cost.** Files of earlier releases keep the dot until they are merged, and pyiceberg still fails on those. The failure is loud.

**What is left to try.** Nothing in the table's metadata helps, since pyiceberg finds the column by its field ID and then names it to Arrow as the file does. Only rewriting those files would, and the catalog does not record which release wrote a file, so each footer of such a table would have to be read. That has not been built.

**Tests.** `TableFilesTest.namesInAFileHaveNoDotAndAreUnique`.

**Expected to fail**, for what is left: `test_iceberg.py::test_expected_failure_of_a_filter_on_a_dotted_column_in_an_old_file`.
