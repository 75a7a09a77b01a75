package io.tidewater.lake.catalog;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Rendezvous;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.task.FailureTracker;
import io.tidewater.spi.task.Threads;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;

/**
 * Spreads the planning of a huge table over the query nodes. A manifest always goes to the same one, so their caches
 * add up. The asking node's pin keeps the manifest in the store.
 */
public final class PeerPlanners implements ManifestPlanners {
    private static final long TIMEOUT_MILLIS = 5_000;

    /** A read goes on after its asker has given up, so that the next finds the manifest in the cache. */
    private static final long READ_MILLIS = 60_000;

    /** A parsed manifest takes up to about 10 MB. */
    private static final int MAX_MANIFESTS_AT_ONCE = 12;

    record Answer(List<DataFile> files) {}

    private static final Method<Question, Answer> PRUNE =
            Method.of(306, "lake.prune", Method.Lane.BULK, Question.class, Answer.class);

    private final NodeContext node;
    private final Cluster cluster;
    private final LongAdder unanswered;

    public PeerPlanners(NodeContext node, Cluster cluster) {
        this.node = node;
        this.cluster = cluster;
        this.unanswered = node.metrics()
                .counter(
                        "lake_unanswered_prunes_total",
                        "Manifests that this node read itself, since their own node was busy or slow");
    }

    public static void serve(NodeContext node, NodeCatalog catalog, Threads threads) {
        Semaphore room = new Semaphore(MAX_MANIFESTS_AT_ONCE);
        LongAdder pruned =
                node.metrics().counter("lake_pruned_manifests_total", "Manifests read for plans of huge tables");
        node.peers().serve(PRUNE, (question, _) -> {
            if (!room.tryAcquire()) {
                return CompletableFuture.failedFuture(
                        new TidewaterException(ErrorCode.OVERLOADED, "This node has no room for another manifest"));
            }
            pruned.increment();
            return threads.supply(() -> new Answer(catalog.prune(question, Deadline.afterMillis(READ_MILLIS))))
                    .whenComplete((_, _) -> room.release());
        });
    }

    @Override
    public int count() {
        return nodes().size();
    }

    @Override
    public Optional<List<DataFile>> ask(Question question, Deadline deadline) {
        try {
            return Rendezvous.first(nodes(), question.manifest().key())
                    .map(owner -> deadline.await(node.peers().call(owner, PRUNE, question, TIMEOUT_MILLIS)))
                    .map(Answer::files);
        } catch (TidewaterException e) {
            unanswered.increment();
            FailureTracker.report(
                    "Having another node read " + question.manifest().key(), e);
            return Optional.empty();
        }
    }

    private List<String> nodes() {
        return cluster.state().members().values().stream()
                .filter(member ->
                        member.state() == Member.State.UP && member.roles().contains(Member.Role.QUERY))
                .map(Member::id)
                .toList();
    }
}
