package io.tidewater.scan.batch;

import io.tidewater.core.Deadline;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.lake.ColumnFilter;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A read from its arrival to its answer. */
final class PendingRead<S, P> implements ReadBatcher.Read {
    /** About what a read holds with its request, and what each of its values adds. */
    private static final int HEAP_BYTES = 2 << 10;

    private static final int VALUE_BYTES = 128;

    final ReadRequest<S, P> request;

    /** Empty if the read is to be run by itself. */
    final CompletableFuture<Optional<ReadResult>> answer = new CompletableFuture<>();

    private final Object caller;
    private final long untilMillis;
    private final long heapBytes;

    PendingRead(ReadRequest<S, P> request, Object caller, int timeoutMillis) {
        this.caller = caller;
        this.request = request;
        // The other half is kept for running it by itself.
        untilMillis = Deadline.nowMillis() + timeoutMillis / 2;
        long bytes = HEAP_BYTES + 4L * request.parameters().text().length();
        for (ColumnFilter filter : request.parameters().filters()) {
            for (Object value : filter.anyOf()) {
                bytes += VALUE_BYTES + (value instanceof String text ? 4L * text.length() : 0);
            }
        }
        heapBytes = bytes;
    }

    @Override
    public @Nullable Object exclusiveKey() {
        return request.isExclusive() ? request.parameters() : null;
    }

    @Override
    public Object caller() {
        return caller;
    }

    @Override
    public long untilMillis() {
        return untilMillis;
    }

    @Override
    public long heapBytes() {
        return heapBytes;
    }

    @Override
    public void decline() {
        answer.complete(Optional.empty());
    }

    /** For a wait that its batch does not watch, and that may last until the latest deadline in the batch. */
    void declineWhenExpired() {
        answer.completeOnTimeout(Optional.empty(), untilMillis - Deadline.nowMillis(), TimeUnit.MILLISECONDS);
    }

    /** Running it by itself would cost the cluster more, so a read for which batches have no room fails. */
    @Override
    public void refuse(long backoffMillis) {
        answer.completeExceptionally(QueryErrors.overloaded("Too many reads of this table are waiting", backoffMillis));
    }
}
