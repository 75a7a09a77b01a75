package io.tidewater.derived.build;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.derived.node.Neighbours;
import io.tidewater.derived.store.Owners;
import io.tidewater.derived.store.StageId;
import io.tidewater.spi.task.Task;
import io.tidewater.spi.task.Threads;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Asks former leaders what they hold of this node's partitions, and asks again until they have saved it or lost it. */
final class Borrower implements Task.Step {
    private static final long ANSWER_MILLIS = 2_000;

    /** A holder needs one save. One that takes this many rounds may be waiting for this node, which then does the work. */
    private static final int MAX_ROUNDS = 120;

    private final StageId id;
    private final Neighbours parts;
    private final DerivationState state;
    private final Runnable reloadManifest;
    private final Runnable onChange;
    private final long roundMillis;

    /** By holder, the rounds in which it could have saved. */
    private final Map<String, Integer> rounds = new HashMap<>();

    Borrower(
            StageId id,
            Neighbours parts,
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
        Set<String> running = Owners.of(parts.cluster().state(), Set.of(), "").running();
        List<Loan> heard = Threads.inParallel(
                        inquiries.entrySet(),
                        inquiry -> running.contains(inquiry.getKey())
                                ? ask(inquiry.getKey(), inquiry.getValue())
                                : List.<Loan>of())
                .stream()
                .flatMap(List::stream)
                .filter(loan -> running.contains(loan.holder()))
                .distinct()
                .toList();
        // What they have saved is no longer in their answers, and must not look like a gap.
        reloadManifest.run();
        state.borrow(withoutOverdue(heard), inquiries.values());
        onChange.run();
        return state.borrowed().isEmpty() ? Task.SLEEP : roundMillis;
    }

    /** Of the loans that a node has taken, only those are passed on whose holders this node does not ask itself. */
    private List<Loan> ask(String node, Map<Integer, Integer> epochs) {
        List<Loan> known = state.borrowed();
        try {
            Deadline deadline = Deadline.afterMillis(ANSWER_MILLIS);
            Loan.Inquiry inquiry = new Loan.Inquiry(id, parts.node().nodeId(), epochs);
            return deadline.await(parts.node().peers().call(node, Loan.ASK, inquiry, ANSWER_MILLIS)).loans().stream()
                    .filter(loan -> loan.holder().equals(node) || !known.contains(loan))
                    .toList();
        } catch (TidewaterException _) {
            return known.stream().filter(loan -> loan.holder().equals(node)).toList();
        }
    }

    private List<Loan> withoutOverdue(List<Loan> heard) {
        long[] durable = parts.catalog().knownBoundary(id.tableId());
        Set<String> able = heard.stream()
                .filter(loan -> durable != null && loan.ranges().liesWithin(durable))
                .map(Loan::holder)
                .collect(Collectors.toSet());
        rounds.keySet().retainAll(parts.store().isKnownDown() ? Set.of() : able);
        able.forEach(holder -> rounds.merge(holder, 1, Integer::sum));
        return heard.stream()
                .filter(loan -> rounds.getOrDefault(loan.holder(), 0) <= MAX_ROUNDS)
                .toList();
    }
}
