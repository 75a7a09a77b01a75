"""Other forms that the same floats may have when a job is run again. Unchanged rows are returned as they are."""

import math
import struct
import sys
from collections.abc import Callable, Mapping
from typing import Any

import pyarrow
import pyarrow.compute
from pyarrow import types

from tidewater.encoding import Sliceable
from tidewater.readings import DOUBLE, REAL, Reading


def as_stored(rows: Sliceable, readings: Mapping[str, Reading]) -> Sliceable:
    """With the values of REAL columns rounded. Those beyond the type's range stay as they are."""

    def single(value: object) -> object:
        try:
            rounded = struct.unpack("<f", struct.pack("<f", REAL.of(value)))[0]
        except (OverflowError, struct.error):
            return value
        return rounded or REAL.of(value)

    def of_column(column: Any) -> Any:
        if not types.is_floating(column.type) and not types.is_integer(column.type):
            return _of_text(column, lambda texts: list(map(single, texts)))
        wide = column.cast("float64", safe=False)
        rounded = wide.cast("float32", safe=False).cast("float64")
        is_beyond = pyarrow.compute.is_in(pyarrow.compute.abs(rounded), pyarrow.array([0.0, math.inf]))
        return pyarrow.compute.if_else(is_beyond, wide, rounded)

    names = {name for name, reading in readings.items() if reading is REAL}
    return _changed(rows, names, lambda values: list(map(single, values)), of_column)


def as_pandas_reads(rows: Sliceable, readings: Mapping[str, Reading]) -> Sliceable:
    """With the text in columns of floats read as `read_csv` does by default, which gets the last digits wrong."""
    pandas = sys.modules.get("pandas")
    if pandas is None:
        return rows

    def parsed(values: list[Any]) -> list[Any]:
        texts = [value for value in values if isinstance(value, str)]
        if not texts:
            return values
        # A fraction among them makes it read whole numbers as floats too.
        numbers = iter(pandas.to_numeric([*texts, "0.5"], errors="coerce").tolist())
        return [next(numbers) if isinstance(value, str) else value for value in values]

    names = {name for name, reading in readings.items() if reading is REAL or reading is DOUBLE}
    return _changed(rows, names, parsed, lambda column: _of_text(column, parsed))


def _of_text(column: Any, change: Callable[[list[Any]], list[Any]]) -> Any:
    kind = column.type.value_type if types.is_dictionary(column.type) else column.type
    if str(kind) not in ("string", "large_string", "string_view"):
        return column
    try:
        return pyarrow.array(change(column.to_pylist()), "float64")
    except (pyarrow.ArrowException, UnicodeError):  # A value is no number.
        return column


def _changed(
    rows: Sliceable, names: set[str], of_values: Callable[[list[Any]], list[Any]], of_column: Callable[[Any], Any]
) -> Sliceable:
    if not names:
        return rows
    if isinstance(rows, list):
        values = [value for row in rows for name, value in row.items() if str(name).lower() in names]
        if (changed := of_values(values)) is values:
            return rows
        each = iter(changed)
        return [{name: next(each) if str(name).lower() in names else row[name] for name in row} for row in rows]
    for index, (name, column) in enumerate(zip(rows.schema.names, rows.columns, strict=True)):
        if name.lower() in names and (other := of_column(column)) is not column:
            table = rows if isinstance(rows, pyarrow.Table) else pyarrow.Table.from_batches([rows])
            rows = table.set_column(index, name, other)
    return rows
