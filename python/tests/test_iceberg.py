"""An outside Iceberg reader sees exactly the durable rows."""

import random
import uuid
from decimal import Decimal

import polars
import pyarrow.parquet
import pytest
import urllib3
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import NoSuchTableError
from pyiceberg.expressions import GreaterThan
from pyiceberg.table import Table
from samples import COLUMNS, EMPTY, FULL
from test_postgres import psql

from tidewater import TidewaterError


@pytest.fixture
def catalog(cluster) -> RestCatalog:
    store = cluster.record["store"]
    return RestCatalog(
        "tidewater",
        uri=f"{cluster.urls[1]}/iceberg",
        **{
            "s3.endpoint": store["url"],
            "s3.region": "us-east-1",
            "s3.access-key-id": store["access_key"],
            "s3.secret-access-key": store["secret_key"],
        },
    )


def polars_scan(cluster, loaded: Table) -> polars.LazyFrame:
    store = cluster.record["store"]
    return polars.scan_iceberg(
        loaded,
        storage_options={
            "aws_endpoint_url": store["url"],
            "aws_region": "us-east-1",
            "aws_allow_http": "true",
            "aws_access_key_id": store["access_key"],
            "aws_secret_access_key": store["secret_key"],
        },
    )


def test_every_type_reads_back(client, catalog, table):
    client.query(f"CREATE TABLE {table} ({COLUMNS}) WITH (time = 'ts', key = 'id')")
    assert catalog.load_table(f"default.{table}").scan().to_arrow().num_rows == 0

    client.producer(table).write([FULL, {"id": 1}], "durable")

    assert ("default", table) in catalog.list_tables("default")
    rows = catalog.load_table(f"default.{table}").scan(selected_fields=tuple(FULL)).to_arrow().to_pylist()
    assert sorted(rows, key=lambda row: row["id"]) == [EMPTY, FULL]


def test_json_is_a_string(client, catalog, table):
    client.query(f"CREATE TABLE {table} (doc JSON)")
    client.producer(table).write([{"doc": {"a": [1.5]}}], "durable")

    rows = catalog.load_table(f"default.{table}").scan(selected_fields=("doc",)).to_arrow().to_pylist()
    assert rows == [{"doc": '{"a":[1.5]}'}]


def test_each_snapshot_holds_exactly_the_rows_up_to_a_durable_watermark(client, catalog, table):
    client.query(f"CREATE TABLE {table} (id BIGINT, ts TIMESTAMP) WITH (partitions = 8, time = 'ts', key = 'id')")
    producers = [client.producer(table, f"p{number}") for number in range(6)]
    written = 0
    for round_number in range(30):
        for producer in producers:
            ack = producer.write(
                [{"id": written + offset, "ts": f"2027-01-0{1 + offset % 3}T10:00:00"} for offset in range(10)]
            )
            written += 10
        client.wait(ack, "durable")
        if round_number % 5:
            continue
        before = client.watermarks(table)["durable"]
        outside = catalog.load_table(f"default.{table}").scan().to_arrow().to_pylist()
        after = client.watermarks(table)["durable"]

        seen = sorted((row["_tidewater_partition"], row["_position"], row["id"]) for row in outside)
        ends = {partition: position for partition, position, _ in seen}
        sql = f"SELECT _partition, _position, id FROM {table} ORDER BY 1, 2"
        everything = [tuple(row.values()) for row in client.query(sql).to_dicts()]
        assert seen == [row for row in everything if row[1] <= ends.get(row[0], 0)]
        assert {tuple(row.values()) for row in client.query(sql, at=before["token"]).to_dicts()} <= set(seen)
        if before == after:
            assert len(seen) == client.query(sql, at=after["token"]).arrow.num_rows


def test_the_stable_tag_has_a_new_table_s_rows_and_uuids_have_no_bounds_to_misread(client, catalog, table):
    client.query(f"CREATE TABLE {table} (id UUID) WITH (key = 'id')")
    for high in (0x10, 0x70, 0xF0):
        client.producer(table).write([{"id": uuid.UUID(int=high << 120)}], "durable")

    outside = catalog.load_table(f"default.{table}")

    assert outside.scan().use_ref("stable").to_arrow().num_rows == 3
    for task in outside.scan().plan_files():
        with outside.io.new_input(task.file.file_path).open() as file:
            assert not pyarrow.parquet.read_metadata(file).row_group(0).column(2).statistics.has_min_max


def test_columns_follow_their_field_ids(client, catalog, table):
    client.query(f"CREATE TABLE {table} (id INTEGER, old TEXT, gone TEXT)")
    client.producer(table).write([{"id": 1, "old": "a", "gone": "x"}], "durable")
    for change in (
        "RENAME COLUMN old TO new",
        "DROP COLUMN gone",
        "ADD COLUMN gone INTEGER",
        "ALTER COLUMN id TYPE BIGINT",
    ):
        client.query(f"ALTER TABLE {table} {change}")
    client.producer(table).write([{"id": 2**40, "new": "b", "gone": 5}], "durable")

    rows = catalog.load_table(f"default.{table}").scan(selected_fields=("id", "new", "gone")).to_arrow().sort_by("id")

    assert rows.to_pylist() == [{"id": 1, "new": "a", "gone": None}, {"id": 2**40, "new": "b", "gone": 5}]


def test_a_column_with_a_dot_can_be_filtered_and_its_new_files_stay(client, catalog, table):
    client.query(f'CREATE TABLE {table} ("temp.max" INTEGER) WITH (partitions = 1)')
    client.producer(table).write([{"temp.max": 1}, {"temp.max": 9}], "durable")

    scan = catalog.load_table(f"default.{table}").scan(row_filter=GreaterThan("temp.max", 6))

    assert scan.to_arrow()["temp.max"].to_pylist() == [9]
    files = client.query("SELECT outdated FROM system.files WHERE table_name = $1", [table])
    assert files.to_dicts() == [{"outdated": False}]


def test_the_catalog_is_read_only_and_names_what_is_missing(client, catalog, table):
    with pytest.raises(NoSuchTableError):
        catalog.load_table("default.missing")
    client.query(f"CREATE TABLE {table} (id INTEGER)")
    # Iceberg's Java client falls back to a metadata table, such as t.snapshots, only after this error.
    answer = urllib3.request("GET", f"{catalog.uri}/v1/namespaces/default%1F{table}/tables/snapshots")
    assert (answer.status, answer.json()["error"]["type"]) == (404, "NoSuchTableException")
    with pytest.raises(NotImplementedError):
        catalog.drop_table(f"default.{table}")
    assert catalog.table_exists(f"default.{table}")


def test_files_of_many_pages_read_back(client, catalog, table):
    client.query(f"CREATE TABLE {table} (id BIGINT, n INTEGER, volts REAL, kind TEXT, note TEXT) WITH (key = 'kind')")
    rows = [
        {
            "id": number * 0x9E3779B97F4A7C15 % 2**64 - 2**63,
            "n": None if number % 7 == 0 else (-1) ** number * (2**31 - 1 - number),
            "volts": None if number % 11 == 0 else number % 300 / 4,
            "kind": f"kind {number % 40}",
            "note": None if number % 3 == 0 else f"note {number} " * (number % 9),
        }
        for number in range(20_000)
    ]

    client.producer(table).write(rows, "durable")

    found = catalog.load_table(f"default.{table}").scan(selected_fields=tuple(rows[0])).to_arrow().to_pylist()
    assert sorted(found, key=lambda row: row["id"]) == sorted(rows, key=lambda row: row["id"])


def test_polars_finds_a_value_of_each_type(cluster, client, catalog, table):
    client.query(f"CREATE TABLE {table} ({COLUMNS})")
    client.producer(table).write([FULL, {"id": 1}, {"id": 2, "huge": Decimal(7)}], "durable")
    rows = polars_scan(cluster, catalog.load_table(f"default.{table}"))

    full = rows.collect().sort("id").tail(1)
    for name in FULL:
        assert rows.filter(polars.col(name) == full[name][0]).collect()["id"].to_list() == [FULL["id"]], name


@pytest.mark.parametrize("digits", [9, 20, 38])
def test_polars_finds_negative_decimals(cluster, client, catalog, table, digits):
    client.query(f"CREATE TABLE {table} (amount DECIMAL({digits},2)) WITH (partitions = 1)")
    values = [Decimal("-1234567.89"), Decimal("-1.50")]
    client.producer(table).write([{"amount": value} for value in values], "durable")
    loaded = catalog.load_table(f"default.{table}")

    for value in values:
        assert polars_scan(cluster, loaded).filter(polars.col("amount") == value).collect().height == 1
        assert loaded.scan(f"amount = {value}").to_arrow().num_rows == 1
    assert polars_scan(cluster, loaded).filter(polars.col("amount") < -10).collect().height == 1
    # ClickHouse misreads any but the fewest bytes.
    [task] = loaded.scan().plan_files()
    assert task.file.upper_bounds[loaded.schema().find_field("amount").field_id] == (-150).to_bytes(2, signed=True)


def test_polars_finds_a_wide_decimal_far_into_a_table(cluster, client, catalog, table):
    others = ", ".join(f"c{number} INTEGER" for number in range(40))
    client.query(f"CREATE TABLE {table} ({others}) WITH (partitions = 1)")
    client.producer(table).write([{"c0": 1}], "durable")
    client.query(f"ALTER TABLE {table} ADD COLUMN amount DECIMAL(30,2)")
    client.producer(table).write([{"c0": 2, "amount": Decimal("1.50")}], "durable")
    scan = polars_scan(cluster, catalog.load_table(f"default.{table}"))

    assert scan.filter(polars.col("amount").is_null()).collect()["c0"].to_list() == [1]
    assert scan.filter(polars.col("amount") > 1).collect()["c0"].to_list() == [2]


@pytest.mark.parametrize("repeats", [1, 5_000])
def test_a_wide_decimal_s_bounds_are_exact_since_engines_answer_min_and_max_from_them(client, catalog, table, repeats):
    client.query(f"CREATE TABLE {table} (id BIGINT, huge DECIMAL(38,10)) WITH (partitions = 1)")
    values = [Decimal(-1), FULL["huge"], None, Decimal(0), Decimal(2 * 10**27), Decimal(5)]
    client.producer(table).write([{"id": 1, "huge": value} for value in values * repeats], "durable")

    [file] = catalog.load_table(f"default.{table}").inspect.files()["readable_metrics"].to_pylist()

    assert (file["huge"]["lower_bound"], file["huge"]["upper_bound"]) == (FULL["huge"], 2 * 10**27)


@pytest.mark.parametrize(
    ("method", "path", "status", "kind"),
    [
        ("GET", "namespaces?parent=absent", 404, "NoSuchNamespaceException"),
        ("GET", "namespaces/default/tables/absent", 404, "NoSuchTableException"),
        ("GET", "namespaces/default/views/absent", 404, "NOT_FOUND"),
        ("DELETE", "namespaces/default/tables/absent", 400, "INVALID_REQUEST"),
    ],
)
def test_every_error_of_the_catalog_has_iceberg_s_form(cluster, method, path, status, kind):
    answer = urllib3.request(method, f"{cluster.urls[0]}/iceberg/v1/{path}")

    error = answer.json()["error"]
    assert (answer.status, error["code"], error["type"]) == (status, status, kind)


def test_erased_rows_leave_earlier_cuts_and_the_files_that_outside_readers_get(cluster, client, catalog, table):
    client.query(f"CREATE TABLE {table} (id BIGINT) WITH (partitions = 2)")
    client.query(f"INSERT INTO {table} VALUES (1), (2)")
    before = client.query(f"FROM {table}").cut

    client.query(f"ERASE FROM {table} WHERE id = $1", [1])

    with pytest.raises(TidewaterError, match="without_erased"):
        client.query(f"FROM {table}", at=before)
    assert client.query(f"FROM {table}", at=before, without_erased=True).to_dicts() == [{"id": 2}]
    assert cluster.run("sql", f"--at={before}", "--without-erased", "--format=csv", f"FROM {table}").split() == [
        "id",
        "2",
    ]
    assert catalog.load_table(f"default.{table}").scan(selected_fields=("id",)).to_arrow().to_pylist() == [{"id": 2}]


@pytest.mark.parametrize("has_key", [False, True])
def test_pyiceberg_and_polars_get_the_live_rows(cluster, client, catalog, table, has_key):
    key = ", PRIMARY KEY (meter, ts)) WITH (version = v," if has_key else ") WITH ("
    client.query(
        f"CREATE TABLE {table} (meter INT, ts DATE, wh INT, v INT{key} partitions = 3, time = ts, key = meter)"
    )
    assert catalog.load_table(f"default.{table}").scan().to_arrow().num_rows == 0
    draw = random.Random(1)
    live: dict[tuple, tuple] = {}

    def as_tuples(rows: list[dict]) -> list[tuple]:
        return sorted((row["meter"], str(row["ts"]), row["wh"], row["v"]) for row in rows)

    for version in range(4):
        rows = [(n // 3, f"2027-01-0{1 + n % 3}", draw.randrange(100), version) for n in draw.sample(range(300), 150)]
        client.producer(table, f"p{version}").write(
            [dict(zip(("meter", "ts", "wh", "v"), row, strict=True)) for row in rows], "durable"
        )
        live |= {row[:2] if has_key else row: row for row in rows}
        if version in (1, 2):
            token = psql(cluster, f"DELETE FROM {table} WHERE wh % 5 = {version}; SHOW tidewater.token")[-1]
            cluster.run("wait", token, "--stage=published")
            client.wait(token, "published")
            live = {name: row for name, row in live.items() if row[2] % 5 != version}

        loaded = catalog.load_table(f"default.{table}")
        expected = sorted(live.values())
        assert as_tuples(loaded.scan().to_arrow().to_pylist()) == expected
        assert as_tuples(polars_scan(cluster, loaded).collect().to_dicts()) == expected
        assert as_tuples(loaded.scan("wh < 50 AND ts = '2027-01-02'").to_arrow().to_pylist()) == [
            row for row in expected if row[2] < 50 and row[1] == "2027-01-02"
        ]
    assert ("default", table) in catalog.list_tables("default")
