package io.tidewater.scan.batch;

import io.tidewater.core.Deadline;
import io.tidewater.scan.ReadAdmission;
import io.tidewater.scan.ReadQueue;
import io.tidewater.spi.lake.ColumnFilter;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A read from its arrival to its answer. */
final class PendingRead<S, P> implements ReadBatcher.Read {
    /** What each of a read's values adds to its memory. */
    private static final int VALUE_BYTES = 128;

    final ReadRequest<S, P> request;

    /** Empty if the read is to be run by itself. */
    final CompletableFuture<Optional<ReadResult>> answer = new CompletableFuture<>();

    private final Object caller;
    private final long untilMillis;
    private final ReadQueue queue;
    private final ReadQueue.Pass pass;

    /** It throws if the queue refuses it. */
    PendingRead(ReadRequest<S, P> request, ReadQueue queue, Object caller, int timeoutMillis) {
        this.queue = queue;
        this.caller = caller;
        this.request = request;
        // The other half is kept for running it by itself.
        untilMillis = Deadline.nowMillis() + timeoutMillis / 2;
        long bytes = ReadAdmission.READ_BYTES + 4L * request.parameters().text().length();
        for (ColumnFilter filter : request.parameters().filters()) {
            for (Object value : filter.anyOf()) {
                bytes += VALUE_BYTES + (value instanceof String text ? 4L * text.length() : 0);
            }
        }
        pass = queue.enter(caller, bytes, timeoutMillis / 2, answer::completeExceptionally);
    }

    @Override
    public @Nullable Object exclusiveKey() {
        ReadRequest.Window window = request.window();
        return window == null ? null : window.key();
    }

    long windowStart() {
        ReadRequest.Window window = request.window();
        return window == null ? 0 : window.start();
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
    public boolean isOverloaded() {
        return queue.isShedding();
    }

    @Override
    public boolean isShed() {
        return answer.isDone();
    }

    @Override
    public boolean begin() {
        return pass.serve();
    }

    @Override
    public void drop() {
        pass.leave();
    }

    @Override
    public void decline() {
        pass.leave();
        answer.complete(Optional.empty());
    }

    /** For a wait that its batch does not watch, and that may last until the latest deadline in the batch. */
    void declineWhenExpired() {
        answer.completeOnTimeout(Optional.empty(), untilMillis - Deadline.nowMillis(), TimeUnit.MILLISECONDS);
    }

    /** Running it by itself would cost the cluster more, so a read for which batches have no room fails. */
    @Override
    public void refuse() {
        answer.completeExceptionally(pass.expire());
    }
}
