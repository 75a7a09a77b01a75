package io.tidewater.server.observe;

import io.tidewater.core.Deadline;
import io.tidewater.core.Since;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.task.Background;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Times probes to a few peers. The controller compares all nodes' figures to find a slow one. See journal/slow-nodes.md. */
final class PeerLatencies {
    private static final Logger LOG = LoggerFactory.getLogger(PeerLatencies.class);
    private static final Method<Empty, Empty> ECHO =
            Method.of(729, "echo", Method.Lane.CONTROL, Empty.class, Empty.class);

    /** A link with a wrong MTU passes the empty echo, and no row. */
    @Since(7)
    private static final Method<Padding, Padding> PADDED_ECHO =
            Method.of(730, "padded echo", Method.Lane.CONTROL, Padding.class, Padding.class);

    record Padding(byte[] bytes) {}

    private static final Padding OVER_ONE_PACKET = new Padding(new byte[1_600]);

    /** Each node is timed by the three before it, so one of those can be slow itself. */
    private static final int PEERS = 3;

    private static final int SAMPLES = 12;
    private static final long MEAN_GAP_MILLIS = 200;
    private static final long TIMEOUT_MILLIS = 10_000;

    /** A peer whose last answers all took less is asked only once in {@link #PROMPT_GAP_MILLIS}. */
    private static final int PROMPT_MICROS = 8_000;

    private static final long PROMPT_GAP_MILLIS = 1_000;

    private final NodeContext node;
    private final Cluster cluster;
    private final Consumer<Map<String, Integer>> report;
    /** By run. Owned by the task. */
    private final Map<Long, Peer> peers = new HashMap<>();

    // Owned by the task.
    private long stateVersion = -1;
    private List<Member> next = List.of();

    private volatile int slowestMicros;
    private volatile Map<String, Trial> paddedEchoes = Map.of();

    private PeerLatencies(NodeContext node, Cluster cluster, Consumer<Map<String, Integer>> report) {
        this.node = node;
        this.cluster = cluster;
        this.report = report;
        node.peers().serve(ECHO, (_, _) -> CompletableFuture.completedFuture(Empty.VALUE));
        node.peers().serve(PADDED_ECHO, (_, _) -> CompletableFuture.completedFuture(OVER_ONE_PACKET));
        node.metrics()
                .gauge(
                        "peer_answer_micros",
                        "The answer time of the slowest peer that this node probes, or 0",
                        () -> slowestMicros);
    }

    /** {@code report} gets the microseconds that a third of each peer's last answers took at least. */
    static PeerLatencies start(
            NodeContext node, Cluster cluster, Executor timer, Consumer<Map<String, Integer>> report) {
        PeerLatencies latencies = new PeerLatencies(node, cluster, report);
        node.background()
                .task("Timing the peers", Background.NO_TABLE, timer, latencies::step)
                .wakeAfter(MEAN_GAP_MILLIS);
        return latencies;
    }

    /** By peer, for how long no padded echo has come back. Any thread may call. */
    Map<String, Integer> pendingMillis() {
        Map<String, Integer> millis = new HashMap<>();
        paddedEchoes.forEach((nodeId, trial) -> millis.put(nodeId, trial.pendingMillis(Deadline.nowMillis())));
        return millis;
    }

    private long step() {
        ClusterState state = cluster.state();
        if (state.version() != stateVersion) {
            stateVersion = state.version();
            next = nextMembers(state);
            peers.keySet().retainAll(next.stream().map(Member::runId).toList());
            paddedEchoes = next.stream()
                    .collect(Collectors.toMap(
                            Member::id, member -> peers.computeIfAbsent(member.runId(), _ -> new Peer()).padded));
        }
        boolean allPrompt = true;
        Map<String, Integer> micros = new HashMap<>();
        for (Member member : next) {
            Peer peer = peers.computeIfAbsent(member.runId(), _ -> new Peer());
            int[] sorted = peer.sorted();
            if (sorted.length == SAMPLES) {
                micros.put(member.id(), sorted[SAMPLES * 2 / 3]);
            }
            long now = System.nanoTime();
            boolean prompt = sorted.length == SAMPLES && sorted[SAMPLES - 1] < PROMPT_MICROS;
            allPrompt &= prompt;
            if (!prompt || now - peer.askedNanos >= TimeUnit.MILLISECONDS.toNanos(PROMPT_GAP_MILLIS)) {
                peer.askedNanos = now;
                echo(member.id(), peer, now)
                        .whenComplete((_, failure) -> peer.note(failure == null, System.nanoTime() - now));
            }
        }
        LOG.debug("Microseconds until the peers answer: {}", micros);
        slowestMicros = micros.values().stream().reduce(0, Math::max);
        report.accept(micros);
        // A fixed gap could keep step with a CPU quota's period, and always find the peer awake.
        return (allPrompt && !next.isEmpty() ? PROMPT_GAP_MILLIS - MEAN_GAP_MILLIS / 2 : 0)
                + ThreadLocalRandom.current().nextLong(MEAN_GAP_MILLIS / 2, MEAN_GAP_MILLIS * 3 / 2);
    }

    /** One a second is padded, so the frequent probes of a late peer do not fill a narrow link. */
    private CompletableFuture<?> echo(String nodeId, Peer peer, long nowNanos) {
        if (cluster.featureLevel() < Trials.LEVEL
                || nowNanos - peer.paddedNanos < TimeUnit.MILLISECONDS.toNanos(PROMPT_GAP_MILLIS)) {
            return node.peers().call(nodeId, ECHO, Empty.VALUE, TIMEOUT_MILLIS);
        }
        peer.paddedNanos = nowNanos;
        peer.padded.begin(Deadline.nowMillis());
        return node.peers()
                .call(nodeId, PADDED_ECHO, OVER_ONE_PACKET, TIMEOUT_MILLIS)
                .thenRun(() -> peer.padded.succeed(Deadline.nowMillis()));
    }

    private List<Member> nextMembers(ClusterState state) {
        return state.members().values().stream()
                .filter(member -> member.state().isRunning() && !member.id().equals(node.nodeId()))
                .sorted(Comparator.comparing((Member member) -> member.id().compareTo(node.nodeId()) < 0)
                        .thenComparing(Member::id))
                .limit(PEERS)
                .toList();
    }

    private static final class Peer {

        final Trial padded = new Trial();
        long askedNanos;
        long paddedNanos = System.nanoTime();
        private final Deque<Integer> micros = new ArrayDeque<>();

        /** Silence is no answer time. The failure detector and the log's suspicions deal with it. */
        synchronized void note(boolean answered, long nanos) {
            if (answered) {
                micros.add((int) TimeUnit.NANOSECONDS.toMicros(nanos));
            }
            if (!answered || micros.size() > SAMPLES) {
                micros.poll();
            }
        }

        synchronized int[] sorted() {
            return micros.stream().mapToInt(Integer::intValue).sorted().toArray();
        }
    }
}
