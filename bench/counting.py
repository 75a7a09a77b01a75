"""What `bench/history` and `bench/edits` share: a local cluster whose requests, bytes, rows and CPU are counted."""

import argparse
import collections
import contextlib
import os
import shutil
import signal
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any

import scenery
from scenery import Limit, call, family

PATIENCE_MS = 300_000
SETTINGS = ["node.memory=2GiB", "node.warm_up=never", "gc.grace=2s", "seal.interval=2s", "hot.window_bytes=8MiB"]
# Days are sorted after a pause of two seal intervals.
QUIET_SECONDS = 7


def cpu_seconds(pid: int) -> float:
    ticks = 0
    for member in family(pid):
        with contextlib.suppress(OSError):
            ticks += sum(map(int, Path(f"/proc/{member}/stat").read_text().rpartition(")")[2].split()[11:13]))
    return ticks / os.sysconf("SC_CLK_TCK")


def lines_of(url: str) -> list[str]:
    with urllib.request.urlopen(url, timeout=60) as answer:
        return str(answer.read().decode()).splitlines()


def require(holds: object, what: str) -> None:
    if not holds:
        sys.exit(f"Wrong: {what}")


class CountedCluster(scenery.Cluster):
    """The nodes share all cores, unless they `have_own_cores`."""

    def __init__(self, folder: Path, options: argparse.Namespace, *settings: str, have_own_cores: bool = False) -> None:
        super().__init__(folder, options.nodes, options)
        options.set = [*SETTINGS, *settings, *options.set]
        if not have_own_cores:
            self.own_cores, self.load_cores = 0, scenery.CORES
        self.up(options.nodes)

    def restart_without_caches(self) -> None:
        self.stop(range(len(self.nodes)), signal.SIGTERM)
        for node in self.nodes:
            shutil.rmtree(Path(node["dir"]) / "cache")
        self.up(len(self.nodes))

    def run(self, text: str, index: int = 0, **arguments: object) -> Any:
        try:
            return self.sql(text, index % len(self.nodes), timeout_ms=PATIENCE_MS, **arguments)
        except urllib.error.HTTPError as refusal:
            sys.exit(refusal.read().decode())

    def rows(self, text: str, index: int = 0, **arguments: object) -> Any:
        return self.run(text, index, **arguments)["rows"]

    def cut(self, table: str) -> str:
        return str(self.run(f"FROM {table} LIMIT 0")["cut"])

    def wait(self, token: str, stage: str) -> None:
        call(f"http://{self.nodes[0]['http']}/v1/wait", {"tokens": [token], "stage": stage, "timeout_ms": PATIENCE_MS})

    def settle(self, table: str) -> None:
        """Waits until its rows are durable, and no merge or sort is due."""
        self.wait(self.cut(table), "durable")
        quiet = 0
        while quiet < QUIET_SECONDS:
            quiet = 0 if self.counters()["lake_compaction_debt_bytes"] else quiet + 1
            time.sleep(1)

    def await_last_scan(self) -> None:
        """A stage can be reached before its pieces are made."""
        read = -1.0
        while read != (read := self.counters()["scan_rows_total"]):
            time.sleep(QUIET_SECONDS)

    def counters(self) -> dict[str, float]:
        """The nodes' metrics, their `cpu` seconds with their engines', and the store's `gets` of anything."""
        sums: dict[str, float] = collections.defaultdict(float)
        for node in self.nodes:
            sums["cpu"] += cpu_seconds(node["pid"])
            for line in lines_of(f"http://{node['http']}/metrics"):
                if line.startswith("tidewater_"):
                    name, value = line.rsplit(" ", 1)
                    sums[name.split("{")[0].removeprefix("tidewater_")] += float(value)
        for line in lines_of(f"{self.store['url']}/_requests"):
            sums["gets"] += int(line.split()[0]) if line.split()[1] == "GET" else 0
            sums["data_gets"] += int(line.split()[0]) if line.split()[1] == "GET" and "parquet" in line else 0
        return sums

    @contextlib.contextmanager
    def counted(self) -> Iterator[dict[str, float]]:
        """Gives the counters' growth and the `seconds`, once the block has ended."""
        before, growth = self.counters(), collections.defaultdict[str, float](float)
        start = time.monotonic()
        yield growth
        growth["seconds"] = time.monotonic() - start
        growth.update((name, value - before[name]) for name, value in self.counters().items())


def cost(used: Mapping[str, float]) -> str:
    return (
        f"{used['seconds']:.2f} s, {used['cpu']:.2f} CPU-s, {used['gets']:,.0f} GETs,"
        f" {used['data_gets']:,.0f} of them of data files,"
        f" {used['cache_fetched_bytes_total'] / 1e6:,.2f} MB fetched, {used['scan_rows_total']:,.0f} rows read"
    )


def main(description: str | None, scenes: Iterable[Callable[[Path, argparse.Namespace], Iterable[Limit]]]) -> int:
    named = {scene.__name__.removeprefix("play_"): scene for scene in scenes}
    listing = "\n".join(f"  {name}: {scene.__doc__}" for name, scene in named.items())
    parser = argparse.ArgumentParser(
        description=description, epilog=listing, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scene", choices=named)
    parser.add_argument("millions", type=float, help="of rows, as the scene says")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--days", type=int, default=365, help="of a year that does not fit the disk")
    return scenery.run(parser, lambda folder, options: named[options.scene](folder, options))
