"""The client against a network that loses, delays and repeats its requests."""

import contextlib
import functools
import json
import random
from types import SimpleNamespace

import pytest

from tidewater import Client, TidewaterError
from tidewater.transport import Transport


class Network:
    """Stands in for `Transport.send`. What it holds back arrives when `deliver` is called."""

    def __init__(self, monkeypatch, seed):
        self.random = random.Random(seed)
        self.loss = 0.0
        self.delayed = []
        send = Transport.send
        monkeypatch.setattr(Transport, "send", lambda *a, **named: self.carry(functools.partial(send, *a, **named)))

    def carry(self, request):
        if self.random.random() >= self.loss:
            return request()
        if self.random.random() < 0.6:
            self.delayed.append(request)
        if self.random.random() < 0.5:
            with contextlib.suppress(TidewaterError):
                request()
        # A hint beyond the timeout ends the call, so that no clock decides how often it is repeated.
        hint = self.random.choice([1, 1_000_000])
        raise TidewaterError("UNAVAILABLE", "No answer", outcome="unknown", retry_after_ms=hint)

    def deliver(self):
        self.random.shuffle(self.delayed)
        for _ in range(min(2, len(self.delayed))):
            with contextlib.suppress(TidewaterError):
                self.delayed.pop()()


@pytest.mark.parametrize("seed", range(6))
def test_two_holders_of_one_id_hear_the_truth_and_only_the_later_one_writes(client, table, monkeypatch, seed):
    client.query(f"CREATE TABLE {table} (id INTEGER) WITH (partitions = 1)")
    network = Network(monkeypatch, seed)
    holders, acknowledged = [], []
    for number in range(60):
        network.deliver()
        network.loss = 0.5
        if not holders or network.random.random() < 0.2:
            holders = [*holders[-1:], persist(lambda: client.producer(table, "job"))]
        holder = network.random.choice(holders)
        try:
            ack = holder.write([{"id": number}])
        except TidewaterError as error:
            assert error.code != "FENCED" or holder is not holders[-1]
            if network.random.random() < 0.4:
                holders = [holder, persist(lambda: client.producer(table, "job"))]
                network.loss = 0
                holders[-1].write([{"id": -1}])
            ack = persist(holder.settle)
        else:
            assert holder is holders[-1]
        if ack:
            acknowledged.append(number)
    network.loss = 0
    while network.delayed:
        network.deliver()

    written = client.query(f"SELECT id FROM {table} WHERE id >= 0 ORDER BY _position").arrow["id"].to_pylist()
    assert written == acknowledged != []


def test_settle_answers_at_the_level_that_it_is_asked_for(client, table, monkeypatch):
    client.query(f"CREATE TABLE {table} (id INTEGER) WITH (partitions = 1)")
    producer = client.producer(table, "job")
    send = Transport.send

    def lose_the_answer(*arguments, **named):
        send(*arguments, **named)
        raise TidewaterError("UNAVAILABLE", "No answer", outcome="unknown", retry_after_ms=1_000_000)

    with monkeypatch.context() as patch, pytest.raises(TidewaterError):
        patch.setattr(Transport, "send", lose_the_answer)
        producer.write([{"id": 1}])

    assert producer.settle(level="durable").level == "durable"


def test_settle_ends_though_accepted_batches_are_lost_and_the_id_is_anothers(client, table, monkeypatch):
    client.query(f"CREATE TABLE {table} (id INTEGER) WITH (partitions = 1)")
    producer = client.producer(table, "job")
    send = Transport.send
    accepted = [SimpleNamespace(data='{"level": "accepted", "token": "lost"}')]

    def lose_the_leader(transport, path, *arguments, **named):
        if path == "/v1/wait":
            raise TidewaterError("POSITION_LOST", "The leader lost it")
        if not path.endswith("/rows") or accepted is None:
            return send(transport, path, *arguments, **named)
        if accepted:
            return accepted.pop()
        raise TidewaterError("UNAVAILABLE", "No answer", outcome="unknown", retry_after_ms=1_000_000)

    monkeypatch.setattr(Transport, "send", lose_the_leader)
    producer.write([{"id": 1}], level="accepted")
    with pytest.raises(TidewaterError, match="No answer"):
        producer.write([{"id": 2}])
    accepted = None
    client.producer(table, "job").write([{"id": 3}])

    with pytest.raises(TidewaterError, match="FENCED") as loss:
        producer.settle()
    assert loss.value.outcome == "not_written"
    assert producer.settle() is None


def lose_accepted(client, table, producer, monkeypatch):
    """The batch goes to another ID, and its row is then deleted."""
    send = Transport.send

    def lose(transport, path, seconds, body=None, content_type="application/json", query=None, **named):
        if path == "/v1/wait":
            raise TidewaterError("POSITION_LOST", "The leader lost it")
        if not query or query.get("level") != "accepted":
            return send(transport, path, seconds, body, content_type, query, **named)
        other = {**query, "producer": "other", "generation": 0}
        ack = send(transport, path, seconds, body, content_type, other).json()
        send(transport, path, seconds, body, content_type, {**other, "level": "replicated"})
        return SimpleNamespace(data=json.dumps({**ack, "level": "accepted"}))

    monkeypatch.setattr(Transport, "send", lose)
    producer.write([{"a": 1}], level="accepted")
    client.query(f"DELETE FROM {table} WHERE a = 1")


def swap_names(client, table):
    for change in ("a TO c", "b TO a", "c TO b"):
        client.query(f"ALTER TABLE {table} RENAME COLUMN {change}")


def test_a_lost_batch_is_not_sent_again_into_other_columns(client, table, monkeypatch):
    client.query(f"CREATE TABLE {table} (a INTEGER, b INTEGER) WITH (partitions = 1)")
    producer = client.producer(table, "job")
    lose_accepted(client, table, producer, monkeypatch)
    swap_names(client, table)

    with pytest.raises(TidewaterError, match=r"POSITION_LOST.*the column a"):
        producer.flush()

    assert client.query(f"FROM {table}").to_dicts() == []
    assert client.producer(table, "job").next_sequence == 0


def test_a_lost_batch_is_not_sent_into_columns_that_change_after_their_check(client, table, monkeypatch):
    client.query(f"CREATE TABLE {table} (a INTEGER, b INTEGER) WITH (partitions = 1)")
    producer = client.producer(table, "job")
    lose_accepted(client, table, producer, monkeypatch)
    send, swaps = Transport.send, [swap_names]

    def swap_first(transport, path, *arguments, **named):
        if path.endswith("/rows") and swaps:
            swaps.pop()(client, table)
        return send(transport, path, *arguments, **named)

    monkeypatch.setattr(Transport, "send", swap_first)
    with pytest.raises(TidewaterError, match=r"POSITION_LOST.*the column a"):
        producer.flush()

    assert client.query(f"FROM {table}").to_dicts() == []


def test_a_lost_batch_is_sent_again_if_its_columns_changed_before_it(client, table, monkeypatch):
    client.query(f"CREATE TABLE {table} (a INTEGER, b INTEGER) WITH (partitions = 1)")
    producer = client.producer(table, "job")
    swap_names(client, table)
    lose_accepted(client, table, producer, monkeypatch)
    for change in ("DROP COLUMN b", "ADD COLUMN b TEXT"):
        client.query(f"ALTER TABLE {table} {change}")

    producer.flush()

    assert client.query(f"FROM {table}").to_dicts() == [{"a": 1, "b": None}]


def persist(call):
    while True:
        try:
            return call()
        except TidewaterError as error:
            if not error.is_transient:
                raise


@pytest.mark.parametrize(
    ("sql", "outcome", "attempts"),
    [
        ("PURGE TABLE t", "unknown", 1),
        ("/* /* */ select */ PURGE TABLE t", "unknown", 1),
        ("DROP TABLE t", None, 1),
        ("DROP TABLE t", "not_written", 2),
        ("-- drop\n(SELECT 1)", "unknown", 2),
    ],
)
def test_only_reads_and_what_had_no_effect_are_sent_again(monkeypatch, sql, outcome, attempts):
    failures = [TidewaterError("NOT_FOUND", "The second"), TidewaterError("UNAVAILABLE", "The first", outcome=outcome)]

    def fail(*_, **__):
        raise failures.pop()

    monkeypatch.setattr(Transport, "send", fail)
    with pytest.raises(TidewaterError):
        Client().query(sql)

    assert len(failures) == 2 - attempts
