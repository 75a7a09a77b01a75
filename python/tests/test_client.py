import decimal
import signal
import subprocess
import sys

import pandas
import pyarrow
import pytest
from conftest import ROOT
from samples import COLUMNS, EMPTY, FULL

from tidewater import Client, TidewaterError


def test_every_type_reads_back_from_both_tiers(client, table):
    client.query(f"CREATE TABLE {table} ({COLUMNS})")
    expected = [EMPTY, {**FULL, "ref": str(FULL["ref"])}]

    ack = client.producer(table).write([FULL, {"id": 1}])

    hot = client.query(f"SELECT * FROM {table} ORDER BY id", after=ack)
    assert hot.to_dicts() == expected
    client.wait(ack, "durable")
    assert client.query(f"SELECT * FROM {table} ORDER BY id", at=hot.cut).to_dicts() == expected
    client.producer(table).write(hot.arrow)
    assert client.query(f"SELECT DISTINCT * FROM {table} ORDER BY id").to_dicts() == expected


def test_a_data_frame_keeps_its_values_and_gaps(client, table):
    client.query(f"CREATE TABLE {table} (id BIGINT, ts TIMESTAMP, kind TEXT, volts REAL)")
    frame = pandas.DataFrame(
        {
            "ID": [1, None, 3],
            "ts": pandas.to_datetime(["2027-01-05 10:00:00", None, "2027-01-06 00:00:01"]),
            "kind": pandas.Categorical(["a", "b", None]),
            "volts": [230.5, None, 229.0],
        }
    )

    ack = client.producer(table).write(frame)

    result = client.query(f"SELECT id, ts::TEXT AS ts, kind, volts FROM {table} ORDER BY _position", after=ack)
    assert [tuple(row.values()) for row in result.to_dicts()] == [
        (1, "2027-01-05 10:00:00", "a", 230.5),
        (None, None, "b", None),
        (3, "2027-01-06 00:00:01", None, 229.0),
    ]
    assert result.to_pandas()["volts"].sum() == 459.5


def test_a_bad_row_refuses_its_batch_and_frees_its_sequence(client, table):
    client.query(f"CREATE TABLE {table} (id INTEGER)")
    producer = client.producer(table)

    with pytest.raises(TidewaterError, match="Row 2, column id") as refused:
        producer.write(pyarrow.table({"id": [1, 2**40]}))

    assert (refused.value.code, refused.value.outcome) == ("INVALID_ROW", "not_written")
    assert producer.write([{"id": 7}]).sequence == 0
    assert client.query(f"SELECT id FROM {table} WHERE id > $1", [0]).to_dicts() == [{"id": 7}]


def test_a_new_process_goes_on_where_the_old_one_stopped_and_fences_it(client, table):
    client.query(f"CREATE TABLE {table} (id INTEGER)")
    old = client.producer(table, "job")
    old.write([{"id": 1}])

    new = client.producer(table, "job")

    assert new.next_sequence == 1
    with pytest.raises(TidewaterError, match="FENCED"):
        old.write([{"id": 2}])
    new.write([{"id": 3}])
    assert client.query(f"SELECT list(id ORDER BY id) AS ids FROM {table}").to_dicts() == [{"ids": "[1,3]"}]


@pytest.mark.parametrize("level", ["accepted", "replicated"])
def test_writes_through_a_crash_of_their_leader_arrive_once(cluster, client, table, level):
    client.query(f"CREATE TABLE {table} (id INTEGER) WITH (partitions = 1)")
    (placement,) = client.query("SELECT leader FROM system.partitions WHERE table_name = $1", [table]).to_dicts()

    with client.producer(table) as producer:
        for number in range(300):
            producer.write([{"id": number}], level)
            if number == 150:
                cluster.kill(placement["leader"])

    assert client.query(f"SELECT id FROM {table} ORDER BY _position").arrow["id"].to_pylist() == list(range(300))
    cluster.restore()


def test_a_durable_write_that_times_out_is_never_doubled(cluster, client, table):
    client.query(f"CREATE TABLE {table} (id INTEGER)")
    client.producer(table).write([{"id": 0}], "durable")
    with Client(cluster.urls, timeout=3) as impatient:
        producer = impatient.producer(table)
        cluster.set_store_faults(latency_ms=4000)
        try:
            with pytest.raises(TidewaterError) as failed:
                producer.write([{"id": 1}], "durable")
        finally:
            cluster.set_store_faults()
        if failed.value.outcome != "written" and not producer.settle():
            producer.write([{"id": 1}])

    assert client.query(f"SELECT count(*) AS n FROM {table} WHERE id = 1").to_dicts() == [{"n": 1}]


def test_parameters_keep_their_values(client, table):
    client.query(f"CREATE TABLE {table} (wh BIGINT, raw BLOB, ts TIMESTAMP)")
    raw, noon = b"\x00\xffA", pandas.Timestamp("2027-01-05 12:00")
    client.query(f"INSERT INTO {table} VALUES (500, $1, $2)", [raw, noon.to_datetime64()])

    found = client.query(f"SELECT raw, ts FROM {table} WHERE wh > $1 AND raw = $2", [decimal.Decimal("499.5"), raw])

    assert found.to_dicts() == [{"raw": raw, "ts": noon}]


def test_a_list_is_a_parameter_and_a_decimal_is_a_number(client, table):
    client.query(f"CREATE TABLE {table} (id BIGINT, note TEXT) WITH (key = 'id')")
    client.query(f"INSERT INTO {table} VALUES (1, 'a'), (2, 'b'), (3, 'c')")

    def ids(condition, values):
        return client.query(f"SELECT id FROM {table} WHERE {condition} ORDER BY id", [values]).arrow["id"].to_pylist()

    assert ids("id = ANY($1)", [1, 3]) == ids("id IN $1", pandas.Series([1, 3]).to_numpy()) == [1, 3]
    assert ids("note NOT IN ($1)", ("a", "it's")) == ids("list_contains($1, id)", {2, 3}) == [2, 3]
    assert ids("id IN $1", []) == []
    exact = decimal.Decimal("12345678901234567890.0000000001")
    assert client.query("SELECT $1 AS n", [exact]).to_dicts() == [{"n": exact}]


def test_rows_that_are_too_many_for_a_batch_are_split_in_order(client, table):
    client.query(f"CREATE TABLE {table} (id INTEGER, note TEXT)")
    notes = ["n" * 100_000] * 400
    producer = client.producer(table)

    ack = producer.write(pyarrow.table({"id": range(400), "note": notes}))
    with pytest.raises(TidewaterError, match="INVALID_ROW") as refused:
        producer.write(
            [{"id": number if number < 799 else "x", "note": note} for number, note in enumerate(notes, 400)]
        )

    assert (ack.sequence, refused.value.outcome, refused.value.rows_written) == (1, "not_written", 0)
    assert client.query(f"SELECT id FROM {table} ORDER BY _position").arrow["id"].to_pylist() == list(range(400))


def test_dicts_keep_columns_that_share_a_name(client):
    result = client.query("SELECT 1 AS n, 2 AS n, 3 AS n_1, NULL::INTEGER AS n")

    assert result.to_dicts() == [{"n": 1, "n_2": 2, "n_1": 3, "n_3": None}]


def test_a_read_leaves_a_frozen_node(cluster, client):
    client.query("SELECT 1")
    cluster.kill("n1", signal.SIGSTOP)
    try:
        assert client.query("SELECT 1 AS n", timeout=30).to_dicts() == [{"n": 1}]
    finally:
        cluster.kill("n1", signal.SIGCONT)
    cluster.restore()


def test_a_follower_resumes_with_each_row_once(client, table):
    client.query(f"CREATE TABLE {table} (id BIGINT)")
    client.query(f"INSERT INTO {table} VALUES (1)")
    first = next(client.follow(f"SELECT id FROM {table}"))
    client.query(f"INSERT INTO {table} VALUES (2)")

    second = next(client.follow(f"SELECT id FROM {table}", since=first.cut))

    assert [first.to_dicts(), second.to_dicts()] == [[{"id": 1}], [{"id": 2}]]


def test_an_empty_cut_does_not_send_a_follower_back_to_the_first_row(client, table):
    client.query(f"CREATE TABLE {table} (id BIGINT)")
    client.query(f"INSERT INTO {table} VALUES (1)")

    with pytest.raises(TidewaterError, match="INVALID_TOKEN"):
        next(client.follow(f"SELECT id FROM {table}", since=""))


def test_a_forked_process_has_its_own_connections(cluster):
    script = f"""
import os, socket, tidewater
client = tidewater.Client({cluster.urls[0]!r}, timeout=120)
client.query("SELECT 1")
opened, connect = [], socket.socket.connect
socket.socket.connect = lambda *arguments: opened.append(connect(*arguments))
if child := os.fork():
    os.waitpid(child, 0)
client.query("SELECT 1")
print(bool(opened))
"""
    assert subprocess.check_output([sys.executable, "-c", script], cwd=ROOT / "python/src").split()[0] == b"True"


def test_a_generator_may_use_one_dict_for_all_its_rows(client, table):
    def rows():
        row = {}
        for row["id"] in range(3):
            yield row

    client.query(f"CREATE TABLE {table} (id BIGINT)")
    client.producer(table).write(rows())

    assert client.query(f"SELECT id FROM {table} ORDER BY id").arrow["id"].to_pylist() == [0, 1, 2]


def test_a_restarted_job_can_wait_until_the_writes_that_it_skips_are_durable(cluster, client, table):
    client.query(f"CREATE TABLE {table} (id BIGINT) WITH (partitions = 1)")
    client.producer(table, "job").write([{"id": 1}])

    client.producer(table, "job").flush("durable")

    durable = client.watermarks(table)["durable"]["token"]
    assert client.query(f"SELECT id FROM {table}", at=durable).to_dicts() == [{"id": 1}]
