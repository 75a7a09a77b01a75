package io.tidewater.reads.mirror;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Method;
import io.tidewater.reads.mirror.MirrorProtocol.Prospect;
import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.MirrorUsage;
import io.tidewater.spi.task.Threads;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Finds the rows of some keys at a fresh cut: in this node's own mirror if it has one, and else in an owner's. All the
 * work is done on one thread, which also has the sockets for it.
 */
public final class MirrorService implements AutoCloseable {
    /** Of the reads that a node coordinates. More would wait for over half a second even at its peak. */
    public static final int MAX_OPEN_READS = 1 << 15;

    /** A node that wants a copy stands for so many reads that its owner builds a mirror at once. */
    private static final int COPY_WEIGHT = 1_000;

    private final Sources sources;
    private final EventExecutor loop;
    private final Threads loaders = Threads.platform("mirror-load", 2);
    private final Mirrors mirrors;
    private final Errands errands;

    // Owned by the loop.
    private final Map<Topic, List<Errands.Shard>> placements = new HashMap<>();
    private final MirrorMeter meter = new MirrorMeter();
    private ClusterState placedIn = ClusterState.UNKNOWN;
    private boolean reporting;

    public MirrorService(Sources sources) {
        this.sources = sources;
        this.loop = sources.node().peers().loopOf(Method.Lane.READS);
        this.mirrors = new Mirrors(sources, new Puller(sources, loop), loaders);
        this.errands = new Errands(sources, loop, this::route);
        sources.cluster().prepareForQueriesBy(new Handover(sources, loop, mirrors)::copyAll);
        sources.node().peers().serve(MirrorProtocol.FIND, (wanted, _) -> findAsOwner(wanted));
        sources.node()
                .peers()
                .serve(MirrorProtocol.COPY, (step, node) -> CompletableFuture.completedFuture(give(step, node)));
    }

    /** Any thread may call. */
    public void find(Wanted wanted, int timeoutMillis, Found.Listener listener) {
        // The other half is for the general path.
        long spareNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis / 2);
        loop.execute(() -> route(new WaitingReads.Read(wanted, listener, System.nanoTime() + spareNanos)));
    }

    /** What was found was not enough, and a mirror from this time on would have been. Any thread may call. */
    public void missed(Topic topic, long since) {
        loop.execute(() -> mirrors.missed(topic, since));
    }

    /** By shard, or none if the table is not divided. Any thread may call. */
    public List<List<String>> ownerAddresses(Topic topic) {
        ClusterState state = sources.cluster().state();
        return Owners.listed(state, topic.subject).stream()
                .flatMap(shards -> shards.owners().stream())
                .map(owners -> owners.stream()
                        .map(state.members()::get)
                        .filter(Objects::nonNull)
                        .map(Member::nativeAddress)
                        .toList())
                .toList();
    }

    @Override
    public void close() {
        loaders.close();
    }

    private void route(WaitingReads.Read read) {
        keepReporting();
        Wanted wanted = read.wanted();
        List<Errands.Shard> shards = shardsOf(wanted.topic());
        List<String> owners = shards.getFirst().owners;
        boolean ownsAll = shards.size() == 1 && owners.contains(sources.node().nodeId());
        Mirror mirror = mirrors.having(wanted.topic(), wanted.since(), ownsAll ? owners.size() : 0);
        if (mirror != null) {
            mirror.find(read);
            return;
        }
        meter.countRead(wanted.topic().subject);
        Errands.Shard shard = Errands.Shard.of(wanted.keys(), shards);
        if (shard == null || System.nanoTime() - shard.restUntilNanos < 0) {
            read.listener().accept(null);
        } else {
            errands.run(shard, read);
        }
    }

    private void keepReporting() {
        if (!reporting) {
            reporting = true;
            loop.schedule(this::report, 1, TimeUnit.SECONDS);
        }
    }

    /** Also frees the shards that have gone to others, since the controller counts on their memory. */
    private void report() {
        ClusterState state = sources.cluster().state();
        Map<Topic, Long> needed = new HashMap<>();
        LongSummaryStatistics hashed = new LongSummaryStatistics();
        mirrors.neededBytes().forEach((topic, bytes) -> {
            Mirror mirror = mirrors.serving(topic);
            boolean isWhole = topic.subject.shardCount() == 1;
            boolean isOwned =
                    Owners.of(state, topic.subject).contains(sources.node().nodeId());
            if (isWhole
                    && isOwned
                    && mirror != null
                    && Owners.listed(state, topic.subject).isEmpty()) {
                hashed.accept(bytes);
            }
            if (isWhole || isOwned) {
                needed.put(topic, bytes);
            } else if (mirror != null) {
                mirror.end(new TidewaterException(ErrorCode.UNAVAILABLE, "Its shard has other owners"));
            }
        });
        List<MirrorUsage.Table> tables = meter.measure(needed);
        sources.cluster()
                .reportMirrors(new MirrorUsage(
                        mirrors.maxBytes(),
                        hashed.getSum(),
                        (int) hashed.getCount(),
                        needed.keySet().stream().anyMatch(mirrors::isComing),
                        tables));
        reporting = false;
        if (!tables.isEmpty()) {
            keepReporting();
        }
    }

    private CompletableFuture<MirrorProtocol.Reply> findAsOwner(Wanted wanted) {
        Topic topic = wanted.topic();
        int shardCount = topic.subject.shardCount();
        keepReporting();
        if (mirrors.serving(topic) == null && !isWorthMaking(topic.subject)) {
            return CompletableFuture.completedFuture(new MirrorProtocol.Reply(null, 0, Prospect.BUILDING));
        }
        Mirror mirror = mirrors.having(topic, wanted.since(), shardCount == 1 ? 1 : 2 * shardCount);
        if (mirror == null) {
            // A mirror that starts too late for this read may still serve others.
            int restMillis = mirrors.serving(topic) == null ? mirrors.restMillis(topic) : 0;
            Prospect prospect = mirrors.isComing(topic) ? Prospect.BUILDING : Prospect.NONE;
            return CompletableFuture.completedFuture(new MirrorProtocol.Reply(null, restMillis, prospect));
        }
        CompletableFuture<MirrorProtocol.Reply> reply = new CompletableFuture<>();
        long untilNanos = System.nanoTime() + Errands.WAIT_NANOS;
        Found.Listener listener = found -> {
            long now = System.nanoTime();
            boolean isLate = found == null && now - untilNanos >= 0 && !mirror.isCutOff(now);
            reply.complete(new MirrorProtocol.Reply(found, 0, isLate ? Prospect.LATE : Prospect.NONE));
        };
        mirror.find(new WaitingReads.Read(wanted, listener, untilNanos));
        return reply;
    }

    /** Not if the table is now divided otherwise, or the shard is others'. The asker is then about to hear so. */
    private boolean isWorthMaking(Subject subject) {
        ClusterState state = sources.cluster().state();
        return subject.shardCount() == Owners.shardCount(state, subject)
                && (subject.shardCount() == 1
                        || Owners.of(state, subject).contains(sources.node().nodeId()));
    }

    private MirrorProtocol.Given give(MirrorProtocol.Copying copying, String node) {
        MirrorProtocol.Pull wanted = copying.wanted();
        boolean isNew = copying.place().parts() == 0;
        Mirror mirror = isNew && copying.asksToBuild()
                ? mirrors.having(wanted.topic(), wanted.since(), COPY_WEIGHT)
                : mirrors.serving(wanted.topic());
        if (mirror == null
                || mirror.incarnation != wanted.incarnation()
                || (isNew && mirror.since() > wanted.since())) {
            return new MirrorProtocol.Given(null, mirrors.restMillis(wanted.topic()));
        }
        return new MirrorProtocol.Given(mirror.stepAfter(node, copying.place()), 0);
    }

    @SuppressWarnings("ReferenceEquality") // Unchanged parts are shared between states.
    private List<Errands.Shard> shardsOf(Topic topic) {
        ClusterState state = sources.cluster().state();
        if (state.members() != placedIn.members() || state.reads() != placedIn.reads() || placements.size() > 1_024) {
            placedIn = state;
            placements.values().forEach(shards -> shards.forEach(shard -> shard.isOutdated = true));
            placements.clear();
        }
        return placements.computeIfAbsent(topic, whole -> {
            List<Errands.Shard> former =
                    divide(whole.subject, Owners.formerShardCount(state, whole.subject), List.of());
            return divide(whole.subject, Owners.shardCount(state, whole.subject), former);
        });
    }

    private List<Errands.Shard> divide(Subject whole, int count, List<Errands.Shard> former) {
        return IntStream.range(0, count)
                .mapToObj(shard -> whole.inShard(shard, count))
                .map(subject -> new Errands.Shard(Topic.of(subject), Owners.of(placedIn, subject), former))
                .toList();
    }
}
