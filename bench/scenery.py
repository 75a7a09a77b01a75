"""What the scenes of trouble share: a local cluster, a load that checks every answer, and a verdict."""

import argparse
import contextlib
import json
import math
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

CORES = sorted(os.sched_getaffinity(0))
USUAL_STORE = {"latency_ms": 50, "latency_p99_ms": 200}
WINDOW_SECONDS = 5
FIRST_RATES = {"lookup": 2_000, "view": 8_000, "raw_aggregate": 100}
LOOKUP = 'SELECT ts, "energy_wh" FROM "readings" WHERE "meter_id" = $1 AND ts >= $2'

# What is measured, the figure, and the most that it may be.
Limit = tuple[str, float, float]


def call(url: str, body: object = None, method: str | None = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"Content-Type": "application/json"}, method=method)
    with urllib.request.urlopen(request, timeout=310) as answer:
        return json.loads(answer.read() or "null")


def wait_until(what: str, condition: Callable[[], object], seconds: float = 240) -> None:
    end = time.time() + seconds
    while time.time() < end:
        with contextlib.suppress(OSError):
            if condition():
                return
        time.sleep(0.25)
    sys.exit(f"Not within {seconds} s: {what}")


def stretch(seconds: int) -> tuple[int, int]:
    """Waits for so many whole seconds of Unix time, and gives their start and end."""
    start = math.ceil(time.time())
    time.sleep(start + seconds - time.time())
    return start, start + seconds


def listed(cores: Iterable[int]) -> str:
    return ",".join(map(str, cores))


def family(pid: int) -> list[int]:
    """A node's process, and its SQL engine's."""
    return [pid, *map(int, subprocess.run(["pgrep", "-P", str(pid)], capture_output=True).stdout.split())]


def pin(pid: int, cores: Sequence[int]) -> None:
    for member in family(pid):
        subprocess.run(["taskset", "-apc", listed(cores), str(member)], capture_output=True)


def has_ended(pid: int) -> bool:
    try:
        return len(os.listdir(f"/proc/{pid}/task")) <= 1
    except OSError:
        return True


class Cluster:
    """Each node gets two cores of its own, or one, if that leaves as many for the load. Otherwise they share all.

    The load gets `load_shares` times a node's cores.
    """

    def __init__(self, folder: Path, most_nodes: int, options: argparse.Namespace, load_shares: int = 1) -> None:
        self.folder, self.options = folder, options
        self.own_cores = min(2, len(CORES) // (most_nodes + load_shares))
        self.load_cores = CORES[self.own_cores * most_nodes :]

    def cores_of(self, index: int) -> list[int]:
        return CORES[self.own_cores * index : self.own_cores * (index + 1)] or CORES

    def up(self, count: int, cores: Sequence[int] = CORES) -> None:
        settings = ["node.cores=2", "node.real_time=false", *self.options.set]
        command = ["bin/tidewater", "up", f"--dir={self.folder}", f"--nodes={count}", f"--port={self.options.port}"]
        command += [f"--set={setting}" for setting in settings]
        subprocess.run(["taskset", "-c", listed(cores), *command], stdout=subprocess.DEVNULL, check=True)
        roster = json.loads((self.folder / "cluster.json").read_text())
        self.nodes, self.store = roster["nodes"], roster["store"]
        for index, node in enumerate(self.nodes):
            pin(node["pid"], self.cores_of(index))
        pin(self.store["pid"], self.load_cores)

    def stop(self, indexes: Iterable[int], how: signal.Signals) -> None:
        pids = [self.nodes[index]["pid"] for index in indexes]
        for pid in pids:
            os.kill(pid, how)
        wait_until("the nodes end", lambda: all(map(has_ended, pids)))

    def restart(self, index: int, how: signal.Signals) -> None:
        self.stop([index], how)
        self.up(len(self.nodes), self.cores_of(index))
        self.await_ready(index)

    def await_ready(self, index: int) -> None:
        wait_until("the node is ready", lambda: call(f"http://{self.nodes[index]['http']}/ready"))

    def sql(self, text: str, index: int = 0, **arguments: object) -> Any:
        return call(f"http://{self.nodes[index]['http']}/v1/sql", {"sql": text, **arguments})

    def set_store_faults(self, faults: Mapping[str, float]) -> None:
        call(f"{self.store['url']}/_faults", faults, "PUT")


class Load:
    """A steered `tidewater bench`. Its figures are by the second in which an operation was due."""

    def __init__(self, cluster: Cluster, workload: Sequence[str]) -> None:
        command = ["bin/tidewater", "bench", *workload, f"--dir={cluster.folder}", "--steered", "--seconds=3600"]
        pinned = ["taskset", "-c", listed(cluster.load_cores), *command]
        self.process = subprocess.Popen(pinned, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        assert self.process.stdin and self.process.stdout
        self.commands, self.lines = self.process.stdin, self.process.stdout
        self.line_after("Tables: ")

    def line_after(self, start: str) -> str:
        for line in self.lines:
            if line.startswith(start):
                return str(line).removeprefix(start)
            if line.lower().startswith("wrong"):
                print(line[:160].strip())
        sys.exit("The load has ended early")

    def set_rate(self, name: str, per_second: float) -> None:
        print("rate", name, per_second, file=self.commands)

    def report(self, start: float, end: float) -> Any:
        print("report", int(start), int(end), file=self.commands)
        return json.loads(self.line_after("report "))

    def p99(self, name: str, start: float, end: float) -> float:
        return float(self.report(start, end).get(name, {}).get("p99_ms", math.inf))

    def prompt_per_second(self, name: str, start: float, end: float) -> float:
        return int(self.report(start, end).get(name, {}).get("within_1s", 0)) / (end - start)

    def failures(self, start: float, end: float) -> int:
        return sum(figures["count"] for name, figures in self.report(start, end).items() if name.endswith("_failed"))

    def p99s(self, name: str, start: float, end: float) -> list[float]:
        return [self.p99(name, at, at + WINDOW_SECONDS) for at in range(int(start), int(end), WINDOW_SECONDS)]

    def show(self, name: str, start: float, end: float) -> None:
        print(f"{name} p99 ms in each {WINDOW_SECONDS} s:", *(f"{ms:.0f}" for ms in self.p99s(name, start, end)))

    def find_peak(self, name: str) -> float:
        """The last of some rising rates at which nine reads in ten are answered within 1 s. Half of it then goes on."""
        rate, peak = float(FIRST_RATES[name]), 0.0
        for warming, seconds in (rate / 4, 20), (rate, 30):
            self.set_rate(name, warming)
            time.sleep(seconds)
        while True:
            self.set_rate(name, rate)
            start, end = stretch(5)
            time.sleep(1)
            if self.prompt_per_second(name, start + 1, end) < 0.9 * rate:
                break
            peak, rate = rate, rate * 1.3
        if not peak:
            sys.exit(f"These cores do not carry {rate} of {name} a second")
        print(f"The peak is {peak:.0f} of {name} a second")
        for settling in peak / 8, peak / 2:
            self.set_rate(name, settling)
            time.sleep(10)
        return peak

    def finish(self) -> Any:
        self.commands.close()
        return json.loads("{" + self.line_after("{"))


def soundness(result: Mapping[str, int]) -> Limit:
    """Of a finished load."""
    unsound = result["wrong_answers"] + result["unchecked_answers"]
    return f"answers wrong or unchecked, beside {result['right_answers']:,} right", unsound, 0


def run(parser: argparse.ArgumentParser, play: Callable[[Path, argparse.Namespace], Iterable[Limit]]) -> int:
    """Plays a scene in a new folder and prints its limits. It gives the exit code, which is 1 if one was missed."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("Stopped before the end"))
    parser.add_argument("--logs", type=Path, help="a folder to copy the nodes' logs to")
    parser.add_argument("--port", default="7400")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="tidewater-scene-"))
    try:
        limits = list(play(folder, options))
    finally:
        subprocess.run(["bin/tidewater", "down", f"--dir={folder}"], stdout=subprocess.DEVNULL)
        if options.logs:
            shutil.copytree(folder / "logs", options.logs, dirs_exist_ok=True)
        shutil.rmtree(folder)
    return print_limits(limits)


def print_limits(limits: Sequence[Limit]) -> int:
    """Gives the exit code, which is 1 if one was missed."""
    for what, figure, most in limits:
        print(f"{'held' if figure <= most else 'MISSED'}: {what}: {figure:.0f} (at most {most:.0f})")
    return int(any(figure > most for _, figure, most in limits))
