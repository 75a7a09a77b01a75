"""Turns Python's rows and values into request bodies."""

import base64
import datetime
import decimal
import json
import uuid
from collections.abc import Iterable, Mapping
from typing import TYPE_CHECKING, Any, TypeAlias

import pyarrow

if TYPE_CHECKING:
    import pandas

Rows: TypeAlias = "Iterable[Mapping[str, Any]] | pandas.DataFrame | pyarrow.Table | pyarrow.RecordBatch"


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


def to_parameter(value: object) -> object:
    """A value as SQL reads it, where that differs from how a write does."""
    if isinstance(value, bytes | bytearray | memoryview):
        return "".join(f"\\x{byte:02X}" for byte in bytes(value))
    if isinstance(value, decimal.Decimal):
        return format(value, "f")
    if getattr(getattr(value, "dtype", None), "kind", "") == "M":  # NumPy's times, whose item() may be a number
        return str(value)
    return value


def encode_rows(rows: Rows) -> tuple[bytes, str]:
    """Returns a write's body and its content type."""
    if hasattr(rows, "to_parquet"):
        rows = pyarrow.Table.from_pandas(rows, preserve_index=False)
    if isinstance(rows, pyarrow.Table | pyarrow.RecordBatch):
        sink = pyarrow.BufferOutputStream()
        with pyarrow.ipc.new_stream(sink, rows.schema) as writer:
            writer.write(rows)
        return sink.getvalue().to_pybytes(), "application/vnd.apache.arrow.stream"
    return to_json([rows] if isinstance(rows, Mapping) else list(rows)), "application/json"
