package io.tidewater.scan.engine;

import io.tidewater.core.Deadline;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells the statements of one query. On its coordinator they share its deadline, and on any node the time of its start, which is
 * their last parameter.
 *
 * @param isFed whether the statement reads a stream, which another may be making
 */
record StatementOrigin(Deadline deadline, @Nullable Instant startedAt, boolean isFed) {
    static StatementOrigin of(EngineStatement statement, Deadline deadline) {
        List<? extends @Nullable Object> parameters = statement.parameters();
        return new StatementOrigin(
                deadline,
                !parameters.isEmpty() && parameters.getLast() instanceof Instant start ? start : null,
                statement.inputs().values().stream()
                        .anyMatch(input -> input instanceof Input.Reopened || input instanceof Input.Stream));
    }

    /** Whether they would only meet again if their query were retried. Two scans of one query need not. */
    boolean goesWith(StatementOrigin other) {
        return (isFed || other.isFed)
                && (deadline.equals(other.deadline) || (startedAt != null && startedAt.equals(other.startedAt)));
    }
}
