"""The same rows have the same digest in any process, and other rows another."""

import datetime
import uuid
from decimal import Decimal

import pyarrow
import pytest

from tidewater.digest import Digest

DAYS = [datetime.datetime(2027, 1, day) for day in (1, 2, 3)]


def digest(*parts):
    whole = Digest()
    for part in parts:
        whole = whole.followed_by(part)
    return str(whole)


@pytest.mark.parametrize(
    ("values", "kinds"),
    [
        ([1, 2, 30], ["int8", "uint64", "float32", "float64"]),
        ([2**60, 2**60 + 1, 2**53], ["int64", "uint64"]),
        ([True, False, False], ["bool"]),
        (["a", "", "ab"], ["string", "large_string", "string_view", pyarrow.dictionary(pyarrow.int8(), "string")]),
        ([b"a", b"\xff", b""], ["binary", "large_binary", "binary_view"]),
        ([uuid.UUID(int=number).bytes for number in range(3)], [pyarrow.binary(16), pyarrow.uuid()]),
        ([Decimal("1.5"), Decimal(10), Decimal(0)], [pyarrow.decimal128(3, 1), pyarrow.decimal128(20, 9)]),
        (DAYS, ["timestamp[s]", "timestamp[ns]", pyarrow.timestamp("us", "Europe/Berlin")]),
        ([day.date() for day in DAYS], ["date32", "date64"]),
        ([[1], [], [2]], [pyarrow.list_(pyarrow.int8())]),
    ],
)
def test_only_the_values_count(values, kinds):
    first, second, third = values
    digests = set()
    for kind in kinds:
        rows = pyarrow.table({"v": pyarrow.array([third, first, None, second, third], kind)})
        digests |= {digest(rows[1:]), digest(rows[1:3], rows[3:3], rows[3:].to_batches()[0])}
    assert len(digests) == 1

    for other in ([second, None, first, third], [first, second, None, third], [first, None, second, first]):
        assert digest(pyarrow.table({"v": pyarrow.array(other, kinds[0])})) not in digests


@pytest.mark.parametrize("form", [list, pyarrow.Table.from_pylist])
def test_columns_go_by_name_and_omitted_ones_are_null(form):
    rows = [{"a": 1, "b": "x"}, {"a": 2, "b": "y"}]
    same = [{"B": "x", "a": 1.0, "c": None}, {"B": "y", "a": 2.0, "c": None}]

    assert digest(form(rows)) == digest(form(same[:1]), form(same[1:]))
    assert digest(form(rows)) != digest(form([{"a": 1, "c": "x"}, {"a": 2, "c": "y"}]))
