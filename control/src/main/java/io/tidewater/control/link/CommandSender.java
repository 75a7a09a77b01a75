package io.tidewater.control.link;

import io.tidewater.control.protocol.VoterResponse;
import io.tidewater.control.state.Command;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.store.RecordCheck;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.DefinitionsLease;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Sends a node's commands to the controller, and waits until the node's own state shows their effect. So a client that has
 * changed a definition sees the change in its next statement. Any thread may call.
 */
final class CommandSender {
    /** After this long without the controller's answer, a read asks the store about floors too. */
    private static final long REFRESH_PATIENCE_MILLIS = 500;

    private static final long POLL_MILLIS = 5;

    private final String nodeId;
    private final VoterCalls voters;
    private final RecordCheck record;
    private final Supplier<ControlState> published;
    private final BooleanSupplier closed;

    CommandSender(
            String nodeId,
            VoterCalls voters,
            RecordCheck record,
            Supplier<ControlState> published,
            BooleanSupplier closed) {
        this.nodeId = nodeId;
        this.voters = voters;
        this.record = record;
        this.published = published;
        this.closed = closed;
    }

    CompletableFuture<Void> request(Command command, Deadline deadline) {
        return request(command, deadline, closed);
    }

    private CompletableFuture<Void> request(Command command, Deadline deadline, BooleanSupplier stopped) {
        return CompletableFuture.runAsync(
                () -> {
                    long version = voters.request(command, published.get(), deadline, stopped);
                    if (!await(() -> published.get().version() >= version, deadline)) {
                        throw Problem.of(
                                        ErrorCode.UNAVAILABLE,
                                        "The controller has answered, but its news has not reached node " + nodeId)
                                .withOutcome(Outcome.UNKNOWN)
                                .toException();
                    }
                    if (command instanceof Command.Edit) {
                        awaitSettled(version, deadline);
                    }
                },
                Thread::startVirtualThread);
    }

    CompletableFuture<Void> discardLogs(Deadline deadline, BooleanSupplier isReplaced) {
        return CompletableFuture.runAsync(
                () -> voters.request(
                        new Command.DiscardLogs(),
                        published.get(),
                        deadline,
                        closed,
                        answer -> answer.verdict() == VoterResponse.Verdict.RESTORING && isReplaced.getAsBoolean()),
                Thread::startVirtualThread);
    }

    CompletableFuture<ClusterState> refreshFloors(
            long tableId, Deadline deadline, boolean hearsController, Supplier<ClusterState> state) {
        CompletableFuture<ClusterState> answer = new CompletableFuture<>();
        request(new Command.Refresh(), deadline, () -> closed.getAsBoolean() || answer.isDone())
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        answer.complete(state.get());
                    } else {
                        answer.completeExceptionally(failure);
                    }
                });
        long patienceMillis = hearsController ? REFRESH_PATIENCE_MILLIS : 0;
        CompletableFuture.runAsync(
                () -> {
                    if (!answer.isDone() && record.hasNoFloorBeyond(published.get(), tableId, deadline)) {
                        answer.complete(state.get());
                    }
                },
                CompletableFuture.delayedExecutor(patienceMillis, TimeUnit.MILLISECONDS, Thread::startVirtualThread));
        return answer;
    }

    void awaitSettled(long version, Deadline deadline) {
        if (!await(() -> published.get().metadata().hasSettled(version), deadline)) {
            throw Problem.of(
                            ErrorCode.UNAVAILABLE,
                            "The change is made, but a node that does not answer may go on without it for up to %s s"
                                    .formatted(DefinitionsLease.WAIT_OUT_MILLIS / 1_000))
                    .withOutcome(Outcome.UNKNOWN)
                    .withRetryAfterMillis(1_000)
                    .toException();
        }
    }

    /** Blocks until the condition holds. False if the deadline passes or the node stops first. */
    boolean await(BooleanSupplier condition, Deadline deadline) {
        while (!condition.getAsBoolean()) {
            if (closed.getAsBoolean() || deadline.hasPassed()) {
                return false;
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS));
        }
        return true;
    }
}
