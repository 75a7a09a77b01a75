"""Turns Python's rows and values into request bodies."""

import base64
import datetime
import decimal
import json
import uuid
from collections.abc import Collection, Iterable, Mapping
from typing import TYPE_CHECKING, Any, TypeAlias

import pyarrow

if TYPE_CHECKING:
    import pandas

Rows: TypeAlias = "Iterable[Mapping[str, Any]] | pandas.DataFrame | pyarrow.Table | pyarrow.RecordBatch"
Sliceable: TypeAlias = "list[Mapping[str, Any]] | pyarrow.Table | pyarrow.RecordBatch"


def _plain(value: object) -> object:
    if isinstance(value, datetime.date):
        return value.isoformat()
    if isinstance(value, decimal.Decimal | uuid.UUID):
        return str(value)
    if isinstance(value, bytes | bytearray | memoryview):
        return base64.b64encode(value).decode()
    if hasattr(value, "item"):  # NumPy's scalars
        return value.item()
    raise TypeError(f"Tidewater has no type for a {type(value).__name__}")


def to_json(value: object) -> bytes:
    return json.dumps(value, default=_plain, separators=(",", ":")).encode()


def to_parameter(value: object) -> str:
    """The JSON of a value as SQL reads it, which may differ from how a write does."""
    if isinstance(value, bytes | bytearray | memoryview):
        value = "".join(f"\\x{byte:02X}" for byte in bytes(value))
    elif isinstance(value, decimal.Decimal) and value.is_finite():
        return format(value, "f")  # A number with every digit, which json.dumps cannot write.
    elif isinstance(value, Collection) and not isinstance(value, str | Mapping) and getattr(value, "ndim", None) != 0:
        return f"[{','.join(to_parameter(element) for element in value)}]"
    elif getattr(getattr(value, "dtype", None), "kind", "") == "M":  # NumPy's times, whose item() may be a number
        value = str(value)
    return to_json(value).decode()


def to_sequence(rows: Rows) -> Sliceable:
    if hasattr(rows, "to_parquet"):
        return pyarrow.Table.from_pandas(rows, preserve_index=False)
    if isinstance(rows, pyarrow.Table | pyarrow.RecordBatch):
        return rows
    return [rows] if isinstance(rows, Mapping) else list(rows)


def encode_rows(rows: Sliceable) -> tuple[bytes, str]:
    """Returns a write's body and its content type."""
    if isinstance(rows, list):
        return to_json(rows), "application/json"
    sink = pyarrow.BufferOutputStream()
    with pyarrow.ipc.new_stream(sink, rows.schema) as writer:
        writer.write(rows)
    return sink.getvalue().to_pybytes(), "application/vnd.apache.arrow.stream"
