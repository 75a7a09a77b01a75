"""The PostgreSQL port, through psycopg, psql, SQLAlchemy and asyncpg."""

import asyncio
import datetime as dt
import os
import socket
import subprocess
import time
import uuid
from collections.abc import Iterator
from decimal import Decimal

import asyncpg
import pandas
import psycopg
import pytest
import sqlalchemy
from conftest import Cluster

from tidewater import Client, TidewaterError

VALUES = {
    "BOOLEAN": False,
    "INTEGER": -7,
    "BIGINT": -(2**63),
    "REAL": 0.5,
    "DOUBLE": 1e-310,
    "DECIMAL(38, 10)": Decimal("10000.0000000100"),
    "DATE": dt.date(1, 1, 1),
    "TIMESTAMP": dt.datetime(1969, 12, 31, 23, 59, 59, 999_999),
    "TIMESTAMPTZ": dt.datetime(2027, 1, 5, 12, tzinfo=dt.timezone(dt.timedelta(hours=-3.5))),
    "TEXT": "tab\t'quote' \\x41 🌊",
    "BLOB": bytes(range(256)),
    "UUID": uuid.UUID(int=2**127 + 5),
}

# The shape in which Grafana's query editor asks whether a schema is on the search path.
ON_PATH = """quote_ident(table_schema) IN (
    SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END
    FROM generate_series(
        array_lower(string_to_array(current_setting('search_path'), ','), 1),
        array_upper(string_to_array(current_setting('search_path'), ','), 1)) as i,
      string_to_array(current_setting('search_path'), ',') s)"""


def url_of(cluster: Cluster, node: int = 0) -> str:
    return f"postgresql://tidewater@{cluster.record['nodes'][node]['postgres']}/tidewater"


@pytest.fixture
def connection(cluster: Cluster) -> Iterator[psycopg.Connection]:
    with psycopg.connect(url_of(cluster), autocommit=True) as opened:
        yield opened


def psql(cluster: Cluster, script: str) -> list[str]:
    arguments = ["psql", "-XAt", "-v", "ON_ERROR_STOP=1", url_of(cluster)]
    done = subprocess.run(arguments, input=script, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout.splitlines()


@pytest.mark.parametrize("binary", [False, True])
def test_every_type_survives_parameters_results_and_copy(
    connection: psycopg.Connection, table: str, binary: bool
) -> None:
    row = tuple(VALUES.values())
    connection.execute(f"CREATE TABLE {table} ({', '.join(f'c{i} {name}' for i, name in enumerate(VALUES))})")
    insert = f"INSERT INTO {table} VALUES ({', '.join(['%b' if binary else '%t'] * len(row))})"
    cursor = connection.cursor(binary=binary)
    cursor.executemany(insert, [row, (None,) * len(row)])
    with cursor.copy(f"COPY {table} FROM STDIN") as copy:
        copy.write_row(row)
    psycopg.ClientCursor(connection).execute(f"INSERT INTO {table} VALUES ({', '.join(['%s'] * len(row))})", row)
    assert cursor.execute(f"SELECT * FROM {table} ORDER BY c1").fetchall() == [row, row, row, (None,) * len(row)]


@pytest.mark.parametrize("binary", [False, True])
def test_types_that_are_not_stored_arrive_as_their_nearest(connection: psycopg.Connection, binary: bool) -> None:
    sql = """SELECT 1::SMALLINT, sum(2::BIGINT), -0.001, TIME '01:02:03.5', INTERVAL '-3 days -90 minutes',
        [1, NULL], {'a': 'b'}, 'inf'::DOUBLE, %s + 1, %s"""
    gap = dt.timedelta(days=2, microseconds=5)
    assert connection.execute(sql, [32_767, gap], binary=binary).fetchone() == (
        1,
        2,
        Decimal("-0.001"),
        dt.time(1, 2, 3, 500_000),
        dt.timedelta(days=-3, minutes=-90),
        [1, None],
        {"a": "b"},
        float("inf"),
        32_768,
        gap,
    )


def test_the_default_block_reads_at_one_cut_and_writes_at_commit(
    cluster: Cluster, connection: psycopg.Connection, table: str
) -> None:
    connection.execute(f"CREATE TABLE {table} (n INTEGER); INSERT INTO {table} SELECT * FROM range(250)")
    with psycopg.connect(url_of(cluster, 1)) as reader:
        with reader.cursor("named") as cursor:
            cursor.execute(f"SELECT n FROM {table} WHERE n >= %s ORDER BY n", [10])
            connection.execute(f"INSERT INTO {table} VALUES (250)")
            cursor.scroll(5)
            assert [n for (n,) in cursor] == list(range(15, 250))
        assert reader.execute(f"SELECT count(*) FROM {table}").fetchone() == (250,)
        reader.execute(f"INSERT INTO {table} VALUES (-1)")
        reader.rollback()
        assert reader.execute(f"SELECT count(*) FROM {table}").fetchone() == (251,)
        reader.cursor().executemany(f"INSERT INTO {table} VALUES (%s)", [[n] for n in range(100)])
        with reader.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            copy.write_row([7])
        assert connection.execute(f"SELECT count(*) FROM {table}").fetchone() == (251,)
    assert connection.execute(f"SELECT count(*) FROM {table}").fetchone() == (352,)


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
def test_a_list_is_a_parameter(connection: psycopg.Connection, table: str, placeholder: str) -> None:
    connection.execute(f"CREATE TABLE {table} (n BIGINT, s TEXT, d DECIMAL(9, 4), t TIMESTAMP, b BLOB)")
    texts = ["a,b", " it's \\ ", '"{q}"', "NULL", "", "[x]", "é\n"]
    rows = [
        (n, text, Decimal(n) / 10_000, dt.datetime(2027, 1, 5, n), bytes([n, 92, 39]))
        for n, text in enumerate(texts * 2)
    ]
    connection.cursor().executemany(f"INSERT INTO {table} VALUES (%s, %s, %s, %s, %s)", rows)
    for index, column in enumerate("nsdtb"):
        for wanted in ([row[index] for row in rows[:7]] + [None], [rows[3][index]], []):
            found = connection.execute(
                f"SELECT n FROM {table} WHERE {column} = ANY({placeholder}) ORDER BY n", [wanted]
            )
            assert found.fetchall() == [(row[0],) for row in rows if row[index] in wanted], wanted
    others = f"SELECT count(*), len(%s) FROM {table} WHERE n <> ALL(%s) AND NOT n >= ALL(%s)".replace("%s", placeholder)
    assert connection.execute(others, [[1, 2, 3], [0, 1], [5, 2]]).fetchone() == (3, 3)
    assert connection.execute(
        f"SELECT count(*) FROM {table} WHERE n != ALL({placeholder})", [[0, None]]
    ).fetchone() == (0,)
    with pytest.raises(psycopg.DataError, match="one dimension"):
        connection.execute(f"SELECT n FROM {table} WHERE n = ANY({placeholder})", [[[1], [2]]])


def test_a_token_travels_as_a_parameter_or_an_option(
    cluster: Cluster, connection: psycopg.Connection, table: str
) -> None:
    connection.execute(f"CREATE TABLE {table} (n INTEGER); INSERT INTO {table} VALUES (1); SELECT * FROM {table}")
    (cut,) = connection.execute("SHOW tidewater.cut").fetchone()
    connection.execute(f"INSERT INTO {table} VALUES (2)")
    connection.execute("SELECT set_config('tidewater.at', %s, false)", [cut])
    assert connection.execute(f"SELECT n FROM {table}").fetchall() == [(1,)]
    with psycopg.connect(url_of(cluster, 2), options=f"-c tidewater.at={cut}") as other:
        assert other.execute(f"SELECT n FROM {table}").fetchall() == [(1,)]


def test_a_lookup_with_typed_parameters_is_planned_like_one_with_literals(
    connection: psycopg.Connection, table: str
) -> None:
    connection.execute(f"CREATE TABLE {table} (id BIGINT, ts TIMESTAMP) WITH (key = 'id', time = 'ts')")
    explain = f"EXPLAIN SELECT * FROM {table} WHERE id = %s AND ts >= %s"
    typed = connection.execute(explain, [7, dt.datetime(2027, 1, 5)]).fetchall()
    plain = connection.execute(explain % (7, "'2027-01-05'")).fetchall()
    pruning = [line for line in plain if "prunes by" in line[0]]
    assert len(pruning) == 2
    assert [line for line in typed if "prunes by" in line[0]] == pruning


def test_what_grafana_asks(connection: psycopg.Connection, table: str) -> None:
    connection.execute(f'CREATE TABLE {table} (ts TIMESTAMP, "Load" DOUBLE)')
    connection.execute(f"INSERT INTO {table} VALUES ('2027-01-05 10:00:59', 1), ('2027-01-05 10:00:01', 2)")

    def ask(sql: str) -> list[tuple]:
        return connection.execute(sql).fetchall()

    assert ask("SELECT current_setting('server_version_num')::int/100 as version") == [(1400,)]
    assert ask("SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'") == []
    assert (table,) in ask(
        f"""SELECT CASE WHEN {ON_PATH} THEN quote_ident(table_name)
            ELSE quote_ident(table_schema) || '.' || quote_ident(table_name) END AS "table"
        FROM information_schema.tables WHERE quote_ident(table_schema) NOT IN ('information_schema', 'pg_catalog')
        ORDER BY CASE WHEN {ON_PATH} THEN 0 ELSE 1 END, 1"""
    )
    for name in (table, f"public.{table}"):
        columns = ask(
            f"""SELECT quote_ident(column_name) AS "column", data_type AS "type" FROM information_schema.columns
            WHERE CASE WHEN array_length(parse_ident('{name}'), 1) = 2
                THEN quote_ident(table_schema) = (parse_ident('{name}'))[1]
                    AND quote_ident(table_name) = (parse_ident('{name}'))[2]
                ELSE quote_ident(table_name) = '{name}' AND {ON_PATH} END"""
        )
        assert set(columns) == {("ts", "timestamp without time zone"), ('"Load"', "double precision")}
    assert ask(
        f"""SELECT floor(extract(epoch from ts)/60)*60 AS "time", avg("Load") FROM {table}
        WHERE ts BETWEEN '2027-01-05T00:00:00Z' AND '2027-01-06T00:00:00.123Z' GROUP BY 1 ORDER BY 1"""
    ) == [(1_799_143_200, 1.5)]


def test_psql_lists_describes_and_copies(cluster: Cluster, table: str) -> None:
    psql(cluster, f"CREATE TABLE {table} (id BIGINT NOT NULL, price DECIMAL(10, 2))")
    assert f"public|{table}|table|tidewater" in psql(cluster, "\\dt")
    assert f"public|{table}|table|tidewater" in psql(cluster, "\\d")
    assert psql(cluster, f"\\d {table}") == ["id|bigint||not null|", "price|numeric(10,2)|||"]
    assert psql(cluster, "\\l")[0].startswith("tidewater|tidewater|UTF8")
    assert psql(cluster, "\\dn") == ["public|tidewater"]
    script = f"COPY {table} FROM STDIN CSV;\n1,2.5\n2,\n\\.\n\\set FETCH_COUNT 1\nSELECT * FROM {table} ORDER BY 1;"
    assert psql(cluster, script) == ["COPY 2", "1|2.50", "2|"]


def test_a_time_zone_at_login_is_refused_unless_it_is_utc(connection, monkeypatch):
    monkeypatch.setenv("PGTZ", "Europe/Berlin")
    with pytest.raises(psycopg.OperationalError, match="timezone can only be UTC"):
        psycopg.connect(connection.info.dsn)
    monkeypatch.setenv("PGTZ", "UTC")
    psycopg.connect(connection.info.dsn).close()


def test_sqlalchemy_reflects_a_table_and_pandas_reads_it(cluster, connection, table):
    connection.execute(f"CREATE TABLE {table} (id BIGINT NOT NULL, price DECIMAL(10, 2), ts TIMESTAMP)")
    connection.execute(f"INSERT INTO {table} VALUES (1, 2.5, '2027-01-05')")
    engine = sqlalchemy.create_engine(url_of(cluster).replace(":", "+psycopg:", 1), poolclass=sqlalchemy.NullPool)

    reflected = sqlalchemy.Table(table, sqlalchemy.MetaData(), autoload_with=engine)

    assert [(column.name, str(column.type), column.nullable) for column in reflected.columns] == [
        ("id", "BIGINT", False),
        ("price", "NUMERIC(10, 2)", True),
        ("ts", "TIMESTAMP", True),
    ]
    assert pandas.read_sql_table(table, engine).values.tolist() == [[1, 2.5, dt.datetime(2027, 1, 5)]]


def test_the_catalog_has_what_adbc_metabase_and_dbeaver_ask_for(connection, table):
    connection.execute(f"CREATE TABLE {table} (id BIGINT)")

    assert connection.execute(
        f"""SELECT y.typreceive, y.typcategory, c.is_identity, s.n_live_tup, pg_catalog.pg_get_partkeydef(s.relid),
              has_any_column_privilege(current_user, s.relname, 'select'), has_table_privilege('absent', 'select')
            FROM pg_stat_user_tables s JOIN information_schema.columns c ON c.table_name = s.relname
              JOIN pg_catalog.pg_type y ON y.typname = c.udt_name
            WHERE s.relname = '{table}' AND (y.typreceive != 0 OR y.typsend != 0)"""
    ).fetchall() == [("int8recv", "N", "NO", None, None, True, False)]


def test_pandas_creates_fills_and_replaces_a_table(cluster, connection, table):
    engine = sqlalchemy.create_engine(url_of(cluster).replace(":", "+psycopg:", 1), poolclass=sqlalchemy.NullPool)
    frame = pandas.DataFrame({"id": [1, 2], "kwh": [0.1, None], "ts": pandas.to_datetime(["2027-01-05"] * 2)})

    frame.to_sql(table, engine, index=False)
    frame.tail(1).to_sql(table, engine, index=False, if_exists="append")
    assert connection.execute(f"SELECT id, kwh FROM {table} ORDER BY id").fetchall() == [(1, 0.1), (2, None), (2, None)]

    frame[["id"]].to_sql(table, engine, index=False, if_exists="replace")
    assert connection.execute(f"FROM {table} ORDER BY id").fetchall() == [(1,), (2,)]


def test_an_asyncpg_pool_takes_arrays(cluster, connection, table):
    connection.execute(f"CREATE TABLE {table} (id BIGINT)")
    connection.execute(f"INSERT INTO {table} VALUES (1), (2), (3)")

    async def totals() -> list[int]:
        async with asyncpg.create_pool(url_of(cluster), min_size=1, max_size=1) as pool:
            return [
                await pool.fetchval(f"SELECT sum(id) FROM {table} WHERE {condition}", [1, 3])
                for condition in ("id = ANY($1)", "id <> ALL($1::bigint[])", "id IN (SELECT unnest($1::int[]))")
            ]

    assert asyncio.run(totals()) == [4, 2, 4]


def test_asyncpg_repeats_a_batch_whose_table_was_altered_and_doubles_nothing(cluster, connection, table):
    connection.execute(f"CREATE TABLE {table} (id BIGINT, volts REAL, note TEXT)")
    insert = f"INSERT INTO {table} VALUES ($1, $2, $3)"

    class WideningMidway:
        """asyncpg sends what it has once that fills its buffers."""

        is_widened = False

        def __iter__(self):
            for number in range(20):
                if number == 10 and not self.is_widened:
                    await_an_insert(connection, table)
                    connection.execute(f"ALTER TABLE {table} ALTER COLUMN volts TYPE DOUBLE")
                    self.is_widened = True
                yield number, 0.1, "x" * 33_000

    async def write() -> None:
        writer = await asyncpg.connect(url_of(cluster))
        await writer.executemany(insert, WideningMidway())
        with pytest.raises(asyncpg.InvalidTextRepresentationError, match="rolled back"):
            await writer.executemany(f"INSERT INTO {table} (id) VALUES ($1::text)", [["20"], ["x"]])
        await writer.close()

    asyncio.run(write())

    assert connection.execute(f"SELECT id, volts FROM {table} ORDER BY id").fetchall() == [(n, 0.1) for n in range(20)]


def test_every_type_survives_a_binary_copy(cluster, connection, table):
    connection.execute(f"CREATE TABLE {table} ({', '.join(f'c{n} {kind}' for n, kind in enumerate(VALUES))})")
    # asyncpg sends the first day of all as -infinity, which no table holds.
    rows = [tuple({**VALUES, "DATE": dt.date(1, 1, 2)}.values()), (None,) * len(VALUES)]
    types = [column.type_code for column in connection.execute(f"FROM {table}").description]

    def copied_out():
        with connection.cursor().copy(f"COPY (FROM {table} ORDER BY c1) TO STDOUT (FORMAT binary)") as copy:
            copy.set_types(types)
            return list(copy.rows())

    async def copy_in() -> None:
        writer = await asyncpg.connect(url_of(cluster))
        with pytest.raises(asyncpg.DataError, match="Row 2, column c5"):
            await writer.copy_records_to_table(table, records=[[Decimal(1)], [Decimal("1e-11")]], columns=["c5"])
        await writer.copy_records_to_table(table, records=rows)
        await writer.close()

    with connection.cursor().copy(f"COPY {table} TO STDOUT BINARY") as empty:
        assert [bytes(message) for message in empty] == [b"PGCOPY\n\xff\r\n" + bytes(9) + b"\xff\xff"]
    asyncio.run(copy_in())

    assert connection.execute(f"FROM {table} ORDER BY c1").fetchall() == rows
    assert copied_out() == rows


def await_an_insert(connection, table):
    deadline = time.monotonic() + 60
    while not connection.execute("FROM system.queries WHERE starts_with(sql, %s)", [f"INSERT INTO {table}"]).fetchall():
        assert time.monotonic() < deadline


def test_executemany_and_a_pipeline_write_all_of_their_rows_or_none(connection, table):
    connection.execute(f"CREATE TABLE {table} (n INTEGER NOT NULL)")
    insert = f"INSERT INTO {table} VALUES (%s)"
    with pytest.raises(psycopg.errors.NotNullViolation):
        connection.cursor().executemany(insert, [[n] for n in [*range(2_000), None]])
    with pytest.raises(psycopg.errors.NotNullViolation), connection.pipeline() as pipeline:
        connection.execute(insert, [1])
        pipeline.sync()
        connection.execute(insert, [-1])
        connection.execute(insert, [None])
    connection.cursor().executemany(insert, [[2], [3]])

    assert connection.execute(f"FROM {table} ORDER BY n").fetchall() == [(1,), (2,), (3,)]


def test_the_deletes_of_a_pipeline_take_effect_together_or_not_at_all(connection, table):
    connection.execute(f"CREATE TABLE {table} (n INTEGER); INSERT INTO {table} VALUES (1), (2), (4), (5), (6)")
    delete = f"DELETE FROM {table} WHERE n = %s"
    with pytest.raises(psycopg.errors.FeatureNotSupported), connection.pipeline():
        connection.execute(delete, [1])
        connection.execute(f"INSERT INTO {table} VALUES (3)")
    with pytest.raises(psycopg.errors.ActiveSqlTransaction):
        connection.cursor().executemany(delete.replace("DELETE", "ERASE"), [[1], [2]])
    connection.cursor().executemany(delete, [[4], [5]])
    # This asks for the answer with a Flush, and could go on without a Sync.
    with connection.pipeline(), pytest.raises(psycopg.ProgrammingError, match="didn't produce"):
        connection.execute(delete, [6]).fetchall()
    assert connection.execute(f"FROM {table} ORDER BY n").fetchall() == [(1,), (2,)]

    with connection.pipeline() as pipeline:
        connection.execute(delete, [1])
        pipeline.sync()
        connection.execute(f"INSERT INTO {table} VALUES (3)")
    assert connection.execute(f"FROM {table} ORDER BY n").fetchall() == [(2,), (3,)]


def test_each_driver_updates_and_replaces(cluster, connection, client, table):
    connection.execute(f"""
        CREATE TABLE {table} (id INTEGER PRIMARY KEY, day DATE, price NUMERIC(6, 2), tags JSONB) WITH (partitions = 1);
        INSERT INTO {table} SELECT n, '2027-01-05', 1, '[]' FROM generate_series(1, 6) AS g(n)""")
    update = f"UPDATE {table} SET price = price / 4 + %s, day = %s WHERE id = %s"

    async def with_asyncpg():
        other = await asyncpg.connect(url_of(cluster))
        async with other.transaction():
            await other.executemany(f"UPDATE {table} SET tags = $1 WHERE id = $2", [["[1]", 1], ["[2]", 2]])
        tag = await other.execute(f"INSERT INTO {table} (id) REPLACE WHERE id >= $1 VALUES ($2)", 5, 6)
        await other.close()
        return tag

    assert asyncio.run(with_asyncpg()) == "INSERT 0 1"
    assert connection.execute(update, [1, "2027-01-06", 1]).rowcount == 1
    connection.cursor().executemany(update, [[2, "2027-01-07", 2], [3, None, 3]])
    assert psql(cluster, f"UPDATE {table} SET price = 0 WHERE id = 4") == ["UPDATE 1"]
    for _ in range(2):
        client.query(f"UPDATE {table} SET price = price + 1 WHERE id = 4", producer="p", sequence=0)

    assert connection.execute(f"SELECT id, day::text, price::text, tags FROM {table} ORDER BY id").fetchall() == [
        (1, "2027-01-06", "1.25", [1]),
        (2, "2027-01-07", "2.25", [2]),
        (3, None, "3.25", []),
        (4, "2027-01-05", "1.00", []),
        (6, None, None, None),
    ]


def test_each_driver_runs_a_delete_by_itself(cluster, connection, table):
    connection.execute(f"CREATE TABLE {table} (n INTEGER); INSERT INTO {table} FROM range(8)")
    delete = f"DELETE FROM {table} WHERE n = "

    async def with_asyncpg():
        other = await asyncpg.connect(url_of(cluster))
        tags = [await other.execute(delete + "0"), await other.execute(delete + "$1", 1)]
        await other.executemany(delete + "$1", [[2]])
        await other.close()
        return tags

    assert asyncio.run(with_asyncpg()) == ["DELETE 1"] * 2
    assert connection.execute(delete + "%s", [3]).rowcount == 1
    connection.cursor().executemany(delete + "%s", [[4]])
    assert psql(cluster, delete + "5") == ["DELETE 1"]

    # Other drivers send a Close or a Flush between each Execute and its Sync.
    def message(kind, body=b""):
        return kind + (len(body) + 4).to_bytes(4, "big") + body

    with socket.socket(fileno=os.dup(connection.pgconn.socket)) as raw:
        parse = message(b"P", b"\0" + f"{delete}6".encode() + bytes(3))
        run = parse + message(b"B", bytes(8)) + message(b"E", bytes(5))
        raw.sendall(run + message(b"C", b"P\0") + message(b"H") + message(b"S"))
        raw.settimeout(60)
        answer = b""
        while not answer.endswith(message(b"Z", b"I")):
            answer += raw.recv(1024)
    assert answer == b"".join([*map(message, (b"1", b"2")), message(b"C", b"DELETE 1\0"), message(b"3"), answer[-6:]])
    assert connection.execute(f"FROM {table}").fetchall() == [(7,)]


def test_the_catalog_answers_psql_18_on_foreign_keys(connection):
    query = """SELECT conname FROM pg_catalog.pg_constraint, pg_catalog.pg_partition_ancestors('16384')
        WHERE conrelid = relid AND contype = 'f' AND conparentid = 0"""
    assert connection.execute(query).fetchall() == []


def test_a_cancel_between_statements_stops_their_request_and_no_other(cluster, connection, table):
    connection.execute(f"CREATE TABLE {table} (id BIGINT)")
    with psycopg.connect(url_of(cluster), autocommit=True) as writer:
        with pytest.raises(psycopg.errors.QueryCanceled), writer.pipeline():
            writer.execute(f"INSERT INTO {table} VALUES (1)")
            writer.pgconn.flush()
            await_an_insert(connection, table)
            writer.cancel()
            writer.execute(f"INSERT INTO {table} VALUES (2)")
        writer.cancel()
        writer.execute(f"INSERT INTO {table} VALUES (3)")

    assert connection.execute(f"FROM {table} ORDER BY id").fetchall() == [(3,)]


def test_asyncpg_is_told_the_columns_of_the_cut_that_it_reads(cluster, connection, table):
    connection.execute(f"CREATE TABLE {table} (a INTEGER, b TEXT); INSERT INTO {table} VALUES (1, 'x')")

    async def read() -> list[dict]:
        block, pinned = await asyncpg.connect(url_of(cluster)), await asyncpg.connect(url_of(cluster))
        await block.execute(f"BEGIN; SELECT count(*) FROM {table}")
        await pinned.execute(f"SET tidewater.at = '{await block.fetchval('SHOW tidewater.cut')}'")
        connection.execute(f"ALTER TABLE {table} DROP COLUMN b; ALTER TABLE {table} ADD COLUMN c DATE")
        query = f"SELECT * FROM {table} WHERE a = $1"
        found = [await reader.fetchrow(query, 1) for reader in (block, pinned)]
        found.append(await pinned.fetchrow(f"SELECT b FROM {table} WHERE b = $1", "x"))
        await pinned.execute("RESET tidewater.at")
        found.append(await pinned.fetchrow(query, 1))
        await asyncio.gather(block.close(), pinned.close())
        return [dict(row) for row in found]

    assert asyncio.run(read()) == [{"a": 1, "b": "x"}, {"a": 1, "b": "x"}, {"b": "x"}, {"a": 1, "c": None}]


def test_a_delete_with_a_sequence_takes_effect_once(client, table):
    client.query(f"CREATE TABLE {table} (n INTEGER)")
    client.query(f"INSERT INTO {table} VALUES (1)")
    first = client.query(f"DELETE FROM {table}", producer="cleanup", sequence=0)
    client.query(f"INSERT INTO {table} VALUES (2)")

    assert client.query(f"DELETE FROM {table}", producer="cleanup", sequence=0).to_dicts() == first.to_dicts()
    assert client.status(table, "cleanup", 0)["token"] == first.cut
    assert client.status(table, "cleanup", 1)["state"] == "not_written"
    assert client.query(f"FROM {table}").to_dicts() == [{"n": 2}]


@pytest.mark.parametrize("is_transient", [True, False], ids=["in the call", "by the caller"])
def test_a_retry_after_a_swap_of_names_stays_with_its_table(cluster, client, table, is_transient, monkeypatch):
    for name, rows in [(table, "(1), (2)"), (f"{table}_new", "(7)")]:
        client.query(f"CREATE TABLE {name} (n INTEGER)")
        client.query(f"INSERT INTO {name} VALUES {rows}")
    retrying = Client(cluster.urls)
    send = retrying._transport.send

    def lose_the_answer(path, seconds, body, **options):
        answer = send(path, seconds, body, **options)
        if b"SHOW TARGET" in body:
            return answer
        monkeypatch.undo()
        client.query(f"ALTER TABLE {table} RENAME TO {table}_old")
        client.query(f"ALTER TABLE {table}_new RENAME TO {table}")
        raise TidewaterError("UNAVAILABLE" if is_transient else "INTERNAL", "Lost", outcome="unknown")

    monkeypatch.setattr(retrying._transport, "send", lose_the_answer)
    if not is_transient:
        with pytest.raises(TidewaterError, match="Lost"):
            retrying.query(f"DELETE FROM {table}", producer="p", sequence=0)
        with pytest.raises(TidewaterError, match="still in doubt") as refusal:
            retrying.query(f"DELETE FROM {table}", producer="p", sequence=0)
        assert retrying.status(table, "p", 0)["state"] == "written"

    table_id = None if is_transient else refusal.value.table_id
    answer = retrying.query(f"DELETE FROM {table}", producer="p", sequence=0, table_id=table_id)
    assert answer.to_dicts()[0]["rows"] == 2
    assert client.query(f"FROM {table}").to_dicts() == [{"n": 7}]
