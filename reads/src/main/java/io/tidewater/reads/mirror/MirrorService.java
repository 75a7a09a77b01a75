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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Finds the rows of some keys at a fresh cut: in this node's own mirror if it has one, and else in an owner's. All the
 * work is done on one thread, which also has the sockets for it.
 */
public final class MirrorService implements AutoCloseable {

    /** A request for a copy counts as this many reads, so that the owner builds a mirror at once. */
    private static final int COPY_WEIGHT = 1_000;

    private final MirrorDependencies sources;
    private final EventExecutor loop;
    private final Threads loaders = Threads.platform("mirror-load", 2);
    /** A gap must not wait for a load, which can take minutes. */
    private final Threads gapLoader = Threads.platform("mirror-gap", 1);

    private final Mirrors mirrors;
    private final ReadForwarder forwarder;

    // Owned by the loop.
    private final Map<EncodedSubject, List<ReadForwarder.Shard>> placements = new HashMap<>();
    private final MirrorMeter meter = new MirrorMeter();
    private ClusterState placedIn = ClusterState.UNKNOWN;
    private boolean reporting;

    /** @param isGeneralPathSlow while it is, no read leaves a mirror that is being made */
    public MirrorService(MirrorDependencies sources, BooleanSupplier isGeneralPathSlow) {
        this.sources = sources;
        this.loop = sources.node().peers().loopOf(Method.Lane.READS);
        this.mirrors = new Mirrors(sources, new Puller(sources, loop, gapLoader), loaders);
        this.forwarder = new ReadForwarder(sources, loop, isGeneralPathSlow, this::route);
        sources.cluster().prepareForQueriesBy(new MirrorHandover(sources, loop, mirrors)::copyAll);
        sources.node().peers().serve(MirrorProtocol.FIND, (wanted, _) -> findAsOwner(wanted));
        sources.node()
                .peers()
                .serve(MirrorProtocol.COPY, (step, node) -> CompletableFuture.completedFuture(give(step, node)));
    }

    /**
     * Any thread may call. After half its time, a read that waits for a mirror may leave for the general path, but only a few a second
     * do: the rest would cost most just when the leaders are slow.
     *
     * @param whenLate runs in place of the listener for one that has waited to its end
     */
    public void find(LookupKeys wanted, int timeoutMillis, LookupResult.Listener listener, Runnable whenLate) {
        long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
        long halfNanos = System.nanoTime() + timeoutNanos / 2;
        LookupResult.Listener first = found -> {
            if (found != null
                    || !listener.isWaiting()
                    || System.nanoTime() - halfNanos < 0
                    || forwarder.mayFallBack()) {
                listener.accept(found);
            } else {
                waitOn(wanted, halfNanos + timeoutNanos * 3 / 8, listener, whenLate);
            }
        };
        loop.execute(() -> route(new WaitingReads.Read(wanted, first, halfNanos)));
    }

    private void waitOn(LookupKeys wanted, long untilNanos, LookupResult.Listener listener, Runnable whenLate) {
        LookupResult.Listener last = found -> {
            if (found != null || System.nanoTime() - untilNanos < 0) {
                listener.accept(found);
            } else {
                whenLate.run();
            }
        };
        route(new WaitingReads.Read(wanted, last, untilNanos));
    }

    /** What was found was not enough, and a mirror from this time on would have been. Any thread may call. */
    public void missed(EncodedSubject encodedSubject, long since) {
        loop.execute(() -> mirrors.missed(encodedSubject, since));
    }

    /** By shard, or none if the table is not divided. Any thread may call. */
    public List<List<String>> ownerAddresses(EncodedSubject encodedSubject) {
        ClusterState state = sources.cluster().state();
        return MirrorOwners.listed(state, encodedSubject.subject).stream()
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
        gapLoader.close();
    }

    private void route(WaitingReads.Read read) {
        keepReporting();
        LookupKeys wanted = read.wanted();
        List<ReadForwarder.Shard> shards = shardsOf(wanted.encodedSubject());
        List<String> owners = shards.getFirst().owners;
        boolean ownsAll = shards.size() == 1 && owners.contains(sources.node().nodeId());
        Mirror mirror = mirrors.having(wanted.encodedSubject(), wanted.since(), ownsAll ? owners.size() : 0);
        if (mirror != null) {
            mirror.find(read);
            return;
        }
        meter.countRead(wanted.encodedSubject().subject);
        ReadForwarder.Shard shard = ReadForwarder.Shard.of(wanted.keys(), shards);
        if (shard == null || System.nanoTime() - shard.restUntilNanos < 0) {
            read.listener().accept(null);
        } else {
            forwarder.run(shard, read);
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
        Map<EncodedSubject, Long> needed = new HashMap<>();
        LongSummaryStatistics hashed = new LongSummaryStatistics();
        mirrors.neededBytes().forEach((encodedSubject, bytes) -> {
            Mirror mirror = mirrors.serving(encodedSubject);
            boolean isWhole = encodedSubject.subject.shardCount() == 1;
            boolean isOwned = MirrorOwners.of(state, encodedSubject.subject)
                    .contains(sources.node().nodeId());
            if (isWhole
                    && isOwned
                    && mirror != null
                    && MirrorOwners.listed(state, encodedSubject.subject).isEmpty()) {
                hashed.accept(bytes);
            }
            if (mirror != null
                    && MirrorOwners.of(state, encodedSubject.subject)
                                    .indexOf(sources.node().nodeId())
                            == 0) {
                offerToNewShards(state, mirror);
            }
            if (isWhole && isOwned && mirror != null && isDivided(state, encodedSubject.subject) && mirror.isQuiet()) {
                // It would take all rows for another minute, and have the leaders read them twice.
                mirror.end(new TidewaterException(ErrorCode.NOT_FOUND, "Its shards have taken over"));
            } else if (isWhole || isOwned) {
                needed.put(encodedSubject, bytes);
            } else if (mirror != null) {
                mirror.end(new TidewaterException(ErrorCode.NOT_FOUND, "Its shard has other owners"));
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

    /** Has the shards into which a mirror's has been divided made now, since one that waited for its own reads would need a scan. */
    private void offerToNewShards(ClusterState state, Mirror mirror) {
        Subject former = mirror.encodedSubject.subject;
        int count = MirrorOwners.shardCount(state, former);
        if (mirror.offeredShardCount == count
                || !MirrorOwners.parentOf(state, former.inShard(former.shard(), count))
                        .equals(Optional.of(former))) {
            return;
        }
        mirror.offeredShardCount = count;
        for (int shard = former.shard(); shard < count; shard += former.shardCount()) {
            Subject part = former.inShard(shard, count);
            MirrorProtocol.Pull pull =
                    new MirrorProtocol.Pull(EncodedSubject.of(part), mirror.incarnation, mirror.since());
            for (String owner : MirrorOwners.of(state, part).stream().limit(1).toList()) {
                sources.node()
                        .peers()
                        .call(owner, LoadProtocol.INVITE, pull, PullProtocol.CALL_MILLIS)
                        .exceptionallyAsync(
                                _ -> {
                                    mirror.offeredShardCount = 0;
                                    return false;
                                },
                                loop);
            }
        }
    }

    private static boolean isDivided(ClusterState state, Subject whole) {
        return MirrorOwners.shardCount(state, whole) > 1 && MirrorOwners.formerShardCount(state, whole) == 0;
    }

    private CompletableFuture<MirrorProtocol.Reply> findAsOwner(LookupKeys wanted) {
        EncodedSubject encodedSubject = wanted.encodedSubject();
        int shardCount = encodedSubject.subject.shardCount();
        keepReporting();
        if (mirrors.serving(encodedSubject) == null && !isWorthMaking(encodedSubject.subject)) {
            return CompletableFuture.completedFuture(new MirrorProtocol.Reply(null, 0, Prospect.BUILDING));
        }
        Mirror mirror = mirrors.having(encodedSubject, wanted.since(), shardCount == 1 ? 1 : 2 * shardCount);
        if (mirror == null) {
            // A mirror that starts too late for this read may still serve others.
            int restMillis = mirrors.serving(encodedSubject) == null ? mirrors.restMillis(encodedSubject) : 0;
            Prospect prospect = mirrors.isWorthAwaiting(encodedSubject) ? Prospect.BUILDING : Prospect.NONE;
            return CompletableFuture.completedFuture(new MirrorProtocol.Reply(null, restMillis, prospect));
        }
        CompletableFuture<MirrorProtocol.Reply> reply = new CompletableFuture<>();
        long untilNanos = System.nanoTime() + ReadForwarder.HOLD_NANOS;
        LookupResult.Listener listener = found -> {
            long now = System.nanoTime();
            boolean isLate = found == null && (now - untilNanos >= 0 || mirror.isCrowded()) && !mirror.isCutOff(now);
            reply.complete(new MirrorProtocol.Reply(found, 0, isLate ? Prospect.LATE : Prospect.NONE));
        };
        mirror.find(new WaitingReads.Read(wanted, listener, untilNanos));
        return reply;
    }

    /** Not if the table is now divided otherwise, or the shard is others'. The asker is then about to hear so. */
    private boolean isWorthMaking(Subject subject) {
        ClusterState state = sources.cluster().state();
        return subject.shardCount() == MirrorOwners.shardCount(state, subject)
                && (subject.shardCount() == 1
                        || MirrorOwners.of(state, subject)
                                .contains(sources.node().nodeId()));
    }

    private MirrorProtocol.Given give(MirrorProtocol.Copying copying, String node) {
        MirrorProtocol.Pull wanted = copying.wanted();
        boolean isNew = copying.place().parts() == 0;
        Mirror mirror = isNew && copying.asksToBuild()
                ? mirrors.having(wanted.encodedSubject(), wanted.since(), COPY_WEIGHT)
                : mirrors.serving(wanted.encodedSubject());
        if (mirror == null) {
            // A new shard goes back as far as its former one does.
            mirror = MirrorOwners.parentOf(sources.cluster().state(), wanted.encodedSubject().subject)
                    .map(parent -> mirrors.serving(EncodedSubject.of(parent)))
                    .orElse(null);
        } else if (isNew && mirror.since() > wanted.since()) {
            mirror = null;
        }
        if (mirror == null || mirror.incarnation != wanted.incarnation()) {
            return new MirrorProtocol.Given(null, mirrors.restMillis(wanted.encodedSubject()));
        }
        return new MirrorProtocol.Given(mirror.stepAfter(node, wanted.encodedSubject().subject, copying.place()), 0);
    }

    @SuppressWarnings("ReferenceEquality") // Unchanged parts are shared between states.
    private List<ReadForwarder.Shard> shardsOf(EncodedSubject encodedSubject) {
        ClusterState state = sources.cluster().state();
        if (state.members() != placedIn.members() || state.reads() != placedIn.reads() || placements.size() > 1_024) {
            placedIn = state;
            placements.values().forEach(shards -> shards.forEach(shard -> shard.isOutdated = true));
            placements.clear();
        }
        return placements.computeIfAbsent(encodedSubject, whole -> {
            List<ReadForwarder.Shard> former =
                    divide(whole.subject, MirrorOwners.formerShardCount(state, whole.subject), List.of());
            return divide(whole.subject, MirrorOwners.shardCount(state, whole.subject), former);
        });
    }

    private List<ReadForwarder.Shard> divide(Subject whole, int count, List<ReadForwarder.Shard> former) {
        return IntStream.range(0, count)
                .mapToObj(shard -> whole.inShard(shard, count))
                .map(subject ->
                        new ReadForwarder.Shard(EncodedSubject.of(subject), MirrorOwners.of(placedIn, subject), former))
                .toList();
    }
}
