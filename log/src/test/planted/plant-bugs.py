#!/usr/bin/env python3
"""Shows that the simulation notices a broken protocol: plants one bug at a time in a copy of the sources, and runs it.

From the repository's root, with JAVA_HOME set to a JDK 25:  log/src/test/planted/plant-bugs.py [SEEDS] [BUG...]
"""

import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

# name: (class, the code as it is, the code with the bug). White space does not matter.
BUGS = {
    "commit-without-quorum": ("Leadership", "byQuorum(syncedHere, Feed::synced)", "syncedHere"),
    "acknowledge-before-fsync": ("Upstream", "unsynced.getFirst().walEnd() <= local.wal().synced()", "true"),
    "leader-counts-unsynced": ("Leadership", "replica.syncedNumber()", "replica.lastNumber()"),
    "restarted-replica-counts": ("Partition", "replica.summary(), counts, leases", "replica.summary(), true, leases"),
    "counts-before-catching-up": ("Upstream", "number >= partition.catchUpTarget", "true"),
    "restart-forgets-fence": ("Partitions", "table.assignments.get(number).epoch(), inherited", "0, inherited"),
    "restarted-leader-keeps-epoch": ("LogNode", "&& assignment.leaderRunId() == local.runId()", ""),
    "longest-log-wins": ("LogSummary", "Position.epoch(summary.last().position())", "0"),
    "fence-without-quorum": ("Recovery", "> active.size() / 2", "> 0"),
    "serve-before-start-record": ("Leadership", "syncedByQuorum < startRecord ||", ""),
    "serve-before-activation": ("Leadership", "return assignment.isActive();", "return true;"),
    "no-wait-for-old-leases": ("Leadership", "|| local.now() < notBeforeMillis", ""),
    "restart-forgets-lease": ("Partitions", "local.now() + Timing.LEASE_GRANTED_MILLIS", "0"),
    "lease-runs-from-answer": ("Link", "pong.sentMillis() + Timing.LEASE", "local.now() + Timing.LEASE"),
    "lease-outlives-fence": ("Partition", "leader.endSession();", ""),
    "watermark-without-lease": ("LogNode", "&& leadership.leaseUntilMillis() > now", ""),
    "duplicate-acknowledged-early": ("Sequencer", "replica.numberHolding(position) : replica", "0 : replica"),
    "status-does-not-fence": ("Sequencer", "&& request.generation() >= producer.generation()", ""),
    "status-answers-early": ("Sequencer", "writer.lastRecord, call, written", "0, call, written"),
    "lost-token-passes": ("Sequencer", "replica.survived(position)", "true"),
    "trim-before-snapshot-is-synced": ("Trimmer", "wal.synced() < releasedAt", "false"),
    "recycle-under-a-pin": ("FilePool", "segment.isPinned()", "false"),
    "checksum-without-segment": ("Segment", "^ header.number() ^ header.salt()", ""),
    "trust-pages-after-failed-fsync": (
        "Wal",
        "ByteBuffer.allocate(Segment.ENTRY_HEADER_BYTES)",
        "ByteBuffer.allocate(0)",
    ),
    "no-admission": ("Admission", "own > allowed || followers > allowed", "false"),
}

JAVA = Path(os.environ["JAVA_HOME"], "bin")


def class_path():
    command = "./mvnw -q -B -Dquick -pl log -am test -Dtest=SimulationTest -Dsim.seeds=1"
    subprocess.run(command.split(), check=True)
    report = next(Path("log/target/surefire-reports").glob("TEST-*SimulationTest.xml")).read_text()
    return re.search(r'name="surefire.test.class.path" value="([^"]*)"', report).group(1)


def plant(name, libraries, seeds):
    class_name, right, wrong = BUGS[name]
    source = next(Path("log/src/main").rglob(class_name + ".java"))
    pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", right)))
    text, found = re.subn(pattern, lambda _: wrong, source.read_text())
    if found != 1:
        sys.exit(f"{name}: {source} has {found} places with '{right}'")
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, source.name).write_text(text)
        subprocess.run(
            [JAVA / "javac", "-proc:none", "-cp", libraries, f"{folder}/{source.name}", "-d", folder], check=True
        )
        command = [JAVA / "java", "-cp", f"{folder}:{libraries}", "io.tidewater.log.sim.Simulation", "1", seeds]
        run = subprocess.run(command, capture_output=True, text=True)
    print(f"{name:32} {run.stdout.splitlines()[0][:150]}", flush=True)
    return run.returncode != 0


def main():
    libraries = class_path()
    seeds = sys.argv[1] if len(sys.argv) > 1 else "5000"
    caught = [plant(name, libraries, seeds) for name in sys.argv[2:] or BUGS]
    print(f"{sum(caught)} of {len(caught)} caught")
    sys.exit(0 if all(caught) else 1)


main()
