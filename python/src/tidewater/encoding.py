"""Turns Python's rows and values into request bodies."""

import base64
import datetime
import decimal
import json
import math
import numbers
import re
import sys
import uuid
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import TYPE_CHECKING, Any, TypeAlias, TypeGuard, cast

import pyarrow
import pyarrow.compute

from tidewater.errors import TidewaterError

if TYPE_CHECKING:
    import pandas

Rows: TypeAlias = "Iterable[Mapping[str, Any]] | pandas.DataFrame | pyarrow.Table | pyarrow.RecordBatch"
Sliceable: TypeAlias = "list[Mapping[str, Any]] | pyarrow.Table | pyarrow.RecordBatch"

#: Whether the table's column of a name has a type whose name begins with one of these.
HasType: TypeAlias = Callable[[str, tuple[str, ...]], bool]

_BYTES = (bytes, bytearray, memoryview)
_IMMUTABLE = frozenset({type(None), bool, int, float, str, bytes, decimal.Decimal, datetime.date, datetime.datetime})
_JSON_SCALARS = frozenset({type(None), bool, int, float, str})
_FAMILIES = (bool, int, float, decimal.Decimal, str, datetime.date)
_SQL_TYPES = ((datetime.date, "DATE"), (decimal.Decimal, "DECIMAL"), (_BYTES, "BLOB"))
_MAX_MESSAGE = 300
_ADDRESSES = range(1 << 22, 1 << 48, 8)
_WITHOUT_VIEWS = {"string_view": "large_string", "binary_view": "large_binary"}


def is_missing(value: object) -> bool:
    """Whether it is None, or what NumPy or pandas have in its place. Neither need be installed."""
    if value is None or type(value).__name__ in ("NAType", "NaTType"):
        return True
    if getattr(value, "ndim", None) != 0:
        return False
    return bool(getattr(value, "mask", False)) or (_kind(value) in ("m", "M") and str(value) == "NaT")


def _kind(value: object) -> str:
    return getattr(getattr(value, "dtype", None), "kind", "")


class _Digits:
    """A decimal within an object or array, where it is a number. The encoder can write it only as a marked string."""

    MARK = uuid.uuid4().hex
    MARKED = re.compile(f'"{MARK}([^"]*)"')

    def __init__(self, number: decimal.Decimal) -> None:
        self.marked = f"{self.MARK}{number}"


def _plain(value: object) -> object:
    if isinstance(value, _Digits):
        return value.marked
    if is_missing(value):
        return None
    if isinstance(value, datetime.date):
        return value.isoformat()
    if isinstance(value, decimal.Decimal | uuid.UUID):
        return str(value)
    if isinstance(value, _BYTES):
        return base64.b64encode(value).decode()
    if _kind(value) == "M":  # NumPy's times, whose item() may be a number
        return str(value)
    # NumPy's scalars. The item() of a duration loses its unit.
    if hasattr(value, "item") and getattr(value, "ndim", 0) == 0 and _kind(value) != "m":
        return value.item()
    raise TypeError(f"Tidewater has no type for a {type(value).__name__}")


def _plain_in_row(value: object) -> object:
    """A decimal is a number, since a column of JSON would keep a string as one."""
    if isinstance(value, decimal.Decimal):
        return _Digits(value).marked if value.is_finite() else float(value)
    return _plain(value)


_ENCODER = json.JSONEncoder(default=_plain, separators=(",", ":"))
_ROW_ENCODER = json.JSONEncoder(default=_plain_in_row, separators=(",", ":"))


def to_json(value: object, encoder: json.JSONEncoder = _ENCODER) -> bytes:
    text = encoder.encode(value)
    return (_Digits.MARKED.sub(r"\1", text) if _Digits.MARK in text else text).encode()


def _json_text(value: object) -> str | None:
    return None if is_missing(value) else to_json(_nested(value)).decode()


def to_parameter(values: Iterable[object]) -> str:
    """The JSON of a statement's parameters. A string or a UUID leaves its type to the node."""
    return (
        f"[{','.join(_list_parameter(value) if _is_list(value) else _with_type(*_typed(value)) for value in values)}]"
    )


def _is_list(value: object) -> TypeGuard[Collection[object]]:
    is_single = isinstance(value, (str, Mapping, *_BYTES)) or getattr(value, "ndim", None) == 0
    return isinstance(value, Collection) and not is_single


def _list_parameter(values: Collection[object]) -> str:
    elements = [_typed(value) for value in values]
    names = {name for name, text in elements if text != "null"}
    if len(names) == 1 and (name := names.pop()):
        return _with_type(f"{name}[]", f"[{','.join(text for _, text in elements)}]")
    return f"[{','.join(_with_type(*element) for element in elements)}]"


def _with_type(name: str | None, text: str) -> str:
    return f'{{"type":"{name}","value":{text}}}' if name else text


def _typed(value: Any) -> tuple[str | None, str]:
    """A value's SQL type, unless its JSON says that, and its JSON."""
    if is_missing(value):
        return None, "null"
    if getattr(value, "ndim", None) == 0 and _kind(value) in ("b", "i", "u", "f", "M"):
        value = _without_numpy(value)
    if isinstance(value, decimal.Decimal) and not value.is_finite():
        value = float(value)
    if isinstance(value, float) and math.isfinite(value):
        # Its literal, since a DOUBLE would miss its equal in a REAL and put stray digits in a DECIMAL.
        text = float.__repr__(value)
        return None, "-0e0" if text == "-0.0" else text
    if isinstance(value, datetime.datetime):
        return "TIMESTAMP" if value.utcoffset() is None else "TIMESTAMPTZ", f'"{_with_iso_offset(value).isoformat()}"'
    if isinstance(value, datetime.time) and value.tzinfo is None:
        return "TIME", f'"{value.isoformat()}"'
    return next((name for kind, name in _SQL_TYPES if isinstance(value, kind)), None), to_json(value).decode()


def _with_iso_offset(time: datetime.datetime) -> datetime.datetime:
    """An old zone's offset may have seconds, which ISO 8601 cannot spell."""
    offset = time.utcoffset()
    return time.astimezone(datetime.timezone.utc) if offset and offset.total_seconds() % 60 else time


def _are_alike(one: "pandas.Index[Any]", other: "pandas.Index[Any]") -> bool:
    """`equals` alone tells NumPy's types from pandas' own, and `astype` converts only a frame's columns."""
    if one.equals(other):
        return True
    pairs = zip(one.dropna().tolist(), other.dropna().tolist(), strict=True)
    return list(one.isna()) == list(other.isna()) and all(a == b or str(a) == str(b) for a, b in pairs)


def _with_index(frame: "pandas.DataFrame") -> "pandas.DataFrame":
    """The named levels of an index are columns, as after `groupby` or `set_index`. Others only label the rows."""
    named = []
    for level, name in enumerate(frame.index.names):
        if name is None:
            continue
        if name not in frame.columns:
            named.append(name)
        elif not _are_alike(frame.index.get_level_values(level), frame[[name]].set_index(name).index):
            message = f"The index and the column named {name} differ; rename one, or use reset_index(drop=True)"
            raise TidewaterError("INVALID_ROW", message, outcome="not_written")
    return frame.reset_index(level=named) if named else frame


def _from_frame(frame: "pandas.DataFrame", has_type: HasType) -> pyarrow.Table:
    frame = frame.copy(deep=False)
    for index, name in enumerate(frame.columns):
        column = frame.iloc[:, index]
        if getattr(column.dtype, "categories", column).dtype == object:
            values = _made_alike(column, name, has_type)
            if values is not None:
                frame.isetitem(index, type(column)(values, index=column.index, dtype=object))
    return pyarrow.Table.from_pandas(frame, preserve_index=False)


def _made_alike(column: "pandas.Series[Any]", name: str, has_type: HasType) -> list[object] | None:
    """Arrow gives a column of objects one type and forces the others into it: True becomes 1.0, and 7 a day of 1970.

    So only a mixture that one type holds may pass. Returns None if the values already have one class.
    """
    classes = set(map(type, column.dropna()))
    # Arrow would give all objects the same names, and all numbers in one place the same type.
    if any(issubclass(kind, Collection) for kind in classes - {str, *_BYTES}) and any(map(_is_nested, column)):
        cells = [None if missing else cell for cell, missing in zip(column, column.isna(), strict=True)]
        return [*_as_json(cells, name, has_type)]
    # Arrow would take a NumPy time's unit of 10 s for 1 s.
    if len(classes) <= 1 and not any(kind.__name__ == "datetime64" for kind in classes):
        return None
    values = [None if missing else _without_numpy(value) for value, missing in zip(column, column.isna(), strict=True)]
    examples = {_family(value): value for value in values if value is not None}
    if len(examples) > 1 and set(examples) not in ({int, float}, {int, decimal.Decimal}):
        if datetime.date in examples and (number := [v for v in examples.values() if isinstance(v, numbers.Number)]):
            message = f"Column {name} has the number {number[0]} among dates or times"
        else:
            message = f"Column {name} has values of several types, such as {' and '.join(map(repr, examples.values()))}"
        raise TidewaterError("INVALID_ROW", message[:_MAX_MESSAGE], outcome="not_written")
    if datetime.date not in examples:
        return values
    days = [cast("datetime.date | None", value) for value in values]
    # Midnights stay dates if the column begins with one.
    if any(map(_has_time, days)) or isinstance(next(filter(None, days)), datetime.datetime):
        return [day and _as_time(day) for day in days]
    return values


def _is_nested(value: object) -> bool:
    return isinstance(value, Mapping) or _is_list(value)


def _as_json(cells: list[Any], name: str, has_type: HasType) -> list[str | None]:
    """A string is refused, since it means itself in a column of text, and what it spells in one of JSON."""
    present = [cell for cell in cells if cell is not None]
    for cell in present:
        if not _is_nested(cell) and _family(_without_numpy(cell)) not in (bool, int, float, decimal.Decimal):
            message = f"Column {name} mixes other types with {cell!r}; write dicts, or give the column one type"
            raise TidewaterError("INVALID_ROW", message[:_MAX_MESSAGE], outcome="not_written")
    if present and has_type(name, ("BLOB",)):
        raise TidewaterError("INVALID_ROW", f"Column {name} takes bytes, and no nested value", outcome="not_written")
    return [_json_text(cell) for cell in cells]


def _without_numpy(value: Any) -> object:
    if _kind(value) == "M":  # The item() of nanoseconds is a number.
        return value.item() if isinstance(value.item(), datetime.date) else value.astype("M8[us]").item()
    return value.item() if _kind(value) in ("b", "i", "u", "f") and value.ndim == 0 else value


def _family(value: object) -> type:
    if isinstance(value, _BYTES):
        return bytes
    return next((family for family in _FAMILIES if isinstance(value, family)), type(value))


def _as_time(day: datetime.date) -> datetime.datetime:
    return day if isinstance(day, datetime.datetime) else datetime.datetime.combine(day, datetime.time())


def _has_time(value: object) -> bool:
    return isinstance(value, datetime.datetime) and not is_missing(value) and value != _as_time(value.date())


def _refuse_lost_index(schema: pyarrow.Schema, is_column: Callable[[str], bool]) -> None:
    """Arrow keeps a DataFrame's evenly spaced index only in its metadata, which does not follow a sort or a filter."""
    for index in (schema.pandas_metadata or {}).get("index_columns", []):
        name = index.get("name") if isinstance(index, dict) else None
        if isinstance(name, str) and name.lower() not in map(str.lower, schema.names) and is_column(name):
            message = f"The index {name} is not among the columns; use from_pandas(frame, preserve_index=True)"
            raise TidewaterError("INVALID_ROW", message, outcome="not_written")


def _refuse_addresses(rows: "pyarrow.Table | pyarrow.RecordBatch") -> None:
    """polars exports a column of objects as their addresses, with nothing but their form to tell them from bytes."""
    for field, column in zip(rows.schema, rows.columns, strict=True) if "polars" in sys.modules else ():
        values = column.drop_null() if field.type == pyarrow.binary(8) else ()
        if len(values) and all(int.from_bytes(value.as_py(), sys.byteorder) in _ADDRESSES for value in values):
            message = f"Column {field.name} looks like the addresses of a polars Object column; give it another type"
            raise TidewaterError("INVALID_ROW", message, outcome="not_written")


def _without_nesting(
    rows: "pyarrow.Table | pyarrow.RecordBatch", has_type: HasType
) -> "pyarrow.Table | pyarrow.RecordBatch":
    """Structs, maps and lists become JSON's text."""
    for index, field in enumerate(rows.schema):
        if pyarrow.types.is_nested(field.type):
            values = rows.column(index).to_pylist()
            if _has_map(field.type):
                values = [_with_objects(value, field.type, field.name) for value in values]
            rows = rows.set_column(
                index, field.name, pyarrow.array(_as_json(values, field.name, has_type), "large_string")
            )
    return rows


def _parts_of(kind: Any) -> list[Any]:
    if isinstance(kind, pyarrow.BaseExtensionType):
        return [kind.storage_type]
    if pyarrow.types.is_dictionary(kind):
        return [kind.value_type]
    return [kind.field(index).type for index in range(kind.num_fields)]


def _has_map(kind: Any) -> bool:
    return pyarrow.types.is_map(kind) or any(map(_has_map, _parts_of(kind)))


def _with_objects(value: Any, kind: Any, name: str) -> object:
    """Arrow gives a map as a list of pairs, which only its type tells from any other list."""
    if value is None or not _has_map(kind):
        return value
    if pyarrow.types.is_map(kind):
        entries = {_key_text(key): _with_objects(each, kind.item_type, name) for key, each in value}
        if len(entries) < len(value):
            raise TidewaterError("INVALID_ROW", f"Column {name} has a map with a key twice", outcome="not_written")
        return entries
    if pyarrow.types.is_struct(kind):
        return {field.name: _with_objects(value[field.name], field.type, name) for field in kind}
    if pyarrow.types.is_union(kind):
        raise TidewaterError("INVALID_ROW", f"Column {name} has a map in a union", outcome="not_written")
    part = _parts_of(kind)[-1]
    is_list = kind.num_fields == 1
    return [_with_objects(each, part, name) for each in value] if is_list else _with_objects(value, part, name)


def _key_text(key: object) -> str:
    if isinstance(key, str):
        return key
    text = to_json(key).decode()
    return json.loads(text) if text.startswith('"') else text


def names_in(rows: Sliceable) -> set[str]:
    return set().union(*rows) if isinstance(rows, list) else set(rows.schema.names)


def to_sequence(rows: Rows, is_column: Callable[[str], bool], has_type: HasType) -> Sliceable:
    if hasattr(rows, "to_parquet"):
        return _without_nesting(_from_frame(_with_index(cast("pandas.DataFrame", rows)), has_type), has_type)
    if isinstance(rows, pyarrow.Table | pyarrow.RecordBatch):
        _refuse_lost_index(rows.schema, is_column)
        _refuse_addresses(rows)
        return _without_nesting(rows, has_type)
    copies = list(map(_as_it_is_now, [rows] if isinstance(rows, Mapping) else rows))
    _spell_decimals([row for row in copies if isinstance(row, dict)], has_type)
    return copies


def _spell_decimals(rows: list[dict[str, Any]], has_type: HasType) -> None:
    """A column of text takes no number."""
    holding = [row for row in rows if decimal.Decimal in map(type, row.values())]
    names = {name for row in holding for name, value in row.items() if isinstance(value, decimal.Decimal)}
    for name in (name for name in names if has_type(name, ("TEXT", "VARCHAR"))):
        for row in holding:
            if isinstance(row.get(name), decimal.Decimal):
                row[name] = str(row[name])


def _as_it_is_now(value: Any) -> Any:
    """A generator may fill one dict or buffer again and again, and a caller may do so before it settles a write."""
    if isinstance(value, Mapping):
        if _IMMUTABLE.issuperset(map(type, value.values())):
            return dict(value)
        return {name: _copy_of(each) for name, each in value.items()}
    return _nested(value)


def _copy_of(value: Any) -> Any:
    """A NumPy array in a dict's column is refused later, since it is more likely a number that was not taken out."""
    if type(value) in _IMMUTABLE:
        return value
    return value.copy() if _is_array(value) else _nested(value)


def _nested(value: Any) -> Any:
    """A copy of a column's value, or of a part of one."""
    if isinstance(value, dict | Mapping):
        return {name: each if type(each) in _JSON_SCALARS else _nested(each) for name, each in value.items()}
    if isinstance(value, decimal.Decimal):
        return _Digits(value)
    if isinstance(value, _BYTES):
        return bytes(value)
    # Any other collection, such as a Series or an array with named fields, would lose its labels.
    if isinstance(value, list | tuple | set | frozenset) or (_is_array(value) and value.ndim and _kind(value) != "V"):
        return [each if type(each) in _JSON_SCALARS else _nested(each) for each in value]
    return value.copy() if _is_array(value) else value


def _is_array(value: object) -> bool:
    return type(value).__name__ in ("ndarray", "MaskedArray")


def _blob_columns(rows: list[Mapping[str, Any]]) -> list[str]:
    """JSON has only strings, so the node is told which columns' are base64, and checks that against their types."""
    names = {name for row in rows for name, value in row.items() if isinstance(value, _BYTES)}
    folded = {name.lower() for name in names}
    for row in rows if names else []:
        for name, value in row.items():
            if name.lower() in folded and not isinstance(value, _BYTES) and not is_missing(value):
                raise TidewaterError("INVALID_ROW", f"Column {name} has bytes and other values", outcome="not_written")
    return sorted(names)


def _own_values(chunk: Any, row_count: int) -> Any:
    """A slice keeps all of its source's dictionary, or all the buffers of a view type, and Arrow would send them."""
    if pyarrow.types.is_dictionary(chunk.type):
        values, indices = _own_values(chunk.dictionary, row_count), chunk.indices
        if len(values) > row_count:
            used = indices.unique().drop_null()
            values, indices = values.take(used), pyarrow.compute.index_in(indices, used).cast(indices.type)
        return pyarrow.DictionaryArray.from_arrays(indices, values)
    try:
        return chunk.cast(_WITHOUT_VIEWS[str(chunk.type)]) if str(chunk.type) in _WITHOUT_VIEWS else chunk
    except pyarrow.ArrowNotImplementedError:  # Before pyarrow 18.
        return chunk


def _compact(rows: "pyarrow.Table | pyarrow.RecordBatch") -> pyarrow.Table:
    table = rows if isinstance(rows, pyarrow.Table) else pyarrow.Table.from_batches([rows])
    for index, field in enumerate(table.schema):
        if chunks := [_own_values(chunk, len(table)) for chunk in table.column(index).chunks]:
            table = table.set_column(index, field.with_type(chunks[0].type), pyarrow.chunked_array(chunks))
    return table


def encode_rows(rows: Sliceable) -> tuple[bytes, str, dict[str, str]]:
    """Returns a write's body, its content type and the arguments that go with them."""
    if isinstance(rows, list):
        return to_json(rows, _ROW_ENCODER), "application/json", {"blobs": to_json(_blob_columns(rows)).decode()}
    if any(pyarrow.types.is_dictionary(kind) or str(kind) in _WITHOUT_VIEWS for kind in rows.schema.types):
        rows = _compact(rows)
    sink = pyarrow.BufferOutputStream()
    with pyarrow.ipc.new_stream(sink, rows.schema) as writer:
        writer.write(rows)
    return sink.getvalue().to_pybytes(), "application/vnd.apache.arrow.stream", {}
