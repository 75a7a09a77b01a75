package io.tidewater.reads.mirror;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.node.HedgeDelay;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Peers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Starts the rounds of all of a node's mirrors, and carries their questions, directly or through hubs. The mirrors' thread owns it. */
final class Puller {
    /** Beyond this, a busy mirror's packets to all nodes would cost more than a hop through a hub does. */
    private static final int MAX_DIRECT_NODES_IF_BUSY = 8;

    /** Up to here, rounds cost so little that they follow one another at once. */
    private static final int UNPACED_NODES = 4;

    /** Rounds are this far apart for each further node, until the hubs' ticks pace them. */
    private static final long GAP_NANOS_PER_NODE = 150_000;

    private static final long MAX_GAP_NANOS = 3_000_000;

    /** Others are asked long before this. It only has to let a busy leader's largest answer through, or a mirror that is behind would stay so. */
    private static final long CALL_MILLIS = 3_000;

    private static final long HUB_MILLIS = 1_000;

    /** Hears either an answer or a failure. */
    interface Listener {
        void hear(Rounds.Ask ask, Rounds.@Nullable Answer answer, @Nullable Throwable failure);
    }

    final EventExecutor loop;

    private final Sources sources;
    private final Peers peers;
    private final Routes routes;
    private final PullServer own;
    private final Hub hub;
    private final Ticks starts;
    private final LongAdder rounds;
    private final LongAdder followerAsks;
    private final LongAdder reroutes;
    private final HedgeDelay hedgeDelay = new HedgeDelay();
    private volatile long heardNanos = System.nanoTime();

    Puller(Sources sources, EventExecutor loop, Routes routes) {
        this.sources = sources;
        this.loop = loop;
        this.routes = routes;
        peers = sources.node().peers();
        own = new PullServer(
                sources,
                loop,
                sources.node()
                        .metrics()
                        .counter(
                                "mirror_shared_answers_total",
                                "Answers from rows that were extracted once for all shards"));
        hub = new Hub(loop, () -> routes().tickNanos(), this::callDirectly);
        starts = new Ticks(loop);

        peers.serve(MirrorProtocol.PULL, (question, _) -> own.pull(question.pull(), question.part()));

        Metrics metrics = sources.node().metrics();
        rounds = metrics.counter("mirror_rounds_total", "Times that a mirror has asked for new rows");
        followerAsks =
                metrics.counter("mirror_follower_asks_total", "Questions put to a follower since its leader was late");
        LongAdder passed =
                metrics.counter("mirror_passed_total", "Other nodes' questions that this node passed on as a hub");
        peers.serve(MirrorProtocol.PASS_PULL, (question, _) -> {
            passed.increment();
            return hub.pass(question);
        });
        reroutes = metrics.counter("mirror_reroutes_total", "Questions sent again since their hub failed or was late");
    }

    /** Even a mirror without reads asks this often. A leader keeps only so many bytes hot, but those last longer in a large cluster. */
    long keepUpNanos() {
        return TimeUnit.MILLISECONDS.toNanos(Math.clamp(10L * nodeCount(), 400, 2_000));
    }

    /** Others are asked once an answer takes this long. It follows the median leader, since among hundreds one is always slow. */
    long lateNanos() {
        return hedgeDelay.nanos();
    }

    /** When another node last answered a question. */
    long heardNanos() {
        return heardNanos;
    }

    /** Half of a round's partitions were proved in this time. */
    void noteUsual(long nanos) {
        hedgeDelay.record(nanos);
    }

    /** Rounds start together, so that their questions to one node share a packet. */
    void soon(Runnable start) {
        rounds.increment();
        starts.add(Math.min(GAP_NANOS_PER_NODE * (nodeCount() - UNPACED_NODES), MAX_GAP_NANOS), start);
    }

    /** The answers, or their failures, come on the mirrors' thread, and never during this call. */
    void send(MirrorProtocol.Pull pull, List<Rounds.Ask> asks, boolean isBusy, Listener listener) {
        for (Rounds.Ask ask : asks) {
            followerAsks.add(ask.source().isLeader() ? 0 : 1);
        }
        if (peers.fanout().isDirect() && (!isBusy || nodeCount() <= MAX_DIRECT_NODES_IF_BUSY)) {
            for (Rounds.Ask ask : asks) {
                callDirectly(MirrorProtocol.Addressed.of(pull, ask))
                        .whenCompleteAsync((answer, failure) -> listener.hear(ask, answer, failure), loop);
            }
        } else if (!asks.isEmpty()) {
            new ThroughHubs(pull, new Sending(routes(), routes.nextRow(isBusy)), listener).begin(asks);
        }
    }

    private CompletableFuture<Rounds.Answer> callDirectly(MirrorProtocol.Addressed question) {
        return isSelf(question.node())
                ? CompletableFuture.completedFuture(question)
                        .thenComposeAsync(_ -> own.pull(question.pull(), question.part()), loop)
                : call(question.node(), MirrorProtocol.PULL, question, CALL_MILLIS);
    }

    private CompletableFuture<Rounds.Answer> call(
            String node,
            Method<MirrorProtocol.Addressed, Rounds.Answer> method,
            MirrorProtocol.Addressed question,
            long timeoutMillis) {
        CompletableFuture<Rounds.Answer> answer = peers.call(node, method, question, timeoutMillis);
        answer.thenRun(() -> heardNanos = System.nanoTime());
        return answer;
    }

    private boolean isSelf(String node) {
        return node.equals(sources.node().nodeId());
    }

    private Routes routes() {
        return routes.among(sources.cluster().state().members());
    }

    private int nodeCount() {
        return sources.cluster().state().members().size();
    }

    /** Does what a {@link Sending} decides. */
    private final class ThroughHubs {
        private final MirrorProtocol.Pull pull;
        private final Sending sending;
        private final Listener listener;
        private @Nullable Future<?> timer;

        ThroughHubs(MirrorProtocol.Pull pull, Sending sending, Listener listener) {
            this.pull = pull;
            this.sending = sending;
            this.listener = listener;
        }

        void begin(List<Rounds.Ask> asks) {
            sending.begin(asks, System.nanoTime()).forEach(this::send);
            watch();
        }

        private void callAgain(List<Sending.Leg> legs) {
            reroutes.add(legs.size());
            legs.forEach(this::send);
        }

        private void send(Sending.Leg leg) {
            MirrorProtocol.Addressed question = MirrorProtocol.Addressed.of(pull, leg.ask());
            (isSelf(leg.hub())
                            ? hub.pass(question)
                            : call(leg.hub(), MirrorProtocol.PASS_PULL, question, CALL_MILLIS + HUB_MILLIS))
                    .whenCompleteAsync((answer, failure) -> hear(leg, answer, failure), loop);
        }

        private void hear(Sending.Leg leg, Rounds.@Nullable Answer answer, @Nullable Throwable failure) {
            boolean isOutcome;
            if (failure != null && TidewaterException.from(failure).code().isTransient()) {
                List<Sending.Leg> instead = sending.failed(leg, System.nanoTime());
                isOutcome = instead == null;
                callAgain(instead == null ? List.of() : instead);
            } else {
                isOutcome = sending.answered(leg);
            }
            watch();
            if (isOutcome) {
                listener.hear(leg.ask(), answer, failure);
            }
        }

        private void watch() {
            if (sending.awaitsHubs() && timer == null) {
                timer = loop.schedule(this::passSilentHubs, lateNanos(), TimeUnit.NANOSECONDS);
            } else if (!sending.awaitsHubs() && timer != null) {
                timer.cancel(false);
                timer = null;
            }
        }

        private void passSilentHubs() {
            timer = null;
            callAgain(sending.passSilentHubs(System.nanoTime()));
            watch();
        }
    }
}
