"""Rows of every type."""

import datetime as dt
import uuid
from decimal import Decimal

COLUMNS = """id BIGINT NOT NULL, flag BOOLEAN, small INTEGER, single REAL, wide DOUBLE, price DECIMAL(9,2),
    sum DECIMAL(15,3), huge DECIMAL(38,10), day DATE, ts TIMESTAMP, moment TIMESTAMPTZ, note TEXT, raw BLOB, ref UUID"""

FULL = {
    "id": 2**63 - 1,
    "flag": True,
    "small": -(2**31),
    "single": 0.5,
    "wide": 1 / 3,
    "price": Decimal("-1234567.89"),
    "sum": Decimal("123456789012.345"),
    "huge": Decimal("-1234567890123456789012345678.0123456789"),
    "day": dt.date(1969, 12, 31),
    "ts": dt.datetime(2027, 1, 5, 10, 0, 0, 123456),
    "moment": dt.datetime(2027, 3, 28, 1, 30, tzinfo=dt.UTC),
    "note": 'it\'s "quoted";\n-- ünïcode 🌊',
    "raw": b"\x00\xff",
    "ref": uuid.UUID("f0e1d2c3-b4a5-9687-7869-5a4b3c2d1e0f"),
}
EMPTY = {name: 1 if name == "id" else None for name in FULL}
