package io.tidewater.reads.mirror;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.scan.engine.wire.Reply;
import io.tidewater.spi.node.Peers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
/** Takes reads to the owners of their shards. The mirrors' thread owns it. */
final class Errands {
    static final long FIND_MILLIS = 5_000;

    /** An owner's twin is asked too once it takes twice as long as is usual, and at least this long. */
    private static final long LEAST_LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** In a small cluster with nobody left to ask, the general path is taken after this much more. */
    private static final long LAST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** With fewer reads a second, most would open a connection to their owner, or find it cold. They go through a hub. */
    private static final int DIRECT_READS_PER_SECOND = 20;

    /** One shard of a subject, as the cluster stood. */
    static final class Shard {
        final Topic topic;
        final List<String> owners;
        long restUntilNanos = System.nanoTime();

        Shard(Topic topic, List<String> owners) {
            this.topic = topic;
            this.owners = owners;
        }
    }

    private final Sources sources;
    private final Peers peers;
    private final EventExecutor loop;
    private final Routes routes;
    private final Rate rate = new Rate(System.nanoTime());
    private long usualNanos;

    Errands(Sources sources, EventExecutor loop, Routes routes) {
        this.sources = sources;
        this.peers = sources.node().peers();
        this.loop = loop;
        this.routes = routes;
        peers.serve(MirrorProtocol.PASS_FIND, (find, _) -> callDirectly(find.owner(), find.wanted()));
    }

    /**
     * A cluster that asks through relays cannot carry a mirror's reads on the general path, and sending them there when
     * rounds are slow keeps the rounds slow. So they wait for their owners through a failover.
     */
    boolean arePatient() {
        return !peers.fanout().isDirect();
    }

    void run(Shard shard, Wanted wanted, long spareNanos, Found.Listener listener) {
        rate.count();
        new Errand(shard, new Wanted(shard.topic, wanted.keys(), wanted.since()), listener, spareNanos).askNext();
    }

    private CompletableFuture<MirrorProtocol.Reply> call(String owner, Wanted wanted, int row) {
        long now = System.nanoTime();
        String hub = peers.fanout().isDirect() || rate.perSecond(now) >= DIRECT_READS_PER_SECOND
                ? owner
                : routes.among(sources.cluster().state().members()).hubFor(owner, row, now);
        return hub.equals(owner)
                ? callDirectly(owner, wanted)
                : peers.call(hub, MirrorProtocol.PASS_FIND, new MirrorProtocol.Find(owner, wanted), FIND_MILLIS);
    }

    private CompletableFuture<MirrorProtocol.Reply> callDirectly(String owner, Wanted wanted) {
        return peers.call(owner, MirrorProtocol.FIND, wanted, FIND_MILLIS);
    }

    /** One read. The first owner to find its rows answers it. */
    private final class Errand {
        private final Shard shard;
        private final Wanted wanted;
        private final Found.Listener listener;
        private final int first = ThreadLocalRandom.current().nextInt(2);
        private final long lastWaitNanos;
        private final long beganNanos = System.nanoTime();
        private int asked;
        private int refused;
        private int leastRestMillis = Integer.MAX_VALUE;
        private boolean done;
        private @Nullable Future<?> timer;

        Errand(Shard shard, Wanted wanted, Found.Listener listener, long spareNanos) {
            this.lastWaitNanos = arePatient() ? spareNanos : LAST_WAIT_NANOS;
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
            // Each owner has its own row of hubs, so that no one node carries both questions.
            int side = (first + asked++) % shard.owners.size();
            long lateNanos = Math.max(LEAST_LATE_NANOS, 2 * usualNanos);
            timer = loop.schedule(
                    this::askNext,
                    asked < shard.owners.size() ? lateNanos : lateNanos + lastWaitNanos,
                    TimeUnit.NANOSECONDS);
            call(shard.owners.get(side), wanted, side).whenCompleteAsync((reply, _) -> hear(reply), loop);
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
