package io.tidewater.reads.mirror;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.spi.node.Peers;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Takes reads to the owners of their shards. The mirrors' thread owns it. */
final class Errands {
    /** No read waits longer for one round. */
    static final long WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long FIND_MILLIS = 6_000;
    private static final int MAX_PARKED = 1 << 14;
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** An owner's twin is asked too once it takes twice as long as is usual, and at least this long. */
    private static final long LEAST_LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** With nobody left to ask, a read may take the general path after this much more. */
    private static final long LAST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** With fewer reads a second, most would open a connection to their owner, or find it cold. They go through a hub. */
    private static final int DIRECT_READS_PER_SECOND = 20;

    /** One shard of a subject, as the cluster stood. */
    static final class Shard {
        final Topic topic;
        final List<String> owners;
        long restUntilNanos = System.nanoTime();

        /** While its owners' mirror is coming, the reads that the {@link Trickle} holds back wait here. */
        private final Queue<WaitingReads.Read> parked = new ArrayDeque<>();

        private boolean isComing;

        Shard(Topic topic, List<String> owners) {
            this.topic = topic;
            this.owners = owners;
        }
    }

    private final Sources sources;
    private final Peers peers;
    private final EventExecutor loop;
    private final Routes routes;
    private final Trickle trickle;
    private final Rate rate = new Rate(System.nanoTime());
    private long usualNanos;

    Errands(Sources sources, EventExecutor loop, Routes routes, Trickle trickle) {
        this.trickle = trickle;
        this.sources = sources;
        this.peers = sources.node().peers();
        this.loop = loop;
        this.routes = routes;
        peers.serve(MirrorProtocol.PASS_FIND, (find, _) -> callDirectly(find.owner(), find.wanted()));
    }

    void run(Shard shard, WaitingReads.Read read) {
        rate.add(1);
        if (!shard.isComing || trickle.tryPass(System.nanoTime())) {
            new Errand(shard, read, shard.isComing).askNext();
        } else {
            park(shard, read);
        }
    }

    private void park(Shard shard, WaitingReads.Read read) {
        if (shard.parked.size() >= MAX_PARKED) {
            read.listener().accept(null);
        } else if (shard.parked.add(read) && shard.parked.size() == 1) {
            loop.schedule(() -> retry(shard), RETRY_NANOS, TimeUnit.NANOSECONDS);
        }
    }

    /** The oldest always goes, to find out whether the mirror has come. */
    private void retry(Shard shard) {
        List<WaitingReads.Read> waiting = List.copyOf(shard.parked);
        shard.parked.clear();
        long now = System.nanoTime();
        for (int index = 0; index < waiting.size(); index++) {
            WaitingReads.Read read = waiting.get(index);
            boolean mayLeave = now - read.untilNanos() >= 0 || (shard.isComing && trickle.tryPass(now));
            if (mayLeave || !shard.isComing || index == 0) {
                new Errand(shard, read, mayLeave).askNext();
            } else {
                park(shard, read);
            }
        }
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
        private final WaitingReads.Read read;
        private final boolean mayLeave;
        private final int first = ThreadLocalRandom.current().nextInt(2);

        private final long beganNanos = System.nanoTime();
        private int asked;
        private int refused;
        private int leastRestMillis = Integer.MAX_VALUE;
        private boolean isComing;
        private boolean done;
        private @Nullable Future<?> timer;

        Errand(Shard shard, WaitingReads.Read read, boolean mayLeave) {
            this.shard = shard;
            this.read = read;
            this.mayLeave = mayLeave;
        }

        void askNext() {
            cancelTimer();
            if (asked == shard.owners.size()) {
                leaveOrWait();
                return;
            }
            // Each owner has its own row of hubs, so that no one node carries both questions.
            int side = (first + asked++) % shard.owners.size();
            long lateNanos = Math.max(LEAST_LATE_NANOS, 2 * usualNanos);
            timer = loop.schedule(
                    this::askNext,
                    asked < shard.owners.size() ? lateNanos : lateNanos + LAST_WAIT_NANOS,
                    TimeUnit.NANOSECONDS);
            call(shard.owners.get(side), read.wanted(), side).whenCompleteAsync((reply, _) -> hear(reply), loop);
        }

        private void leaveOrWait() {
            long now = System.nanoTime();
            boolean isHopeless = refused == asked && !isComing;
            if (isHopeless || mayLeave || now - read.untilNanos() >= 0 || trickle.tryPass(now)) {
                end(null);
            } else if (refused == asked) {
                done = true;
                park(shard, read);
            } else {
                timer = loop.schedule(this::askNext, RETRY_NANOS, TimeUnit.NANOSECONDS);
            }
        }

        private void hear(MirrorProtocol.@Nullable Reply reply) {
            if (done) {
                return;
            }
            if (reply != null && reply.found() != null) {
                usualNanos +=
                        (Math.min(System.nanoTime() - beganNanos, 2 * usualNanos + LEAST_LATE_NANOS) - usualNanos) / 16;
                shard.isComing = false;
                end(reply.found());
                return;
            }
            leastRestMillis = Math.min(leastRestMillis, reply == null ? 0 : reply.restMillis());
            isComing |= reply != null && reply.isComing();
            if (++refused == shard.owners.size()) {
                shard.isComing = isComing;
                shard.restUntilNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(leastRestMillis);
            }
            if (refused == asked) {
                askNext();
            }
        }

        private void end(@Nullable Found found) {
            done = true;
            cancelTimer();
            read.listener().accept(found);
        }

        private void cancelTimer() {
            if (timer != null) {
                timer.cancel(false);
            }
        }
    }
}
