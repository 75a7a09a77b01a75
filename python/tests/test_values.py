"""A producer stores a value as it was given, or refuses it."""

import numpy
import pandas
import pytest

from tidewater import TidewaterError


def test_the_named_levels_of_an_index_are_written(client, table):
    client.query(f"CREATE TABLE {table} (meter_id BIGINT, ts TIMESTAMP, wh BIGINT)")
    frame = pandas.DataFrame({"meter_id": [7, 7], "ts": pandas.to_datetime(["2027-01-05"] * 2), "wh": [1, 2]})
    producer = client.producer(table)

    producer.write(frame.groupby(["meter_id", "ts"]).sum())
    producer.write(frame.set_index("meter_id", drop=False).head(1))
    ack = producer.write(frame.set_index("ts", append=True).tail(1))

    rows = client.query(f"SELECT meter_id, ts::DATE::TEXT, wh FROM {table} ORDER BY _position", after=ack)
    assert [tuple(row.values()) for row in rows.to_dicts()] == [(7, "2027-01-05", wh) for wh in (3, 1, 2)]


def test_bytes_and_text_are_never_taken_for_each_other(client, table):
    client.query(f"CREATE TABLE {table} (frame TEXT, note BLOB)")
    producer = client.producer(table)
    for old, new in [("frame", "spare"), ("note", "frame"), ("spare", "note")]:
        client.query(f"ALTER TABLE {table} RENAME COLUMN {old} TO {new}")

    for wrong in ([{"note": b"open"}], [{"frame": "68AA10FF"}], [{"frame": b"1"}, {"Frame": "68AA10FF"}]):
        with pytest.raises(TidewaterError) as refusal:
            producer.write(wrong)
        assert (refusal.value.code, refusal.value.outcome) == ("INVALID_ROW", "not_written")
    ack = producer.write([{"note": "breaker open", "Frame": b"MTR00042"}, {"frame": None}])

    rows = client.query(f"FROM {table} ORDER BY _position", after=ack).to_dicts()
    assert rows == [{"note": "breaker open", "frame": b"MTR00042"}, {"note": None, "frame": None}]


def test_a_numpy_time_stays_a_time(client, table):
    client.query(f"CREATE TABLE {table} (ts TIMESTAMP)")

    ack = client.producer(table).write([{"ts": numpy.datetime64("2027-01-05T10:00:00", "ns")}])

    assert client.query(f"SELECT ts::TEXT AS ts FROM {table}", after=ack).to_dicts() == [{"ts": "2027-01-05 10:00:00"}]
