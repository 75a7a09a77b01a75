# An export changed nested values

**Found by** an independent tester (a model), on imports and exports.

**How it showed.** A struct's field named `INTERVAL` was exported as `VARCHAR`, with NULL for its value. `list(json_column)` had 12345678901234568.0 for 12345678901234567.89, and NULL for JSON's `null`. Rows of 100 kB did not fit in a node's memory.

**Cause.** Words were replaced in the whole text of a type. Nested values travel as JSON, and DuckDB rounds the numbers of any JSON within on the way in and on the way out.
The report blamed only the way out. The way in also rounded **the result of a plain SELECT** of such a list, on every port, and what `INSERT ... SELECT` or UPDATE stored of one in a JSON column. Row groups were sized by the first batch, and had at least 2,048 rows.

**Fix.** `SqlType` takes a type apart, and only its leaves are renamed. The JSON of a result, and of a stored query's value, is spelled from that type. An export's nested JSON travels as strings. A file ends once its open row group has 48 MiB.

**Left open.** DuckDB still rounds where a statement itself puts JSON into other JSON, by a function such as `json_array`, a cast, or a struct in a bare VALUES, whose types the node does not look up. `test_expected_failure_duckdb_rounds_json_that_a_statement_puts_into_other_json` shows it.

**Cost.** JSON within a result's lists and structs keeps its own white space. Very wide rows give smaller files.

**Test.** `SqlTypeTest`, `test_an_export_keeps_nested_names_and_values` and `test_rows_that_grow_wide_are_exported_in_small_groups` in `python/tests/test_copy.py`, and the two tests `test_json_within_...` in `test_json.py`.
