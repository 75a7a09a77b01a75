"""An upgrade to a build with a further feature level, and what keeps the earlier build out once that is raised."""

import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from conftest import ROOT, Cluster, free_ports

from tidewater import Client

LATER_BUILD = {**os.environ, "JDK_JAVA_OPTIONS": "-Dtidewater.unstable_level=true"}


def run(cluster: Cluster, command: str, *, is_later: bool) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [ROOT / "bin/tidewater", *command.split(), "--dir", cluster.directory],
        env=LATER_BUILD if is_later else None,
        capture_output=True,
        text=True,
    )


def kill(cluster: Cluster, *nodes: str) -> None:
    for node in cluster.record["nodes"]:
        if node["id"] in nodes:
            cluster.kill(node["id"])
            while Path(f"/proc/{node['pid']}/exe").exists():
                time.sleep(0.05)


def restart(cluster: Cluster, *nodes: str, is_later: bool) -> None:
    kill(cluster, *nodes)
    done = run(cluster, "up", is_later=is_later)
    assert done.returncode == 0, done.stdout + done.stderr


def rows(cluster: Cluster, sql: str) -> list[tuple[object, ...]]:
    with Client(cluster.urls, timeout=120) as client:
        return [tuple(row.values()) for row in client.query(sql).arrow.to_pylist()]


def levels(cluster: Cluster) -> list[tuple[object, ...]]:
    return rows(cluster, "SELECT DISTINCT feature_level, newest_level FROM system.nodes ORDER BY ALL")


@pytest.fixture
def own(tmp_path: Path) -> Iterator[Cluster]:
    started = Cluster(tmp_path / "cluster")
    try:
        started.run("up", "--port", str(free_ports()))
        yield started
    finally:
        started.run("down")


def test_the_earlier_build_can_return_until_the_level_is_raised(own: Cluster, tmp_path: Path) -> None:
    own.run("sql", "CREATE TABLE kept (n INTEGER) WITH (partitions = 3)")
    own.run("sql", "INSERT INTO kept VALUES (7)")
    restart(own, "n1", is_later=True)
    restart(own, "n1", is_later=False)
    restart(own, "n2", "n3", is_later=True)
    assert levels(own) == [(8, 8), (8, 9)]
    assert "level 9 is unknown to n1." in run(own, "cluster raise-level --confirm", is_later=False).stderr

    kill(own, "n1")
    shutil.copytree(own.directory / "n1", tmp_path / "before")
    restart(own, is_later=True)
    assert "cannot be undone" in run(own, "cluster raise-level", is_later=False).stderr
    assert levels(own) == [(8, 9)]
    own.run("cluster raise-level", "--confirm")
    assert levels(own) == [(9, 9)]

    kill(own, "n1")
    refused = run(own, "up", is_later=False)
    assert refused.returncode != 0
    assert "n1 is at feature level 9" in refused.stderr

    # Its folder from before the raise does not tell it, so the cluster must.
    shutil.rmtree(own.directory / "n1")
    shutil.move(tmp_path / "before", own.directory / "n1")
    with subprocess.Popen([ROOT / "bin/tidewater", "up", "--dir", own.directory], stderr=subprocess.PIPE) as waiting:
        assert waiting.stderr is not None
        is_named = any(b"feature level 9" in line for line in waiting.stderr)
        waiting.kill()
    assert is_named
    assert rows(own, "SELECT node_id FROM system.nodes WHERE state = 'down'") == [("n1",)]
    restart(own, "n1", is_later=True)
    assert rows(own, "SELECT n FROM kept") == [(7,)]


def test_a_cluster_stays_at_its_initial_level_until_that_is_raised(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path / "cluster")
    try:
        cluster.run("up", "--port", str(free_ports()), "--set", "cluster.initial_level=7")
        assert levels(cluster) == [(7, 8)]
        cluster.run("cluster raise-level", "--confirm")
        restart(cluster, "n1", "n2", "n3", is_later=False)
        assert levels(cluster) == [(8, 8)]
    finally:
        cluster.run("down")
