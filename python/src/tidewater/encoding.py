"""Turns Python's rows and values into request bodies."""

import base64
import datetime
import decimal
import functools
import json
import uuid
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import TYPE_CHECKING, Any, TypeAlias, cast

import pyarrow

from tidewater.errors import TidewaterError

if TYPE_CHECKING:
    import pandas

Rows: TypeAlias = "Iterable[Mapping[str, Any]] | pandas.DataFrame | pyarrow.Table | pyarrow.RecordBatch"
Sliceable: TypeAlias = "list[Mapping[str, Any]] | pyarrow.Table | pyarrow.RecordBatch"


def _plain(value: object) -> object:
    if isinstance(value, datetime.date):
        return value.isoformat()
    if isinstance(value, decimal.Decimal | uuid.UUID):
        return str(value)
    if getattr(getattr(value, "dtype", None), "kind", "") == "M":  # NumPy's times, whose item() may be a number
        return str(value)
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
    return to_json(value).decode()


def _with_index(frame: "pandas.DataFrame") -> "pandas.DataFrame":
    """The named levels of an index are columns, as after `groupby` or `set_index`. Others only label the rows."""
    named = [name for name in frame.index.names if name is not None and name not in frame.columns]
    return frame.reset_index(level=named) if named else frame


def to_sequence(rows: Rows) -> Sliceable:
    if hasattr(rows, "to_parquet"):
        return pyarrow.Table.from_pandas(_with_index(cast("pandas.DataFrame", rows)), preserve_index=False)
    if isinstance(rows, pyarrow.Table | pyarrow.RecordBatch):
        return rows
    return [rows] if isinstance(rows, Mapping) else list(rows)


def _for_column(name: str, value: object, kind: str | None) -> object:
    """JSON has only strings, and a node reads them as base64 for a BLOB and as text for all else."""
    if isinstance(value, bytes | bytearray | memoryview):
        if kind == "BLOB":
            return base64.b64encode(value).decode()
        try:
            return str(value, "utf-8")
        except UnicodeDecodeError as error:
            raise _refusal(name, "its bytes are not UTF-8 text") from error
    if kind == "BLOB" and value is not None:
        raise _refusal(name, f"a BLOB takes bytes, not a {type(value).__name__}")
    return value


def _refusal(column: str, cause: str) -> TidewaterError:
    return TidewaterError("INVALID_ROW", f"Column {column}: {cause}", outcome="not_written")


def encode_rows(rows: Sliceable, type_of: Callable[[str], str | None]) -> tuple[bytes, str]:
    """Returns a write's body and its content type. `type_of` gives a column's type by its name."""
    if isinstance(rows, list):
        kind = functools.cache(type_of)
        plain = [{name: _for_column(name, value, kind(name)) for name, value in row.items()} for row in rows]
        return to_json(plain), "application/json"
    sink = pyarrow.BufferOutputStream()
    with pyarrow.ipc.new_stream(sink, rows.schema) as writer:
        writer.write(rows)
    return sink.getvalue().to_pybytes(), "application/vnd.apache.arrow.stream"
