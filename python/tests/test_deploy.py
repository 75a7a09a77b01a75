"""The scripts for real machines."""

import subprocess

import pytest
from conftest import ROOT, free_ports

NO_CLUSTER_ANSWERS = 3


@pytest.mark.parametrize("command", ["status", "key list", "key create gateways --write readings"])
def test_run_client_takes_any_client_command_as_far_as_the_cluster(command, tmp_path):
    port = free_ports()
    voters = ",".join(f"n{number}@127.0.0.1:{port + 4 * number}" for number in range(3))
    config = tmp_path / "cluster.properties"
    subprocess.run([ROOT / "deploy/write-config", config, voters, f"http://127.0.0.1:{port + 12}"], check=True)

    done = subprocess.run([ROOT / "deploy/run-client", config, *command.split()], capture_output=True, text=True)

    assert done.returncode == NO_CLUSTER_ANSWERS, done.stderr
