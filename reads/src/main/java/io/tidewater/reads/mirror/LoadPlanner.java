package io.tidewater.reads.mirror;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.reads.mirror.LoadProtocol.Plan;
import io.tidewater.reads.mirror.LoadProtocol.Share;
import io.tidewater.reads.mirror.MirrorProtocol.Pull;
import io.tidewater.reads.rows.Subject;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.PartitionsByLeader;
import io.tidewater.spi.node.Peers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Plans the scans that load mirrors. When one shard of a table needs a scan, the first shard's owner invites the others' too, and divides
 * the partitions among those that join. So each row is read once, however many shards there are. The mirrors' thread owns it.
 */
final class LoadPlanner {
    /** Owners that have been invited are awaited for this long, since each that misses the scan needs one of its own. */
    private static final long GATHER_MILLIS = 10_000;

    private static final long RETRY_MILLIS = 100;

    /** A mirror is needed most when the nodes are slow for lack of it, and one that fails is not tried again for a while. */
    private static final long CUT_MILLIS = 60_000;

    private static final long JOIN_MILLIS = GATHER_MILLIS + CUT_MILLIS + 5_000;

    /** A scan starts this much earlier than it must, since other readers' clocks differ, and each would need another. */
    private static final long SLACK_MICROS = TimeUnit.SECONDS.toMicros(10);

    private final MirrorDependencies sources;
    private final Peers peers;
    private final EventExecutor loop;
    private final LongAdder scans;
    private final Map<HubFeed.Key, Gathering> gatherings = new HashMap<>();

    LoadPlanner(MirrorDependencies sources, EventExecutor loop) {
        this.sources = sources;
        this.loop = loop;
        peers = sources.node().peers();
        scans = sources.node().metrics().counter("mirror_scans_total", "Scans that this node planned to load mirrors");
        peers.serve(LoadProtocol.JOIN, this::join);
    }

    /** A plan in which this node has the wanted shard. If it cannot reach the first owner, it makes one alone. */
    CompletableFuture<Plan> planFor(Pull wanted) {
        Subject subject = wanted.encodedSubject().subject;
        Map<Integer, String> alone = Map.of(subject.shard(), sources.node().nodeId());
        SortedMap<Integer, String> owners = firstOwners(subject);
        return owners.size() <= 1
                ? plan(subject, wanted.since(), alone)
                : peers.call(owners.firstEntry().getValue(), LoadProtocol.JOIN, wanted, JOIN_MILLIS)
                        .exceptionallyComposeAsync(
                                failure -> TidewaterException.from(failure).code() == ErrorCode.UNAVAILABLE
                                        ? plan(subject, wanted.since(), alone)
                                        : CompletableFuture.failedFuture(failure),
                                loop);
    }

    /** A node that has not heard of a division yet would scan for its shard alone. */
    static void requireKnown(ClusterState state, Subject subject) {
        if (subject.shardCount() != MirrorOwners.shardCount(state, subject)) {
            throw new TidewaterException(
                    ErrorCode.NOT_LEADER, "The table is divided otherwise, as far as this node knows");
        }
    }

    private CompletableFuture<Plan> join(Pull wanted, String node) {
        requireKnown(sources.cluster().state(), wanted.encodedSubject().subject);
        HubFeed.Key key = HubFeed.Key.of(wanted);
        int shard = wanted.encodedSubject().subject.shard();
        Gathering gathering = gatherings.get(key);
        if (gathering == null) {
            gathering = new Gathering(key);
            gatherings.put(key, gathering);
            gathering.inviteOthers(wanted);
        }
        if (gathering.joined.putIfAbsent(shard, node) != null) {
            return plan(wanted.encodedSubject().subject, wanted.since(), Map.of(shard, node));
        }
        gathering.since = Math.min(gathering.since, wanted.since());
        gathering.stopAwaiting(shard);
        // Were the owners told that a leader is away, they would take this node for it, and each scan alone.
        return gathering.plan.exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                TidewaterException.from(failure).code().isTransient()
                        ? QueryErrors.overloaded("No cut was chosen")
                        : failure));
    }

    /** By shard, as far as they are running. */
    private SortedMap<Integer, String> firstOwners(Subject subject) {
        ClusterState state = sources.cluster().state();
        SortedMap<Integer, String> byShard = new TreeMap<>();
        for (int shard = 0; shard < subject.shardCount(); shard++) {
            List<String> owners = MirrorOwners.of(state, subject.inShard(shard, subject.shardCount()));
            Member first = owners.isEmpty() ? null : state.members().get(owners.getFirst());
            if (first != null && first.state().isRunning()) {
                byShard.put(shard, first.id());
            }
        }
        return byShard;
    }

    private CompletableFuture<Plan> plan(Subject subject, long since, Map<Integer, String> nodesByShard) {
        return sources.readers()
                .cuts()
                .get()
                .choose(subject.tableId(), List.of(), List.of(), false, Deadline.afterMillis(CUT_MILLIS))
                .thenApply(chosen -> {
                    scans.increment();
                    Cut cut = chosen.cut()
                            .ofLogs(sources.cluster()
                                    .state()
                                    .table(subject.tableId())
                                    .definition()
                                    .partitionCount());
                    return new Plan(
                            ThreadLocalRandom.current().nextLong(),
                            Token.of(List.of(cut)).bytes(),
                            subject.earlier(since, SLACK_MICROS),
                            divide(cut, nodesByShard));
                });
    }

    /** A leader's partitions stay together, since its log and its sealed files hold them together. */
    private List<Share> divide(Cut cut, Map<Integer, String> nodesByShard) {
        int[] all = new PartitionsByLeader()
                .of(sources.cluster().state().table(cut.tableId()).assignments()).values().stream()
                        .flatMapToInt(Arrays::stream)
                        .toArray();
        List<Share> shares = new ArrayList<>();
        nodesByShard.forEach((shard, node) -> {
            int from = all.length * shares.size() / nodesByShard.size();
            int to = all.length * (shares.size() + 1) / nodesByShard.size();
            shares.add(new Share(node, shard, Arrays.copyOfRange(all, from, to)));
        });
        return shares;
    }

    private final class Gathering {
        final Map<Integer, String> joined = new TreeMap<>();
        final CompletableFuture<Plan> plan;
        long since = Long.MAX_VALUE;

        private final HubFeed.Key key;
        private final Set<Integer> awaited = new HashSet<>();
        private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

        Gathering(HubFeed.Key key) {
            this.key = key;
            plan = closed.thenCompose(_ -> plan(key.whole().subject, since, joined));
        }

        void inviteOthers(Pull first) {
            Subject subject = first.encodedSubject().subject;
            loop.schedule(this::close, GATHER_MILLIS, TimeUnit.MILLISECONDS);
            firstOwners(subject).forEach((shard, node) -> {
                if (shard != subject.shard()) {
                    awaited.add(shard);
                    Pull theirs = new Pull(
                            EncodedSubject.of(subject.inShard(shard, subject.shardCount())),
                            first.incarnation(),
                            first.since());
                    invite(node, theirs);
                }
            });
        }

        private void invite(String node, Pull theirs) {
            peers.call(node, LoadProtocol.INVITE, theirs, GATHER_MILLIS)
                    .whenCompleteAsync(
                            (mayJoin, failure) -> {
                                if (failure != null
                                        && TidewaterException.from(failure).code() == ErrorCode.NOT_LEADER
                                        && !closed.isDone()) {
                                    loop.schedule(() -> invite(node, theirs), RETRY_MILLIS, TimeUnit.MILLISECONDS);
                                } else if (failure != null || !mayJoin) {
                                    stopAwaiting(theirs.encodedSubject().subject.shard());
                                }
                            },
                            loop);
        }

        void stopAwaiting(int shard) {
            awaited.remove(shard);
            if (awaited.isEmpty()) {
                close();
            }
        }

        private void close() {
            gatherings.remove(key, this);
            closed.complete(true);
        }
    }
}
