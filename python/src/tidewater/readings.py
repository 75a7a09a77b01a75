"""Reads a value's text as a column of each type does, so that all spellings of one value come out alike."""

import datetime
import decimal
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import pyarrow

_EXACT = decimal.Context(prec=76, traps=[decimal.Inexact, decimal.InvalidOperation])
_BOOLEANS = {"true": 1, "t": 1, "1": 1, "false": 0, "f": 0, "0": 0}


@dataclass(frozen=True)
class Reading:
    parse: Callable[[str], object]
    arrow_type: Any

    def of(self, value: object) -> object:
        """None if the column would not take it."""
        try:
            return self.parse(str(value).strip())
        except (ValueError, ArithmeticError, KeyError):
            return None


def _whole(text: str) -> int:
    number = decimal.Decimal(text)
    if not -(2**63) <= number < 2**63 or number != int(number):
        raise ValueError(text)
    return int(number)


def _time(text: str) -> datetime.datetime:
    time = datetime.datetime.fromisoformat(text)
    return time.astimezone(datetime.UTC).replace(tzinfo=None) if time.tzinfo else time


REAL = Reading(float, pyarrow.float64())
DOUBLE = Reading(float, pyarrow.float64())
DECIMAL = Reading(lambda text: str(_EXACT.normalize(decimal.Decimal(text))), pyarrow.large_binary())

#: By the name of the column's type. The other types take a value as it is.
READINGS = {
    "BOOLEAN": Reading(lambda text: _BOOLEANS[text.lower()], pyarrow.uint8()),
    **dict.fromkeys(["INTEGER", "BIGINT"], Reading(_whole, pyarrow.int64())),
    "REAL": REAL,
    "DOUBLE": DOUBLE,
    **dict.fromkeys(["DATE", "TIMESTAMP", "TIMESTAMPTZ"], Reading(_time, pyarrow.timestamp("us"))),
    "DECIMAL": DECIMAL,
}


def readings_of(columns: list[dict[str, Any]]) -> dict[str, Reading]:
    """By the lower-case names of a table's columns."""
    kinds = {column["name"].lower(): column["type"].partition("(")[0] for column in columns}
    return {name: READINGS[kind] for name, kind in kinds.items() if kind in READINGS}
