package io.tidewater.scan.engine;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One running statement. An engine thread produces its batches, and alone touches DuckDB's objects. */
final class Execution implements BatchStream {
    private static final long BUFFER_BYTES = 1 << 20;
    private static final long INTERRUPT_AGAIN_MILLIS = 20;

    private final Bindings bindings;
    private final Deadline deadline;
    private final ScheduledExecutorService timer;
    private final BatchQueue batches;
    private final CompletableFuture<Boolean> bound = new CompletableFuture<>();
    private final CompletableFuture<List<ResultColumn>> columns = new CompletableFuture<>();
    private @Nullable Session running;

    Execution(Bindings bindings, Deadline deadline, ScheduledExecutorService timer) {
        this.bindings = bindings;
        this.deadline = deadline;
        this.timer = timer;
        this.batches = new BatchQueue(BUFFER_BYTES, deadline);
    }

    /** Runs on an engine thread. The session is free again once this returns, and {@link #end} follows. */
    void produce(Session session, String sql, ColumnBatch parameters) {
        setRunning(session);
        try {
            batches.check();
            session.with(
                    bindings,
                    () -> session.run(sql, parameters, () -> bound.complete(true), columns::complete, batches::put));
        } finally {
            setRunning(null);
        }
    }

    void end() {
        bindings.revoke();
        batches.end();
    }

    void awaitBound() {
        await(bound);
    }

    @Override
    public List<ResultColumn> columns() {
        return await(columns);
    }

    @Override
    public @Nullable ColumnBatch next() {
        return batches.take();
    }

    @Override
    public void close() {
        cancel(QueryErrors.cancelled());
    }

    void cancel(TidewaterException reason) {
        batches.fail(reason);
        bound.completeExceptionally(reason);
        columns.completeExceptionally(reason);
        interrupt();
        bindings.revoke();
    }

    private <T> T await(CompletableFuture<T> future) {
        try {
            return deadline.await(future);
        } catch (TidewaterException e) {
            cancel(e);
            throw e;
        }
    }

    private synchronized void setRunning(@Nullable Session session) {
        running = session;
    }

    /** DuckDB forgets an interrupt when it starts its next step, so this repeats until the statement has stopped. */
    private synchronized void interrupt() {
        if (running != null) {
            running.interrupt();
            timer.schedule(this::interrupt, INTERRUPT_AGAIN_MILLIS, TimeUnit.MILLISECONDS);
        }
    }
}
