package io.tidewater.reads.mirror;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.core.Deadline;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Peers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Starts the rounds of all of a node's mirrors, and carries their questions. Rounds start together, so that their questions
 * to one node share a packet. The mirrors' thread owns it.
 */
final class Puller {
    /** Beyond this, a round's packets would take its node longer than the relays' extra hops do. */
    private static final int MAX_DIRECT_NODES = 64;

    /** Up to here, rounds cost so little that they follow one another at once. */
    private static final int UNPACED_NODES = 4;

    /** Rounds are this far apart for each further node, which keeps their share of the CPU the same at any size. */
    private static final long GAP_NANOS_PER_NODE = 150_000;

    private static final long RELAYED_GAP_NANOS = 10_000_000;
    private static final long CALL_MILLIS = 1_000;

    private final Sources sources;
    final EventExecutor loop;
    private final PullServer own;
    private final LongAdder rounds;
    private final LongAdder followerAsks;
    private final Pace roots = new Pace();
    private final Pace branches = new Pace();

    Puller(Sources sources, EventExecutor loop) {
        this.sources = sources;
        this.loop = loop;
        own = new PullServer(sources, loop);
        Peers peers = sources.node().peers();
        peers.serve(MirrorProtocol.PULL, (whole, _) -> own.pull(whole.pull(), whole.part()));
        peers.fanout().serve(MirrorProtocol.RELAYED_PULL, (pull, part, _) -> own.pull(pull, part));
        Metrics metrics = sources.node().metrics();
        rounds = metrics.counter("mirror_rounds_total", "Times that a mirror has asked for new rows");
        followerAsks =
                metrics.counter("mirror_follower_asks_total", "Questions put to a follower since its leader was late");
    }

    /** Even a mirror without reads asks this often. A leader keeps only so many bytes hot, but those last longer in a large cluster. */
    long keepUpNanos() {
        return TimeUnit.MILLISECONDS.toNanos(Math.clamp(10L * nodeCount(), 400, 2_000));
    }

    /** Runs it with the next rounds of its kind. A branch's round lasts as long as its root's, which paces it. */
    void soon(boolean ofRoot, Runnable start) {
        int nodes = nodeCount();
        if (ofRoot) {
            roots.add(
                    start, nodes > MAX_DIRECT_NODES ? RELAYED_GAP_NANOS : GAP_NANOS_PER_NODE * (nodes - UNPACED_NODES));
        } else {
            branches.add(start, 0);
        }
    }

    /** The answers, or their failures, come on the mirrors' thread, and never during this call. */
    void send(MirrorProtocol.Pull pull, List<Rounds.Ask> asks, Listener listener) {
        Peers peers = sources.node().peers();
        Map<String, Rounds.Ask> relayed = new HashMap<>();
        for (Rounds.Ask ask : asks) {
            String node = ask.source().node();
            boolean isLeader = node.equals(ask.source().leader());
            if (!isLeader) {
                followerAsks.increment();
            }
            if (node.equals(sources.node().nodeId())) {
                loop.execute(() -> hear(ask, own.pull(pull, partOf(ask)), listener));
            } else if (isLeader && nodeCount() > MAX_DIRECT_NODES) {
                relayed.put(node, ask);
            } else {
                hear(
                        ask,
                        peers.call(
                                node,
                                MirrorProtocol.PULL,
                                new MirrorProtocol.WholePull(pull, partOf(ask)),
                                CALL_MILLIS),
                        listener);
            }
        }
        if (!relayed.isEmpty()) {
            Map<String, MirrorProtocol.Part> parts = new HashMap<>();
            relayed.forEach((node, ask) -> parts.put(node, partOf(ask)));
            peers.fanout()
                    .ask(MirrorProtocol.RELAYED_PULL, pull, parts, Deadline.afterMillis(2 * CALL_MILLIS))
                    .forEach((node, answer) -> hear(Objects.requireNonNull(relayed.get(node)), answer, listener));
        }
    }

    /** Hears either an answer or a failure. */
    interface Listener {
        void hear(Rounds.Ask ask, Rounds.@Nullable Answer answer, @Nullable Throwable failure);
    }

    private void hear(Rounds.Ask ask, CompletableFuture<Rounds.Answer> answer, Listener listener) {
        answer.whenCompleteAsync((value, failure) -> listener.hear(ask, value, failure), loop);
    }

    private final class Pace {
        private List<Runnable> starts = new ArrayList<>();
        private long startedNanos = System.nanoTime();

        void add(Runnable start, long gapNanos) {
            starts.add(start);
            if (starts.size() == 1) {
                // Even without a delay, a scheduled task lets the loop read its sockets first.
                loop.schedule(
                        this::startAll, Math.max(0, startedNanos + gapNanos - System.nanoTime()), TimeUnit.NANOSECONDS);
            }
        }

        private void startAll() {
            startedNanos = System.nanoTime();
            List<Runnable> due = starts;
            starts = new ArrayList<>();
            rounds.add(due.size());
            due.forEach(Runnable::run);
        }
    }

    private int nodeCount() {
        return sources.cluster().state().members().size();
    }

    private static MirrorProtocol.Part partOf(Rounds.Ask ask) {
        return new MirrorProtocol.Part(ask.source().leader(), ask.partitions(), ask.after());
    }
}
