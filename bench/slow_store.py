"""The store is slow until the budgets are full. Meanwhile one node crashes and returns, and another is restarted."""

import argparse
import collections
import contextlib
import dataclasses
import itertools
import json
import signal
import threading
import time
import urllib.error
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from scenery import LOOKUP, USUAL_STORE, Cluster, Limit, Load, call, soundness

STORES: dict[str, Mapping[str, float]] = {
    "narrow": {"latency_ms": 200, "bytes_per_second": 50_000, "throttle": 0.3},
    "late": {"latency_ms": 4_000, "latency_p99_ms": 12_000, "bytes_per_second": 100_000},
    "down": {"down": True},
}
LOG_BYTES_PER_ROW = 32
CALM_SECONDS = 40
LOOKUP_GAP_SECONDS = 0.5
LOOKUP_MILLIS = 10_000
RECOVERY_SECONDS = 30
LONGEST_DRY_SECONDS = 90


@dataclasses.dataclass
class Lookup:
    """One attempt over HTTP, where no client hides a refusal."""

    began: float
    params: list[object]
    answer: Any = None
    error: Mapping[str, Any] | None = None
    seconds: float = 0


class Observer:
    """Looks keys up and follows the durable watermark, on the one node that is left alone."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.start = cluster, time.time()
        self.lookups: list[Lookup] = []
        self.durable_times = [self.start]
        self.done = threading.Event()
        self.threads = [threading.Thread(target=work, daemon=True) for work in (self.look_up, self.follow)]
        for thread in self.threads:
            thread.start()

    def stop(self) -> None:
        self.done.set()
        for thread in self.threads:
            thread.join()

    def look_up(self) -> None:
        since = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(self.start))
        with ThreadPoolExecutor(64) as pool:
            while not self.done.wait(LOOKUP_GAP_SECONDS):
                self.lookups.append(Lookup(time.time(), [len(self.lookups) * 7_919 % 1_200_000, since]))
                pool.submit(self.ask, self.lookups[-1])

    def ask(self, lookup: Lookup) -> None:
        try:
            lookup.answer = self.cluster.sql(LOOKUP, params=lookup.params, timeout_ms=LOOKUP_MILLIS)
        except urllib.error.HTTPError as error:
            lookup.error = json.load(error)["error"]
        except OSError as error:
            lookup.error = {"code": "no answer", "message": str(error)}
        lookup.seconds = time.time() - lookup.began

    def follow(self) -> None:
        known = None
        while not self.done.wait(1):
            with contextlib.suppress(OSError):
                stages = call(f"http://{self.cluster.nodes[0]['http']}/v1/tables/readings/watermarks")["stages"]
                positions = stages["durable"]["positions"]
                if None not in positions:
                    # An epoch's first position names no row.
                    if known and any(new > old and new % 2**32 for old, new in zip(known, positions, strict=True)):
                        self.durable_times.append(time.time())
                    known = positions

    def differs_now(self, lookup: Lookup) -> bool:
        """Whether the table, which the load has audited, gives other rows at the answer's cut."""
        again = self.cluster.sql(LOOKUP, params=lookup.params, at=[lookup.answer["cut"]])
        return sorted(map(str, again["rows"])) != sorted(map(str, lookup.answer["rows"]))

    def show(self) -> None:
        print("Rows became durable at", *(f"{at - self.start:.0f}" for at in self.durable_times[1:]))
        spells = itertools.groupby(self.lookups, lambda lookup: (lookup.began - self.start) // 10)
        print("The slowest lookup in each 10 s:", *(f"{max(one.seconds for one in some):.1f}" for _, some in spells))
        failures = collections.defaultdict(list)
        for lookup in self.lookups:
            if lookup.error:
                failures[f"{lookup.error['code']}: {lookup.error['message'][:70]}"].append(lookup.began - self.start)
        for failure, times in failures.items():
            print(f"{len(times)} lookups from {times[0]:.0f} to {times[-1]:.0f} s got {failure}")


def play(folder: Path, options: argparse.Namespace) -> Iterator[Limit]:
    def at(share: float, what: str) -> float:
        time.sleep(max(0, observer.start + share * options.seconds - time.time()))
        print(f"{time.time() - observer.start:.0f} s: {what}", flush=True)
        return time.time()

    budget_bytes = options.budget_mib << 20
    options.set = ["node.memory=1280MiB", "node.warm_up=never", f"hot.max_bytes={budget_bytes}", *options.set]
    cluster = Cluster(folder, 3, options)
    cluster.up(3)
    rate = int(1.6 * budget_bytes / LOG_BYTES_PER_ROW / options.seconds)
    load = Load(cluster, ["dashboard", f"--rate={rate}", "--give-up=20"])
    try:
        for name, per_second in ("lookup", 5), ("view", 1), ("raw_aggregate", 1):
            load.set_rate(name, per_second)
        time.sleep(CALM_SECONDS)
        cluster.set_store_faults(STORES[options.store])
        observer = Observer(cluster)
        faults = [at(0.5, "a node crashes")]
        cluster.stop([1], signal.SIGKILL)
        faults.append(at(0.65, "it starts again"))
        cluster.up(3, cluster.cores_of(1))
        faults.append(at(0.8, "another is restarted"))
        cluster.stop([2], signal.SIGTERM)
        faults.append(time.time())
        cluster.up(3, cluster.cores_of(2))
        end = at(1, "the store is mended")
        fullest = cluster.sql("SELECT max(backlog_bytes) FROM system.nodes")["rows"][0][0]
        observer.stop()
        cluster.set_store_faults(USUAL_STORE)
        observer.show()
        result = load.finish()
    finally:
        load.process.kill()
    failed = [lookup for lookup in observer.lookups if lookup.answer is None]
    answered = [lookup for lookup in observer.lookups if lookup.answer is not None]
    late = [one for one in failed if not any(-one.seconds <= one.began - fault < RECOVERY_SECONDS for fault in faults)]
    yield "% of the budget left at the end", 100 - 100 * fullest / budget_bytes, 25
    if options.store != "down":
        dry = max(later - earlier for earlier, later in itertools.pairwise([*observer.durable_times, end]))
        yield "longest time in which no row became durable, s", dry, LONGEST_DRY_SECONDS
    yield "lookups that failed without a hint", sum("retry_after_ms" not in (one.error or {}) for one in failed), 0
    yield f"lookups that failed over {RECOVERY_SECONDS} s after a fault", len(late), 0
    yield f"wrong ones of {len(answered):,} lookups over HTTP", sum(map(observer.differs_now, answered)), 0
    yield soundness(result)
