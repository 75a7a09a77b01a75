"""Writes the files in this folder, which have what DuckDB cannot write. Run it here."""

import pandas
import pyarrow
from pyarrow import parquet

readings = pandas.DataFrame({"wh": [1, 2, 3]}, pandas.RangeIndex(105, 100, -2, name="meter_id"))
readings.to_parquet("range-index.parquet")
parquet.write_table(pyarrow.Table.from_pandas(readings)[1:], "range-index-of-more-rows.parquet")
pandas.DataFrame({"month": pandas.period_range("2027-01", periods=2, freq="M")}).to_parquet("periods.parquet")
parquet.write_table(pyarrow.table({"took": pyarrow.array([5], "duration[ms]")}), "durations.parquet")
parquet.write_table(
    pyarrow.table({"kind": ["day", "night", "day"], "note": ["first", "second", "third"]}),
    "checksums.parquet",
    write_page_checksum=True,
    use_dictionary=["kind"],
    compression="none",
    write_statistics=False,
    data_page_size=1,
    write_batch_size=1,
)
readings.attrs = {"fill_value": float("nan"), "least": float("-inf")}
readings.to_parquet("attributes.parquet")
parquet.write_table(pyarrow.table({"kw": [1], "kW": [2]}), "namesakes.parquet")
parquet.write_table(pyarrow.table({"power": [[{"kw": 1, "kW": 2}]]}), "nested-namesakes.parquet")
# What partition_cols=["took"] writes into the folder took=3600.
jobs = pandas.DataFrame({"took": pandas.to_timedelta([1], unit="h"), "wh": [5]})
parquet.write_table(pyarrow.Table.from_pandas(jobs).drop_columns("took"), "part-by-duration.parquet")
times = pyarrow.array([1_799_143_200_123_456_789], "timestamp[ns]")
parquet.write_table(
    pyarrow.table({"id": [1], "fine": times, "unwanted": times}), "int96.parquet", use_deprecated_int96_timestamps=True
)
# fastparquet writes a duration as a time of day, also one of 26 hours.
outages = pyarrow.array([5_400_000_000, 93_600_000_000]).view(pyarrow.time64("us"))
parquet.write_table(pyarrow.table({"id": [1, 2], "outage": outages}), "times-beyond-a-day.parquet")
