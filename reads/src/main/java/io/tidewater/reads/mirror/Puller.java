package io.tidewater.reads.mirror;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.core.wire.Empty;
import io.tidewater.reads.mirror.HubChoice.Team;
import io.tidewater.reads.mirror.PullProtocol.Answer;
import io.tidewater.reads.mirror.PullProtocol.Question;
import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.node.HedgeDelay;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.node.SpareMemory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Starts the rounds of all of a node's mirrors, and carries their questions to hubs. The mirrors' thread owns it. */
final class Puller {
    /** Beyond this, a busy mirror's packets to all nodes would cost more than a hop through a hub does. */
    private static final int MAX_DIRECT_NODES_IF_BUSY = 8;

    /** Up to here, rounds cost so little that they follow one another at once. */
    private static final int UNPACED_NODES = 4;

    /** Rounds are this far apart for each further node, unless they are few and hubs pace them. */
    private static final long GAP_NANOS_PER_NODE = 150_000;

    private static final long MAX_GAP_NANOS = 3_000_000;

    /** A hub finds a leader late at about the time that it would itself be, and its notice of that needs this long to come. */
    private static final long NOTICE_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    /** The entries of a gap may take this share of the mirrors' memory, beside it. */
    private static final int GAPS_IN_BUDGET = 8;

    private static final int MAX_TEAM = 8;

    final EventExecutor loop;
    final HubChoice hubs;
    final Contact contact;
    final Hub own;

    private final MirrorDependencies sources;
    private final Peers peers;
    private final TickBatcher starts;
    private final Executor gapLoader;
    private final LongAdder gaps;
    private final LongAdder rounds;
    private final LongAdder questions;
    private final HedgeDelay hedgeDelay = new HedgeDelay();
    private final Team alone = new Team(List.of());
    private ClusterState teamsState = ClusterState.UNKNOWN;
    private Team common = alone;
    private Team neighbours = alone;

    /** For the pulled entries that all its mirrors keep for other nodes' copies. */
    final SpareMemory copyMemory;

    Puller(MirrorDependencies sources, EventExecutor loop, Executor gapLoader) {
        this.gapLoader = gapLoader;
        copyMemory = sources.node()
                .memory()
                .newSpare(
                        sources.node().bytesFor(MemoryShare.MIRROR_COPIES),
                        sources.node().memory().stepBytes());
        this.sources = sources;
        this.loop = loop;
        peers = sources.node().peers();
        NodeWatch watch = new NodeWatch(peers::silentMillis);
        contact = new Contact(watch);
        own = new Hub(sources, loop, watch, contact);
        starts = new TickBatcher(loop);
        Metrics metrics = sources.node().metrics();
        rounds = metrics.counter("mirror_rounds_total", "Times that a mirror has asked for new rows");
        questions =
                metrics.counter("mirror_hub_asks_total", "Questions that this node's mirrors put to other nodes' hubs");
        gaps = metrics.counter("mirror_gaps_total", "Times that a mirror has read from files what it had missed");
        LongAdder reroutes = metrics.counter(
                "mirror_reroutes_total", "Times that a hub was passed by since it failed or was silent");
        hubs = new HubChoice(sources.node().nodeId(), watch, reroutes::increment, System.nanoTime());
        peers.serve(PullProtocol.WAITING, (_, hub) -> {
            contact.heard();
            hubs.heard(hub, System.nanoTime());
            return CompletableFuture.completedFuture(Empty.VALUE);
        });
    }

    /** Even a mirror without reads asks this often. A leader keeps only so many bytes hot, but those last longer in a large cluster. */
    long keepUpNanos() {
        return TimeUnit.MILLISECONDS.toNanos(Math.clamp(10L * nodeCount(), 400, 2_000));
    }

    /** Others are asked once a hub has been silent for this long. */
    long lateNanos() {
        return hedgeDelay.nanos() + NOTICE_NANOS;
    }

    /** Half of a round's partitions were proved in this time. */
    void noteUsual(long nanos) {
        hedgeDelay.record(nanos);
    }

    /** Rounds start together, so that their questions to one node share a packet. */
    void soon(boolean isBusy, Runnable start) {
        rounds.increment();
        boolean isPaced = isBusy || peers.fanout().isDirect();
        starts.add(isPaced ? Math.min(GAP_NANOS_PER_NODE * (nodeCount() - UNPACED_NODES), MAX_GAP_NANOS) : 0, start);
    }

    /**
     * With few leaders and no shards, a node pulls for itself. Otherwise mirrors ask the cluster's hubs, where their questions meet. A few hubs
     * could not carry the rounds of every node, so busy mirrors have their neighbours for hubs.
     */
    @SuppressWarnings("ReferenceEquality") // What is unchanged is shared between states.
    Team teamFor(EncodedSubject encodedSubject, boolean isBusy) {
        if (encodedSubject.subject.shardCount() == 1
                && peers.fanout().isDirect()
                && (!isBusy || nodeCount() <= MAX_DIRECT_NODES_IF_BUSY)) {
            return alone;
        }
        ClusterState state = sources.cluster().state();
        if (state.members() != teamsState.members() || state.reads() != teamsState.reads()) {
            teamsState = state;
            List<String> readers = MirrorOwners.readers(state);
            List<String> chosen = MirrorOwners.hubs(state);
            int size = Math.clamp((int) Math.sqrt(nodeCount()), 1, MAX_TEAM);
            common = chosen.isEmpty() ? Team.around("", readers, size) : new Team(chosen);
            neighbours = Team.around(hubs.self, readers, size);
        }
        return isBusy ? neighbours : common;
    }

    @Nullable
    Long newRound() {
        return sources.cluster().featureLevel() >= PullProtocol.LEVEL
                ? ThreadLocalRandom.current().nextLong()
                : null;
    }

    CompletableFuture<Answer> ask(String hub, Question question) {
        if (hub.equals(hubs.self)) {
            return own.ask(question, hub);
        }
        questions.increment();
        CompletableFuture<Answer> answer =
                contact.calling(hub, peers.call(hub, PullProtocol.ASK, question, PullProtocol.CALL_MILLIS));
        return sources.cluster().featureLevel() >= PullProtocol.LEVEL ? answer : answer.thenApply(Answer::torn);
    }

    CompletableFuture<Answer> loadGap(Subject subject, long since, PullProtocol.Span span) {
        gaps.increment();
        GapLoader loader = new GapLoader(sources, sources.node().bytesFor(MemoryShare.MIRRORS) / GAPS_IN_BUDGET);
        return CompletableFuture.supplyAsync(() -> loader.load(subject, since, span), gapLoader);
    }

    private int nodeCount() {
        return sources.cluster().state().members().size();
    }
}
