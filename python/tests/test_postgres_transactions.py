"""A transaction on the PostgreSQL port has one cut and one clock, in all its statements."""

from collections.abc import Iterator
from contextlib import AbstractContextManager

import psycopg
import pytest
from conftest import Cluster


def connect(cluster: Cluster) -> psycopg.Connection:
    address = cluster.record["nodes"][0]["postgres"]
    return psycopg.connect(f"postgresql://tidewater@{address}/tidewater", autocommit=True)


@pytest.fixture
def job(cluster) -> Iterator[psycopg.Connection]:
    with connect(cluster) as connection:
        yield connection


@pytest.fixture
def other(cluster) -> Iterator[psycopg.Connection]:
    with connect(cluster) as connection:
        connection.execute("SET tidewater.level = 'durable'")
        yield connection


def within(job: psycopg.Connection, how: str) -> AbstractContextManager:
    return job.pipeline() if how == "pipeline" else job.transaction()


def test_rows_that_are_moved_to_a_new_table_are_in_one_of_the_two(job, other, table):
    other.execute(f"CREATE TABLE {table} (id integer)")
    other.execute(f"INSERT INTO {table} VALUES (1)")
    with job.transaction():
        job.execute(f"CREATE TABLE {table}_archive AS SELECT * FROM {table}")
        other.execute(f"INSERT INTO {table} VALUES (2)")
        assert job.execute(f"SELECT id FROM {table}_archive").fetchall() == [(1,)]
        assert job.execute(f"DELETE FROM {table}").rowcount == 1
    assert job.execute(f"SELECT id FROM {table}").fetchall() == [(2,)]


@pytest.mark.parametrize("setting", ["RESET tidewater.at", "SET tidewater.at = 'durable'"])
def test_a_table_that_a_transaction_has_copied_can_be_read_and_filled(job, other, table, setting):
    other.execute(f"CREATE TABLE {table} (id integer)")
    job.execute(setting)
    with job.transaction():
        job.execute(f"CREATE TABLE {table}_empty AS SELECT * FROM {table}")
        assert job.execute(f"SELECT count(*) FROM {table}_empty").fetchall() == [(0,)]
        job.execute(f"INSERT INTO {table}_empty VALUES (1)")
    job.execute("RESET tidewater.at")
    assert job.execute(f"SELECT id FROM {table}_empty").fetchall() == [(1,)]


@pytest.mark.parametrize(
    ("how", "setting"),
    [("block", "tidewater.at = 'durable'"), ("pipeline", "default_transaction_isolation = 'repeatable read'")],
)
def test_the_first_read_chooses_the_cut_of_every_table(job, other, table, how, setting):
    for name in "bills", "payments":
        other.execute(f"CREATE TABLE {table}_{name} (id integer)")
    job.execute(f"SET {setting}")
    with within(job, how):
        assert job.execute(f"SELECT id FROM {table}_bills").fetchall() == []
        for name in "bills", "payments":
            other.execute(f"INSERT INTO {table}_{name} VALUES (1)")
        assert job.execute(f"SELECT id FROM {table}_payments").fetchall() == []
    assert job.execute(f"SELECT id FROM {table}_payments").fetchall() == [(1,)]


@pytest.mark.parametrize("how", ["block", "pipeline"])
def test_the_clock_stands_still_until_it_ends(job, table, how):
    job.execute(f"CREATE TABLE {table} (ts timestamptz)")
    job.execute(f"CREATE VIEW {table}_clock AS SELECT now() AS ts FROM {table} UNION SELECT now()")
    with within(job, how):
        first = job.execute("SELECT now()").fetchone()
        for clock in "current_timestamp", "transaction_timestamp()", f"ts FROM {table}_clock":
            assert job.execute(f"SELECT {clock}").fetchone() == first
        job.execute(f"INSERT INTO {table} VALUES (now())")
    assert job.execute(f"SELECT ts FROM {table}").fetchone() == first
    with within(job, how):
        assert job.execute("SELECT now()").fetchone() > first
    assert job.execute("SELECT now()").fetchone() < job.execute("SELECT now()").fetchone()


def test_a_delete_takes_the_rows_that_the_same_condition_has_read(job, other, table):
    other.execute(f"CREATE TABLE {table} (ts timestamptz)")
    with job.transaction():
        job.execute("SELECT now()")
        other.execute(f"INSERT INTO {table} VALUES (now()), ('2020-01-01')")
        assert job.execute(f"SELECT count(*) FROM {table} WHERE ts <= now()").fetchall() == [(1,)]
        assert job.execute(f"DELETE FROM {table} WHERE ts <= now()").rowcount == 1
    assert job.execute(f"SELECT count(*) FROM {table}").fetchall() == [(1,)]


def test_an_export_of_a_whole_table_reads_it_as_a_select_does(job, other, table):
    other.execute(f"CREATE TABLE {table} (id integer)")
    other.execute(f"INSERT INTO {table} VALUES (1)")
    job.execute("SET tidewater.at = 'durable'")
    assert job.execute(f"COPY {table} TO 's3://files/{table}/'").rowcount == 1
