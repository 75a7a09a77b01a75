package io.tidewater.lake.upkeep;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Empty;
import io.tidewater.lake.catalog.NodeCatalog;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.task.Threads;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Asks every node which versions of one table it has pinned, so that garbage collection spares their files. One thread
 * uses it.
 *
 * <p>A node that does not answer may be reading what it last reported, or anything newer. Once the controller calls it
 * down it can start no query, so newer versions are safe from it. After {@code gc.down_node_grace} it is given up; a
 * query that wakes later finds a file missing and fails, and cannot read wrong rows, since no name is used twice.
 */
final class PinPoller {
    private static final long TIMEOUT_MILLIS = 2_000;

    /** What a node last said. It has taken up no version below {@code leastNext} since. */
    private record Report(List<Long> versions, long leastNext) {}

    private record Down(long version, long sinceMillis) {}

    private final long tableId;
    private final Peers peers;
    private final Cluster cluster;
    private final long downGraceMillis;
    private final Map<String, Report> reports = new HashMap<>();
    private final Map<String, Down> down = new HashMap<>();

    PinPoller(long tableId, Peers peers, Cluster cluster, LakeSettings settings) {
        this.tableId = tableId;
        this.peers = peers;
        this.cluster = cluster;
        this.downGraceMillis = settings.downNodeGraceMillis();
    }

    /** Blocks. Below {@code horizon}, no node will read a version that is not in the answer. */
    List<Garbage.Versions> ask(long horizon, long currentVersion) {
        NodeCatalog.PinQuery query = new NodeCatalog.PinQuery(tableId, horizon);
        Map<String, Member> members = cluster.state().members();
        Map<String, Empty> asked = members.values().stream()
                .filter(member -> member.state() != Member.State.GONE)
                .collect(Collectors.toMap(Member::id, _ -> Empty.VALUE));
        if (asked.isEmpty()) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The cluster's members are not known");
        }
        Deadline deadline = Deadline.afterMillis(2 * TIMEOUT_MILLIS);
        List<Garbage.Versions> inUse = new ArrayList<>();
        peers.fanout()
                .ask(NodeCatalog.PINS, query, asked, Deadline.afterMillis(TIMEOUT_MILLIS))
                .forEach((id, call) -> {
                    Member member = Objects.requireNonNull(members.get(id));
                    try {
                        List<Long> versions = deadline.await(call).versions();
                        reports.put(member.id(), new Report(versions, horizon));
                        down.remove(member.id());
                        versions.forEach(version -> inUse.add(Garbage.Versions.of(version)));
                    } catch (TidewaterException e) {
                        inUse.addAll(assume(member, currentVersion));
                    }
                });
        return inUse;
    }

    private List<Garbage.Versions> assume(Member silent, long currentVersion) {
        long last = Long.MAX_VALUE;
        if (silent.state() == Member.State.DOWN) {
            Down since = down.computeIfAbsent(silent.id(), _ -> new Down(currentVersion, Threads.nowMillis()));
            if (Threads.nowMillis() - since.sinceMillis() >= downGraceMillis) {
                return List.of();
            }
            last = since.version();
        } else {
            down.remove(silent.id());
        }
        Report report = reports.getOrDefault(silent.id(), new Report(List.of(), 0));
        return Stream.concat(
                        report.versions().stream().map(Garbage.Versions::of),
                        Stream.of(new Garbage.Versions(report.leastNext(), last)))
                .toList();
    }
}
