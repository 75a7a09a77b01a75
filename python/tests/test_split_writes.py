"""Writes that take several batches, through lost answers and restarts."""

import io
import time
from datetime import datetime

import numpy
import pandas
import pyarrow
import pytest

from tidewater import TidewaterError
from tidewater.transport import Transport


@pytest.fixture(autouse=True)
def small_batches(client, table, monkeypatch):
    """A write of 400 rows takes four batches."""
    monkeypatch.setattr("tidewater.producer._MAX_BODY_BYTES", 1_400)
    client.query(f"CREATE TABLE {table} (id BIGINT) WITH (partitions = 1)")


def as_arrow(ids):
    return pyarrow.table({"id": ids})


def as_dicts(ids):
    return [{"id": number} for number in ids]


def stored(client, table):
    return client.query(f"SELECT id FROM {table} ORDER BY _position").arrow["id"].to_pylist()


def fail_once(monkeypatch, sequence, arrives, failure=None):
    """The retry hint is beyond the timeout, so the write ends at once."""
    failures = [failure or TidewaterError("UNAVAILABLE", "No answer", outcome="unknown", retry_after_ms=10**9)]
    send = Transport.send

    def carry(transport, path, seconds, body=None, content_type="application/json", query=None, **named):
        fails = failures and query and query.get("sequence") == sequence
        answer = None if fails and not arrives else send(transport, path, seconds, body, content_type, query, **named)
        if fails:
            raise failures.pop()
        return answer

    monkeypatch.setattr(Transport, "send", carry)


@pytest.mark.parametrize("failure", [None, KeyboardInterrupt()])
@pytest.mark.parametrize("arrives", [False, True])
@pytest.mark.parametrize("part", [0, 1, 3])
def test_a_settled_write_is_whole_or_absent(client, table, monkeypatch, part, arrives, failure):
    producer = client.producer(table)
    fail_once(monkeypatch, part, arrives, failure)
    with pytest.raises((TidewaterError, KeyboardInterrupt)):
        producer.write(as_arrow(range(400)))

    ack = producer.settle()

    begun = part > 0 or arrives
    assert (ack is not None, producer.next_sequence) == (begun, begun)
    assert stored(client, table) == list(range(400 if begun else 0))


def test_settling_says_how_far_a_write_came_if_its_id_is_taken(client, table, monkeypatch):
    producer = client.producer(table, "job")
    fail_once(monkeypatch, 1, arrives=True)
    with pytest.raises(TidewaterError):
        producer.write(as_arrow(range(400)))
    client.producer(table, "job")

    with pytest.raises(TidewaterError, match="FENCED") as fenced:
        producer.settle()

    assert (fenced.value.outcome, fenced.value.rows_written) == ("partly_written", 200)
    assert stored(client, table) == list(range(200))


@pytest.mark.parametrize("form", [as_arrow, as_dicts])
def test_a_job_that_dies_after_every_batch_writes_each_row_once(client, table, monkeypatch, form):
    days = [range(10), range(10, 410), range(410, 810), range(810, 820)]

    for batch in range(10):
        fail_once(monkeypatch, batch, arrives=True)
        producer = client.producer(table, "job")
        with pytest.raises(TidewaterError, match="No answer"):
            for day in days[producer.next_sequence :]:
                producer.write(form(day))

    assert client.producer(table, "job").next_sequence == len(days)
    assert stored(client, table) == list(range(820))


def test_other_rows_after_half_a_write_are_written_only_on_request(client, table, monkeypatch):
    fail_once(monkeypatch, 1, arrives=True)
    with pytest.raises(TidewaterError):
        client.producer(table, "job").write(as_arrow(range(400)))
    other = [-1, *range(1, 400)]

    for differing in (other, range(150), [7]):
        with pytest.raises(TidewaterError, match="allow_duplicates") as refusal:
            client.producer(table, "job").write(as_arrow(differing))
        assert (refusal.value.outcome, stored(client, table)) == ("not_written", list(range(200)))
    client.producer(table, "job").write(as_arrow(other), allow_duplicates=True)

    assert stored(client, table) == [*range(200), *other]
    assert client.producer(table, "job").next_sequence == 1


@pytest.mark.parametrize("again", [range(800), range(200, 800), range(400, 800)])
def test_a_job_that_dies_after_writes_that_failed_in_part_doubles_nothing(client, table, monkeypatch, again):
    """A call may have gone on with the failed write or given it up, so the rows of any call may come again."""
    producer = client.producer(table, "job")
    for first in (0, 200):
        fail_once(monkeypatch, first // 100 + 2, False, TidewaterError("INVALID_ROW", "No", outcome="not_written"))
        with pytest.raises(TidewaterError) as failure:
            producer.write(as_arrow(range(first, first + 400)))
        assert (failure.value.outcome, failure.value.rows_written) == ("partly_written", 200)
    fail_once(monkeypatch, 5, arrives=True)
    with pytest.raises(TidewaterError, match="No answer"):
        producer.write(as_arrow(range(400, 800)))

    client.producer(table, "job").write(as_arrow(again))

    assert stored(client, table) == list(range(800))


@pytest.mark.parametrize("bad", [190, 250, 399])
def test_a_job_that_repeats_a_failed_write_and_the_next_doubles_neither(client, table, monkeypatch, bad):
    written = bad // 100 * 100
    send = Transport.send

    def refuse(transport, path, seconds, body=None, *rest, **named):
        if path.endswith("/rows") and bad in pyarrow.ipc.open_stream(body).read_all()["id"].to_pylist():
            raise TidewaterError("OVERLOADED", "No room", outcome="not_written", retry_after_ms=10**9)
        return send(transport, path, seconds, body, *rest, **named)

    monkeypatch.setattr(Transport, "send", refuse)

    def job():
        producer = client.producer(table, "job")
        with pytest.raises(TidewaterError, match="No room") as failure:
            producer.write(as_arrow(range(400)))
        assert (failure.value.outcome, failure.value.rows_written) == ("partly_written", written)
        producer.write(as_arrow(range(1000, 1400)))

    for part in (0, 1):
        fail_once(monkeypatch, written // 100 + part, arrives=True)
        with pytest.raises(TidewaterError, match="No answer"):
            job()
    job()

    assert stored(client, table) == [*range(written), *range(1000, 1400)]


def test_a_repeated_write_that_fails_no_more_leaves_the_next_its_beginning(client, table, monkeypatch):
    producer = client.producer(table, "job")
    fail_once(monkeypatch, 2, False, TidewaterError("INVALID_ROW", "No", outcome="not_written"))
    with pytest.raises(TidewaterError, match="INVALID_ROW"):
        producer.write(as_arrow(range(400)))
    fail_once(monkeypatch, 2, arrives=True)
    with pytest.raises(TidewaterError, match="No answer"):
        producer.write(as_arrow(range(1000, 1400)))

    restarted = client.producer(table, "job")
    restarted.write(as_arrow(range(400)))
    restarted.write(as_arrow(range(1000, 1400)))

    assert stored(client, table) == [*range(200), *range(1000, 1100), *range(200, 400), *range(1100, 1400)]


def die_within(client, table, monkeypatch, rows):
    """Leaves two batches of the rows, with another producer's row between them."""
    for batch in (0, 1):
        fail_once(monkeypatch, batch, arrives=True)
        with pytest.raises(TidewaterError, match="No answer"):
            client.producer(table, "job").write(rows)
        client.query(f"INSERT INTO {table} (id) VALUES (-1 - {batch})")


@pytest.mark.parametrize("verb", ["DELETE", "ERASE"])
@pytest.mark.parametrize(("condition", "others"), [("id >= 0", [-2, -1]), ("id = -1", [-2])])
def test_a_job_that_removes_rows_before_it_writes_may_be_run_again(client, table, monkeypatch, verb, condition, others):
    die_within(client, table, monkeypatch, as_arrow(range(400)))
    producer = client.producer(table, "job")
    client.query(f"{verb} FROM {table} WHERE {condition}")

    producer.write(as_arrow(range(400)))

    assert sorted(stored(client, table)) == [*others, *range(400)]
    assert client.producer(table, "job").next_sequence == 1


def test_a_write_is_refused_while_only_some_of_its_earlier_rows_are_left(client, table, monkeypatch):
    die_within(client, table, monkeypatch, as_arrow(range(400)))
    client.query(f"DELETE FROM {table} WHERE id < 7")
    producer = client.producer(table, "job")

    with pytest.raises(TidewaterError, match="193 of") as refusal:
        producer.write(as_arrow(range(400)))
    assert (refusal.value.code, refusal.value.outcome) == ("INVALID_REQUEST", "not_written")

    client.query(f"DELETE FROM {table} WHERE id >= 7")
    producer.write(as_arrow(range(400)))
    assert stored(client, table) == list(range(400))


def die_and_lose_to_retention(client, table, monkeypatch, old_rows):
    client.query(f"CREATE TABLE {table} (id BIGINT, ts TIMESTAMP) WITH (partitions = 1, time = 'ts')")
    years = [2020] * old_rows + [2999] * (400 - old_rows)
    rows = pyarrow.table({"id": range(400), "ts": [datetime(year, 1, 1) for year in years]})
    fail_once(monkeypatch, 1, arrives=True)
    with pytest.raises(TidewaterError, match="No answer"):
        client.producer(table, "job").write(rows, "durable")
    client.query(f"ALTER TABLE {table} SET (retention = '30 days')")
    deadline = time.monotonic() + 120
    while 0 in stored(client, table):
        assert time.monotonic() < deadline
        time.sleep(0.1)
    return rows


@pytest.mark.parametrize("change", ["RESET (retention)", "SET (retention = '30000 days')"])
def test_rows_that_an_earlier_retention_took_are_written_again(client, table, monkeypatch, change):
    rows = die_and_lose_to_retention(client, timed := f"{table}_timed", monkeypatch, 400)
    client.query(f"ALTER TABLE {timed} {change}")

    client.producer(timed, "job").write(rows)

    assert stored(client, timed) == list(range(400))


def test_a_write_goes_on_without_rows_that_retention_would_take_again(client, table, monkeypatch):
    rows = die_and_lose_to_retention(client, timed := f"{table}_timed", monkeypatch, 7)

    client.producer(timed, "job").write(rows)

    assert stored(client, timed) == list(range(7, 400))


@pytest.mark.parametrize("form", [lambda rows: rows, pyarrow.Table.to_pylist])
@pytest.mark.parametrize(
    "changes",
    ["DROP COLUMN kw; ADD COLUMN kw REAL", "RENAME COLUMN kw TO w; ADD COLUMN kw REAL", "ALTER COLUMN kw TYPE DOUBLE"],
)
def test_a_write_is_refused_while_its_earlier_rows_lack_their_values(client, table, monkeypatch, changes, form):
    client.query(f"ALTER TABLE {table} ADD COLUMN kw REAL")
    rows = form(pyarrow.table({"id": range(400), "kW": [0.5] * 400}))
    die_within(client, table, monkeypatch, rows)
    for change in changes.split(";"):
        client.query(f"ALTER TABLE {table} {change}")

    with pytest.raises(TidewaterError, match="the column kw") as refusal:
        client.producer(table, "job").write(rows)
    assert (refusal.value.code, refusal.value.outcome) == ("INVALID_REQUEST", "not_written")

    client.query(f"DELETE FROM {table} WHERE id < 400")
    client.producer(table, "job").write(rows)
    assert client.query(f"SELECT kw FROM {table}").arrow["kw"].to_pylist() == [0.5] * 400


def test_a_write_goes_on_after_changes_to_other_columns(client, table, monkeypatch):
    die_at(client, table, monkeypatch, 1, range(400))
    for change in ("ADD COLUMN kw REAL", "DROP COLUMN kw", "ADD COLUMN kw TEXT"):
        client.query(f"ALTER TABLE {table} {change}")

    client.producer(table, "job").write(as_arrow(range(400)))

    assert stored(client, table) == list(range(400))


def die_at(client, table, monkeypatch, batch, ids):
    fail_once(monkeypatch, batch, arrives=True)
    with pytest.raises(TidewaterError, match="No answer"):
        client.producer(table, "job").write(as_arrow(ids), allow_duplicates=True)


def test_other_rows_are_written_once_those_of_half_a_write_are_deleted(client, table, monkeypatch):
    die_at(client, table, monkeypatch, 1, range(400))
    client.query(f"DELETE FROM {table} WHERE id < 400")

    client.producer(table, "job").write(as_arrow(range(1, 400)))

    assert stored(client, table) == list(range(1, 400))


@pytest.mark.parametrize("steps", ["wrong delete right", "wrong right delete", "right wrong delete"])
def test_a_write_goes_on_though_the_rows_of_another_were_deleted(client, table, monkeypatch, steps):
    batches = iter([1, 3])
    for step in steps.split():
        if step == "delete":
            client.query(f"DELETE FROM {table} WHERE id >= 1000")
        else:
            die_at(client, table, monkeypatch, next(batches), range(400) if step == "right" else range(1000, 1400))

    client.producer(table, "job").write(as_arrow(range(400)))

    assert stored(client, table) == list(range(400))


def test_a_write_of_an_earlier_release_goes_on_after_an_earlier_delete(client, table, monkeypatch):
    client.producer(table, "job").write(as_dicts([-1]))
    client.query(f"DELETE FROM {table} WHERE id < 0")
    with monkeypatch.context() as without_origins:
        without_origins.setattr("tidewater.bookmark._MAX_CHARACTERS", 0)
        die_at(client, table, without_origins, 2, range(400))

    client.producer(table, "job").write(as_arrow(range(400)))

    assert stored(client, table) == list(range(400))


def test_a_write_goes_on_with_nodes_that_tell_of_no_removals(client, table, monkeypatch):
    call = Transport.call

    def as_an_earlier_release(transport, path, *arguments, **named):
        if path.endswith("/recall"):
            raise TidewaterError("NOT_FOUND", f"There is nothing at {path}")
        answer = call(transport, path, *arguments, **named)
        return {name: value for name, value in answer.items() if name not in ("last_removal", "has_primary_key")}

    monkeypatch.setattr(Transport, "call", as_an_earlier_release)
    die_at(client, table, monkeypatch, 1, range(400))

    client.producer(table, "job").write(as_arrow(range(400)))

    assert stored(client, table) == list(range(400))


@pytest.mark.parametrize("wrap", [lambda buffer: buffer, memoryview])
def test_a_generator_may_fill_one_buffer_again(client, table, wrap):
    def rows():
        number, buffer = numpy.array(0), bytearray(1)
        for each in range(200):
            number[()] = buffer[0] = each
            yield {"id": number, "payload": wrap(buffer)}

    client.query(f"ALTER TABLE {table} ADD COLUMN payload BLOB")
    client.producer(table).write(rows())

    found = client.query(f"SELECT id, payload FROM {table} ORDER BY id").to_dicts()
    assert found == [{"id": each, "payload": bytes([each])} for each in range(200)]


def test_a_repeated_write_replaces_a_row_that_came_in_between(client, table, monkeypatch):
    keyed = f"{table}_keyed"
    client.query(f"CREATE TABLE {keyed} (id BIGINT PRIMARY KEY, note TEXT) WITH (partitions = 1)")
    die_within(client, keyed, monkeypatch, as_arrow(range(400)))
    client.query(f"INSERT INTO {keyed} VALUES (0, 'between')")

    client.producer(keyed, "job").write(as_arrow(range(400)))

    counts = client.query(f"SELECT count(*) AS n, count(note) AS notes FROM {keyed} WHERE id >= 0")
    assert counts.to_dicts() == [{"n": 400, "notes": 0}]


def test_a_write_goes_on_in_a_restarted_cluster(cluster, client, table, monkeypatch):
    fail_once(monkeypatch, 1, arrives=True)
    with pytest.raises(TidewaterError):
        client.producer(table, "job").write(as_arrow(range(400)), "durable")
    cluster.run("down")
    cluster.restore()

    client.producer(table, "job").write(as_arrow(range(400)))

    assert stored(client, table) == list(range(400))


@pytest.mark.parametrize("form", [lambda frame: frame, lambda frame: frame.to_dict("records")])
@pytest.mark.parametrize(
    "bad", ["x,2027-02-28,1.5,1.5", "399,2027-02-30,1.5,1.5", "399,2027-02-28,x,1.5", "399,2027-02-28,1.5,x"]
)
def test_a_bad_row_refuses_all_so_mending_it_doubles_none(client, table, monkeypatch, form, bad):
    """The word makes pandas leave its column as text. Without it, pandas reads the last digits of floats otherwise."""
    monkeypatch.setattr("tidewater.producer._MAX_BODY_BYTES", 5_000)

    def frame(last):
        lines = ["id,ts,kw,kwh", *(f"{n},2027-01-05,{n / 7},{n / 7}" for n in range(399)), last]
        return form(pandas.read_csv(io.StringIO("\n".join(lines)), parse_dates=["ts"]))

    producer = client.producer(table, "job")
    for column in ("ts TIMESTAMP", "kw REAL", "kwh DOUBLE"):
        client.query(f"ALTER TABLE {table} ADD COLUMN {column}")
    with pytest.raises(TidewaterError, match="Row 400,") as failure:
        producer.write(frame(bad))
    assert (failure.value.outcome, failure.value.rows_written, stored(client, table)) == ("not_written", 0, [])

    client.producer(table, "job").write(frame("399,2027-02-28,1.5,1.5"))

    assert stored(client, table) == list(range(400))


@pytest.mark.parametrize(
    ("last", "refusal"),
    [({"id": None}, "Row 400, column id"), ({"id": 399, "note": "x" * 2_000}, "TOO_LARGE"), ({"di": 399}, "di")],
)
def test_no_kind_of_bad_row_leaves_a_part(client, table, last, refusal):
    client.query(f"CREATE TABLE {table}_strict (id BIGINT NOT NULL, note TEXT)")

    with pytest.raises(TidewaterError, match=refusal) as failure:
        client.producer(f"{table}_strict").write([*as_dicts(range(399)), last])

    assert (failure.value.outcome, stored(client, f"{table}_strict")) == ("not_written", [])


def test_a_bad_row_after_those_of_an_earlier_process_adds_none(client, table, monkeypatch):
    fail_once(monkeypatch, 0, arrives=True)
    with pytest.raises(TidewaterError, match="No answer"):
        client.producer(table, "job").write(as_dicts(range(400)))
    producer = client.producer(table, "job")

    with pytest.raises(TidewaterError, match="Row 400,") as failure:
        producer.write(as_dicts([*range(399), "x"]))
    assert (failure.value.outcome, failure.value.rows_written) == ("partly_written", 100)
    assert stored(client, table) == list(range(100))
    client.producer(table, "job").write(as_dicts(range(400)))

    assert stored(client, table) == list(range(400))


@pytest.mark.parametrize("arrives", [False, True])
def test_a_repeated_write_to_a_keyed_table_ends_alike_however_far_the_first_came(client, table, monkeypatch, arrives):
    keyed, rows = f"{table}_keyed", pyarrow.table({"id": range(400), "v": [1] * 400})
    client.query(f"CREATE TABLE {keyed} (id BIGINT PRIMARY KEY, v BIGINT NOT NULL) WITH (version = 'v')")
    client.query(f"INSERT INTO {keyed} VALUES (1, 0)")
    fail_once(monkeypatch, 0, arrives)
    with pytest.raises(TidewaterError, match="No answer"):
        client.producer(keyed, "job").write(rows)
    client.query(f"INSERT INTO {keyed} VALUES (0, 2)")
    client.query(f"ERASE FROM {keyed} WHERE id = 1")

    client.producer(keyed, "job").write(rows)

    assert client.query(f"SELECT v FROM {keyed} ORDER BY id").arrow["v"].to_pylist() == [2, *[1] * 399]
