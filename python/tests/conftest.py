"""One real cluster for all the tests, started as a user would."""

import json
import os
import random
import signal
import socket
import subprocess
import time
import uuid
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
import urllib3

from tidewater import Client

ROOT = Path(__file__).resolve().parents[2]
PORTS = 13


def free_ports(count: int = PORTS) -> int:
    """The first of enough consecutive free ports, below those that outgoing connections take."""
    while True:
        first = random.randrange(20_000, 32_000)
        with ExitStack() as stack:
            try:
                for port in range(first, first + count):
                    stack.enter_context(socket.socket()).bind(("127.0.0.1", port))
            except OSError:
                continue
        return first


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def run(self, command: str, *arguments: str) -> str:
        done = subprocess.run(
            [ROOT / "bin/tidewater", *command.split(), "--dir", self.directory, *arguments],
            capture_output=True,
            text=True,
        )
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    @property
    def record(self) -> dict:
        return json.loads((self.directory / "cluster.json").read_text())

    @property
    def urls(self) -> list[str]:
        return [f"http://{node['http']}" for node in self.record["nodes"]]

    def kill(self, node_id: str, how: signal.Signals = signal.SIGKILL) -> None:
        os.kill(next(node["pid"] for node in self.record["nodes"] if node["id"] == node_id), how)

    def set_store_faults(self, **faults: object) -> None:
        assert urllib3.request("PUT", f"{self.record['store']['url']}/_faults", json=faults).status < 300

    def restore(self) -> None:
        """Starts what was killed, and waits until every node has caught up."""
        self.run("up")
        with Client(self.urls, timeout=120) as client:
            deadline = time.monotonic() + 120
            while client.query("SELECT * FROM system.nodes WHERE NOT caught_up").arrow.num_rows:
                assert time.monotonic() < deadline
                time.sleep(0.2)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    started = Cluster(tmp_path_factory.mktemp("work") / ".tidewater")
    try:
        started.run("up", "--port", str(free_ports()))
        yield started
    finally:
        started.run("down")


@pytest.fixture
def client(cluster: Cluster) -> Iterator[Client]:
    with Client(cluster.urls, timeout=120) as connected:
        yield connected


@pytest.fixture
def table() -> str:
    return f"t_{uuid.uuid4().hex[:12]}"
