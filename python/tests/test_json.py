"""Columns of JSON, through each way in and out. postgres_json.sql has what the PostgreSQL port makes of them."""

import json
from decimal import Decimal

import numpy
import pandas
import psycopg
import pyarrow
import pyarrow.parquet
import pytest
import urllib3
from psycopg.types.json import Jsonb

from tidewater import TidewaterError

TEXT = '{"fw":"1.2","kwh":12345678901234567890.1234567890,"tags":["é",null]}'
DOCUMENT = json.loads(TEXT, parse_float=Decimal)
CSV = 'id,doc\n1,"{}"\n'.format(TEXT.replace('"', '""'))


@pytest.fixture(params=["JSON", "JSONB"])
def events(request, client, table):
    client.query(f"CREATE TABLE {table} (id BIGINT, doc {request.param}) WITH (partitions = 2)")
    return table


def post(cluster, path, body, content_type="application/json"):
    answer = urllib3.request("POST", cluster.urls[0] + path, body=body.encode(), headers={"Content-Type": content_type})
    return json.loads(answer.data, parse_float=Decimal)


def connect(cluster):
    return psycopg.connect(f"postgresql://tidewater@{cluster.record['nodes'][0]['postgres']}", autocommit=True)


def test_every_way_in_keeps_every_digit(cluster, client, events, tmp_path):
    line = f'{{"id":1,"doc":{TEXT}}}'
    post(cluster, f"/v1/tables/{events}/rows", line)
    post(cluster, f"/v1/tables/{events}/rows", CSV, "text/csv")
    producer = client.producer(events)
    row = {"id": 1, "doc": DOCUMENT}
    for rows in [row], pandas.DataFrame([row]), pyarrow.Table.from_pylist([row]), pyarrow.table({"doc": [TEXT]}):
        producer.write(rows)
    for value in "$1", "$1::JSON":
        client.query(f"INSERT INTO {events} VALUES (1, {value})", [TEXT])
    (tmp_path / "rows.jsonl").write_text(line)
    (tmp_path / "rows.csv").write_text(CSV)
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist([row]), tmp_path / "rows.parquet")
    cluster.run("load", events, *map(str, tmp_path.iterdir()))
    with connect(cluster) as port:
        for mark in "%t", "%b":
            port.execute(f"INSERT INTO {events} VALUES (1, {mark})", [Jsonb(TEXT, dumps=str)])
        with port.cursor().copy(f"COPY {events} FROM STDIN (FORMAT csv, HEADER)") as copy:
            copy.write(CSV)
        types = [column.type_code for column in port.execute(f"SELECT * FROM {events}").description]
        with port.cursor().copy(f"COPY {events} FROM STDIN (FORMAT binary)") as copy:
            copy.set_types(types)
            copy.write_row([1, Jsonb(TEXT, dumps=str)])
    client.query(f"INSERT INTO {events} FROM {events}")
    select = json.dumps({"sql": f"SELECT doc, [id] FROM {events}"})

    hot = post(cluster, "/v1/sql", select)
    client.wait(hot["cut"], "durable")

    for answer in hot, post(cluster, "/v1/sql", select):
        assert answer["columns"][0]["type"] == "JSON"
        assert [doc for doc, _ in answer["rows"]] == [DOCUMENT] * 30


def test_python_gives_each_value_its_own_json(client, events):
    labels = pyarrow.map_(pyarrow.string(), pyarrow.int64())
    deep = pyarrow.struct({"all": pyarrow.list_(pyarrow.map_(pyarrow.int64(), labels))})
    phases = [{"volts": 230}, {"volts": 0.5, "amps": 5}]
    producer = client.producer(events)

    producer.write(pyarrow.table({"doc": pyarrow.array([{"all": [[(7, [("a", 1)])], None]}], deep)}))
    producer.write([{"doc": Decimal("1.10")}, {"doc": [numpy.array([1, 2])]}])
    producer.write(pandas.DataFrame({"doc": [numpy.array(phases), numpy.array([1]), numpy.array([0.5]), 7]}))
    with pytest.raises(TidewaterError, match="a key twice"):
        producer.write(pyarrow.table({"doc": pyarrow.array([[("a", 1), ("a", 2)]], labels)}))

    stored = [
        row["doc"] for row in client.query(f"SELECT doc::TEXT AS doc FROM {events} ORDER BY _position").to_dicts()
    ]
    assert stored == [
        '{"all":[{"7":{"a":1}},null]}',
        "1.10",
        "[[1,2]]",
        '[{"volts":230},{"volts":0.5,"amps":5}]',
        "[1]",
        "[0.5]",
        "7",
    ]


def test_python_changes_no_string_for_its_neighbours_or_an_earlier_column(client, table):
    client.query(f"CREATE TABLE {table} (note TEXT, spare JSON) WITH (partitions = 1)")
    producer = client.producer(table)

    with pytest.raises(TidewaterError, match="INVALID_ROW: Column note mixes other types with 'fuse blown'"):
        producer.write(pandas.DataFrame({"note": ["fuse blown", ["two", "notes"]]}))
    producer.write([{"note": Decimal("1.10")}])
    client.query(f"ALTER TABLE {table} RENAME COLUMN note TO old")
    client.query(f"ALTER TABLE {table} RENAME COLUMN spare TO note")
    producer.write([{"note": Decimal("2.20")}])

    assert client.query(f"FROM {table} ORDER BY _position").to_dicts() == [
        {"old": "1.10", "note": None},
        {"old": None, "note": "2.20"},
    ]


def test_python_puts_neither_a_unions_strings_in_quotes_nor_json_in_a_blob(client, table):
    client.query(f"CREATE TABLE {table} (note TEXT, raw BLOB) WITH (partitions = 1)")
    producer = client.producer(table)
    members = [pyarrow.array(["fuse blown", "x"]), pyarrow.array([1, 2])]
    union = pyarrow.UnionArray.from_sparse(pyarrow.array([0, 1], pyarrow.int8()), members)

    for rows in pyarrow.table({"note": union}), pyarrow.table({"raw": [[1]]}), pandas.DataFrame({"RAW": [[1]]}):
        with pytest.raises(TidewaterError, match="INVALID_ROW: Column"):
            producer.write(rows)

    assert client.query(f"FROM {table}").to_dicts() == []


def test_json_within_a_results_lists_and_structs_keeps_every_digit(cluster, client, events):
    client.query(f"INSERT INTO {events} VALUES (1, $1)", [TEXT])
    nested = "list(doc), list({'a\"b': doc, 'n': id}), map(['k'], list(doc)), row(NULL::JSON, []::JSON[])"

    answer = post(cluster, "/v1/sql", json.dumps({"sql": f"SELECT {nested} FROM {events} GROUP BY id ORDER BY id"}))

    assert answer["rows"] == [[[DOCUMENT], [{'a"b': DOCUMENT, "n": 1}], {"k": DOCUMENT}, [None, []]]]


def test_json_within_a_stored_list_or_struct_keeps_every_digit(cluster, client, table):
    client.query(f"CREATE TABLE {table} (id BIGINT PRIMARY KEY, doc JSON) WITH (partitions = 1)")
    client.query(f"INSERT INTO {table} VALUES (1, $1)", [TEXT])

    client.query(f"INSERT INTO {table} SELECT 2, list(doc) FROM {table}")
    client.query(f"UPDATE {table} SET doc = {{'old': doc}} WHERE id = 1")

    answer = post(cluster, "/v1/sql", json.dumps({"sql": f"SELECT doc FROM {table} ORDER BY id"}))
    assert answer["rows"] == [[{"old": DOCUMENT}], [[DOCUMENT]]]


def test_expected_failure_duckdb_rounds_json_that_a_statement_puts_into_other_json(client, table):
    client.query(f"CREATE TABLE {table} (doc JSON) WITH (partitions = 1)")
    long = "'12345678901234567.89'::JSON"

    client.query(f"INSERT INTO {table} VALUES ({{'n': {long}}}), (json_object('n', {long}))")

    assert client.query(f"FROM {table}").to_dicts() == [{"doc": '{"n":12345678901234568.0}'}] * 2


def test_text_that_is_no_json_is_refused(cluster, client, events, tmp_path):
    assert "Row 1, column doc" in post(cluster, f"/v1/tables/{events}/rows", '{"doc":[NaN]}')["error"]["message"]
    assert (
        "Row 2, column doc" in post(cluster, f"/v1/tables/{events}/rows", "doc\n1\n{\n", "text/csv")["error"]["message"]
    )
    with pytest.raises(TidewaterError, match="not valid JSON"):
        client.producer(events).write(pyarrow.table({"doc": ["[1,]"]}))
    for value in ["'nan'", "'nan'::DOUBLE", "['inf'::DOUBLE]", "'[NaN]'::JSON"]:
        with pytest.raises(TidewaterError, match="not valid JSON"):
            client.query(f"INSERT INTO {events} SELECT 1, {value}")
    with (
        connect(cluster) as port,
        pytest.raises(psycopg.DataError),
        port.cursor().copy(f"COPY {events} FROM STDIN") as copy,
    ):
        copy.write("1\tword\n")
    (tmp_path / "rows.csv").write_text("id,doc\n1,2\n2,word\n")
    with pytest.raises(AssertionError, match="line 3"):
        cluster.run("load", events, str(tmp_path / "rows.csv"))

    assert client.query(f"FROM {events}").to_dicts() == []


@pytest.mark.parametrize("level", ["replicated", "durable"])
def test_views_corrections_and_deletes_see_json(client, table, level):
    client.query(f"CREATE TABLE {table} (id BIGINT PRIMARY KEY, v BIGINT, doc JSON) WITH (version = 'v')")
    client.query(
        f"CREATE MATERIALIZED VIEW {table}_fw AS SELECT doc ->> 'fw' AS fw, count(*) AS n, arg_max(doc, v) AS latest,"
        f" max(typeof(doc)) AS kind, max(to_json(doc)::TEXT) AS again FROM {table} GROUP BY 1"
    )
    rows = [{"id": n % 4, "v": n, "doc": {"fw": "ab"[n % 2], "n": n}} for n in range(6)]
    client.producer(table).write(rows, level)
    assert client.query(f"DELETE FROM {table} WHERE doc.n::INT = 5").to_dicts()[0]["rows"] == 1

    latest = {fw: f'{{"fw":"{fw}","n":{n}}}' for fw, n in [("a", 4), ("b", 3)]}
    assert client.query(f"FROM {table}_fw ORDER BY fw").to_dicts() == [
        {"fw": fw, "n": n, "latest": latest[fw], "kind": "JSON", "again": latest[fw]} for fw, n in [("a", 2), ("b", 1)]
    ]
    for where in "id = 3", "doc.n::INT = 3":
        found = client.query(f"SELECT doc, typeof(doc) AS kind FROM {table} WHERE {where}").to_dicts()
        assert found == [{"doc": latest["b"], "kind": "JSON"}]
    assert "doc JSON" in client.query(f"SHOW CREATE TABLE {table}").to_dicts()[0]["statement"]
