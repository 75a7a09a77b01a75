"""Thousands of producers retry through a crash, on busy cores, while a view is stuck in one of 2,000 partitions."""

import argparse
import asyncio
import collections
import json
import random
import resource
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from scenery import CORES, Cluster, Limit, call

PARTITIONS = 2_000
MEAN_GAP_SECONDS = 10
TIMEOUT_MILLIS = 2_000
LOST_ANSWERS = 0.03
PHASE_SECONDS = 30
SETTLE_SECONDS = 90
VIEW = (
    "CREATE MATERIALIZED VIEW sums AS SELECT producer % 10 AS tenth, sum(CAST(n AS INTEGER)) AS total FROM t GROUP BY 1"
)


class Producer:
    """Follows docs/http.md on a connection of its own. Each batch is one row, with a number that no other has."""

    def __init__(self, cluster: Cluster, number: int, outcomes: collections.Counter[str]) -> None:
        self.cluster, self.number, self.outcomes = cluster, number, outcomes
        self.random = random.Random(number)
        self.link: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None
        self.generation = self.batches = 0
        # By sequence, the batch and, unless a status call settled it, its position.
        self.written: list[tuple[int, int | None]] = []

    async def run(self, stopped: asyncio.Event) -> None:
        while True:
            await asyncio.sleep(self.random.uniform(0, 2 * MEAN_GAP_SECONDS))
            if stopped.is_set():
                return self.hang_up()
            self.batches += 1
            await self.settle()

    async def settle(self) -> None:
        call = {"producer": f"p{self.number}", "sequence": len(self.written), "generation": self.generation}
        call["timeout_ms"] = TIMEOUT_MILLIS
        path = "rows?" + "&".join(f"{name}={value}" for name, value in call.items())
        row = {"producer": self.number, "batch": self.batches, "n": "1"}
        answer, pause = await self.post(path, row), 0.5
        while "error" in answer:
            pause = min(2 * pause, MEAN_GAP_SECONDS)
            await asyncio.sleep(answer["error"].get("retry_after_ms", 0) / 1_000 + self.random.uniform(0, pause))
            answer = await (self.post("status", call) if self.random.random() < 0.3 else self.post(path, row))
        self.generation = answer.get("generation", self.generation)
        if answer.get("state") != "not_written":
            self.written.append((self.batches, answer.get("position")))

    async def post(self, path: str, body: object) -> Any:
        try:
            answer = await asyncio.wait_for(self.exchange(path, json.dumps(body)), 3 * TIMEOUT_MILLIS / 1_000)
        except (OSError, EOFError, TimeoutError):
            self.hang_up()
            answer = {"error": {"code": "no answer"}}
        if self.random.random() < LOST_ANSWERS:
            answer = {"error": {"code": "answer dropped"}}
        success = answer.get("state", "duplicate" if answer.get("duplicate") else "acknowledged")
        self.outcomes[f"{path.partition('?')[0]} {answer.get('error', {}).get('code', success)}"] += 1
        return answer

    async def exchange(self, path: str, body: str) -> Any:
        if self.link is None:
            self.link = await asyncio.open_connection(*self.random.choice(self.cluster.nodes)["http"].split(":"))
        reader, writer = self.link
        head = f"POST /v1/tables/t/{path} HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
        writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
        headers = (await reader.readuntil(b"\r\n\r\n")).lower()
        return json.loads(await reader.readexactly(int(headers.partition(b"content-length:")[2].split()[0])))

    def hang_up(self) -> None:
        if self.link:
            self.link[1].close()
        self.link = None


def await_view(cluster: Cluster, stuck: int) -> float:
    """The seconds until the view has passed what is replicated now, in every other partition."""
    start, targets, waiting = time.time(), dict[int, int](), set(range(PARTITIONS)) - {stuck}
    while waiting and time.time() < start + SETTLE_SECONDS:
        stages = call(f"http://{cluster.nodes[0]['http']}/v1/tables/t/watermarks")["stages"]
        for partition in list(waiting):
            replicated, view = (stages[stage]["positions"][partition] for stage in ("replicated", "view:sums"))
            if replicated is not None:
                targets.setdefault(partition, replicated)
            if view is not None and partition in targets and view >= targets[partition]:
                waiting.remove(partition)
        time.sleep(0.5)
    return time.time() - start


def direct(cluster: Cluster, stuck: int) -> Iterator[Limit]:
    steps: dict[str, Callable[[], None]] = {
        "before the crash": lambda: None,
        "after it": lambda: cluster.stop([1], signal.SIGKILL),
        "after the node's return": lambda: cluster.up(3, cluster.cores_of(1)),
    }
    for when, step in steps.items():
        step()
        end, lags = time.time() + PHASE_SECONDS, []
        while time.time() < end:
            lags.append(await_view(cluster, stuck))
        yield f"longest lag of the view in the other partitions {when}, s", max(lags), PHASE_SECONDS


async def stampede(cluster: Cluster, producers: list[Producer], stuck: int) -> list[Limit]:
    stopped = asyncio.Event()
    tasks = [asyncio.create_task(producer.run(stopped)) for producer in producers]
    limits = await asyncio.to_thread(lambda: list(direct(cluster, stuck)))
    stopped.set()
    ended, unsettled = await asyncio.wait(tasks, timeout=SETTLE_SECONDS)
    await asyncio.gather(*ended)
    return [*limits, ("batches not settled", len(unsettled), 0)]


def play(folder: Path, options: argparse.Namespace) -> Iterator[Limit]:
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    options.set = ["node.memory=2GiB", "node.warm_up=never", *options.set]
    cluster = Cluster(folder, 3, options)
    cluster.up(3)
    cluster.sql(f"CREATE TABLE t (producer INTEGER, batch INTEGER, n TEXT) WITH (partitions = {PARTITIONS})")
    cluster.sql(VIEW)
    table = f"http://{cluster.nodes[0]['http']}/v1/tables/t"
    bad = call(f"{table}/rows?producer=bad&sequence=0", {"producer": -1, "n": "no number"})
    outcomes = collections.Counter[str]()
    producers = [Producer(cluster, number, outcomes) for number in range(options.producers)]
    spin = ["sh", "-c", "while :; do :; done"]
    spinners = [subprocess.Popen(["taskset", "-c", str(core), *spin]) for core in CORES]
    try:
        yield from asyncio.run(stampede(cluster, producers, bad["partition"]))
    finally:
        for spinner in spinners:
            spinner.kill()
    print(", ".join(f"{count:,} {outcome}" for outcome, count in outcomes.most_common()))
    stored = collections.defaultdict(list)
    for number, batch, position in cluster.sql("SELECT producer, batch, _position FROM t ORDER BY _position")["rows"]:
        stored[number].append((batch, position))
    wrong = sum(
        len(one.written) != len(stored[one.number])
        or any(sent not in (row, (row[0], None)) for sent, row in zip(one.written, stored[one.number], strict=True))
        for one in producers
    )
    yield "producers with a batch lost, doubled, moved or written after not_written", wrong, 0
    reached = call(f"{table}/watermarks")["stages"]["view:sums"]["positions"][bad["partition"]]
    yield "times that the view passed the row on which it fails", (reached or 0) >= bad["position"], 0
