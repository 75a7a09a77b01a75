"""The whole life of a table on MinIO, so that nothing rests on a habit of the stand-in store."""

import os
import secrets
import shutil
import subprocess
import time

import pytest
import urllib3
from conftest import ROOT, Cluster, free_ports
from pyarrow.fs import S3FileSystem
from pyiceberg.catalog import load_catalog

from tidewater import Client, TidewaterError

ADMIN_KEY = secrets.token_hex(16)
ACCESS_KEY = "tidewater"
SECRET_KEY = secrets.token_hex(16)
NODES = ("n1", "n2", "n3")


def is_ready(url: str) -> bool:
    try:
        return urllib3.request("GET", f"{url}/minio/health/cluster", retries=False).status == 200
    except urllib3.exceptions.HTTPError:
        return False


@pytest.fixture
def minio(tmp_path):
    program = shutil.which("minio")
    if not program:
        assert not os.environ.get("CI"), "CI must have minio"
        pytest.skip("minio is not on the PATH")
    port = free_ports()
    url = f"http://127.0.0.1:{port}"
    environment = {
        "HOME": str(tmp_path),
        "MINIO_ROOT_USER": ACCESS_KEY,
        "MINIO_ROOT_PASSWORD": SECRET_KEY,
        "MINIO_UPDATE": "off",
        "MINIO_BROWSER": "off",
        "MINIO_CALLHOME_ENABLE": "off",
    }
    command = [program, "server", "--quiet", "--address", f"127.0.0.1:{port}", tmp_path / "minio"]
    with subprocess.Popen(command, env=environment) as server:
        try:
            deadline = time.monotonic() + 120
            while not is_ready(url):
                assert server.poll() is None and time.monotonic() < deadline
                time.sleep(0.1)
            S3FileSystem(
                access_key=ACCESS_KEY,
                secret_key=SECRET_KEY,
                region="us-east-1",
                endpoint_override=url,
                allow_bucket_creation=True,
            ).create_dir("lake")
            yield url
        finally:
            server.kill()


@pytest.fixture
def cluster(minio, tmp_path):
    settings = {
        "store.url": minio,
        "store.bucket": "lake",
        "store.prefix": "utility/meters",
        "store.access_key": ACCESS_KEY,
        "store.secret_key": SECRET_KEY,
        "external.locations": "s3://lake/outside",
        "auth.admin_key": ADMIN_KEY,
        "cluster.secret": secrets.token_hex(16),
    }
    started = Cluster(tmp_path / ".tidewater")
    try:
        started.run("up", "--port", str(free_ports()), *(f"--set={key}={value}" for key, value in settings.items()))
        yield started
    finally:
        started.run("down")


def test_durable_rows_keys_and_sequences_outlive_every_node(cluster, minio):
    assert cluster.record["store"] is None
    with Client(cluster.urls, key=ADMIN_KEY, timeout=120) as admin:
        admin.query(
            "CREATE TABLE readings (id BIGINT, ts TIMESTAMP, note TEXT) WITH (partitions = 6, time = 'ts', key = 'id')"
        )
        admin.query("CREATE MATERIALIZED VIEW by_note AS SELECT note, count(*) AS n FROM readings GROUP BY note")
        admin.query("CREATE SEARCH INDEX notes ON readings (note)")
    key = cluster.run("key create", "meters", "--write", "readings", "--read", "readings").strip()
    revoked = cluster.run("key create", "former", "--read", "*").strip()
    cluster.run("key revoke", revoked.split("_")[1])
    ids: list[int] = []

    def write_rounds(client: Client, rounds: int) -> None:
        producers = [client.producer("readings", f"gateway-{number}") for number in range(4)]
        for _ in range(rounds):
            acks = []
            for producer in producers:
                fresh = range(len(ids), len(ids) + 100)
                acks.append(
                    producer.write(
                        [{"id": id, "ts": "2027-01-05T10:00:00", "note": ("calm", "surge")[id % 2]} for id in fresh]
                    )
                )
                ids.extend(fresh)
            client.wait(acks, "durable")

    def assert_all_rows(client: Client) -> None:
        assert client.query("SELECT id FROM readings ORDER BY id").arrow["id"].to_pylist() == ids
        half = [{"n": len(ids) // 2}]
        assert client.query("SELECT n FROM by_note WHERE note = 'calm'").to_dicts() == half
        assert client.query("SELECT count(*) AS n FROM readings WHERE matches(note, 'surge')").to_dicts() == half

    with Client(cluster.urls, key=key, timeout=120) as client:
        write_rounds(client, 8)
        cluster.kill("n1")
        write_rounds(client, 4)
        assert_all_rows(client)

    for node in NODES[1:]:
        cluster.kill(node)
    cluster.run("down")
    for node in NODES:
        shutil.rmtree(cluster.directory / node)
    cluster.run("up")

    with Client(cluster.urls, key=key, timeout=120) as client:
        assert_all_rows(client)
        write_rounds(client, 2)
        assert_all_rows(client)
    status = urllib3.request(
        "POST",
        f"{cluster.urls[0]}/v1/tables/readings/status",
        json={"producer": "gateway-0", "sequence": 1_000},
        headers={"Authorization": f"Bearer {key}"},
        timeout=120,
    )
    assert status.json()["next_sequence"] == 14
    with Client(cluster.urls, key=revoked) as client, pytest.raises(TidewaterError, match="not valid"):
        client.query("SELECT 1")

    store = {"endpoint": minio, "region": "us-east-1", "access-key-id": ACCESS_KEY, "secret-access-key": SECRET_KEY}
    catalog = load_catalog(
        "minio",
        type="rest",
        uri=f"{cluster.urls[0]}/iceberg",
        token=key,
        **{f"s3.{name}": value for name, value in store.items()},
    )
    assert sorted(catalog.load_table("default.readings").scan().to_arrow()["id"].to_pylist()) == ids


def test_rows_are_exported_loaded_and_restored_at_addresses(cluster):
    def transfer(command: str, *settings: str) -> str:
        config = cluster.directory / "conf/n1.properties"
        arguments = [ROOT / "bin/tidewater", command, "s3://lake/outside/backup", "--config", config, *settings]
        return subprocess.run(arguments, stdout=subprocess.PIPE, text=True, check=True).stdout

    address = "s3://lake/outside/a b+c/"
    with Client(cluster.urls, key=ADMIN_KEY, timeout=120) as admin:
        admin.query("CREATE TABLE loaded (n BIGINT) WITH (partitions = 1)")
        admin.query(f"COPY (FROM range(1000) t(n)) TO '{address}'")
    assert "Loaded 1,000 rows" in cluster.run("load", "loaded", address)
    writer = cluster.run("key create", "writer", "--write", "*", "--read", "*").strip()
    with Client(cluster.urls, key=writer, timeout=120) as client:
        for statement in (f"COPY loaded FROM '{address}'", "COPY loaded TO 's3://lake/outside/leak/'"):
            with pytest.raises(TidewaterError, match="FORBIDDEN: This key has no admin right"):
                client.query(statement)

    transfer("backup")
    cluster.run("down")
    assert "of which 0 were new" in (transfer("backup") and transfer("backup"))
    transfer("restore", "--set", "store.prefix=restored")
    for node in NODES:
        shutil.rmtree(cluster.directory / node)
    cluster.run("up", "--set", "store.prefix=restored")

    assert "Loaded 0 rows" in cluster.run("load", "loaded", address)
    with Client(cluster.urls, key=ADMIN_KEY, timeout=120) as admin:
        assert admin.query("SELECT count(*) AS n, max(n) AS last FROM loaded").to_dicts() == [{"n": 1000, "last": 999}]
