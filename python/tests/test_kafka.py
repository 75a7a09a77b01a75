"""Tokens for Kafka offsets, and the Kafka example. The sink's own tests are in kafka/."""

import json
import os
import re
import subprocess
import threading

import pytest
import urllib3
from conftest import ROOT, free_ports

from tidewater import TidewaterError


def test_a_kafka_token_comes_once_the_bookmark_has_passed_the_offset(cluster, client, table):
    def write_as_the_sink(sequence: int, next_offset: int) -> None:
        arguments = f"producer=kafka:meters:3&sequence={sequence}&bookmark=kafka:{next_offset}:topic:connector"
        url = f"{cluster.urls[0]}/v1/tables/{table}/rows?{arguments}"
        body = json.dumps({"n": next_offset - 1})
        assert urllib3.request("POST", url, body=body, headers={"Content-Type": "application/json"}).status == 200

    client.query(f"CREATE TABLE {table} (n BIGINT)")
    write_as_the_sink(0, 7)
    with pytest.raises(TidewaterError, match="has written those below 7"):
        client.kafka_token(table, "meters", 3, 7, timeout=1)

    later = threading.Timer(0.3, write_as_the_sink, (1, 8))
    later.start()
    token = client.kafka_token(table, "meters", 3, 7, topic_id="topic").token
    later.join()
    with pytest.raises(TidewaterError, match=r"No running sink has confirmed .* the ID topic\."):
        client.kafka_token(table, "meters", 3, 7, timeout=2)
    with pytest.raises(TidewaterError, match="wrote the topic with the ID topic, not other"):
        client.kafka_token(table, "meters", 3, 7, topic_id="other")

    client.wait(token, "durable")
    assert client.query(f"SELECT max(n) AS n FROM {table}", after=token).to_dicts() == [{"n": 7}]


def test_the_kafka_example():
    done = subprocess.run(
        [ROOT / "examples/kafka/run.sh"],
        env={**os.environ, "PORT": str(free_ports(16))},
        capture_output=True,
        text=True,
    )

    assert done.returncode == 0, done.stdout + done.stderr
    assert re.search(r'1000 +420000 +2027-01-05T10:00:00 +\{"phase":2}', done.stdout)
