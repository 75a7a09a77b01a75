package io.tidewater.scan.engine;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.scan.engine.wire.EngineSocket;
import io.tidewater.scan.engine.wire.Portion;
import io.tidewater.scan.engine.wire.Reply;
import io.tidewater.scan.engine.wire.Request;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One running statement. A thread of its own talks to the engine process: it feeds the inputs and queues the result. */
final class Execution implements BatchStream {
    private static final int MAX_ATTEMPTS = 3;

    private final Bindings bindings;
    private final Request request;
    private final Deadline deadline;
    private final Delivery batches;
    private final CompletableFuture<Boolean> bound = new CompletableFuture<>();
    private final CompletableFuture<List<ResultColumn>> parameterTypes = new CompletableFuture<>();
    private final CompletableFuture<List<ResultColumn>> columns = new CompletableFuture<>();
    private volatile @Nullable Attempt current;
    private boolean hasGivenRows;

    Execution(Statement statement, boolean describes, Delivery batches, Deadline deadline) {
        this.bindings = new Bindings(statement.inputs());
        this.request = bindings.request(describes, statement.sql(), Parameters.toRow(statement.parameters()));
        this.deadline = deadline;
        this.batches = batches;
    }

    /** Runs the statement to its end, and again if it was lost through no fault of its own and has left no trace. */
    void produce(Supervisor supervisor) {
        Loss loss = attempt(supervisor.process(deadline));
        for (int attempts = 1; loss != null; attempts++) {
            if (!loss.deservesRerun() || attempts == MAX_ATTEMPTS || hasGivenRows || !bindings.rewind()) {
                throw loss.toException();
            }
            try (Supervisor.Turn _ = supervisor.turnAfter(loss, deadline)) {
                loss = attempt(supervisor.process(deadline));
            }
        }
    }

    void end() {
        bindings.revoke();
        batches.end();
    }

    Execution awaitBound() {
        await(bound);
        return this;
    }

    List<ResultColumn> parameterTypes() {
        return await(parameterTypes);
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
    public void letGo() {
        batches.letGo();
    }

    @Override
    public void close() {
        cancel(QueryErrors.cancelled());
    }

    void cancel(TidewaterException reason) {
        batches.fail(reason);
        bound.completeExceptionally(reason);
        parameterTypes.completeExceptionally(reason);
        columns.completeExceptionally(reason);
        Attempt attempt = current;
        if (attempt != null) {
            attempt.cancel();
        }
        bindings.revoke();
    }

    /** Null if the statement has come to its end. */
    private @Nullable Loss attempt(EngineProcess process) {
        Attempt attempt = new Attempt();
        Reply last;
        try (EngineSocket socket = process.connect(attempt)) {
            current = attempt;
            last = converse(attempt, socket);
        } catch (IOException _) {
            return process.lose(attempt);
        } catch (RuntimeException e) {
            process.release(attempt);
            throw e;
        } finally {
            current = null;
        }
        if (last instanceof Reply.Failed(ErrorCode code, String _) && code == ErrorCode.OVERLOADED) {
            return process.refuse(attempt);
        }
        process.release(attempt);
        if (last instanceof Reply.Failed(ErrorCode code, String message)) {
            throw QueryErrors.of(code, message);
        }
        return null;
    }

    /** Returns the last reply. Whatever happens, the engine has stopped working on the statement by then. */
    private Reply converse(Attempt attempt, EngineSocket socket) throws IOException {
        Map<Integer, Feed> feeds = new HashMap<>();
        try {
            batches.check();
            attempt.await(() -> {
                socket.send(request);
                return request;
            });
            while (true) {
                Reply reply = attempt.await(socket::readReply);
                switch (reply) {
                    case Reply.Bound _ -> bound.complete(true);
                    case Reply.ParameterTypes(var types) -> parameterTypes.complete(types);
                    case Reply.Columns(var list) -> columns.complete(list);
                    case Reply.Rows(var batch) -> {
                        hasGivenRows = true;
                        give(batches.pack(List.of(batch), 0));
                    }
                    case Reply.Wanted wanted -> feed(wanted, feeds, attempt, socket);
                    case Reply.Done _, Reply.Failed _ -> {
                        return reply;
                    }
                }
            }
        } catch (IOException e) {
            if (!attempt.isCancelled()) {
                throw e;
            }
            attempt.awaitStop();
            throw QueryErrors.cancelled();
        } catch (RuntimeException e) {
            cancel(TidewaterException.from(e));
            attempt.awaitStop();
            throw e;
        }
    }

    /** The next rows stay with the engine until the reader is ready for them. */
    private void give(Parcel rows) {
        try {
            batches.put(rows);
        } catch (RuntimeException e) {
            rows.close();
            throw e;
        }
        batches.awaitReader();
        batches.check();
    }

    private void feed(Reply.Wanted wanted, Map<Integer, Feed> feeds, Attempt attempt, EngineSocket socket) {
        Portion portion = bindings.whileValid(() -> feeds.computeIfAbsent(
                        wanted.scan(), _ -> new Feed(wanted, bindings.source(wanted.slot())))
                .next());
        if (portion.isLast()) {
            feeds.remove(wanted.scan());
        }
        try {
            attempt.await(() -> {
                socket.send(portion);
                return portion;
            });
        } catch (IOException _) {
            // The next read tells why.
        }
    }

    private <T> T await(CompletableFuture<T> future) {
        try {
            return deadline.await(future);
        } catch (TidewaterException e) {
            cancel(e);
            throw e;
        }
    }
}
