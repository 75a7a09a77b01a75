package io.tidewater.scan.trip;

import io.tidewater.core.Deadline;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.lake.ColumnFilter;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A read on its way. */
final class Passenger<S, P> implements Departures.Read {
    /** About what a read holds with its request, and what each of its values adds. */
    private static final int HEAP_BYTES = 2 << 10;

    private static final int VALUE_BYTES = 128;

    final Errand<S, P> errand;
    final Deadline deadline;

    /** Whether this node has so few short reads that the general path could carry them all. */
    final boolean mayDetour;

    /** Whether a node has lacked its rows before, so that its next trip waits for files. The trips' thread owns it. */
    boolean needsFetching;

    /** Empty if the read is left to the general path. */
    private final CompletableFuture<Optional<Fetched>> answer;

    private final long cameMillis;
    private final long untilMillis;
    private final long heapBytes;

    Passenger(Errand<S, P> errand, Deadline deadline, boolean mayDetour, CompletableFuture<Optional<Fetched>> answer) {
        this.errand = errand;
        this.deadline = deadline;
        this.mayDetour = mayDetour;
        this.answer = answer;
        cameMillis = Deadline.nowMillis();
        // The other half is for the general path.
        untilMillis = cameMillis + deadline.remainingMillis() / 2;
        long bytes = HEAP_BYTES + 4L * errand.terms().text().length();
        for (ColumnFilter filter : errand.terms().filters()) {
            for (Object value : filter.anyOf()) {
                bytes += VALUE_BYTES + (value instanceof String text ? 4L * text.length() : 0);
            }
        }
        heapBytes = bytes;
    }

    @Override
    public @Nullable Object party() {
        return errand.party();
    }

    @Override
    public long cameMillis() {
        return cameMillis;
    }

    @Override
    public long untilMillis() {
        return untilMillis;
    }

    @Override
    public long heapBytes() {
        return heapBytes;
    }

    void answer(Optional<Fetched> rows) {
        answer.complete(rows);
    }

    @Override
    public void decline() {
        answer(Optional.empty());
    }

    /** The general path would cost the cluster more, so a read for which trips have no room is not sent there. */
    @Override
    public void refuse() {
        answer.completeExceptionally(QueryErrors.overloaded("Too many reads of this table are waiting"));
    }
}
