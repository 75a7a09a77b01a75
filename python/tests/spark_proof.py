"""Proves with real Spark, on loopback, that a live table reads right with the default settings. pytest does not run it.

    micromamba create -p /tmp/spark -c conda-forge python=3.11 pyspark=3.5 urllib3 pytest
    for jar in iceberg-spark-runtime-3.5_2.12 iceberg-aws-bundle; do
        ./mvnw -N dependency:copy -Dartifact=org.apache.iceberg:$jar:1.12.0 -DoutputDirectory=/tmp/spark/iceberg
    done
    PYTHONPATH=python/src /tmp/spark/bin/python python/tests/spark_proof.py --jars /tmp/spark/iceberg/*.jar \
        --spark-java /usr/lib/jvm/java-17-openjdk-amd64 --minutes 60
"""

import argparse
import json
import os
import random
import subprocess
import tempfile
import time
import uuid
from pathlib import Path

from conftest import ROOT, free_ports
from pyspark.sql import SparkSession
from samples import COLUMNS, EMPTY, FULL

from tidewater import Client

FILES = 5
ROWS_PER_FILE = 200
UPGRADE_SECONDS = 120


def start_spark(record: dict, jars: list[str], java_home: str) -> SparkSession:
    os.environ.update(JAVA_HOME=java_home, SPARK_LOCAL_IP="127.0.0.1", AWS_EC2_METADATA_DISABLED="true")
    store = record["store"]
    catalog = {
        "type": "rest",
        "uri": f"http://{record['nodes'][0]['http']}/iceberg",
        "io-impl": "org.apache.iceberg.aws.s3.S3FileIO",
        "client.region": "us-east-1",
        "s3.endpoint": store["url"],
        "s3.path-style-access": "true",
        "s3.access-key-id": store["access_key"],
        "s3.secret-access-key": store["secret_key"],
    }
    settings = {
        "spark.driver.extraClassPath": os.pathsep.join(jars),
        "spark.driver.host": "127.0.0.1",
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
        "spark.sql.session.timeZone": "UTC",
        "spark.sql.shuffle.partitions": "2",
        "spark.sql.catalog.tw": "org.apache.iceberg.spark.SparkCatalog",
        **{f"spark.sql.catalog.tw.{name}": value for name, value in catalog.items()},
    }
    return SparkSession.builder.master("local[2]").config(map=settings).getOrCreate()


def fill(client: Client) -> list[uuid.UUID]:
    client.query(f"CREATE TABLE types ({COLUMNS}) WITH (time = 'ts', key = 'id')")
    client.producer("types").write([FULL, EMPTY], "durable")
    client.query("CREATE TABLE live (n BIGINT, id UUID, _file TEXT) WITH (key = 'id')")
    draw = random.Random(1)
    ids = [uuid.UUID(int=draw.getrandbits(128)) for _ in range(FILES * ROWS_PER_FILE)]
    producer = client.producer("live")
    for first in range(0, len(ids), ROWS_PER_FILE):
        producer.write(
            [{"n": n, "id": ids[n], "_file": "mine"} for n in range(first, first + ROWS_PER_FILE)], "durable"
        )
    # Merged already, so that only its age can be the reason to write the file again.
    while client.query("SELECT * FROM system.files WHERE table_name = 'live'").arrow.num_rows > 1:
        time.sleep(1)
    return ids


def await_upgrade(client: Client) -> None:
    """The changelog's step, after which no filter may miss a row."""
    deadline = time.monotonic() + UPGRADE_SECONDS
    while outdated := client.query("SELECT * FROM system.files WHERE outdated").arrow.num_rows:
        print(f"{outdated} files are outdated")
        assert time.monotonic() < deadline
        time.sleep(0.2)


def check_reads(spark: SparkSession, ids: list[uuid.UUID]) -> None:
    def count(source: str) -> int:
        return len(spark.sql(f"SELECT * FROM tw.default.{source}").collect())

    rows = spark.sql("SELECT * FROM tw.default.types ORDER BY id").toJSON().collect()
    assert len(rows) == 2 and set(json.loads(rows[1])) == {*FULL, "_tidewater_partition", "_position"}, rows
    print("every type:", rows[1])
    assert count("live WHERE _tidewater_file = 'mine'") == count("live VERSION AS OF 'stable'") == len(ids)
    assert count("live.snapshots") and count("live.files")
    print("SELECT *, the tag stable, t.snapshots and t.files are right")

    assert [count(f"live WHERE id = '{one}'") for one in ids[:10]] == [1] * 10
    for one in ids[:4]:
        assert count(f"live WHERE id < '{one}'") == sum(other < one for other in ids)
        assert count(f"live WHERE id >= '{one}'") == sum(other >= one for other in ids)
    print("UUIDs are found by equality and by range")


def check_long_job(spark: SparkSession, client: Client, minutes: float) -> None:
    """One job keeps the snapshot that it loaded, while writes and merges replace all of its files."""
    producer = client.producer("live")
    for _ in range(3):
        producer.write([{"n": -1}], "durable")
    # Spark's cache then keeps this snapshot for as long as it is in use.
    spark.sql("REFRESH TABLE tw.default.live")
    job = spark.table("tw.default.live")
    expected = sorted(row.n for row in job.select("n").collect())
    first_files = client.query("SELECT * FROM system.files WHERE table_name = 'live'").to_dicts()
    started = time.monotonic()
    while (seconds := time.monotonic() - started) < 60 * minutes:
        for _ in range(10):
            producer.write([{"n": -2}] * 200, "durable")
            time.sleep(1.5)
        # A new filter each time, so that Spark plans again from the manifests.
        assert sorted(row.n for row in job.where(f"n > {-3 - int(seconds)}").select("n").collect()) == expected
        print(f"the job's snapshot is whole after {time.monotonic() - started:.0f} s", flush=True)
    last_files = client.query("SELECT * FROM system.files WHERE table_name = 'live'").to_dicts()
    assert not minutes or any(file not in last_files for file in first_files)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--jars", nargs="+", required=True, help="Iceberg's Spark runtime and its AWS bundle")
    parser.add_argument("--spark-java", required=True, help="the home of a JDK that this Spark runs on")
    parser.add_argument("--minutes", type=float, default=3, help="how long the job runs")
    parser.add_argument("--port", type=int, default=free_ports(), help="the cluster's first port")
    parser.add_argument("--command", default=ROOT / "bin/tidewater", help="the release to read from")
    parser.add_argument(
        "--written-by", help="the tidewater command of an earlier release, which then writes the tables"
    )
    options = parser.parse_args()
    environment = dict(os.environ)

    with tempfile.TemporaryDirectory() as folder:

        def run(command: str, *arguments: str) -> dict:
            subprocess.run([command, *arguments, "--dir", folder], check=True, env=environment, stdout=subprocess.PIPE)
            return json.loads(Path(folder, "cluster.json").read_text())

        writer = options.written_by or options.command
        try:
            record = run(writer, "up", "--port", str(options.port))
            with Client([f"http://{node['http']}" for node in record["nodes"]], timeout=120) as client:
                ids = fill(client)
                if options.written_by:
                    run(writer, "down")
                    record = run(options.command, "up")
                    await_upgrade(client)
                spark = start_spark(record, options.jars, options.spark_java)
                check_reads(spark, ids)
                check_long_job(spark, client, options.minutes)
        finally:
            run(options.command, "down")
    print("PASS")


if __name__ == "__main__":
    main()
