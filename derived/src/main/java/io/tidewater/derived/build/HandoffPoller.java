package io.tidewater.derived.build;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.store.PieceOwners;
import io.tidewater.derived.store.StageId;
import io.tidewater.spi.task.Task;
import io.tidewater.spi.task.Threads;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Asks the former leaders of this node's partitions for their {@link Handoff}s, and asks again until they have saved or
 * lost those pieces.
 */
final class HandoffPoller implements Task.Step {
    private static final long ANSWER_MILLIS = 2_000;

    /** A holder needs one save. One that takes this many rounds may be waiting for this node, which then does the work. */
    private static final int MAX_ROUNDS = 120;

    private final StageId id;
    private final StageDependencies parts;
    private final DerivationState state;
    private final Runnable reloadManifest;
    private final Runnable onChange;
    private final long roundMillis;

    /** By holder, the rounds in which it could have saved. */
    private final Map<String, Integer> rounds = new HashMap<>();

    HandoffPoller(
            StageId id,
            StageDependencies parts,
            DerivationState state,
            Runnable reloadManifest,
            Runnable onChange,
            long roundMillis) {
        this.id = id;
        this.parts = parts;
        this.state = state;
        this.reloadManifest = reloadManifest;
        this.onChange = onChange;
        this.roundMillis = roundMillis;
    }

    @Override
    public long run() {
        Map<String, Map<Integer, Integer>> inquiries = state.inquiries();
        Set<String> running =
                PieceOwners.of(parts.cluster().state(), Set.of(), "").running();
        List<Handoff> heard = Threads.inParallel(
                        inquiries.entrySet(),
                        inquiry -> running.contains(inquiry.getKey())
                                ? ask(inquiry.getKey(), inquiry.getValue())
                                : List.<Handoff>of())
                .stream()
                .flatMap(List::stream)
                .filter(handoff -> running.contains(handoff.holder()))
                .distinct()
                .toList();
        // What they have saved is no longer in their answers, and must not look like a gap.
        reloadManifest.run();
        state.takeHandoffs(withoutOverdue(heard), inquiries.values());
        onChange.run();
        return state.taken().isEmpty() ? Task.SLEEP : roundMillis;
    }

    /** Of the handoffs that a node has taken, only those are passed on whose holders this node does not ask itself. */
    private List<Handoff> ask(String node, Map<Integer, Integer> epochs) {
        List<Handoff> known = state.taken();
        try {
            Deadline deadline = Deadline.afterMillis(ANSWER_MILLIS);
            Handoff.Inquiry inquiry = new Handoff.Inquiry(id, parts.node().nodeId(), epochs);
            return deadline.await(parts.node().peers().call(node, Handoff.ASK, inquiry, ANSWER_MILLIS)).loans().stream()
                    .filter(handoff -> handoff.holder().equals(node) || !known.contains(handoff))
                    .toList();
        } catch (TidewaterException _) {
            return known.stream()
                    .filter(handoff -> handoff.holder().equals(node))
                    .toList();
        }
    }

    private List<Handoff> withoutOverdue(List<Handoff> heard) {
        long[] durable = parts.catalog().knownBoundary(id.tableId());
        Set<String> able = heard.stream()
                .filter(handoff -> durable != null && handoff.ranges().liesWithin(durable))
                .map(Handoff::holder)
                .collect(Collectors.toSet());
        rounds.keySet().retainAll(parts.store().isKnownDown() ? Set.of() : able);
        able.forEach(holder -> rounds.merge(holder, 1, Integer::sum));
        return heard.stream()
                .filter(handoff -> rounds.getOrDefault(handoff.holder(), 0) <= MAX_ROUNDS)
                .toList();
    }
}
