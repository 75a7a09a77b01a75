# `load` stored NULL for a pandas index, and month numbers for periods

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** `df.set_index("meter_id").to_parquet(f)` with IDs 101, 102, 103 loaded with every `meter_id` NULL. The period 2027-01 became 684. Python's `write` dropped such an index of an Arrow table too.

**Cause.** pandas keeps an evenly spaced index, and Arrow a period's or duration's unit, only in metadata, which DuckDB does not show.

**Fix.** `load` reads both. The index is a column, unless the table lacks it; a file with only some of the frame's rows is refused, as are periods and durations. Python refuses such Arrow data. Writing its index was tried first, but the metadata does not follow a sort.

**Cost.** Files with durations, which were loaded as bare counts, need `--skip` or another type.

**Tests.** `FaithfulLoadTest.anIndexThatPandasKeepsInTheMetadataIsAColumn` and `aFrameWhoseValuesTheFileDoesNotShowIsRefused`; `test_an_index_that_arrow_has_only_in_its_metadata_is_not_dropped`.
