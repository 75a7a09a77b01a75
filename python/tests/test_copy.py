"""COPY and load with addresses in the store, on files that other programs have written and read."""

import datetime as dt
import io
import uuid
from decimal import Decimal

import pandas
import polars
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyarrow.fs import FileSelector, S3FileSystem

from tidewater import TidewaterError

NOON = dt.datetime(2024, 3, 31, 12, 0, 0, 123456)
UTC_NOON = NOON.replace(tzinfo=dt.UTC)
NOON_NANOS = 1_711_886_400_123_456_000
ID = uuid.UUID("00112233-4455-6677-8899-aabbccddeeff")


class Folder:
    def __init__(self, store: dict, name: str) -> None:
        keys = {"access_key": store["access_key"], "secret_key": store["secret_key"]}
        self.files = S3FileSystem(endpoint_override=store["url"], region="us-east-1", **keys)
        self.path = f"files/{name}"
        self.address = f"s3://{self.path}/"

    def put(self, key: str, content: bytes | dict | pa.Table, **options) -> None:
        with self.files.open_output_stream(f"{self.path}/{key}") as out:
            if isinstance(content, bytes):
                out.write(content)
            else:
                pq.write_table(pa.table(content), out, **options)

    def keys(self) -> list[str]:
        return sorted(info.base_name for info in self.files.get_file_info(FileSelector(self.path, True)))


@pytest.fixture
def folder(cluster, table):
    return Folder(cluster.record["store"], table)


def values(client, sql):
    return [tuple(row.values()) for row in client.query(sql).to_dicts()]


KEPT = {
    "small": ("BIGINT", pa.array([-128], pa.int8()), -128),
    "unsigned": ("DECIMAL(20,0)", pa.array([2**64 - 1], pa.uint64()), Decimal(2**64 - 1)),
    "narrowed": ("INTEGER", pa.array([2**31 - 1]), 2**31 - 1),
    "whole_float": ("BIGINT", pa.array([3.0]), 3),
    "price": ("DECIMAL(12,2)", pa.array([1234567.89]), Decimal("1234567.89")),
    "rescaled": ("DECIMAL(9,2)", pa.array([Decimal("-0.5000")], pa.decimal128(30, 4)), Decimal("-0.50")),
    "wide": ("DECIMAL(38,9)", pa.array([Decimal("9" * 29 + ".5")], pa.decimal128(38, 9)), Decimal("9" * 29 + ".5")),
    "as_float": ("DOUBLE", pa.array([Decimal("0.1")], pa.decimal128(38, 20)), 0.1),
    "single": ("REAL", pa.array([0.5]), 0.5),
    "zoned": ("TIMESTAMPTZ", pa.array([UTC_NOON], pa.timestamp("us", "Europe/Berlin")), UTC_NOON),
    "unzoned": ("TIMESTAMP", pa.array([UTC_NOON], pa.timestamp("us", "Asia/Tokyo")), NOON),
    "nanos": ("TIMESTAMP", pa.array([NOON_NANOS], pa.timestamp("ns")), NOON),
    "zoned_nanos": ("TIMESTAMPTZ", pa.array([NOON_NANOS], pa.timestamp("ns", "UTC")), UTC_NOON),
    "millis": ("TIMESTAMPTZ", pa.array([1500], pa.timestamp("ms")), dt.datetime.fromtimestamp(1.5, dt.UTC)),
    "midnight": ("DATE", pa.array([dt.datetime(2024, 2, 29)]), dt.date(2024, 2, 29)),
    "day": ("TIMESTAMP", pa.array([dt.date(1969, 12, 31)]), dt.datetime(1969, 12, 31)),
    "spelled_time": ("TIMESTAMP", pa.array(["2024-03-31T14:00:00.123456+02:00"]), NOON),
    "spelled_number": ("DECIMAL(5,2)", pa.array(["1.5"]), Decimal("1.50")),
    "spelled_id": ("UUID", pa.array([str(ID)]), str(ID)),
    "id": ("UUID", pa.array([ID.bytes], pa.uuid()), str(ID)),
    "category": ("TEXT", pa.array(["nörth"]).dictionary_encode(), "nörth"),
    "old_text": ("TEXT", pa.array(["é".encode()]), "é"),
    "bytes": ("BLOB", pa.array([b"\x00\xff"]), b"\x00\xff"),
    "text_bytes": ("BLOB", pa.array(["\\x"]), b"\\x"),
    "flag": ("BOOLEAN", pa.array([True]), True),
    "nested": ("JSON", pa.array([{"a": [1, None], "b": "x"}]), '{"a":[1,null],"b":"x"}'),
    "nothing": ("DATE", pa.array([None]), None),
}


@pytest.mark.parametrize(
    "options",
    [
        {"compression": "snappy"},
        {"compression": "gzip", "data_page_version": "2.0", "use_dictionary": False},
        {"compression": "brotli", "use_deprecated_int96_timestamps": True},
        {"compression": "lz4", "store_decimal_as_integer": True, "write_page_index": True},
    ],
    ids=lambda options: options["compression"],
)
def test_values_keep_their_meaning(client, table, folder, options):
    client.query(f"CREATE TABLE {table} ({', '.join(f'{name} {kept[0]}' for name, kept in KEPT.items())}, absent TEXT)")
    columns = {name.upper(): pa.concat_arrays([kept[1], pa.nulls(1, kept[1].type)]) for name, kept in KEPT.items()}
    folder.put("a.parquet", dict(reversed(columns.items())), row_group_size=1, **options)

    assert client.query(f"COPY {table} FROM '{folder.address}*.parquet'").to_dicts()[0]["rows"] == 2

    first, second = client.query(f"FROM {table} ORDER BY _position").to_dicts()
    expected = {name: kept[2] for name, kept in KEPT.items()} | {"absent": None}
    assert {name: str(value) for name, value in first.items() if value != expected[name]} == {}
    assert set(second.values()) == {None}


@pytest.mark.parametrize(
    ("declared", "good", "bad"),
    [
        ("INTEGER", 1, 2**31),
        ("BIGINT", 1.0, 1.5),
        ("DOUBLE", 1, 2**53 + 1),
        ("REAL", 0.1, 0.123456789),
        ("DECIMAL(5,2)", Decimal("1.250"), Decimal("1.255")),
        ("DECIMAL(5,2)", 1.25, float("nan")),
        ("BIGINT", "1", "1.5"),
        ("DOUBLE", "0.1", str(2**53 + 1)),
        ("DOUBLE", "1e22", "9007199254740993.0"),
        ("REAL", "16777216.0", "12345678.9"),
        ("REAL", "1e-30", "1e-60"),
        ("TIMESTAMP", "2026-07-25 10:00:00 +0100", "2026-07-25 10:00:00 BST"),
        ("TIMESTAMP", "2026-07-25 10:00:00 UTC", "2026-07-25 10:00:00 CST"),
        ("TIMESTAMPTZ", "2026-03-29 00:30:00 Europe/London", "2026-03-29 01:30:00 Europe/London"),
        ("DATE", "2026-12-25", "25/12/26"),
        ("TIMESTAMP", "2027/01/05 10:00", "05/01/27 10:00:00"),
        ("BOOLEAN", 1, 2),
        ("DATE", dt.datetime(2024, 1, 1), NOON),
        ("TIMESTAMP", pa.scalar(1000, pa.timestamp("ns")), pa.scalar(1001, pa.timestamp("ns"))),
        ("TIMESTAMP", pa.scalar(0, pa.timestamp("us")), pa.scalar(2**62, pa.timestamp("us"))),
        ("TEXT", b"a", b"\xff"),
        ("JSON", "{}", "{"),
        ("BIGINT NOT NULL", 1, None),
        ("BIGINT", None, [1]),
    ],
)
def test_a_value_that_would_change_is_refused_with_its_place(client, table, folder, declared, good, bad):
    client.query(f"CREATE TABLE {table} (v {declared}) WITH (partitions = 1)")
    folder.put("a.parquet", {"v": [good]})
    folder.put("b.parquet", {"v": [good] * 4999 + [bad, good]}, row_group_size=3000)

    with pytest.raises(TidewaterError, match=f"INVALID_ROW: {folder.address}b.parquet, row 5000, column v: ") as error:
        client.query(f"COPY {table} FROM '{folder.address}'")

    assert error.value.outcome == "not_written"
    assert values(client, f"FROM {table}") == []


def test_a_column_whose_values_the_engine_would_change_is_refused(client, table, folder):
    client.query(f"CREATE TABLE {table} (n BIGINT, v TEXT) WITH (partitions = 1)")
    wide = pa.decimal256(50, 0)
    for name, content in {
        "wide": {"n": [1], "v": pa.array([Decimal(2**53 + 1)], wide)},
        "nested": {"v": pa.array([[Decimal(2**53 + 1)]], pa.list_(wide)), "n": [1]},
        "cased": {"n": [1], "v": [[{"a": 1, "A": 2}]]},
        "duration": {"n": [1], "v": [dt.timedelta(seconds=5)]},
        "index": pa.Table.from_pandas(pandas.DataFrame({"n": [1]}).rename_axis("v")),
    }.items():
        folder.put(name, content)
        with pytest.raises(TidewaterError, match=f"INVALID_ROW: {folder.address}{name}: .*(column|index) v"):
            client.query(f"COPY {table} FROM '{folder.address}{name}'")

    assert client.query(f"COPY {table} FROM '{folder.address}' (SKIP v)").to_dicts()[0]["rows"] == 5


def test_a_duration_that_has_become_a_folder_is_refused(client, table, folder):
    client.query(f"CREATE TABLE {table} (n BIGINT, v BIGINT) WITH (partitions = 1)")
    frame = pandas.DataFrame({"n": [1], "v": [dt.timedelta(seconds=5)]})
    pq.write_to_dataset(pa.Table.from_pandas(frame), folder.path, ["v"], filesystem=folder.files)

    with pytest.raises(TidewaterError, match="column v, a period or duration"):
        client.query(f"COPY {table} FROM '{folder.address}'")


SPARK = "org.apache.spark."


@pytest.mark.parametrize(
    ("marks", "is_old"),
    [
        ({f"{SPARK}version": "3.5.1", f"{SPARK}legacyDateTime": "", f"{SPARK}legacyINT96": ""}, True),
        ({f"{SPARK}version": "2.4.8"}, True),
        ({"writer.date.proleptic": "false"}, True),
        ({f"{SPARK}version": "3.5.1"}, False),
    ],
)
def test_early_days_of_the_old_calendar_are_refused(client, table, folder, marks, is_old):
    client.query(f"CREATE TABLE {table} (v TEXT) WITH (partitions = 1)")
    days = [dt.date(1582, 10, 15), dt.date(1582, 10, 14)]
    times = [dt.datetime(year, 1, 1, tzinfo=dt.UTC) for year in (1900, 1899)]
    in_maps = pa.array([[("a", [day])] for day in days], pa.map_(pa.string(), pa.list_(pa.date32())))
    for name, pair in {"days": days, "times": times, "int96": times, "nested": in_maps}.items():
        content = pa.table({"v": pair}).replace_schema_metadata(marks)
        folder.put(name, content, use_deprecated_int96_timestamps=name == "int96")
        if is_old:
            with pytest.raises(TidewaterError, match=f"{name}, row 2, column v: .* old calendar"):
                client.query(f"COPY {table} FROM '{folder.address}{name}'")
        else:
            assert client.query(f"COPY {table} FROM '{folder.address}{name}'").to_dicts()[0]["rows"] == 2


@pytest.mark.parametrize("version", ["1.0", "2.0"])
def test_a_page_that_fails_its_checksum_is_refused(client, table, folder, version):
    client.query(f"CREATE TABLE {table} (n BIGINT, wh BIGINT) WITH (partitions = 1)")
    written = io.BytesIO()
    options = {"use_dictionary": ["n"], "write_statistics": False, "compression": "none", "data_page_size": 100}
    rows = pa.table({"n": range(5000), "wh": [1] * 4999 + [0x5A5B5C5D]})
    pq.write_table(rows, written, write_page_checksum=True, data_page_version=version, **options)
    folder.put("whole", written.getvalue())
    folder.put("flipped", written.getvalue().replace(b"\x5d\x5c\x5b\x5a", b"\x5d\x5c\x5b\x5b"))

    with pytest.raises(TidewaterError, match="flipped: in column wh, a page is damaged"):
        client.query(f"COPY {table} FROM '{folder.address}flipped'")
    client.query(f"COPY {table} FROM '{folder.address}whole'")
    client.query(f"COPY {table} FROM '{folder.address}flipped' (SKIP wh)")

    assert values(client, f"SELECT count(*), max(wh) FROM {table}") == [(10_000, 0x5A5B5C5D)]


def test_json_within_a_files_lists_keeps_every_digit(client, table, folder):
    client.query(f"CREATE TABLE {table} (v JSON) WITH (partitions = 1)")
    exact = '{"total":12345678901234567.89}'
    folder.put("a", {"v": pa.ListArray.from_arrays([0, 1], pa.array([exact], pa.json_()))})

    client.query(f"COPY {table} FROM '{folder.address}'")

    assert values(client, f"FROM {table}") == [(f"[{exact}]",)]


def test_folders_give_columns_and_hidden_files_are_left_out(client, table, folder):
    client.query(f"CREATE TABLE {table} (n BIGINT, region TEXT, day DATE)")
    written = io.BytesIO()
    polars.DataFrame({"n": [1, 2], "note": ["a", "b"]}).write_parquet(written)
    folder.put("region=a%2Fb+c/day=2024-01-05/000000_0", written.getvalue())
    folder.put("region=__HIVE_DEFAULT_PARTITION__/day=2024-01-06/x y.parquet", {"n": [3], "day": [dt.date(2000, 1, 1)]})
    folder.put("region=c/empty.parquet", pa.table({"n": pa.array([], pa.int64())}))
    for hidden in ("_SUCCESS", "_temporary/0/part.parquet", "region=c/.part.crc"):
        folder.put(hidden, b"")

    with pytest.raises(TidewaterError, match=f"000000_0: {table} has no column note"):
        client.query(f"COPY {table} FROM '{folder.address}'")
    client.query(f"COPY {table} FROM '{folder.address}' (FORMAT parquet, SKIP note)")
    client.query(f"COPY {table} (n) FROM '{folder.address}**/x*'")

    assert values(client, f"SELECT n, region, day::TEXT FROM {table} ORDER BY _position") == [
        (3, None, "2000-01-01"),
        (1, "a/b+c", "2024-01-05"),
        (2, "a/b+c", "2024-01-05"),
        (3, None, None),
    ]


def test_a_damaged_file_is_named(client, table, folder):
    client.query(f"CREATE TABLE {table} (n BIGINT) WITH (partitions = 1)")
    written = io.BytesIO()
    pq.write_table(pa.table({"n": range(1000)}), written)
    whole = written.getvalue()
    for name, content in {
        "empty": b"",
        "csv": b"n\n1\n2\n3\n4\n5\n6\n",
        "short": whole[:-100],
        "headless": whole[2000:],
        "footer": whole[:-300] + b"\xff" * 292 + whole[-8:],
        "pages": whole[:4] + b"\xff" * 100 + whole[104:],
    }.items():
        folder.put(name, content)
        with pytest.raises(TidewaterError, match=f"INVALID_ROW: {folder.address}{name}"):
            client.query(f"COPY {table} FROM '{folder.address}{name}'", timeout=20)


NANOS = pa.timestamp("ns")
INT96_SHAPES = {
    "plain": ("TIMESTAMP", NANOS, lambda time: time),
    "text": ("TEXT", NANOS, lambda time: time),
    "struct": ("JSON", pa.struct({"n": pa.int32(), "a": NANOS, "b": NANOS}), lambda time: {"n": 1, "b": time}),
    "lists": ("JSON", pa.list_(pa.list_(NANOS)), lambda time: [[], None, [0, None, time]]),
    "map": ("JSON", pa.map_(pa.string(), NANOS), lambda time: [("a", 0), ("b", time)]),
}


@pytest.mark.parametrize("shape", INT96_SHAPES)
def test_int96_is_cut_only_if_that_is_asked_for(client, table, folder, shape):
    declared, kind, holding = INT96_SHAPES[shape]
    client.query(f"CREATE TABLE {table} (first TIMESTAMP, v {declared}) WITH (partitions = 1)")
    for name, last in {"whole": NOON_NANOS, "fine": NOON_NANOS + 1}.items():
        times = pa.array([holding(NOON_NANOS), None, holding(-1000)] * 1666 + [None, holding(last)], kind)
        columns = {"first": pa.array([0] * 5000, NANOS), "unread": pa.array([1] * 5000, NANOS), "v": times}
        options = {"use_dictionary": shape != "text", "row_group_size": 3000}
        folder.put(name, columns, use_deprecated_int96_timestamps=True, **options)
    copy = f"COPY {table} (first, v) FROM '{folder.address}"

    with pytest.raises(TidewaterError, match=f"{folder.address}fine, row 5000, column v: the time has nanoseconds"):
        client.query(f"{copy}fine'")
    client.query(f"{copy}whole'")
    client.query(f"{copy}fine' (CUT_NANOSECONDS)")

    assert values(client, f"SELECT count(*), count(v), count(DISTINCT v) FROM {table}") == [(10_000, 6666, 2)]


def test_load_adds_only_the_files_that_are_new(cluster, client, table, folder):
    client.query(f"CREATE TABLE {table} (ts TIMESTAMP)")
    folder.put("2024/b.parquet", {"ts": pa.array([-1], pa.timestamp("ns"))})
    load = ("load", table, folder.address, "--cut-nanoseconds")
    assert "Loaded 1 rows from 1 files" in cluster.run(*load)

    folder.put("2023/a.parquet", {"ts": [NOON]})
    assert "had 1 more files already" in cluster.run(*load)
    assert "Loaded 0 rows" in cluster.run("load", table, f"{folder.address}2024/*.parquet")
    folder.put("2023/a.parquet", {"ts": [NOON, NOON]})
    with pytest.raises(AssertionError, match=r"2023/a\.parquet has changed since it was loaded"):
        cluster.run(*load)

    assert values(client, f"FROM {table} ORDER BY ts") == [(dt.datetime(1969, 12, 31, 23, 59, 59, 999999),), (NOON,)]


def test_an_export_is_read_by_others_and_by_copy(cluster, client, table, folder):
    client.query(f"CREATE TABLE {table} AS SELECT n, n % 3 AS k, (n / 4)::DECIMAL(9,2) AS d FROM range(5000) t(n)")
    host, port = cluster.record["nodes"][1]["postgres"].split(":")
    with psycopg.connect(host=host, port=port, user="tidewater", dbname="tidewater", autocommit=True) as connection:
        assert connection.execute(f"COPY {table} TO '{folder.address}all/'").statusmessage == "COPY 5000"
        assert connection.execute(f"COPY {table} FROM '{folder.address}all/'").rowcount == 5000
        query = f"SELECT k, sum(n) AS total, 7 / 2 AS whole FROM {table} WHERE k < %s GROUP BY k ORDER BY k"
        assert connection.execute(f"COPY ({query}) TO '{folder.address}sums/' (FORMAT parquet)", [2]).rowcount == 2
        with pytest.raises(psycopg.Error, match="cannot run in a transaction"), connection.transaction():
            connection.execute(f"COPY {table} FROM '{folder.address}all/'")
    rich = "SELECT [{'a': 1::HUGEINT}] AS list, 12345678901234567890123::HUGEINT AS huge, INTERVAL 1 MICROSECOND AS i"
    client.query(f"COPY ({rich}) TO '{folder.address}rich/'")
    client.query(f"COPY (FROM {table} LIMIT 0) TO '{folder.address}none/'")

    def read(name):
        return pq.read_table(f"{folder.path}/{name}", filesystem=folder.files)

    assert values(client, f"SELECT count(*), count(DISTINCT (n, k, d)) FROM {table}") == [(10000, 5000)]
    assert read("sums").to_pylist() == [{"k": k, "total": 2 * sum(range(k, 5000, 3)), "whole": 3} for k in range(2)]
    assert read("rich").to_pylist() == [{"list": [{"a": 1}], "huge": 12345678901234567890123, "i": "00:00:00.000001"}]
    assert (read("none").column_names, read("none").num_rows) == (["n", "k", "d"], 0)
    with pytest.raises(TidewaterError, match="only into an empty folder"):
        client.query(f"COPY {table} TO '{folder.address}all/'")


def test_an_export_keeps_nested_names_and_values(client, folder):
    exact = '{"total":12345678901234567.89}'
    columns = {
        "named": """{'INTERVAL': 15, 'a "HUGEINT", b': 1::HUGEINT}""",
        "label": "'INTERVAL'::ENUM('INTERVAL', 'it''s (a, b]')",
        "documents": f"['{exact}'::JSON, 'null', NULL]",
    }
    select = ", ".join(f"{sql} AS {name}" for name, sql in columns.items())

    client.query(f"COPY (SELECT {select}) TO '{folder.address}'")

    assert pq.read_table(folder.path, filesystem=folder.files).to_pylist() == [
        {
            "named": {"INTERVAL": 15, 'a "HUGEINT", b': 1},
            "label": "INTERVAL",
            "documents": [exact, "null", None],
        }
    ]


def test_rows_that_grow_wide_are_exported_in_small_groups(client, folder):
    select = "SELECT repeat('x', CASE WHEN n < 5000 THEN 1 ELSE 50000 END) AS v FROM range(9000) t(n)"

    client.query(f"COPY ({select}) TO '{folder.address}'")

    parts = pq.ParquetDataset(folder.path, filesystem=folder.files).files
    files = [pq.ParquetFile(part, filesystem=folder.files) for part in parts]
    groups = [file.read_row_group(index) for file in files for index in range(file.num_row_groups)]
    assert sum(group.num_rows for group in groups) == 9000
    assert max(group.nbytes for group in groups) < 64 << 20


def test_a_failed_export_leaves_nothing(client, folder):
    failing = "SELECT CASE WHEN n < 3000000 THEN n ELSE error('late') END AS n FROM range(4000000) t(n)"
    with pytest.raises(TidewaterError, match="late"):
        client.query(f"COPY ({failing}) TO '{folder.address}'")

    assert folder.keys() == []


@pytest.mark.parametrize("retire", ["ALTER TABLE {0} RENAME TO {0}_old", "DROP TABLE {0}"])
def test_a_copy_that_has_taken_the_name_gets_no_file_twice(client, table, folder, retire):
    folder.put("a.parquet", {"n": [1]})
    client.query(f"CREATE TABLE {table} (n BIGINT) WITH (partitions = 1)")
    client.query(f"COPY {table} FROM '{folder.address}' (INCREMENTAL)")
    client.query(f"CREATE TABLE {table}_new WITH (partitions = 1) AS SELECT * FROM {table}")
    client.query(retire.format(table))
    client.query(f"ALTER TABLE {table}_new RENAME TO {table}")
    folder.put("b.parquet", {"n": [2]})

    with pytest.raises(TidewaterError, match="may be a copy"):
        client.query(f"COPY {table} FROM '{folder.address}' (INCREMENTAL)")
    client.query(f"COPY {table} FROM '{folder.address}b*' (INCREMENTAL)")

    assert values(client, f"FROM {table} ORDER BY n") == [(1,), (2,)]


def test_a_table_that_began_with_an_import_takes_the_files_of_its_names_former_holder(client, table, folder):
    folder.put("a.parquet", {"n": [1]})
    folder.put("b.parquet", {"n": [2]})
    for night in range(2):
        client.query(f"CREATE TABLE {table} (n BIGINT) WITH (partitions = 2)")
        client.query(f"COPY {table} FROM '{folder.address}a*' (INCREMENTAL)")
        client.query(f"COPY {table} FROM '{folder.address}' (INCREMENTAL)")
        client.query(f"ALTER TABLE {table} RENAME TO {table}_{night}")

    assert values(client, f"FROM {table}_1 ORDER BY n") == [(1,), (2,)]


def test_a_table_that_a_producer_began_may_be_a_copy(client, table, folder):
    folder.put("a.parquet", {"n": [1]})
    folder.put("b.parquet", {"n": [2]})
    client.query(f"CREATE TABLE {table} (n BIGINT) WITH (partitions = 1)")
    client.query(f"COPY {table} FROM '{folder.address}a*' (INCREMENTAL)")
    client.query(f"ALTER TABLE {table} RENAME TO {table}_old")
    client.query(f"CREATE TABLE {table} (n BIGINT) WITH (partitions = 2)")
    client.producer(table, "copier").write([{"n": 1}])

    for _ in range(2):
        with pytest.raises(TidewaterError, match="may be a copy"):
            client.query(f"COPY {table} FROM '{folder.address}' (INCREMENTAL)")
        client.query(f"COPY {table} FROM '{folder.address}b*' (INCREMENTAL)")
