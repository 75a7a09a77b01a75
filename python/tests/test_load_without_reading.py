"""load with a key that may only write."""

import hashlib
from pathlib import Path

import test_secure

secure = test_secure.secure
table = test_secure.table


def load_as_writer(secure, table, file: Path) -> None:
    key = file.with_name("writer.key")
    if not key.exists():
        key.write_text(secure.new_key(table, "--write", "*"))
    secure.run("load", "--key-file", str(key), table, str(file))


def test_a_key_that_may_only_write_loads_into_a_table_that_was_made_anew(secure, table, tmp_path):
    file = tmp_path / "export.csv"
    file.write_text("id\n1\n")
    load_as_writer(secure, table, file)
    secure.run("sql", f"ALTER TABLE {table} RENAME TO {table}_old")
    secure.run("sql", f"CREATE TABLE {table} (id BIGINT) WITH (partitions = 3)")
    file.write_text("id\n4711\n")

    load_as_writer(secure, table, file)

    assert "4711" in secure.run("sql", f"FROM {table}")


def test_expected_failure_such_a_key_doubles_a_long_file_that_has_grown_since_release_5(secure, table, tmp_path):
    before = "id\n" + "1\n" * 200
    key = secure.new_key(table, "--write", "*")
    (tmp_path / "writer.key").write_text(key)
    with secure.client(key) as client:
        earlier_id = "load-1-" + hashlib.sha256(f"today.csv/{before}".encode()).hexdigest()[:32]
        client.producer(table, earlier_id).write([{"id": 1}] * 200)
    (tmp_path / "today.csv").write_text(before + "2\n")

    load_as_writer(secure, table, tmp_path / "today.csv")

    assert "401" in secure.run("sql", f"SELECT count(*) FROM {table}")
