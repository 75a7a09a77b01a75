"""Which table a statement with a sequence goes to, once an answer has been lost."""

import pytest

from tidewater import Client, TidewaterError


def lose_the_answer(client, sql, monkeypatch, **options):
    send = client._transport.send

    def lose(path, seconds, body, **sending):
        answer = send(path, seconds, body, **sending)
        if b"SHOW TARGET" in body:
            return answer
        monkeypatch.undo()
        raise TidewaterError("INTERNAL", "Lost", outcome="unknown")

    monkeypatch.setattr(client._transport, "send", lose)
    with pytest.raises(TidewaterError, match="Lost"):
        client.query(sql, producer="p", sequence=0, **options)


@pytest.mark.parametrize("retire", ["ALTER TABLE {0} RENAME TO {0}_old", "DROP TABLE {0}"])
@pytest.mark.parametrize("names_the_table", [False, True])
def test_a_settled_statement_does_not_answer_for_the_next_run(client, table, retire, names_the_table, monkeypatch):
    fill = f"INSERT INTO {table} VALUES (1)"
    client.query(f"CREATE TABLE {table} (n INTEGER) WITH (partitions = 1)")
    table_id = client.query(f"SHOW TARGET OF {fill}").to_dicts()[0]["table_id"]
    lose_the_answer(client, fill, monkeypatch, table_id=table_id if names_the_table else None)
    assert client.status(table, "p", 0)["state"] == "written"
    client.query(retire.format(table))
    client.query(f"CREATE TABLE {table} (n INTEGER) WITH (partitions = 1)")

    client.query(fill, producer="p", sequence=0)

    assert client.query(f"FROM {table}").to_dicts() == [{"n": 1}]


def test_a_statement_in_doubt_is_refused_once_its_name_means_another_table(client: Client, table, monkeypatch):
    fill = f"INSERT INTO {table} VALUES (1)"
    client.query(f"CREATE TABLE {table} (n INTEGER) WITH (partitions = 1)")
    lose_the_answer(client, fill, monkeypatch)
    client.query(f"ALTER TABLE {table} RENAME TO {table}_old")
    client.query(f"CREATE TABLE {table} (n INTEGER) WITH (partitions = 1)")

    for _ in range(2):
        with pytest.raises(TidewaterError, match="still in doubt") as refusal:
            client.query(fill, producer="p", sequence=0)
        assert refusal.value.outcome == "unknown"
    assert client.query(f"FROM {table}").to_dicts() == []

    assert client.status(table, "p", 0)["state"] == "written"
    client.query(fill, producer="p", sequence=0)
    assert client.query(f"FROM {table}").to_dicts() == [{"n": 1}]
