package io.tidewater.derived.build;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.store.PieceOwners;
import io.tidewater.derived.store.StageId;
import io.tidewater.spi.task.Task;
import io.tidewater.spi.task.Threads;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Asks the former leaders of this node's partitions for their {@link Handoff}s until they have answered, and asks again until they
 * have saved or lost those pieces.
 */
final class HandoffPoller implements Task.Step {
    private static final long ANSWER_MILLIS = 2_000;
    private static final int ROUNDS_TO_SAVE = 120;

    /** The stage that it asks for. */
    interface Stage {
        /** Fetches the committer's manifest, and returns whether that worked. */
        boolean reloadManifest();

        /** The same from any node. */
        boolean learnFrom(String node, long version, Deadline deadline);

        void coverChanged();
    }

    private final StageId id;
    private final StageDependencies parts;
    private final DerivationState state;
    private final Stage stage;
    private final long roundMillis;
    private final HandoffPatience patience;

    HandoffPoller(StageId id, StageDependencies parts, DerivationState state, Stage stage, long roundMillis) {
        this.id = id;
        this.parts = parts;
        this.state = state;
        this.stage = stage;
        this.roundMillis = roundMillis;
        this.patience = new HandoffPatience(ROUNDS_TO_SAVE * roundMillis);
    }

    @Override
    public long run() {
        Map<String, Map<Integer, Integer>> inquiries = state.inquiries();
        Set<String> running =
                PieceOwners.of(parts.cluster().state(), Set.of(), "").running();
        Set<String> silent = new HashSet<>(inquiries.keySet());
        silent.retainAll(running);
        Map<String, List<Handoff>> answers = new ConcurrentHashMap<>();
        Threads.inParallel(silent, node -> ask(node, inquiries.getOrDefault(node, Map.of()), answers));
        // What they have saved is no longer in their answers, and must not look like a gap.
        if (!stage.reloadManifest()) {
            Threads.inParallel(
                    List.copyOf(answers.keySet()),
                    node -> stage.learnFrom(node, Long.MAX_VALUE, Deadline.afterMillis(ANSWER_MILLIS))
                            || answers.remove(node) == null);
        }
        silent.removeAll(answers.keySet());
        List<Handoff> heard = Stream.concat(
                        answers.values().stream().flatMap(List::stream),
                        state.taken().stream().filter(handoff -> silent.contains(handoff.holder())))
                .filter(handoff -> running.contains(handoff.holder()))
                .distinct()
                .toList();
        long now = Threads.nowMillis();
        long[] durable = parts.store().isKnownDown() ? null : parts.catalog().knownBoundary(id.tableId());
        state.takeHandoffs(
                patience.withoutOverdue(heard, durable, now), inquiries.values(), patience.awaited(silent, now));
        stage.coverChanged();
        return state.inquiries().isEmpty() ? Task.SLEEP : roundMillis;
    }

    /** Of the handoffs that a node has taken, only those are passed on whose holders this node does not ask itself. */
    private boolean ask(String node, Map<Integer, Integer> epochs, Map<String, List<Handoff>> answers) {
        List<Handoff> known = state.taken();
        try {
            Handoff.Inquiry inquiry = new Handoff.Inquiry(id, parts.node().nodeId(), epochs);
            Handoff.Answer answer = Deadline.afterMillis(ANSWER_MILLIS)
                    .await(parts.node().peers().call(node, Handoff.ASK, inquiry, ANSWER_MILLIS));
            answers.put(
                    node,
                    answer.loans().stream()
                            .filter(handoff -> handoff.holder().equals(node) || !known.contains(handoff))
                            .toList());
            return true;
        } catch (TidewaterException _) {
            return false;
        }
    }
}
