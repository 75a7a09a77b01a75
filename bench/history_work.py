"""For `bench/measure --history` and `--imports`: work on past days, beside a workload."""

import subprocess
import threading
import time
import urllib.error
from pathlib import Path
from typing import Any

from scenery import call

VIEW = """CREATE MATERIALIZED VIEW history_load AS
    SELECT date_trunc('hour', ts) AS hour, feeder_id, count(*) AS n, sum(energy_wh) AS wh FROM history GROUP BY 1, 2"""
SORTED = """SELECT coalesce(sum(row_count) FILTER (sorted), 0), sum(row_count)
    FROM system.files WHERE table_name = 'history'"""
# Its meters and feeders are none of the workload's.
QUARTER_HOUR = """SELECT -1 - range * 1000003 % 3000000 AS meter_id, (meter_id % 2000 - 1)::INTEGER AS feeder_id,
    TIMESTAMP '2025-01-01' + INTERVAL (15 * {n}) MINUTE AS ts, (hash(range, {n}) % 1000)::BIGINT AS energy_wh,
    (220 + hash({n}, range) % 2000 / 100)::REAL AS voltage, (hash(range + {n}) % 9000 / 1000)::REAL AS current,
    0 AS quality FROM range(3000000)"""


def load(up: list[Any], folder: Path, size: str) -> None:
    """Leaves a stopped cluster whose files have been neither merged nor sorted."""
    meters, days = size.split(":")
    fill = ["bin/tidewater", "bench-history", "load", f"--dir={folder}", f"--meters={meters}", f"--days={days}"]
    for command in [*up, "--set=compaction.enabled=false"], fill, ["bin/tidewater", "down", f"--dir={folder}"]:
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)


class Backfills:
    """Makes a view of that table again and again, from `start` until `finish`."""

    def __init__(self, address: str) -> None:
        self.url = f"http://{address}/v1/"
        self.ending = threading.Event()
        self.seconds: list[int] = []
        self.sorted_shares: list[str] = []
        self.thread = threading.Thread(target=self.repeat, daemon=True)

    def sql(self, text: str) -> Any:
        return call(self.url + "sql", {"sql": text, "timeout_ms": 60_000})

    def step(self) -> None:
        """For each step of the measured load."""
        if not self.sorted_shares:
            self.thread.start()
        done, rows = self.sql(SORTED)["rows"][0]
        self.sorted_shares.append(f"{100 * int(done) // int(rows)}")

    def repeat(self) -> None:
        while not self.ending.is_set():
            start = time.monotonic()
            self.sql("DROP MATERIALIZED VIEW IF EXISTS history_load")
            self.sql(VIEW)
            wait = {"tokens": [self.sql("FROM history LIMIT 0")["cut"]], "stage": "view:history_load"}
            while not self.ending.is_set():
                try:
                    call(self.url + "wait", wait | {"timeout_ms": 2_000})
                except urllib.error.HTTPError as answer:
                    if answer.code != 504:
                        raise
                else:
                    self.seconds.append(round(time.monotonic() - start))
                    break

    def finish(self) -> None:
        self.ending.set()
        print("history: % sorted", " ".join(self.sorted_shares), "| seconds for each view", self.seconds)


class Imports:
    """Imports files into `halyard`'s table of meters again and again, from the first `step` until `finish`."""

    def __init__(self, address: str, files: int) -> None:
        self.url = f"http://{address}/v1/sql"
        self.ending = threading.Event()
        self.done: list[str] = []
        self.thread = threading.Thread(target=self.repeat, daemon=True)
        for n in range(files):
            self.sql(f"COPY ({QUARTER_HOUR.format(n=n)}) TO 's3://files/meters/{n}/'")

    def sql(self, text: str) -> Any:
        return call(self.url, {"sql": text, "timeout_ms": 300_000})

    def step(self) -> None:
        if not self.thread.ident:
            self.thread.start()

    def repeat(self) -> None:
        while not self.ending.is_set():
            start = time.monotonic()
            try:
                rows = self.sql("COPY meter_readings FROM 's3://files/meters/'")["rows"]
            except OSError as failure:
                self.done.append(str(failure))
                return
            self.done.append(f"{rows / 1e6:.0f}:{time.monotonic() - start:.1f}")

    def finish(self) -> None:
        """The last one fails if the workload has dropped its tables."""
        self.ending.set()
        print("imports, as millions of rows:seconds", " ".join(self.done))
