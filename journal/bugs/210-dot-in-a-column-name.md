# pyiceberg could not filter on a column with a dot in its name

**Found by** an independent tester (a model), on the lake.

**How it showed.** Any filter on `"temp.max"` failed with `No match for FieldRef.Nested`.

**Cause.** Files had the user's name for the column, and pyiceberg takes a dot there for a path.

**Fix.** A file has `_x2E` for each dot. Readers of the table go by field ID. Names in a file are also made unique, which mends a lead of the same
report: a user's column called `_tidewater_dropped_3` could clash with a dropped one, and got no bounds.

**Files of earlier releases.** Nothing in the table's metadata helps, since pyiceberg finds the column by its field ID and then names it to Arrow as the file does, even after a rename. So upkeep writes them again, two at a time, as it does for old UUID bounds.
To spare it each footer, a new file's key has `_` before its level in place of `-`. No release parses that character. On a cluster that 0.3.0 had written, both filters failed before the upgrade and worked within 10 s of it.

**Cost.** One rewrite of the old files of a table that has ever had a dot in a column's name. Until then `system.files` calls them `outdated`, and the filter fails loudly.

**Tests.** `TableFilesTest.namesInAFileHaveNoDotAndAreUnique`, `OutdatedFilesTest` and `test_iceberg.py::test_a_column_with_a_dot_can_be_filtered_and_its_new_files_stay`.
