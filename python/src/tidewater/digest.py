"""Recognises rows that an earlier process wrote."""

import base64
import hashlib
from collections.abc import Iterator, Mapping
from typing import Any

import pyarrow
import pyarrow.compute
from pyarrow import types

from tidewater.encoding import Sliceable, is_missing, to_json

_EXACT_IN_A_FLOAT = 2.0**53
_ANY_DECIMAL = pyarrow.decimal256(76, 38)


class Digest:
    """Of a run of rows. It depends neither on how they were sliced, nor on the types that were inferred for them.

    One null in a later row makes pandas take a column's whole numbers for floats.
    """

    def __init__(self) -> None:
        #: A hash for each aspect of each column.
        self._hashes: dict[tuple[str, str], Any] = {}

    def followed_by(self, rows: Sliceable) -> "Digest":
        longer = Digest()
        longer._hashes = {key: state.copy() for key, state in self._hashes.items()}
        for name, aspect, data in _of_dicts(rows) if isinstance(rows, list) else _of_arrow(rows):
            longer._hashes.setdefault((name, aspect), hashlib.sha256()).update(data)
        return longer

    def __str__(self) -> str:
        """Eleven characters. A column of nulls counts as omitted."""
        filled = {name for name, aspect in self._hashes if aspect != "nulls"}
        hashes = sorted((*key, state.hexdigest()) for key, state in self._hashes.items() if key[0] in filled)
        return base64.urlsafe_b64encode(hashlib.sha256(to_json(hashes)).digest()).decode()[:11]


def _of_dicts(rows: list[Mapping[str, Any]]) -> Iterator[tuple[str, str, Any]]:
    def plain(row: Mapping[str, Any]) -> dict[str, Any]:
        values = {str(name).lower(): value for name, value in row.items() if not is_missing(value)}
        return {
            name: int(value) if isinstance(value, float) and value.is_integer() else value
            for name, value in sorted(values.items())
        }

    for first in range(0, len(rows), 10_000):
        yield "", "rows", to_json([plain(row) for row in rows[first : first + 10_000]])[1:-1] + b","


def _of_arrow(rows: "pyarrow.Table | pyarrow.RecordBatch") -> Iterator[tuple[str, str, Any]]:
    for batch in rows.to_batches() if isinstance(rows, pyarrow.Table) else [rows]:
        for name, column in zip(batch.schema.names, batch.columns, strict=True):
            for aspect, values in _aspects(column):
                if len(values):
                    yield name.lower(), aspect, _bytes_of(values)


def _aspects(column: Any) -> Iterator[tuple[str, Any]]:
    """Arrays of fixed width and without nulls, which together tell the column's values."""
    if isinstance(column, pyarrow.ExtensionArray):
        column = column.storage
    if types.is_dictionary(column.type):
        column = _widened(column.dictionary).take(column.indices)
    column = _widened(column)
    yield "nulls", column.is_null().cast("uint8")
    values = column.drop_null()
    if types.is_integer(values.type):
        floats = values.cast("float64", safe=False)
        yield "numbers", floats
        yield "digits", values.filter(pyarrow.compute.greater_equal(pyarrow.compute.abs(floats), _EXACT_IN_A_FLOAT))
    elif types.is_floating(values.type):
        yield "numbers", values.cast("float64")
    elif types.is_large_binary(values.type):
        yield "lengths", pyarrow.compute.binary_length(values)
        if len(values):
            offsets = memoryview(values.buffers()[1]).cast("q")
            start, end = offsets[values.offset], offsets[values.offset + len(values)]
            yield (
                "bytes",
                pyarrow.Array.from_buffers(pyarrow.uint8(), end - start, [None, values.buffers()[2]], 0, start),
            )
    else:
        yield "decimals" if types.is_decimal(values.type) else "times", values


def _widened(column: Any) -> Any:
    """The same values as numbers, as times in microseconds, as decimals of one scale or as bytes."""
    kind = column.type
    if types.is_integer(kind) or types.is_floating(kind):
        return column
    if types.is_boolean(kind):
        return column.cast("uint8")
    if types.is_timestamp(kind) or types.is_date(kind):
        return column.cast(pyarrow.timestamp("us", getattr(kind, "tz", None)), safe=False)
    try:
        return column.cast(_ANY_DECIMAL if types.is_decimal(kind) else "large_binary")
    except (pyarrow.ArrowNotImplementedError, pyarrow.ArrowInvalid):
        return pyarrow.array([None if value is None else repr(value) for value in column.to_pylist()], "large_binary")


def _bytes_of(values: Any) -> Any:
    width = values.type.byte_width
    return values.buffers()[1].slice(values.offset * width, len(values) * width)
