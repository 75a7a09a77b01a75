package io.tidewater.scan.trip;

import io.tidewater.core.Deadline;
import io.tidewater.scan.engine.QueryErrors;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A read on its way. Its answer is empty if it is left to the general path. */
record Passenger<S, P>(Errand<S, P> errand, Deadline deadline, CompletableFuture<Optional<Fetched>> answer) {
    void decline() {
        answer.complete(Optional.empty());
    }

    /** The general path would cost the cluster more, so a read for which trips have no room is not sent there. */
    void refuse() {
        answer.completeExceptionally(QueryErrors.overloaded("Too many reads of this table are waiting"));
    }
}
