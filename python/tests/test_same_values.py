"""The same seeded values go through every way in and out, which keeps a column's own and keeps or refuses others."""

import base64
import csv
import datetime as dt
import json
import os
import random
import subprocess
import uuid
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from decimal import Decimal, InvalidOperation

import numpy
import pandas
import pyarrow as pa
import pyarrow.parquet as pq
import urllib3
from conftest import ROOT
from test_copy import Folder

from tidewater import TidewaterError

SEED = int(os.environ.get("SEED", "1"))
COLUMNS = {
    "flag": ("BOOLEAN", pa.bool_()),
    "small": ("INTEGER", pa.int32()),
    "big": ("BIGINT", pa.int64()),
    "single": ("REAL", pa.float32()),
    "twice": ("DOUBLE", pa.float64()),
    "price": ("DECIMAL(9,2)", pa.decimal128(9, 2)),
    "wide": ("DECIMAL(38,10)", pa.decimal128(38, 10)),
    "day": ("DATE", pa.date32()),
    "local": ("TIMESTAMP", pa.timestamp("us")),
    "zoned": ("TIMESTAMPTZ", pa.timestamp("us", "UTC")),
    "note": ("TEXT", pa.string()),
    "raw": ("BLOB", pa.binary()),
    "key": ("UUID", pa.uuid()),
    "doc": ("JSON", pa.string()),
}
NUMERIC = ["small", "big", "single", "twice", "price", "wide"]
TIMES = ["day", "local", "zoned"]
JAVA_WAYS = ["java", "sink", "converter"]
SINGLE_WAYS = ["http", "dicts", "frame", "arrow", "copy", *JAVA_WAYS]
FILE_WAYS = ["load.jsonl", "load.csv", "load.parquet", "copy.parquet"]


@dataclass(frozen=True)
class Trial:
    id: int
    way: str
    column: str
    value: object
    is_own: bool


def draw_time(draw):
    return dt.datetime.min + dt.timedelta(
        days=draw.randrange(2, 3_652_000), microseconds=draw.randrange(86_400 * 10**6)
    )


def draw_text(draw):
    return "".join(draw.choices(["a", "é", "🌊", '"', "'", "\\", ",", "\n", " ", "1", "{", "null", "\u2028"], k=6))


def draw_document(draw, depth=2):
    leaves = [None, True, draw.getrandbits(70), Decimal(f"{draw.getrandbits(80)}E-9"), draw_text(draw)]
    parts = [draw_document(draw, depth - 1) if depth and draw.random() < 0.5 else draw.choice(leaves) for _ in range(3)]
    return parts if draw.random() < 0.5 else dict(zip(["a", "A", draw_text(draw)], parts, strict=True))


def own_values(draw):
    zone = dt.timezone(dt.timedelta(minutes=15 * draw.randrange(-48, 56)))
    return {
        "flag": [True, False],
        "small": [-(2**31), draw.getrandbits(31)],
        "big": [-(2**63), 2**63 - 1, draw.getrandbits(63)],
        "single": [2.0**-149, float(numpy.float32(draw.uniform(-1e9, 1e9)))],
        "twice": [5e-324, 1.7976931348623157e308, draw.random()],
        "price": [Decimal("-9999999.99"), Decimal(f"{draw.randrange(10**9)}E-2")],
        "wide": [Decimal("1E-10"), Decimal(f"{draw.randrange(10**38)}E-10")],
        "day": [dt.date.min, dt.date.max, dt.date(1582, 10, 10), draw_time(draw).date()],
        "local": [dt.datetime.min, dt.datetime.max, draw_time(draw)],
        "zoned": [draw_time(draw).replace(tzinfo=zone) for _ in range(2)],
        "note": ["007", " 1e3 ", draw_text(draw), draw_text(draw)],
        "raw": [b"\x00\xff\\x", draw.randbytes(20)],
        "key": [uuid.UUID(int=2**128 - 1), uuid.UUID(int=draw.getrandbits(128))],
        "doc": [draw_document(draw) for _ in range(3)],
    }


def other_values(draw):
    """Pairs of a column and a value of another type, most of them at the edge of what it holds."""
    numbers = [2**24 + 1, 2**31, 2**53 + 1, 2**63, 7, 0.1, 1.005, 3.0, 1e-60, 1e22, 12345678.9]
    numbers += [Decimal(text) for text in ("1.10", "1.255", "1E+3", "9007199254740993.0", "1234567890.1234567891")]
    numbers += [draw.getrandbits(draw.randrange(1, 66)), round(draw.uniform(0, 1e6), draw.randrange(12))]
    pairs = [(draw.choice(NUMERIC), number) for number in numbers]
    pairs += [(draw.choice([*NUMERIC, "flag", "note", "doc"]), number) for number in draw.sample(numbers, 8)]
    pairs += [(column, str(number)) for number in numbers for column in draw.sample(NUMERIC, 2)]
    pairs += [("single", "12345678.9"), ("doc", Decimal("1.10")), ("note", Decimal("1.10")), ("flag", "2")]
    time = draw_time(draw)
    times = [time, time.date(), dt.datetime.combine(time.date(), dt.time()), time.replace(tzinfo=dt.UTC)]
    times += [f"2026-07-25 10:00:00{zone}" for zone in ("", "Z", "+01", "-0130", " BST", " CST", "+25")]
    times += ["2026-07-25", "2026-07-25T00:00:00+02:00", "2026-02-30", "25/07/26"]
    return pairs + [(draw.choice(TIMES), value) for value in times] + [("local", "2026-07-25 10:00:00 BST")]


def spelled(value):
    match value:
        case bool() | dict() | list():
            return as_json(value)
        case bytes():
            return base64.b64encode(value).decode()
        case dt.date():
            return value.isoformat()
    return str(value)


def as_json(value):
    match value:
        case dict():
            return "{" + ",".join(f"{json.dumps(name)}:{as_json(each)}" for name, each in value.items()) + "}"
        case list():
            return "[" + ",".join(map(as_json, value)) + "]"
        case None | bool():
            return json.dumps(value)
        case int() | float() | Decimal():
            return str(value)
    return json.dumps(spelled(value))


def row_of(trial):
    return {"id": trial.id, trial.column: trial.value}


def arrow_of(trial):
    value = trial.value
    if trial.is_own:
        plain = value.bytes if trial.column == "key" else as_json(value) if trial.column == "doc" else value
        return pa.table({"id": [trial.id], trial.column: pa.array([plain], COLUMNS[trial.column][1])})
    is_huge = isinstance(value, int) and value >= 2**63
    return pa.table({"id": [trial.id], trial.column: [Decimal(value) if is_huge else value]})


def numbers_in(value):
    """A float is its exact value, and also the digits that it prints as."""
    try:
        return {Decimal(value), Decimal(str(value))} if isinstance(value, float) else {Decimal(value)}
    except (InvalidOperation, TypeError):
        return set()


def moment_of(value):
    try:
        time = dt.datetime.fromisoformat(spelled(value))
    except ValueError:
        return None
    return time if time.tzinfo else time.replace(tzinfo=dt.UTC)


def is_kept(trial, stored):
    given, column = trial.value, trial.column
    if column == "doc":
        return json.loads(stored, parse_float=Decimal) == json.loads(as_json(given), parse_float=Decimal)
    if column in TIMES:
        return moment_of(stored) == moment_of(given)
    if trial.is_own:
        return str(uuid.UUID(stored)) == str(given) if column == "key" else stored == given
    if column in ("single", "twice"):
        narrow = numpy.float32 if column == "single" else float
        # Only an import promises more than the nearest float.
        if trial.way != "copy":
            return stored == float(narrow(str(given)))
        return bool(numbers_in(given) & (numbers_in(stored) | numbers_in(str(narrow(stored)))))
    return bool(numbers_in(given) & numbers_in(stored))


@contextmanager
def refusal_allowed():
    try:
        yield
    except TidewaterError as error:
        assert error.code == "INVALID_ROW"


def write_singly(cluster, client, table, folder, trials):
    producer = client.producer(table)
    for trial in trials:
        with refusal_allowed():
            if trial.way == "http":
                url, headers = f"{cluster.urls[0]}/v1/tables/{table}/rows", {"Content-Type": "application/json"}
                answer = urllib3.request("POST", url, body=as_json(row_of(trial)), headers=headers, timeout=60)
                assert answer.status == 200 or answer.json()["error"]["code"] == "INVALID_ROW"
            elif trial.way == "dicts":
                producer.write([row_of(trial)])
            elif trial.way == "frame":
                with suppress(OverflowError):
                    producer.write(pandas.DataFrame([row_of(trial)], dtype=object))
            elif trial.way == "arrow":
                producer.write(arrow_of(trial))
            elif trial.way == "copy":
                folder.put(str(trial.id), arrow_of(trial))
                client.query(f"COPY {table} FROM '{folder.address}{trial.id}'")


def write_files(cluster, client, table, folder, trials, directory):
    def of(way):
        return [trial for trial in trials if trial.way == way]

    def joined(way):
        return pa.concat_tables(map(arrow_of, of(way)), promote_options="default")

    (directory / "rows.jsonl").write_text("\n".join(as_json(row_of(trial)) for trial in of("load.jsonl")))
    with (directory / "rows.csv").open("w", encoding="utf-8", newline="") as file:
        writer = csv.DictWriter(file, ["id", *COLUMNS])
        writer.writeheader()
        writer.writerows({"id": trial.id, trial.column: spelled(trial.value)} for trial in of("load.csv"))
    pq.write_table(joined("load.parquet"), directory / "rows.parquet")
    cluster.run("load", table, *map(str, directory.glob("rows.*")))
    folder.put("own", joined("copy.parquet"))
    client.query(f"COPY {table} FROM '{folder.address}own'")


def write_from_java(cluster, table, trials, directory):
    """It compiles the sink for itself, since another test may be building that."""
    kafka = ROOT / "kafka/runtime/target/lib"
    jdk = subprocess.check_output([ROOT / "bin/find-jdk"], text=True).strip()
    if not kafka.is_dir():
        build = ["./mvnw", "-q", "-B", "-Dquick", "-DskipTests", "--projects", "kafka/runtime", "package"]
        subprocess.run(build, cwd=ROOT, env={**os.environ, "JAVA_HOME": jdk}, check=True)
    path = ["-cp", f"{directory}:{ROOT}/cli/target/lib/*:{kafka}/*"]
    sources = [
        "-sourcepath",
        ROOT / "kafka/src/main/java",
        ROOT / "kafka/src/test/java/io/tidewater/kafka/JavaWays.java",
    ]
    subprocess.run([f"{jdk}/bin/javac", "-proc:none", "-nowarn", "-d", directory, *path, *sources], check=True)
    lines = [
        {
            "way": trial.way,
            "id": trial.id,
            "row": as_json(row_of(trial)),
            "place": 1 + list(COLUMNS).index(trial.column),
            "class": type(trial.value).__name__,
            "text": spelled(trial.value),
        }
        for trial in trials
        if trial.way in JAVA_WAYS
    ]
    (directory / "trials").write_text("\n".join(map(json.dumps, lines)))
    address = cluster.record["nodes"][0]["native"]
    main = ["io.tidewater.kafka.JavaWays", address, table, directory / "trials"]
    subprocess.run([f"{jdk}/bin/java", *path, *main], check=True)


def exported(client, table, folder, shape):
    """The rows of an export, in which each value is put into a shape, as `list(%s)`."""
    name = uuid.uuid4().hex
    quoted = [f'"{column}"' for column in COLUMNS]
    items = ", ".join(f"{shape % column} AS {column}" for column in quoted)
    client.query(f"COPY (SELECT id, {items} FROM {table}) TO '{folder.address}{name}/'")
    rows = pq.read_table(f"{folder.path}/{name}", filesystem=folder.files).to_pylist()
    return {row["id"]: {column: innermost(value) for column, value in row.items()} for row in rows}


def innermost(value):
    if isinstance(value, dict):
        return innermost(value["v"])
    return innermost(value[0]) if isinstance(value, list) else str(value) if isinstance(value, uuid.UUID) else value


def test_every_way_keeps_a_value_or_refuses_it(cluster, client, table, tmp_path):
    draw = random.Random(SEED)
    own = [(column, value) for column, values in own_values(draw).items() for value in values]
    others = other_values(draw)
    planned = [(way, *pair, True) for way in SINGLE_WAYS + FILE_WAYS if way != "copy" for pair in own]
    planned += [(way, *pair, False) for way in SINGLE_WAYS for pair in others]
    trials = [Trial(number, *each) for number, each in enumerate(planned)]
    declared = ", ".join(f'"{name}" {kind}' for name, (kind, _) in COLUMNS.items())
    client.query(f"CREATE TABLE {table} (id BIGINT, {declared}) WITH (partitions = 1)")
    folder = Folder(cluster.record["store"], table)

    write_singly(cluster, client, table, folder, trials)
    write_files(cluster, client, table, folder, trials, tmp_path)
    write_from_java(cluster, table, trials, tmp_path)

    stored = {row["id"]: row for row in client.query(f"FROM {table}").to_dicts()}
    found = [(trial, stored[trial.id][trial.column]) for trial in trials if trial.id in stored]
    assert [trial for trial in trials if trial.is_own and trial.id not in stored] == []
    assert [(trial, value) for trial, value in found if value is None or not is_kept(trial, value)] == []
    over_http = [
        (trial.column, trial.value, value) for trial, value in found if trial.way == "http" and not trial.is_own
    ]
    imported = [(trial.column, trial.value, value) for trial, value in found if trial.way == "copy"]
    # An import reads every string as the HTTP port does, unless that rounds it.
    strings = [each for each in over_http if isinstance(each[1], str) and each[0] not in ("single", "twice")]
    assert strings
    assert [each for each in strings if each not in imported] == []
    for shape in "%s", "{'v': [%s]}":
        assert exported(client, table, folder, shape) == stored
