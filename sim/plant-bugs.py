#!/usr/bin/env python3
"""Shows that the simulation notices a broken protocol: plants one bug at a time in a copy of the sources, and runs it.

From the repository's root, with JAVA_HOME set to a JDK 25:  sim/plant-bugs.py [SEEDS] [BUG...]
With 0 seeds it only checks that each bug still fits the sources.
"""

import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

# name: (class, the code as it is, the code with the bug). White space does not matter.
LOG_BUGS = {
    "commit-without-quorum": ("Leadership", "byQuorum(syncedHere, PartitionStream::synced)", "syncedHere"),
    "acknowledge-before-fsync": ("FollowerSession", "unsynced.getFirst().walEnd() <= context.wal().synced()", "true"),
    "leader-counts-unsynced": ("Leadership", "= replica.syncedNumber()", "= replica.lastNumber()"),
    "restarted-replica-counts": ("LocalPartition", "counts, leases)", "true, leases)"),
    "counts-before-catching-up": ("FollowerSession", "number >= partition.catchUpTarget", "true"),
    "restart-forgets-fence": ("LocalPartitions", "table.assignments.get(number).epoch(), inherited", "0, inherited"),
    "restarted-leader-keeps-epoch": ("LogNode", "&& assignment.leaderRunId() == context.runId()", ""),
    "longest-log-wins": ("LogSummary", "Position.epoch(summary.last().position())", "0"),
    "fence-without-quorum": ("Recovery", "> active.size() / 2", "> 0"),
    "serve-before-start-record": ("Leadership", "syncedByQuorum < startRecord ||", ""),
    "new-replicas-suffice": ("Leadership", "return isActive ? reached", "return true ? reached"),
    "no-wait-for-old-leases": ("Leadership", "== epoch && context.now() >= notBeforeMillis", "== epoch"),
    "restart-forgets-lease": ("LocalPartitions", "context.now() + LogTiming.LEASE_GRANTED_MILLIS", "0"),
    "lease-runs-from-answer": ("ReplicaLink", "pong.sentMillis() + LogTiming.LEASE", "context.now() + LogTiming.LEASE"),
    "lease-outlives-fence": ("LocalPartition", "leader.endSession();", ""),
    "watermark-without-lease": ("LeaderPositionProver", "leadership.leaseUntilMillis() > nowMillis &&", ""),
    "position-without-lease": ("HotReader", "|| !lease.holdsAt(nowMillis)", ""),
    "readers-lease-is-too-long": (
        "Leadership",
        "givesPosition() ? leaseUntilMillis() :",
        "givesPosition() ? Math.max(leaseUntilMillis(), leaseUntilMillis() + 10) :",
    ),
    "vouch-for-one-copy": ("FollowerVouching", "theirs >= claim.target", "true"),
    "duplicate-acknowledged-early": ("Sequencer", "replica.numberHolding(position) : replica", "0 : replica"),
    "status-does-not-fence": ("Sequencer", "&& request.generation() >= producer.generation()", ""),
    "status-answers-early": ("Sequencer", "record, call, written", "0, call, written"),
    "lost-token-passes": ("Sequencer", "replica.survived(position)", "true"),
    "trim-before-snapshot-is-synced": ("Trimmer", "wal.synced() < releasedAt", "false"),
    "recycle-under-a-pin": ("FilePool", "segment.isPinned()", "false"),
    "checksum-without-segment": ("Segment", "header.number() ^ header.salt()", "0"),
    "trust-pages-after-failed-fsync": (
        "Wal",
        "ByteBuffer.allocate(Segment.ENTRY_HEADER_BYTES)",
        "ByteBuffer.allocate(0)",
    ),
    "failed-block-acknowledged": ("FollowerSession", "not taken. newSession(); return;", "not taken.\n"),
    "blocks-outlive-session": ("PartitionStream", "liveAfter = 0; liveThrough = 0;", ""),
    "offset-covers-next-block": ("LiveBlocks", "pushOffset < streamOffset", "pushOffset <= streamOffset"),
    "offset-covers-catch-up": ("PartitionStream", "number > liveAfter", "true"),
    "block-without-comparing": ("FollowerSession", "!replica.isFollowedBy(record)", "false"),
    "truncation-keeps-heads": ("Replica", "heads.clear(); uncommittedBytes", "uncommittedBytes"),
    "discard-keeps-heads": ("Replica", "heads.clear(); partitionState", "partitionState"),
    "commit-before-flush": ("Replica", "wal.flushThrough(index.location(through), index.sizeBytes(through));", ""),
    "no-admission": ("WriteAdmission", "own > allowed || followers > allowed", "false"),
}
VOUCHING_BUGS = {
    "vouch-for-own-log-only": ("FollowerVouching", "!claim.compared && theirs > claim.target", "false"),
    "vouch-before-own-fsync": ("FollowerVouching", "|| replica.syncedNumber() < claim.target", ""),
    "vouch-before-other-fsync": ("FollowerTailSync", "if (synced)", "if (true)"),
    "vouch-for-young-records": ("FollowerVouching", "now - claim.knownMillis < LogTiming.VOUCHED_AGE_MILLIS ||", ""),
    "vouch-in-any-epoch": (
        "LocalPartition",
        "Assignment assignment = assignment(); return epoch == fence",
        "Assignment assignment = assignment(); return counts || epoch == fence",
    ),
    "vouch-without-counting": ("LocalPartition", "&& counts && servingEpoch", "&& servingEpoch"),
    "vouch-before-serving": ("PartitionStream", "&& leadership.letsFollowersVouch()", ""),
    "vouch-without-commit": ("FollowerVouching", "replica.commit(claim.target);", ""),
    "leader-ignores-vouching": ("Leadership", "|| clearedTicket >= ticket", "|| true"),
    "leader-trusts-old-inquiry": ("LeaderPositionProver", "now, sentTicket + 1,", "now, sentTicket,"),
    "seconder-forgets-vouching": ("FollowerTailSync", "tail.partition().vouch(tail.own());", ""),
    "restart-forgets-vouching": ("LocalPartition", "vouch(replica.lastNumber());", ""),
}
MOVE_BUGS = {
    "lender-keeps-the-loan-secret": (
        "LocalPartition",
        "grants.add(new Grant(byRunId, nowMillis + LogTiming.LEASE_GRANTED_MILLIS));",
        "",
    ),
    "follower-forgets-its-own-leader": (
        "LocalPartition",
        "grants.add(new Grant(leader.runId(),",
        "if (leader.runId() != byRunId) grants.add(new Grant(leader.runId(),",
    ),
    "young-end-is-unrivalled": ("InterimLease", "+ LogTiming.VOUCHED_AGE_MILLIS", ""),
    "unserved-epoch-is-unrivalled": ("Recovery", "&& partition.followedVouchingLeader()", ""),
    "loan-outlives-a-fence": ("LocalPartition", "interim.epoch < epoch", "false"),
}
CONTROLLER_BUGS = {
    "restarted-run-holds-its-epoch": ("NodeEligibility", "member.runId() == assignment.leaderRunId() &&", ""),
    "never-fails-over": ("Failover", "if (successors.isEmpty())", "if (true)"),
    "displaced-run-stays-out": ("NodeView", "displaced || !isRegistered()", "!isRegistered()"),
    "acts-on-an-earlier-runs-state": ("NodeView", "member.runId() == runId &&", ""),
    "activates-on-an-old-report": ("Controller", "assignment.epoch() == epochs.epoch() &&", ""),
    "started-epochs-go-unreported": ("NodeView", "SyncReport.Epochs.group(started)", "List.of()"),
}
COLD_START_BUGS = {
    "restarted-voters-serve-at-once": ("Controller", "inDoubt ? (replaced ? STORE : STORE_OR_WORD) : null", "null"),
    "replicas-on-unlisted-nodes": ("LogNodeSelector", "isListed.and(nodes::isStaying)", "nodes::isStaying"),
    "record-drops-listed-spares": ("ListedNodes", "nodeIds.addAll(state.metadata().listedSpares());", ""),
    "survey-skips-listed-nodes": ("PlacementSurvey", "awaited.addAll(record.ingestNodes());", ""),
    "survey-ignores-later-logs": ("PlacementSurvey", "logs.epoch() <= assignment.epoch()", "true"),
    "leap-keeps-its-own-placement": ("Controller", "draft.resume(survey().newest(), record.tables());", ""),
    "leap-keeps-old-keys": ("DefinitionEdits", "draft.setCredentials(record.credentials());", ""),
    "leap-reuses-epochs": ("RecordKeeper", "from.epochCeiling(), from.epochCeiling()", "from.epochCeiling(), 0"),
}
LEASE_BUGS = {
    "change-ignores-silent-members": ("HeartbeatManager", "anyMatch(NodeSession::isDown)", "anyMatch(_ -> false)"),
    "wait-allows-no-drift": ("LeaseManager", ">= DefinitionsLease.WAIT_OUT_MILLIS", ">= DefinitionsLease.MILLIS - 100"),
    "new-leader-does-not-wait": ("LeaseManager", "if (state.metadata().unsettledVersion() != 0)", "if (false)"),
    "revocation-does-not-wait": ("Meanings", "!draft.credentials().equals(draft.base().credentials())", "false"),
    "name-passes-too-early": ("Meanings", "names.contains(name.getKey())", "false"),
    "lease-without-quorum": (
        "NodeSession",
        "return grant;",
        "return grant == null || report == null ? grant"
        " : new ControlProtocol.Grant(report.askedAtMillis(), grant.incarnation(), grant.version());",
    ),
    "lease-on-an-older-state": ("NodeLease", "&& early.version() <= served.version()", ""),
    "store-renews-old-keys": ("RecordCheck", "&& record.credentials().equals(state.credentials())", ""),
}
COMMITTER_BUGS = {
    "commits-overlaps": (
        "CommitPlan",
        "!span.from().equals(new LogMark(recordNumbers[span.partition()], boundary[span.partition()]))",
        "span.to().recordNumber() <= recordNumbers[span.partition()]",
    ),
    "commit-drops-producer-state": ("CommitPlan", "deltas.add(append.state());", ""),
    "merge-counts-twice": (
        "CommitPlan",
        "|| !layout.remove(replace.inputs())",
        "|| (!layout.remove(replace.inputs()) && false)",
    ),
    "commits-a-condemned-file": ("CommitPlan", "ObjectKeys.version(key) < condemnedBelow", "false"),
    "lost-seal-is-not-made-again": ("SealQueue", "seals.getFirst().answeredVersion <= root.version()", "false"),
    "collector-ignores-pins": ("Garbage", "Stream.concat(at.kept().stream(), inUse.stream())", "at.kept().stream()"),
}
PLANNER_BUGS = {
    "files-are-not-filtered": ("ReadPlanner", "cold.equals(durable) ? null : cold", "null"),
    "both-tiers-are-read": ("ReadPlanner", "new Split(cold, hot,", "new Split(cold, unread,"),
    "skips-files-that-are-wanted": ("ReadPlanner", "= cold.after(range)", "= cold.through(range)"),
    "partial-cover-counts-as-whole": (
        "RangeCoverage",
        "unread = unread.minus(ranges);",
        "unread = PositionRanges.EMPTY;",
    ),
    "batch-trusts-an-unproved-partition": ("BatchProgress", "!= ProvedPositions.UNPROVED", "!= -2"),
    "batch-keeps-its-base-as-the-cut": (
        "BatchProgress",
        "positions[task.partitions()[index]] = response",
        "long unused = response",
    ),
    "batch-ignores-the-chosen-cut": ("BatchProgress", "chosen.position(partition)", "0"),
    "batch-skips-the-chosen-rows": ("BatchProgress", "reads.forEach(read -> read.hot.expect(ranges));", ""),
    "batch-skips-nodes-that-lead-nothing": (
        "BatchProgress",
        "nodes.addAll(byNode == null",
        "nodes.addAll(!leaders.isEmpty()",
    ),
    "batch-takes-a-part-for-the-whole": ("BatchProgress", "read.hot.expect(missing);", ""),
    "batch-drops-deferred-rows": ("BatchProgress", "read.hot.expect(task.rangesUpTo(response.proved()));", ""),
    "batch-drops-abandoned-files": ("BatchProgress", "wasAwaited && index <", "round.fetches && wasAwaited && index <"),
    "batch-reads-answered-files-again": ("BatchProgress", "wasAwaited && index <", "index <"),
}

MIRROR_BUGS = {
    "mirror-takes-an-earlier-answer": ("PullRounds", "!isOfThisRound ||", ""),
    "mirror-adds-rows-twice": ("PullCursor", "positions[partitions[index]] != span.after()[index]", "false"),
    "mirror-stops-within-a-batch": ("PullCursor", "isTorn || open.get(partition)", "open.get(partition)"),
    "hub-hides-a-torn-batch": ("HeldQuestion", "isTorn |= hasMore;", ""),
    "mirror-trusts-a-part": ("PullCursor", "proved.get(index)", "true"),
    "hub-trusts-an-earlier-pull": ("HubFeed", "one.number <= request.lastQuestion()", "true"),
    "hub-proves-from-its-buffer": ("HeldQuestion", "!question.needsProof()", "true"),
    "hub-gives-too-few-times": ("HeldQuestion", "since > question.pull().since() ||", ""),
    "hub-ends-all-for-its-own-fault": (
        "HubFeed",
        "one -> one.shares = false",
        "one -> one.refuse(one.question.span(), problem)",
    ),
    "restarted-hub-proves-other-positions": ("PullCursor", "positions[partition] != span.after()[index]", "false"),
    "deposed-leader-proves": (
        "PullLimit",
        "proved.set(index); } else {",
        "proved.set(index); } else { proved.set(index);",
    ),
    "pull-ignores-the-schema": ("PullLimit", "positions.schemaVersion() > subject.schemaVersion()", "false"),
    "pull-ignores-the-epoch": ("PullLimit", "after != Position.NONE", "false"),
}

RESTORE_BUGS = {
    "restores-over-other-voters": ("ClusterBootstrap", "found.voters().equals(voters)", "true"),
    "restores-without-proof": (
        "ClusterBootstrap",
        "!found.places().entrySet().containsAll(places.entrySet())",
        "false",
    ),
    "restore-does-not-listen": ("ClusterBootstrap", "claimed && clockMillis.getAsLong() < dueMillis", "false"),
    "restore-outruns-leases": ("ClusterBootstrap", "restoring ? times.outlastMillis() : 0", "0"),
    "record-is-read-once": ("RecordKeeper", "|| nowMillis >= checkAtMillis", ""),
}
ERA_BUGS = {
    "backup-reuses-epochs": (
        "ClusterBootstrap",
        "found.isPlanted() ? found.takenUpAt(wallClock.instant()) : found",
        "found",
    ),
    "backup-ignores-its-age": ("ClusterRecord", "epochCeiling + sinceBackup", "0"),
    "restore-creates-every-table": ("RecordKeeper", "next.createdTables().contains(table.id())", "true"),
    "missing-record-is-a-first-start": ("ClusterBootstrap", "records.showsTables()", "false"),
}
SURVIVOR_BUGS = {
    "adopts-a-later-incarnation": ("NodeCatalog", "incarnation.require(tableId, pointer);", ""),
}
# The log's own simulation is quicker, and its controller more hostile than the real one.
LOG_SIMULATION = "io.tidewater.log.sim.Simulation"
VOUCHING_SIMULATION = "io.tidewater.log.sim.VouchingSimulation"
CLUSTER_SIMULATION = "io.tidewater.sim.ClusterSimulation"
LEASE_SIMULATION = "io.tidewater.control.leader.LeaseSimulation"
RESTORE_SIMULATION = "io.tidewater.sim.RestoreSimulation"
ERA_SIMULATION = "io.tidewater.sim.EraSimulation"
RESOLVER_BUGS = {
    "piece-beyond-the-cut": ("DeadAtCut", "chain.get(within - 1).to()", "chain.get(within - 1).from()"),
    "rival-beyond-the-cut": ("DeadRowFinder", "&& rows.isWithin(row, through)", ""),
    "old-deaths-again": ("DeadRowFinder", "!rows.isWithin(row, before) &&", ""),
    "ties-ignore-partition": ("PackedRows", "Integer.compare(partition(row), others.partition(other))", "0"),
    "added-row-keeps-its-log": ("PackedRows", "Math.max(log(row), others.log(other))", "log(row)"),
    "added-rows-come-first": (
        "StepResolver",
        "Stream.of(all.minus(floating), floating)",
        "Stream.of(floating, all.minus(floating))",
    ),
    "added-rows-before-their-basis": ("ResolvedBoundary", ": cut.position(logs)", ": positions[logs]"),
    "some-rivals-suffice": ("DeadAtCut", "without(partlyKnown, times, contested)", "contested"),
    "forgotten-times-held": ("StepResolver", "shard.holds(rows.time(row)) ? shard : null", "shard"),
    "unread-rows-resolved": ("StepResolver", "rowCount != to.rowsSince(from) ||", ""),
    "epochs-count-rows": ("StepResolver", "|| !to.hasEpochsOf(from)", ""),
    "failed-lookups-resolved": ("StepResolver", "unresolved = unresolved.span(sought);", ""),
    "saved-piece-divides": ("ResolvedPiece", "summary.touched(), true", "summary.unresolved(), true"),
    "settles-all-times": ("ResolvedPiece", "unresolved.intersect(TimeRange.before(settled.first()))", "TimeRange.NONE"),
    "removed-rows-still-win": ("UnlistedRows", "old.lists(late.removeAll(found.rows.build()).build())", "List.of()"),
    "later-deaths-count": ("ListedAhead", ".removeAll(diedLater.rows.build())", ""),
    "subtracts-twice": ("UnlistedRows", "dead, listed, true", "dead, List.of(), true"),
}

BUGS = {
    name: (module, simulation, *bug)
    for module, simulation, bugs in [
        ("log", LOG_SIMULATION, LOG_BUGS),
        ("log", VOUCHING_SIMULATION, VOUCHING_BUGS),
        ("log", "io.tidewater.log.sim.MoveSimulation", MOVE_BUGS),
        ("control", CLUSTER_SIMULATION, CONTROLLER_BUGS),
        ("control", "io.tidewater.sim.ColdStartSimulation", COLD_START_BUGS),
        ("control", LEASE_SIMULATION, LEASE_BUGS),
        ("lake", CLUSTER_SIMULATION, COMMITTER_BUGS),
        ("scan", CLUSTER_SIMULATION, PLANNER_BUGS),
        ("reads", "io.tidewater.reads.mirror.HubSimulation", MIRROR_BUGS),
        ("derived", "io.tidewater.derived.resolved.ResolverSimulation", RESOLVER_BUGS),
        ("control", RESTORE_SIMULATION, RESTORE_BUGS),
        ("control", ERA_SIMULATION, ERA_BUGS),
        ("lake", RESTORE_SIMULATION, SURVIVOR_BUGS),
    ]
    for name, bug in bugs.items()
}

JAVA = Path(os.environ["JAVA_HOME"], "bin")


def class_path():
    command = "./mvnw -q -B -Dquick -pl sim -am package -Dtest=ClusterSimulationTest -Dsim.seeds=1"
    subprocess.run(command.split(), check=True)
    report = next(Path("sim/target/surefire-reports").glob("TEST-*SimulationTest.xml")).read_text()
    return re.search(r'name="surefire.test.class.path" value="([^"]*)"', report).group(1)


def with_bug(name):
    module, _, class_name, right, wrong = BUGS[name]
    source = next(Path(module, "src/main").rglob(class_name + ".java"))
    pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", right)))
    text, found = re.subn(pattern, lambda _: wrong, source.read_text())
    if found != 1:
        sys.exit(f"{name}: {source} has {found} places with '{right}'")
    return text


def is_caught(name, text, libraries, seeds):
    _, simulation, class_name, _, _ = BUGS[name]
    with tempfile.TemporaryDirectory() as folder:
        source = Path(folder, class_name + ".java")
        source.write_text(text)
        subprocess.run([JAVA / "javac", "-proc:none", "-cp", libraries, source, "-d", folder], check=True)
        command = [JAVA / "java", "-cp", f"{folder}:{libraries}", simulation, "1", seeds]
        run = subprocess.run(command, capture_output=True, text=True)
    verdict = (run.stdout or run.stderr).splitlines()[0]
    print(f"{name:32} {verdict[:150]}", flush=True)
    return verdict.startswith("seed ")


def main():
    seeds = sys.argv[1] if len(sys.argv) > 1 else "5000"
    planted = {name: with_bug(name) for name in sys.argv[2:] or BUGS}
    if seeds == "0":
        return
    libraries = class_path()
    caught = [is_caught(name, text, libraries, seeds) for name, text in planted.items()]
    print(f"{sum(caught)} of {len(caught)} caught")
    sys.exit(0 if all(caught) else 1)


main()
