"""A machine's language changes no statement and no answer."""

from pathlib import Path

import pytest
from conftest import Cluster, free_ports


def test_a_locale_that_is_not_installed_changes_no_argument(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("LC_ALL", raising=False)
    monkeypatch.setenv("LANG", "C.UTF-8")
    monkeypatch.setenv("LC_TIME", "xx_XX.UTF-8")

    assert cluster.run("sql", "--format=csv", "SELECT 'Köln' AS town").split() == ["town", "Köln"]


def test_nodes_with_other_digits_delete_and_sum(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("JAVA_TOOL_OPTIONS", "-Duser.language=ar -Duser.country=EG")
    arabic = Cluster(tmp_path / ".tidewater")
    try:
        arabic.run("up", "--port", str(free_ports()), "--set", "node.warm_up=never")
        arabic.run("sql", "CREATE TABLE t (id BIGINT, kwh DECIMAL(9, 2))")
        arabic.run("sql", "--level=durable", "INSERT INTO t VALUES (1, 1.5), (2, 2.5); DELETE FROM t WHERE id = 1")

        assert arabic.run("sql", "--format=csv", "SELECT sum(id) a, sum(kwh) b FROM t").split() == ["a,b", "2,2.50"]
    finally:
        arabic.run("down")
