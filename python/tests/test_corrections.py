"""A table with a primary key, through the Python client, the command line and PostgreSQL's tools."""

import json

import pytest
import sqlalchemy
from test_postgres import psql, url_of

from tidewater import Client, TidewaterError


@pytest.fixture
def estimated(client: Client, table: str) -> str:
    """The cut before an estimate of 10 Wh was corrected to 7."""
    client.query(f"CREATE TABLE {table} (a INT, b TEXT, wh INT, v INT, PRIMARY KEY (b, a)) WITH (version = v)")
    client.query(f"INSERT INTO {table} VALUES (1, 'x', 10, 1)")
    cut = client.query(f"FROM {table}").cut
    client.query(f"INSERT INTO {table} VALUES (1, 'x', 7, 2)")
    return cut


def test_python_and_the_command_line_follow_changes(cluster, client, table, estimated):
    sql = f"SELECT wh, _sign FROM {table} ORDER BY 2"
    with pytest.raises(TidewaterError, match="ask for 'changes'"):
        client.query(f"FROM {table}", since=estimated)

    assert next(client.follow(sql, since=estimated, changes=True)).to_dicts() == [
        {"wh": 10, "_sign": -1},
        {"wh": 7, "_sign": 1},
    ]
    printed = cluster.run("sql", f"--since={estimated}", "--changes", "--format=csv", sql)
    assert printed.split() == ["wh,_sign", "10,-1", "7,1"]
    followed = cluster.run("follow", table, f"--since={estimated}", "--changes", "--lines=1")
    assert json.loads(followed)["rows"] == [[1, "x", 10, 1, -1], [1, "x", 7, 2, 1]]


def test_the_postgres_catalog_shows_the_key(cluster, table, estimated):
    engine = sqlalchemy.create_engine(url_of(cluster).replace(":", "+psycopg:", 1), poolclass=sqlalchemy.NullPool)
    reflected = sqlalchemy.Table(table, sqlalchemy.MetaData(), autoload_with=engine)
    standard = f"""SELECT column_name FROM information_schema.table_constraints
        JOIN information_schema.key_column_usage USING (table_name, constraint_name)
        WHERE table_name = '{table}' AND constraint_type = 'PRIMARY KEY' ORDER BY ordinal_position;"""

    assert reflected.primary_key.columns.keys() == ["b", "a"]
    assert psql(cluster, standard) == ["b", "a"]
    assert f'    "{table}_pkey" PRIMARY KEY, btree (b, a)' in psql(cluster, f"\\t off\n\\d {table}")
