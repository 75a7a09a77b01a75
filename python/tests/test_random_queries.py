"""Random queries and DELETEs, judged by what does not share the bugs of DuckDB's optimizer.

TIDEWATER_SEEDS=1000:5000 runs other seeds. See journal/duckdb-wrong-answers.md.
"""

import ctypes
import os
import platform
import zipfile
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from conftest import ROOT, Cluster
from random_sql import COLUMNS, RandomSql, definitions, rows_of
from test_postgres_dialect import RefusedError, ask, port, real

from tidewater import Client, TidewaterError

__all__ = ["port", "real"]

SEEDS = range(*map(int, os.environ.get("TIDEWATER_SEEDS", "0:300").split(":")))
DELETE_SEEDS = SEEDS[: len(SEEDS) // 25]

Rows = Counter[tuple[str | None, ...]]


class PlainDuck:
    """The library that Tidewater ships, without its optimizer, and with nested loops for every join of inequalities."""

    def __init__(self, folder: str) -> None:
        (jar,) = (ROOT / "cli/target/lib").glob("*duckdb_jdbc*.jar")
        system = "macos" if platform.system() == "Darwin" else "linux"
        processor = "amd64" if platform.machine() == "x86_64" else "arm64"
        with zipfile.ZipFile(jar) as packed:
            self.api = ctypes.CDLL(packed.extract(f"libduckdb_java.so_{system}_{processor}", folder))
        self.api.duckdb_result_error.restype = self.api.duckdb_value_varchar.restype = ctypes.c_char_p
        self.database, self.connection = ctypes.c_void_p(), ctypes.c_void_p()
        config = ctypes.c_void_p()
        self.api.duckdb_create_config(ctypes.byref(config))
        self.api.duckdb_set_config(config, b"disable_database_invalidation", b"true")
        self.api.duckdb_open_ext(None, ctypes.byref(self.database), config, None)
        self.api.duckdb_connect(self.database, ctypes.byref(self.connection))
        self.run("SET autoinstall_known_extensions = false; SET threads = 1; SET TimeZone = 'UTC'")
        self.run("SET enable_optimizer = false; SET nested_loop_join_threshold = 1000000000")

    def run(self, sql: str) -> Rows:
        api, result = self.api, (ctypes.c_uint64 * 6)()
        try:
            if api.duckdb_query(self.connection, sql.encode(), result):
                raise RefusedError("", api.duckdb_result_error(result).decode())
            columns = [ctypes.c_uint64(column) for column in range(api.duckdb_column_count(result))]
            rows = [ctypes.c_uint64(row) for row in range(api.duckdb_row_count(result))]
            cells = [[api.duckdb_value_varchar(result, column, row) for column in columns] for row in rows]
            return Counter(tuple(None if cell is None else cell.decode() for cell in row) for row in cells)
        finally:
            api.duckdb_destroy_result(result)

    def rows(self, query: str) -> Rows:
        return self.run(f"SELECT CAST(COLUMNS(*) AS text) FROM ({query})")


@pytest.fixture(scope="module")
def own(cluster: Cluster) -> Iterator[Client]:
    with Client(cluster.urls, timeout=120) as client:
        for sql in definitions():
            client.query(sql)
        yield client


@pytest.fixture(scope="module")
def postgres(real: psycopg.Connection) -> psycopg.Connection:
    for sql in ["SET jit = off", *definitions()]:
        ask(real, sql)
    return real


@pytest.fixture(scope="module")
def duck(own: Client, tmp_path_factory: pytest.TempPathFactory) -> PlainDuck:
    plain = PlainDuck(str(tmp_path_factory.mktemp("duckdb")))
    for sql in definitions():
        plain.run(sql)
    return plain


def by_wire(connection: psycopg.Connection) -> Callable[[str], Rows]:
    return lambda sql: Counter(map(tuple, ask(connection, sql).rows))


def by_client(client: Client) -> Callable[[str], Rows]:
    def rows(sql: str) -> Rows:
        found = client.query(sql).arrow.to_pylist()
        return Counter(tuple(None if value is None else str(value) for value in row.values()) for row in found)

    return rows


def compare(statements: dict[int, str], judge: Callable[[str], Rows], tested: Callable[[str], Rows]) -> None:
    """An error is no wrong answer, and DuckDB has some of its own. But nearly all statements must be answered."""

    def attempt(run: Callable[[str], Rows], sql: str) -> Rows | str:
        try:
            return run(sql)
        except (RefusedError, TidewaterError) as error:
            return str(error)[:200]

    wrong, refused = [], []
    with ThreadPoolExecutor(1) as beside:
        wanted = beside.map(lambda sql: attempt(judge, sql), statements.values())
        for (seed, sql), want in zip(statements.items(), wanted, strict=True):
            got = attempt(tested, sql)
            if isinstance(want, str) or isinstance(got, str):
                refused.append(f"seed {seed}: {sql}\n  {want if isinstance(want, str) else f'Tidewater: {got}'}")
            elif got != want:
                wrong.append(f"seed {seed}: {sql}\n  lacks {list(want - got)[:3]}, and has {list(got - want)[:3]}")
    print(f"{len(wrong)} wrong and {len(refused)} refused of {len(statements)}", *refused, sep="\n")
    assert not wrong, "\n".join(wrong)
    assert len(refused) <= len(statements) // 50


def deleting(run: Callable[[str], Rows], rows: Callable[[str], Rows]) -> Callable[[str], Rows]:
    """Gives the rows that a DELETE with this condition leaves."""

    def left_by(condition: str) -> Rows:
        run("DROP TABLE IF EXISTS rq_doomed")
        run(f"CREATE TABLE rq_doomed ({COLUMNS})")
        run(f"INSERT INTO rq_doomed VALUES {rows_of('rq_left')}")
        run(f"DELETE FROM rq_doomed WHERE {condition}")
        return rows("SELECT id FROM rq_doomed")

    return left_by


def test_queries_agree_with_postgres(own: Client, postgres: psycopg.Connection, port: psycopg.Connection) -> None:
    compare({seed: RandomSql(seed, duckdb=False).query() for seed in SEEDS}, by_wire(postgres), by_wire(port))


def test_queries_agree_with_duckdb_without_its_optimizer(own: Client, duck: PlainDuck) -> None:
    compare({seed: RandomSql(seed, duckdb=True).query() for seed in SEEDS}, duck.rows, by_client(own))


def test_deletes_agree_with_postgres(own: Client, postgres: psycopg.Connection, port: psycopg.Connection) -> None:
    conditions = {seed: RandomSql(seed, duckdb=False).delete_condition("rq_doomed") for seed in DELETE_SEEDS}
    compare(conditions, deleting(by_wire(postgres), by_wire(postgres)), deleting(by_wire(port), by_wire(port)))


def test_deletes_agree_with_duckdb_without_its_optimizer(own: Client, duck: PlainDuck) -> None:
    conditions = {seed: RandomSql(seed, duckdb=True).delete_condition("rq_doomed") for seed in DELETE_SEEDS}
    compare(conditions, deleting(duck.run, duck.rows), deleting(by_client(own), by_client(own)))
