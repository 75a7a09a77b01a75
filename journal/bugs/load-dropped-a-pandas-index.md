# `load` stored NULL for a pandas index, and month numbers for periods

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** `df.set_index("meter_id").to_parquet(f)` with IDs 101, 102, 103 loaded with every `meter_id` NULL. The period 2027-01 became 684. Python's `write` dropped such an index of an Arrow table too.

**Cause.** pandas keeps an evenly spaced index, and Arrow a period's or duration's unit, only in metadata, which DuckDB does not show.

**Fix.** `load` reads both. The index is a column, unless the table lacks it; a file with only some of the frame's rows is refused, as are periods and durations. Python refuses such Arrow data. Writing its index was tried first, but the metadata does not follow a sort.

**Cost.** Files with durations, which were loaded as bare counts, need `--skip` or another type.

**What cannot be fixed.** A table that is sorted in Arrow after `from_pandas` has lost its index before it is saved, and `load` numbers its rows afresh, as pandas does. With pandas 3.0 and pyarrow 25, the values 3, 1, 2 sorted so give the same file, byte for byte, as a frame of 1, 2, 3 with that index.

**Tests.** `FaithfulLoadTest.anIndexThatPandasKeepsInTheMetadataIsAColumn` and `aFrameWhoseValuesTheFileDoesNotShowIsRefused`; `test_an_index_that_arrow_has_only_in_its_metadata_is_not_dropped`.
