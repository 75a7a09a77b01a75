package io.tidewater.client;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.ClientProtocol;
import io.tidewater.core.protocol.ProducerSequence;
import io.tidewater.core.protocol.WriteStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends the statements that have a sequence. Each goes to the table that its name meant before the first attempt, since no other knows
 * that sequence. The table of one whose outcome stayed unknown is kept, until the caller's own retry or status call settles it.
 */
final class OnceCalls {
    private record Key(String sql, ProducerSequence sequence) {}

    private record Target(String name, long tableId) {}

    /** It names no table that must exist. */
    private static final String ANY_STATEMENT = "CREATE TABLE t AS SELECT 1";

    private final Nodes nodes;
    private final Map<Key, Target> unsettled = new ConcurrentHashMap<>();

    OnceCalls(Nodes nodes) {
        this.nodes = nodes;
    }

    CompletableFuture<QueryResult> run(Query query, ProducerSequence sequence, Duration timeout) {
        Deadline deadline = Deadline.afterMillis(timeout.toMillis());
        Key key = new Key(query.sql(), sequence.inTable(0));
        long givenId = sequence.tableId();
        Target earlier = Optional.ofNullable(unsettled.get(key))
                .filter(known -> givenId == 0 || givenId == known.tableId)
                .orElse(null);
        return targetOf(query.sql(), givenId, earlier, timeout)
                .thenCompose(target -> nodes.call(
                                ClientProtocol.QUERY,
                                millis -> query.toRequest(millis).withSequence(sequence.inTable(target.tableId)),
                                Nodes.Retry.ONCE,
                                Duration.ofMillis(deadline.remainingMillis()))
                        .handle((first, failure) -> {
                            if (failure == null) {
                                unsettled.remove(key);
                                return nodes.resultOf(first.value(), first.address(), timeout);
                            }
                            TidewaterException cause = TidewaterException.from(failure);
                            if (earlier == null && cause.problem().outcome() == Outcome.NOT_WRITTEN) {
                                throw cause;
                            }
                            unsettled.put(key, target);
                            throw Nodes.afterUnknownOutcome(cause);
                        }));
    }

    /**
     * Makes a status call for the table of this name and ID, or for the one that had the name when a statement was left in doubt.
     *
     * @param generation the last of the attempts that the call settles
     */
    CompletableFuture<WriteStatus> settle(
            Table table,
            String producer,
            long sequence,
            int generation,
            LongFunction<CompletableFuture<WriteStatus>> ask) {
        Map<Key, Target> inDoubt = new HashMap<>(unsettled);
        inDoubt.keySet()
                .removeIf(key -> !key.sequence.producer().equals(producer) || key.sequence.sequence() != sequence);
        long tableId = inDoubt.entrySet().stream()
                .filter(entry -> entry.getValue().name.equalsIgnoreCase(table.name()))
                .max(Comparator.comparingInt(entry -> entry.getKey().sequence.generation()))
                .map(entry -> entry.getValue().tableId)
                .orElse(table.id());
        return ask.apply(tableId).whenComplete((_, failure) -> {
            // No later call would say more of a table that has been dropped.
            if (failure == null || TidewaterException.from(failure).code() == ErrorCode.NOT_FOUND) {
                inDoubt.forEach((key, target) -> {
                    if (target.tableId == tableId && key.sequence.generation() <= generation) {
                        unsettled.remove(key, target);
                    }
                });
            }
        });
    }

    /** It asks even if it has the ID. Nodes of 0.5.0 would ignore the sequence, and no answer comes while one can be a member. */
    private CompletableFuture<Target> targetOf(String sql, long givenId, @Nullable Target earlier, Duration timeout) {
        return nodes.call(
                        ClientProtocol.QUERY,
                        Query.of("SHOW TARGET OF " + (givenId == 0 ? sql : ANY_STATEMENT))::toRequest,
                        Nodes.Retry.ALWAYS,
                        timeout)
                .handle((answer, failure) -> {
                    if (failure != null) {
                        Problem problem = TidewaterException.from(failure).problem();
                        if (earlier != null && problem.code() == ErrorCode.NOT_FOUND) {
                            return earlier;
                        }
                        throw problem.withOutcome(earlier == null ? Outcome.NOT_WRITTEN : Outcome.UNKNOWN)
                                .toException();
                    }
                    if (givenId != 0) {
                        return earlier != null ? earlier : new Target("", givenId);
                    }
                    ColumnBatch row = answer.value().batches().getFirst();
                    Target now = new Target(
                            (String) Objects.requireNonNull(row.column(0).valueAt(0)),
                            row.column(1).longAt(0));
                    if (earlier != null && earlier.tableId != now.tableId) {
                        throw ambiguous(earlier, now);
                    }
                    return now;
                });
    }

    /** A retry and the next run of a job that makes its table anew look the same. */
    private static TidewaterException ambiguous(Target earlier, Target now) {
        return Problem.of(
                        ErrorCode.INVALID_REQUEST,
                        "This statement is still in doubt, and another table now has the name %s. Settle it with Table.status, or pass onTable(%s) to retry it, or %s to run it anew"
                                .formatted(now.name, earlier.tableId, now.tableId))
                .withOutcome(Outcome.UNKNOWN)
                .toException();
    }
}
