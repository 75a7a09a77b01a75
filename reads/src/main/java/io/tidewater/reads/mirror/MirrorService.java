package io.tidewater.reads.mirror;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.core.wire.Method;
import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.task.Threads;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of some keys at a fresh cut: in this node's own mirror if it has one, and else in an owner's. All the
 * work is done on one thread, which also has the sockets for it.
 */
public final class MirrorService implements AutoCloseable {
    private static final long FIND_MILLIS = 3_000;

    /** An owner's twin is asked too once it takes twice as long as is usual, and at least this long. */
    private static final long LEAST_LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** With nobody left to ask, the general path is taken after this much more. */
    private static final long LAST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** One shard of a subject, as the cluster stood. */
    private static final class Shard {
        final Topic topic;
        final List<String> owners;
        long restUntilNanos = System.nanoTime();

        Shard(Topic topic, List<String> owners) {
            this.topic = topic;
            this.owners = owners;
        }
    }

    private final Sources sources;
    private final EventExecutor loop;
    private final Threads loaders = Threads.platform("mirror-load", 2);
    private final Mirrors mirrors;

    // Owned by the loop.
    private final Map<Topic, List<Shard>> shards = new HashMap<>();
    private Map<String, Member> members = Map.of();
    private long usualNanos;

    public MirrorService(Sources sources) {
        this.sources = sources;
        this.loop = sources.node().peers().loopOf(Method.Lane.READS);
        this.mirrors = new Mirrors(sources, loop, loaders);
        sources.node().peers().serve(MirrorProtocol.FIND, (wanted, _) -> findAsOwner(wanted));
    }

    /** Any thread may call. */
    public void find(Wanted wanted, int timeoutMillis, Found.Listener listener) {
        // The other half is for the general path.
        long untilNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(Math.min(FIND_MILLIS, timeoutMillis / 2));
        loop.execute(() -> {
            Shard shard = shardOf(wanted);
            int owners = shard != null
                            && shard.topic.equals(wanted.topic())
                            && shard.owners.contains(sources.node().nodeId())
                    ? shard.owners.size()
                    : 0;
            if (mirrors.find(wanted, owners, untilNanos, listener)) {
                return;
            }
            if (shard == null || owners > 0 || shard.owners.isEmpty() || System.nanoTime() - shard.restUntilNanos < 0) {
                listener.accept(null);
            } else {
                new Errand(shard, new Wanted(shard.topic, wanted.keys(), wanted.since()), listener).askNext();
            }
        });
    }

    /** What was found was not enough, and a mirror from this time on would have been. Any thread may call. */
    public void missed(Topic topic, long since) {
        loop.execute(() -> mirrors.missed(topic, since));
    }

    @Override
    public void close() {
        loaders.close();
    }

    private CompletableFuture<MirrorProtocol.Reply> findAsOwner(Wanted wanted) {
        CompletableFuture<MirrorProtocol.Reply> reply = new CompletableFuture<>();
        long untilNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(FIND_MILLIS);
        Found.Listener answer = found ->
                reply.complete(new MirrorProtocol.Reply(found, found == null ? mirrors.restMillis(wanted.topic()) : 0));
        int shardCount = wanted.topic().subject.shardCount();
        if (!mirrors.find(wanted, shardCount == 1 ? 1 : 2 * shardCount, untilNanos, answer)) {
            answer.accept(null);
        }
        return reply;
    }

    /** Null if the keys lie in several, whose cuts would differ. */
    @SuppressWarnings("ReferenceEquality") // Unchanged members are shared between states.
    private @Nullable Shard shardOf(Wanted wanted) {
        ClusterState state = sources.cluster().state();
        if (state.members() != members || shards.size() > 1_024) {
            members = state.members();
            shards.clear();
        }
        List<Shard> all = shards.computeIfAbsent(wanted.topic(), whole -> {
            int count = Owners.shardCount(state, whole.subject);
            return IntStream.range(0, count)
                    .mapToObj(shard -> whole.subject.inShard(shard, count))
                    .map(subject -> new Shard(Topic.of(subject), Owners.of(state, subject)))
                    .toList();
        });
        int shard = Subject.shardOf(wanted.keys()[0], all.size());
        for (long key : wanted.keys()) {
            if (Subject.shardOf(key, all.size()) != shard) {
                return null;
            }
        }
        return all.get(shard);
    }

    /** One read on its way to a shard's owners. The first to find its rows answers it. */
    private final class Errand {
        private final Shard shard;
        private final Wanted wanted;
        private final Found.Listener listener;
        private final int first = ThreadLocalRandom.current().nextInt(2);
        private final long beganNanos = System.nanoTime();
        private int asked;
        private int refused;
        private int leastRestMillis = Integer.MAX_VALUE;
        private boolean done;
        private @Nullable Future<?> timer;

        Errand(Shard shard, Wanted wanted, Found.Listener listener) {
            this.shard = shard;
            this.wanted = wanted;
            this.listener = listener;
        }

        void askNext() {
            cancelTimer();
            if (asked == shard.owners.size()) {
                end(null);
                return;
            }
            String owner = shard.owners.get((first + asked++) % shard.owners.size());
            long lateNanos = Math.max(LEAST_LATE_NANOS, 2 * usualNanos);
            timer = loop.schedule(
                    this::askNext,
                    asked < shard.owners.size() ? lateNanos : lateNanos + LAST_WAIT_NANOS,
                    TimeUnit.NANOSECONDS);
            sources.node()
                    .peers()
                    .call(owner, MirrorProtocol.FIND, wanted, FIND_MILLIS)
                    .whenCompleteAsync((reply, _) -> hear(reply), loop);
        }

        private void hear(MirrorProtocol.@Nullable Reply reply) {
            if (done) {
                return;
            }
            if (reply != null && reply.found() != null) {
                usualNanos +=
                        (Math.min(System.nanoTime() - beganNanos, 2 * usualNanos + LEAST_LATE_NANOS) - usualNanos) / 16;
                end(reply.found());
                return;
            }
            leastRestMillis = Math.min(leastRestMillis, reply == null ? 0 : reply.restMillis());
            if (++refused == shard.owners.size()) {
                shard.restUntilNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(leastRestMillis);
            }
            if (refused == asked) {
                askNext();
            }
        }

        private void end(@Nullable Found found) {
            done = true;
            cancelTimer();
            listener.accept(found);
        }

        private void cancelTimer() {
            if (timer != null) {
                timer.cancel(false);
            }
        }
    }
}
