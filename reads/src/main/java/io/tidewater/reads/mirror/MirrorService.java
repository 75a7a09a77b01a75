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
    private static final long FIND_MILLIS = 5_000;

    /** One branch stands for so many reads that its owner builds a root at once. */
    private static final int BRANCH_WEIGHT = 1_000;

    /** An owner's twin is asked too once it takes twice as long as is usual, and at least this long. */
    private static final long LEAST_LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** With nobody left to ask, the general path is taken after this much more. */
    private static final long LAST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /**
     * Beyond this many nodes the general path cannot carry a mirror's reads, and sending them there when rounds are slow
     * keeps the rounds slow. So they wait for their owners through a failover.
     */
    private static final int MAX_IMPATIENT_NODES = 24;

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

    /** The owners of all of a subject, whose roots the branches copy, and those of its shards, who answer other nodes' reads. */
    private record Placement(Shard whole, List<Shard> shards) {}

    private final Sources sources;
    private final EventExecutor loop;
    private final Threads loaders = Threads.platform("mirror-load", 2);
    private final Mirrors mirrors;

    // Owned by the loop.
    private final Map<Topic, Placement> placements = new HashMap<>();
    private Map<String, Member> members = Map.of();
    private long usualNanos;

    public MirrorService(Sources sources) {
        this.sources = sources;
        this.loop = sources.node().peers().loopOf(Method.Lane.READS);
        this.mirrors = new Mirrors(sources, loop, loaders);
        sources.node().peers().serve(MirrorProtocol.FIND, (wanted, _) -> findAsOwner(wanted));
        sources.node().peers().serve(MirrorProtocol.FOLLOW, (follow, _) -> feedBranch(follow));
    }

    /** Any thread may call. */
    public void find(Wanted wanted, int timeoutMillis, Found.Listener listener) {
        // The other half is for the general path.
        long spareNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis / 2);
        loop.execute(() -> route(wanted, spareNanos, listener));
    }

    private boolean isPatient() {
        return sources.cluster().state().members().size() > MAX_IMPATIENT_NODES;
    }

    private void route(Wanted wanted, long spareNanos, Found.Listener listener) {
        long untilNanos = System.nanoTime() + Math.min(Mirror.WAIT_NANOS, spareNanos);
        Placement placement = placementOf(wanted.topic());
        String self = sources.node().nodeId();
        List<String> roots = placement.whole().owners;
        boolean isOwner = roots.contains(self);
        int side = self.hashCode() & 1;
        // In a small cluster, asking the leaders is hardly more work than asking a root, and saves a hop.
        String upstream =
                isOwner || roots.isEmpty() || !Owners.hasTwins(sources.cluster().state())
                        ? null
                        : roots.get(side % roots.size());
        boolean ownsAll = isOwner && placement.shards().size() == 1;
        Mirror mirror = mirrors.having(wanted.topic(), wanted.since(), ownsAll ? roots.size() : 0, upstream);
        Shard shard = shardOf(wanted, placement.shards());
        if (mirror instanceof BranchMirror) {
            mirror.find(wanted, untilNanos, found -> {
                if (found == null) {
                    new Errand(placement.whole(), wanted, listener, 1 - side, spareNanos).askNext();
                } else {
                    listener.accept(found);
                }
            });
        } else if (mirror != null) {
            mirror.find(wanted, untilNanos, listener);
        } else if (shard == null || ownsAll || System.nanoTime() - shard.restUntilNanos < 0) {
            listener.accept(null);
        } else {
            new Errand(
                            shard,
                            new Wanted(shard.topic, wanted.keys(), wanted.since()),
                            listener,
                            ThreadLocalRandom.current().nextInt(2),
                            spareNanos)
                    .askNext();
        }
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
        int shardCount = wanted.topic().subject.shardCount();
        Mirror mirror = mirrors.having(wanted.topic(), wanted.since(), shardCount == 1 ? 1 : 2 * shardCount, null);
        if (mirror == null) {
            reply.complete(refusal(wanted.topic()));
        } else {
            mirror.find(
                    wanted,
                    System.nanoTime() + (isPatient() ? TimeUnit.MILLISECONDS.toNanos(FIND_MILLIS) : Mirror.WAIT_NANOS),
                    found -> reply.complete(new MirrorProtocol.Reply(found, 0)));
        }
        return reply;
    }

    private CompletableFuture<MirrorProtocol.Followed> feedBranch(MirrorProtocol.Follow follow) {
        CompletableFuture<MirrorProtocol.Followed> reply = new CompletableFuture<>();
        if (mirrors.having(follow.topic(), follow.since(), BRANCH_WEIGHT, null) instanceof RootMirror root) {
            root.afterRound(
                    follow.since(),
                    found -> reply.complete(new MirrorProtocol.Followed(
                            found == null ? null : root.changesFor(follow.place()),
                            new MirrorProtocol.Reply(found, 0))));
        } else {
            reply.complete(new MirrorProtocol.Followed(null, refusal(follow.topic())));
        }
        return reply;
    }

    private MirrorProtocol.Reply refusal(Topic topic) {
        return new MirrorProtocol.Reply(null, mirrors.restMillis(topic));
    }

    @SuppressWarnings("ReferenceEquality") // Unchanged members are shared between states.
    private Placement placementOf(Topic topic) {
        ClusterState state = sources.cluster().state();
        if (state.members() != members || placements.size() > 1_024) {
            members = state.members();
            placements.clear();
        }
        return placements.computeIfAbsent(topic, whole -> {
            int count = Owners.shardCount(state, whole.subject);
            return new Placement(
                    new Shard(whole, Owners.of(state, whole.subject)),
                    IntStream.range(0, count)
                            .mapToObj(shard -> whole.subject.inShard(shard, count))
                            .map(subject -> new Shard(Topic.of(subject), Owners.of(state, subject)))
                            .toList());
        });
    }

    /** Null if the keys lie in several, whose cuts would differ. */
    private static @Nullable Shard shardOf(Wanted wanted, List<Shard> all) {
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
        private final int first;
        private final long lastWaitNanos;
        private final long beganNanos = System.nanoTime();
        private int asked;
        private int refused;
        private int leastRestMillis = Integer.MAX_VALUE;
        private boolean done;
        private @Nullable Future<?> timer;

        Errand(Shard shard, Wanted wanted, Found.Listener listener, int first, long spareNanos) {
            this.lastWaitNanos = isPatient() ? spareNanos : LAST_WAIT_NANOS;
            this.first = first;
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
                    asked < shard.owners.size() ? lateNanos : lateNanos + lastWaitNanos,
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
