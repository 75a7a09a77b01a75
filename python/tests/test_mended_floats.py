"""A word among long floats ends a split write, and the job is run again."""

import io
import random

import pandas
import pyarrow
import pytest

from tidewater import TidewaterError
from tidewater.bookmark import MAX_PIECES, Bookmark, Piece

VALUES = [random.Random(seed).random() * 100 for seed in range(399)]


@pytest.fixture(params=["columns", "dicts"])
def read(request, monkeypatch):
    monkeypatch.setattr("tidewater.producer._MAX_BODY_BYTES", 3_000)

    def rows(last, values=VALUES, **options):
        frame = pandas.read_csv(io.StringIO("\n".join(["kw", *map(str, values), last])), **options)
        return frame.to_dict("records") if request.param == "dicts" else pyarrow.table(frame)

    return rows


def begin(client, table, kind, rows):
    client.query(f"CREATE TABLE {table} (kw {kind}) WITH (partitions = 1)")
    with pytest.raises(TidewaterError, match="Row 400,") as failure:
        client.producer(table, "job").write(rows)
    assert failure.value.outcome == "partly_written"
    return failure.value.rows_written


def stored(client, table):
    return client.query(f"SELECT kw FROM {table} ORDER BY _position").arrow["kw"].to_pylist()


@pytest.mark.parametrize("options", [{}, {"dtype": "float32"}])
def test_rows_that_a_real_column_stores_alike_are_skipped(client, table, read, options):
    begin(client, table, "REAL", read("oops"))

    client.producer(table, "job").write(read("1.5", **options))

    assert stored(client, table) == pyarrow.array([*VALUES, 1.5], "float32").to_pylist()


def test_widening_the_column_doubles_nothing(client, table, read):
    begin(client, table, "REAL", read("1e300"))
    client.query(f"ALTER TABLE {table} ALTER COLUMN kw TYPE DOUBLE")

    client.producer(table, "job").write(read("1e300"))

    assert stored(client, table) == pytest.approx([*VALUES, 1e300])


@pytest.mark.parametrize("exactly", [False, True])
def test_doubles_that_pandas_misreads_are_refused_with_two_ways_to_go_on(client, table, read, exactly):
    written = begin(client, table, "DOUBLE", read("oops"))
    producer = client.producer(table, "job")

    with pytest.raises(TidewaterError, match="round_trip") as failure:
        producer.write(read("1.5"))
    assert (failure.value.outcome, failure.value.rows_written) == ("partly_written", written)
    producer.write(read("1.5", float_precision="round_trip") if exactly else read("1.5")[written:])

    assert stored(client, table) == pytest.approx([*VALUES, 1.5], rel=1e-12)


@pytest.mark.parametrize(("kind", "change"), [("REAL", 1e-4), ("DOUBLE", 1e-12)])
def test_one_new_reading_makes_them_new_rows(client, table, read, kind, change):
    written = begin(client, table, kind, read("oops"))

    client.producer(table, "job").write(read("1.5", [VALUES[0] + change, *VALUES[1:]]))

    assert len(stored(client, table)) == written + 400


def test_a_full_bookmark_keeps_every_piece_and_all_digests_of_the_latest():
    pieces = tuple(Piece(10**6 + number, "a" * 11, "b" * 11, "c" * 11) for number in range(MAX_PIECES))
    text = str(Bookmark(1000, 1000, pieces))

    kept = Bookmark.parse(text, 1000).inherited

    assert len(text) <= 512
    assert all(one.is_alike(other) for one, other in zip(pieces, kept, strict=True))
    assert kept[-1] == pieces[-1]
