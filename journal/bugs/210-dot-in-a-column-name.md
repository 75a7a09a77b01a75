# pyiceberg could not filter on a column with a dot in its name

**Found by** an independent tester (a model), on the lake.

**How it showed.** Any filter on `"temp.max"` failed with `No match for FieldRef.Nested`.

**Cause.** Files had the user's name for the column, and pyiceberg takes a dot there for a path.

**Fix.** A file has `_x2E` for each dot. Readers of the table go by field ID. Names in a file are also made unique, which mends a lead of the same
report: a user's column called `_tidewater_dropped_3` could clash with a dropped one, and got no bounds.

**Cost.** Files of earlier releases keep the dot until they are merged, and pyiceberg still fails on those. They are not searched for.

**Tests.** `TableFilesTest.namesInAFileHaveNoDotAndAreUnique`.

**Expected to fail**, for what is left: `test_iceberg.py::test_expected_failure_of_a_filter_on_a_dotted_column_in_an_old_file`.
