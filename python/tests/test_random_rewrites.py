"""Tidewater's rewrites of SQL, judged by the statement as it was written: in a query, a DELETE, an ERASE and a view.

TIDEWATER_SEEDS=1000:5000 runs other seeds.
"""

import asyncio
from collections import Counter
from collections.abc import Callable, Iterator
from decimal import Decimal

import asyncpg
import psycopg
import pytest
from conftest import Cluster
from psycopg.types.json import Jsonb
from random_rewrites import COLUMNS, RandomRewrites, definitions, rows_of
from test_postgres_dialect import RefusedError, ask, checked, port, real
from test_random_queries import SEEDS, PlainDuck, Rows, by_client, by_wire, compare

from tidewater import Client

__all__ = ["port", "real"]

EDIT_SEEDS = SEEDS[: len(SEEDS) // 25]

Run = Callable[[str], Rows]


@pytest.fixture(scope="module")
def own(cluster: Cluster) -> Iterator[Client]:
    with Client(cluster.urls, timeout=120) as client:
        for sql in definitions():
            client.query(sql)
        yield client


@pytest.fixture(scope="module")
def postgres(own: Client, real: psycopg.Connection) -> psycopg.Connection:
    for sql in ["SET jit = off", *definitions()]:
        ask(real, sql)
    return real


@pytest.fixture(scope="module")
def duck(own: Client, tmp_path_factory: pytest.TempPathFactory) -> PlainDuck:
    plain = PlainDuck(str(tmp_path_factory.mktemp("duckdb")))
    for sql in definitions():
        plain.run(sql)
    return plain


def fill_doomed(run: Run) -> None:
    run("DROP TABLE IF EXISTS rw_doomed")
    run(f"CREATE TABLE rw_doomed ({COLUMNS})")
    run(f"INSERT INTO rw_doomed VALUES {rows_of('rw_rows')}")


def left_by_delete(run: Run) -> Run:
    def left(condition: str) -> Rows:
        fill_doomed(run)
        run(f"DELETE FROM rw_doomed t WHERE {condition}")
        return run("SELECT id FROM rw_doomed")

    return left


def counted_by_erase(port: psycopg.Connection, dialect: str) -> Run:
    """All rows are deleted first, so that only the ERASE's own reading of the condition counts."""

    def counted(condition: str) -> Rows:
        run = by_wire(port)
        fill_doomed(run)
        run("DELETE FROM rw_doomed")
        run(f"SET tidewater.dialect = '{dialect}'")
        try:
            answer = checked(port.pgconn.exec_(f"ERASE FROM rw_doomed t WHERE {condition}".encode()))
            return Counter([((answer.command_status or b"").decode().removeprefix("ERASE "),)])
        finally:
            run("RESET tidewater.dialect")

    return counted


def through_view(run: Run) -> Run:
    def rows(query: str) -> Rows:
        run("DROP MATERIALIZED VIEW IF EXISTS rw_view")
        run(f"CREATE MATERIALIZED VIEW rw_view AS {query}")
        return run("SELECT * FROM rw_view")

    return rows


def counting(run: Run) -> Run:
    return lambda condition: run(f"SELECT count(*) FROM rw_rows t WHERE {condition}")


def test_queries_agree_with_postgres(postgres: psycopg.Connection, port: psycopg.Connection) -> None:
    compare({seed: RandomRewrites(seed, duckdb=False).query() for seed in SEEDS}, by_wire(postgres), by_wire(port))


def test_queries_agree_with_duckdb(own: Client, duck: PlainDuck) -> None:
    compare({seed: RandomRewrites(seed, duckdb=True).query() for seed in SEEDS}, duck.rows, by_client(own))


def test_deletes_agree_with_postgres(postgres: psycopg.Connection, port: psycopg.Connection) -> None:
    conditions = {seed: RandomRewrites(seed, duckdb=False).test(2) for seed in EDIT_SEEDS}
    compare(conditions, left_by_delete(by_wire(postgres)), left_by_delete(by_wire(port)))


def test_erases_agree_with_postgres(postgres: psycopg.Connection, port: psycopg.Connection) -> None:
    conditions = {seed: RandomRewrites(seed, duckdb=False, for_erase=True).test(2) for seed in EDIT_SEEDS}
    compare(conditions, counting(by_wire(postgres)), counted_by_erase(port, "postgres"))


def test_erases_agree_with_duckdb(duck: PlainDuck, port: psycopg.Connection) -> None:
    conditions = {seed: RandomRewrites(seed, duckdb=True, for_erase=True).test(2) for seed in EDIT_SEEDS}
    compare(conditions, counting(duck.rows), counted_by_erase(port, "duckdb"))


def test_views_agree_with_postgres(postgres: psycopg.Connection, port: psycopg.Connection) -> None:
    views = {seed: RandomRewrites(seed, duckdb=False, subqueries=False).view() for seed in EDIT_SEEDS}
    compare(views, by_wire(postgres), through_view(by_wire(port)))


def test_a_long_list_of_pairs(postgres: psycopg.Connection, port: psycopg.Connection) -> None:
    pairs = ", ".join(f"({number}, 1)" for number in range(501))
    sql = f"SELECT id FROM rw_rows WHERE (id, id % 2) NOT IN ({pairs})"
    assert by_wire(port)(sql) == by_wire(postgres)(sql)


def test_a_pivot_has_the_totals_of_its_cells(postgres: psycopg.Connection, port: psycopg.Connection) -> None:
    for total in "sum(f)", "avg(f * 2) / 4", "round(avg(m), 2)":
        pivot = (
            f"SELECT * FROM (SELECT k, s, {'m' if 'm)' in total else 'f'} FROM rw_rows) PIVOT ({total} FOR s IN ('a'))"
        )
        grouped = f"SELECT k, {total} FROM rw_rows WHERE s = 'a' GROUP BY k"
        assert by_wire(port)(pivot) == by_wire(postgres)(grouped)


@pytest.fixture(scope="module")
def bills(postgres: psycopg.Connection, port: psycopg.Connection) -> None:
    columns = "id integer, code text, hour integer, amount numeric(10,2), days integer, fixed integer, r real"
    rows = "(1, '1', 8, 0.94, 3, NULL, 0.1), (2, 'n/a', 8, 7.38, 0, 5, 0.3), (3, '7', 2, 1.00, 30, NULL, 0.5)"
    for each in postgres, port:
        each.execute(f"CREATE TABLE rw_bills ({columns})")
        each.execute(f"INSERT INTO rw_bills VALUES {rows}")


PEAK = "hour + 1 IN (7, 8, 9, 10, 18, 19, 20)"
KNOWN = "code::int IN (1, 2, 3, 4, 5, 6, 7)"
CODED = "FROM rw_bills WHERE code ~ '^[0-9]+$'"


@pytest.mark.usefixtures("bills")
@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT code::int, count(*) {CODED} AND {KNOWN} GROUP BY 1",
        f"SELECT code::int, count(*) {CODED} AND code::int NOT IN (2, 3, 4, 5, 6, 7) GROUP BY 1",
        f"SELECT code::int, count(*) {CODED} AND code::int IN (SELECT id FROM rw_bills) GROUP BY 1",
        f"SELECT {KNOWN}, count(*) {CODED} AND {KNOWN} GROUP BY 1",
        f"SELECT {KNOWN} {CODED} GROUP BY 1 UNION ALL SELECT code <> 'n/a' AND {KNOWN} FROM rw_bills",
        f"SELECT days > 0 AND {PEAK}, hour + 1, count(*) FROM rw_bills GROUP BY days > 0 AND {PEAK}, hour + 1",
        f"SELECT CASE WHEN id = 0 THEN 0 ELSE amount / 7 * CASE WHEN {PEAK} THEN 1 ELSE 2 END END / 3 FROM rw_bills",
        f"SELECT coalesce(fixed, CASE WHEN 60 / days > 10 THEN 1 WHEN {PEAK} THEN 2 END) FROM rw_bills",
        "SELECT id, '0.1' IN (r, 0.2), '0.1' NOT IN (r, 0.2, 0.4), '0.24' IN (r, 0.2) FROM rw_bills",
        "SELECT id, '0.94' IN (r, amount), '0.941' IN (r::float8, amount), '0.1' IN (r, r::float8) FROM rw_bills",
        "SELECT id, '0.1' IN (amount, 0.1::real, 0.2), '0.1' BETWEEN r AND amount FROM rw_bills",
    ],
)
def test_a_list_changes_nothing_around_it(postgres: psycopg.Connection, port: psycopg.Connection, sql: str) -> None:
    assert by_wire(port)(sql) == by_wire(postgres)(sql)


@pytest.mark.usefixtures("bills")
def test_a_view_guards_the_list_of_its_key(postgres: psycopg.Connection, port: psycopg.Connection) -> None:
    sql = f"SELECT code::int AS fault, count(*) AS n {CODED} AND {KNOWN} GROUP BY 1"
    assert through_view(by_wire(port))(sql) == by_wire(postgres)(sql)


@pytest.mark.usefixtures("bills")
@pytest.mark.parametrize("value", ["0.1", Decimal("0.1")])
def test_a_repeated_parameter_is_no_array(
    postgres: psycopg.Connection, port: psycopg.Connection, value: object
) -> None:
    sql = "SELECT id FROM rw_bills WHERE r IN (%(a)s, %(a)s, %(a)s, %(a)s, (%(a)s))"
    assert port.execute(sql, {"a": value}).fetchall() == postgres.execute(sql, {"a": value}).fetchall() == [(1,)]


@pytest.mark.parametrize(
    "condition",
    [
        "('0.3', id) IN ((r, 1), (f, 2))",
        "('0.3', id) IN ((f, 1), (r, 2))",
        "('0.3', id) NOT IN ((r, 1), (f, 2), (m, 3))",
        "('0.3', id) IN ((m, 1), (r, 2), (0.3, 3))",
        "('0.3', id) BETWEEN (r, 0) AND (r, 9)",
        "('0.3', id) BETWEEN (f, 0) AND (r, 9)",
        "('0.3', id) IN (SELECT 0.3::real, 2)",
        "(r, id) IN (('0.3', 1), (f, 2))",
        "(f, id) IN (('0.3', 1), (r, 2))",
        "('0.3', id) IN ((r, 0), " + ", ".join(f"(f, {each})" for each in range(2, 200)) + ")",
    ],
    ids=lambda condition: condition[:50],
)
def test_a_string_in_a_pair_takes_the_type_of_each_float(
    postgres: psycopg.Connection, port: psycopg.Connection, condition: str
) -> None:
    rows = "SELECT id, 0.3::real AS r, 0.3::float8 AS f, 0.3 AS m FROM (VALUES (1), (2), (3), (4)) v (id)"
    sql = f"SELECT id FROM ({rows}) t WHERE {condition} ORDER BY id"
    assert port.execute(sql).fetchall() == postgres.execute(sql).fetchall() != []


def test_expected_failure_of_a_subquery_in_a_branch(postgres: psycopg.Connection, port: psycopg.Connection) -> None:
    """A known issue: DuckDB computes the left side of such an IN for every row, also for those of another branch."""
    sql = "SELECT count(CASE WHEN n <> 0 THEN 12 / n IN (SELECT n FROM rw_other) END) FROM rw_rows"
    assert ask(postgres, sql).rows
    with pytest.raises(RefusedError, match="zero"):
        ask(port, sql)


def test_expected_failure_of_a_correlated_subquery_behind_a_guard(
    postgres: psycopg.Connection, port: psycopg.Connection
) -> None:
    """A known issue: DuckDB computes a subquery for every row, also for those that an OR has decided."""
    sql = "SELECT count(*) FROM rw_rows t WHERE n <= 0 OR EXISTS (SELECT 1 FROM rw_other o WHERE o.f < ln(t.n))"
    assert ask(postgres, sql).rows
    with pytest.raises(RefusedError, match="out of range for ln"):
        ask(port, sql)


def test_expected_failure_to_keep_the_escapes_of_json(postgres: psycopg.Connection, port: psycopg.Connection) -> None:
    """A known issue: the value is the same, but DuckDB spells it anew."""
    sql = r"""SELECT ('{"a": "\u00e9"}'::json -> 'a')::text"""
    assert (ask(postgres, sql).rows, ask(port, sql).rows) == ([[r'"\u00e9"']], [['"é"']])


def test_exact_numbers_meet_floats_one_by_one(postgres: psycopg.Connection, port: psycopg.Connection) -> None:
    rows = "(1, 9007199254740993, 0.1, 0.1), (2, 9007199254740992, 16777217, 16777216), (3, 16777217, 0.5, 0.5)"
    for each in postgres, port:
        each.execute("CREATE TABLE rw_mixed (id integer, b bigint, m numeric(20,2), r real)")
        each.execute(f"INSERT INTO rw_mixed VALUES {rows}")
    conditions: list[tuple[str, list]] = [
        ("m IN (r, 0.5)", []),
        ("m NOT IN (0.5::real, 0.1)", []),
        ("b IN (r, 9007199254740993, 7)", []),
        ("b BETWEEN 0::float8 AND 9007199254740992", []),
        ("m = ANY(%s::real[])", [[0.1, 0.5]]),
        ("r = ANY(%s::numeric[])", [[Decimal("0.1"), Decimal("0.5")]]),
        ("r <> ALL(%s)", [[Decimal("0.1")]]),
        ("r = ANY(%s)", [[16777217, 1]]),
        ("r = ANY(%s)", [[None, Decimal("0.1"), Decimal("0.5")]]),
        ("r * (1 + 0 * random())::real = ANY(%s)", [[Decimal("0.1"), Decimal("0.5")]]),
        ("b = ANY(%s) OR m <> ALL(%s)", [[16777217, 1], [Decimal("0.1"), Decimal("0.5")]]),
        ("r IN (%s, %s)", [Decimal("0.1"), Decimal("0.5")]),
    ]
    for condition, values in conditions:
        sql = f"SELECT id FROM rw_mixed WHERE {condition} ORDER BY 1"
        assert port.execute(sql, values).fetchall() == postgres.execute(sql, values).fetchall(), condition


def test_a_decimal_can_be_set_to_its_product_with_null(port: psycopg.Connection) -> None:
    port.execute("CREATE TABLE rw_prices (id integer PRIMARY KEY, m numeric(9,2)) WITH (partitions = 1)")
    port.execute("INSERT INTO rw_prices VALUES (1, 2.5)")

    async def update() -> None:
        connection = await asyncpg.connect(f"postgresql://tidewater@{port.info.host}:{port.info.port}/tidewater")
        await connection.execute("UPDATE rw_prices SET m = m * $1", None)
        await connection.close()

    asyncio.run(update())
    assert port.execute("SELECT m FROM rw_prices").fetchall() == [(None,)]


def test_expected_failure_to_respell_a_jsonb_parameter(postgres: psycopg.Connection, port: psycopg.Connection) -> None:
    """A known issue: in a column of text, it keeps the spelling in which it was sent."""
    found = []
    for each in postgres, port:
        each.execute("CREATE TABLE rw_notes (note text)")
        each.execute("INSERT INTO rw_notes VALUES (%s)", [Jsonb({"b": 1, "a": 2})])
        found += ask(each, "SELECT note FROM rw_notes").rows
    assert found == [['{"a": 2, "b": 1}'], ['{"b": 1, "a": 2}']]
