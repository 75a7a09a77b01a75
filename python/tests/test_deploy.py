"""The scripts for real machines."""

import os
import shutil
import subprocess
import zipfile

import pyarrow.parquet
import pytest
from conftest import ROOT, Cluster, free_ports

from tidewater import Client

NO_CLUSTER_ANSWERS = 3


@pytest.mark.parametrize("command", ["status", "key list", "key create gateways --write readings"])
def test_run_client_takes_any_client_command_as_far_as_the_cluster(command, tmp_path):
    port = free_ports()
    voters = ",".join(f"n{number}@127.0.0.1:{port + 4 * number}" for number in range(3))
    config = tmp_path / "cluster.properties"
    subprocess.run([ROOT / "deploy/write-config", config, voters, f"http://127.0.0.1:{port + 12}"], check=True)

    done = subprocess.run([ROOT / "deploy/run-client", config, *command.split()], capture_output=True, text=True)

    assert done.returncode == NO_CLUSTER_ANSWERS, done.stderr


def test_a_release_that_is_copied_over_another_runs_none_of_the_others_jars(tmp_path):
    release = tmp_path / "tidewater"
    subprocess.run([ROOT / "deploy/make-release", release], check=True)
    with zipfile.ZipFile(release / "lib/tidewater-cli-0.0.1.jar", "w") as earlier:
        earlier.writestr("io/tidewater/cli/Tidewater.class", b"")

    done = subprocess.run(
        [release / "bin/tidewater", "--version"],
        env=os.environ | {"TIDEWATER_JAVA_OPTS": "-XshowSettings:properties"},
        capture_output=True,
        text=True,
    )

    assert done.returncode == 0, done.stderr
    assert "tidewater-core-" in done.stderr
    assert "tidewater-cli-0.0.1" not in done.stderr


def test_down_builds_a_checkout_whose_last_build_listed_no_jars(tmp_path):
    shutil.copytree(ROOT / "bin", tmp_path / "bin")
    (tmp_path / "cli/target/lib").mkdir(parents=True)
    (tmp_path / "pom.xml").touch()
    (tmp_path / "mvnw").write_text("#!/bin/sh\ntouch asked-to-build\nexit 1\n")
    (tmp_path / "mvnw").chmod(0o755)

    subprocess.run([tmp_path / "bin/tidewater", "down"], cwd=tmp_path, capture_output=True)

    assert (tmp_path / "asked-to-build").exists()


def test_copy_files_takes_a_prefix_of_any_characters(tmp_path):
    cluster = Cluster(tmp_path / ".tidewater")
    try:
        cluster.run("up", "--port", str(free_ports()), "--set", 'store.prefix=a b,"c"+%20[1]&')
        with Client(cluster.urls, timeout=120) as client:
            client.query("CREATE TABLE t (id BIGINT)")
            client.query("INSERT INTO t VALUES (7)")
            client.wait(client.query("SELECT * FROM t").cut, stage="durable")
        config = tmp_path / "cluster.properties"
        settings = (cluster.directory / "conf/n1.properties").read_text().replace("\\:", ":")
        config.write_text(settings + "auth.admin_key=unused\n")

        subprocess.run([ROOT / "deploy/copy-files", config, "t", tmp_path / "files"], check=True)
    finally:
        cluster.run("down")

    assert pyarrow.parquet.read_table(tmp_path / "files")["id"].to_pylist() == [7]
