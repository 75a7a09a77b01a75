package io.tidewater.client;

import io.tidewater.core.Deadline;
import io.tidewater.core.Outcome;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.ClientProtocol;
import io.tidewater.core.protocol.ProducerSequence;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Sends the statements that have a sequence. Each goes to the table that its name meant before the first attempt, since no other knows
 * that sequence. The table of one whose outcome stayed unknown is kept, for the caller's own retry or status call.
 */
final class OnceCalls {
    private record Key(String sql, ProducerSequence sequence) {}

    private record Target(String name, long tableId) {}

    private final Nodes nodes;
    private final Map<Key, Target> unsettled = new ConcurrentHashMap<>();

    OnceCalls(Nodes nodes) {
        this.nodes = nodes;
    }

    CompletableFuture<QueryResult> run(Query query, ProducerSequence sequence, Duration timeout) {
        Deadline deadline = Deadline.afterMillis(timeout.toMillis());
        Key key = new Key(query.sql(), sequence);
        Target earlier = unsettled.get(key);
        return (earlier != null ? CompletableFuture.completedFuture(earlier) : targetOf(key, timeout))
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

    /** The table that a status call for this name must ask. */
    long tableFor(String name, long tableId, String producer, long sequence) {
        return unsettled.entrySet().stream()
                .filter(entry -> entry.getKey().sequence.producer().equals(producer)
                        && entry.getKey().sequence.sequence() == sequence
                        && entry.getValue().name.equalsIgnoreCase(name))
                .max(Comparator.comparingInt(entry -> entry.getKey().sequence.generation()))
                .map(entry -> entry.getValue().tableId)
                .orElse(tableId);
    }

    private CompletableFuture<Target> targetOf(Key key, Duration timeout) {
        if (key.sequence.tableId() != 0) {
            return CompletableFuture.completedFuture(new Target("", key.sequence.tableId()));
        }
        return nodes.call(
                        ClientProtocol.QUERY,
                        Query.of("SHOW TARGET OF " + key.sql)::toRequest,
                        Nodes.Retry.ALWAYS,
                        timeout)
                .handle((answer, failure) -> {
                    if (failure != null) {
                        throw TidewaterException.from(failure)
                                .problem()
                                .withOutcome(Outcome.NOT_WRITTEN)
                                .toException();
                    }
                    ColumnBatch row = answer.value().batches().getFirst();
                    return new Target(
                            (String) Objects.requireNonNull(row.column(0).valueAt(0)),
                            row.column(1).longAt(0));
                });
    }
}
