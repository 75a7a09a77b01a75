package io.tidewater.reads.mirror;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.core.wire.Method;
import io.tidewater.reads.mirror.MirrorProtocol.Prospect;
import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.task.Threads;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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
    private Map<String, Member> members = Map.of();

    public MirrorService(Sources sources) {
        this.sources = sources;
        this.loop = sources.node().peers().loopOf(Method.Lane.READS);
        this.mirrors = new Mirrors(sources, new Puller(sources, loop), loaders);
        this.errands = new Errands(sources, loop);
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
        loop.execute(() -> route(wanted, spareNanos, listener));
    }

    /** What was found was not enough, and a mirror from this time on would have been. Any thread may call. */
    public void missed(Topic topic, long since) {
        loop.execute(() -> mirrors.missed(topic, since));
    }

    @Override
    public void close() {
        loaders.close();
    }

    private void route(Wanted wanted, long spareNanos, Found.Listener listener) {
        List<Errands.Shard> shards = shardsOf(wanted.topic());
        List<String> owners = shards.getFirst().owners;
        boolean ownsAll = shards.size() == 1 && owners.contains(sources.node().nodeId());
        Mirror mirror = mirrors.having(wanted.topic(), wanted.since(), ownsAll ? owners.size() : 0);
        long now = System.nanoTime();
        if (mirror != null) {
            mirror.find(new WaitingReads.Read(wanted, listener, now + spareNanos));
            return;
        }
        Errands.Shard shard = shardOf(wanted, shards);
        if (shard == null || now - shard.restUntilNanos < 0) {
            listener.accept(null);
        } else {
            errands.run(
                    shard,
                    new WaitingReads.Read(
                            new Wanted(shard.topic, wanted.keys(), wanted.since()), listener, now + spareNanos));
        }
    }

    private CompletableFuture<MirrorProtocol.Reply> findAsOwner(Wanted wanted) {
        Topic topic = wanted.topic();
        int shardCount = topic.subject.shardCount();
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

    @SuppressWarnings("ReferenceEquality") // Unchanged members are shared between states.
    private List<Errands.Shard> shardsOf(Topic topic) {
        ClusterState state = sources.cluster().state();
        if (state.members() != members || placements.size() > 1_024) {
            members = state.members();
            placements.clear();
        }
        return placements.computeIfAbsent(topic, whole -> {
            int count = Owners.shardCount(state, whole.subject);
            return IntStream.range(0, count)
                    .mapToObj(shard -> whole.subject.inShard(shard, count))
                    .map(subject -> new Errands.Shard(Topic.of(subject), Owners.of(state, subject)))
                    .toList();
        });
    }

    /** Null if the keys lie in several, whose cuts would differ. */
    private static Errands.@Nullable Shard shardOf(Wanted wanted, List<Errands.Shard> all) {
        int shard = Subject.shardOf(wanted.keys()[0], all.size());
        for (long key : wanted.keys()) {
            if (Subject.shardOf(key, all.size()) != shard) {
                return null;
            }
        }
        return all.get(shard);
    }
}
