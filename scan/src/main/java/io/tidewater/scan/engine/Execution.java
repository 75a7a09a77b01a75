package io.tidewater.scan.engine;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.scan.engine.wire.EngineReply;
import io.tidewater.scan.engine.wire.EngineRequest;
import io.tidewater.scan.engine.wire.EngineSocket;
import io.tidewater.scan.engine.wire.InputChunk;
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
    private final EngineRequest request;
    private final Deadline deadline;
    private final OutputBuffer batches;
    private final CompletableFuture<Boolean> bound = new CompletableFuture<>();
    private final CompletableFuture<List<ResultColumn>> parameterTypes = new CompletableFuture<>();
    private final CompletableFuture<List<ResultColumn>> columns = new CompletableFuture<>();
    private volatile @Nullable EngineAttempt current;
    private final StatementOrigin origin;
    private final long fingerprint;
    private final long heldBytes;
    private DeliveredRows given = new DeliveredRows();
    private RetryBuffer held;

    /** @param heldBytes how much of the result is held back in any case */
    Execution(EngineStatement statement, boolean describes, OutputBuffer batches, long heldBytes, Deadline deadline) {
        this.heldBytes = heldBytes;
        this.bindings = new Bindings(statement.inputs());
        this.request = bindings.request(describes, statement, batches.isForClient());
        this.deadline = deadline;
        this.batches = batches;
        this.held = new RetryBuffer(OutputBuffer.MAX_AHEAD_BYTES, batches::put);
        this.origin = StatementOrigin.of(statement, deadline);
        this.fingerprint = statement.fingerprint() + (describes ? 1 : 0);
    }

    /** Runs the statement to its end, and again if it was lost through no fault of its own. */
    void produce(EngineSupervisor supervisor) {
        try (CrashQuarantine.Permit seat = supervisor.quarantine().admit(fingerprint, deadline, batches::check)) {
            EngineFailure loss = attempt(supervisor.process(deadline), request, seat);
            for (int attempts = 1; loss != null; attempts++) {
                boolean isVictim = loss.cause() != EngineFailure.Cause.REFUSED && judge(loss, seat);
                if (!(isVictim || loss.deservesRerun()) || attempts == MAX_ATTEMPTS || !bindings.rewind()) {
                    spillOrFail(loss, supervisor, seat);
                    break;
                }
                seat.shelter();
                startOver();
                try (EngineSupervisor.Turn _ = supervisor.turnAfter(loss, deadline)) {
                    loss = attempt(supervisor.process(deadline), request, seat);
                }
            }
            given.requireRepeated();
            seat.acquit();
            held.release();
        } finally {
            held.close();
        }
    }

    /** The last try, for a statement that was refused memory and may have needed it for the first rows of an order. */
    private void spillOrFail(EngineFailure loss, EngineSupervisor supervisor, CrashQuarantine.Permit seat) {
        EngineRequest spilling = request.withSql(SqlText.withSpillingLimits(request.sql()));
        if (loss.cause() != EngineFailure.Cause.REFUSED || spilling.sql().equals(request.sql()) || !bindings.rewind()) {
            throw loss.toException();
        }
        startOver();
        EngineFailure again;
        try {
            again = attempt(supervisor.process(deadline), spilling, seat);
        } catch (TidewaterException e) {
            // A correlated subquery takes no such limit, and a whole sort may need more spill space than there is.
            throw e.code() == ErrorCode.INVALID_SQL || e.code() == ErrorCode.TOO_LARGE ? loss.toException() : e;
        }
        if (again != null) {
            if (again.cause() != EngineFailure.Cause.REFUSED) {
                judge(again, seat);
            }
            throw again.toException();
        }
    }

    /** Returns whether another statement is likelier to have ended the process, as when this one had come as far as its rows. */
    private boolean judge(EngineFailure loss, CrashQuarantine.Permit seat) {
        if (loss.isToBlame()) {
            seat.charge(true);
            return false;
        }
        if (given.rowCount() > 0) {
            return true;
        }
        if (!loss.deservesRerun()) {
            seat.charge(false);
        }
        return false;
    }

    private void startOver() {
        if (held.hasPassedOn()) {
            given.startOver();
        } else {
            held.close();
            held = new RetryBuffer(OutputBuffer.MAX_AHEAD_BYTES, batches::put);
            given = new DeliveredRows();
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
        EngineAttempt attempt = current;
        if (attempt != null) {
            attempt.cancel();
        }
        bindings.revoke();
    }

    /** Null if the statement has come to its end. */
    private @Nullable EngineFailure attempt(
            EngineProcess process, EngineRequest statement, CrashQuarantine.Permit seat) {
        EngineAttempt attempt = new EngineAttempt(origin, seat.hasTurn());
        EngineReply last;
        try (EngineSocket socket = process.connect(attempt)) {
            current = attempt;
            last = converse(attempt, socket, statement, seat);
        } catch (IOException _) {
            return process.lose(attempt);
        } catch (RuntimeException e) {
            if (attempt.isStuck()) {
                seat.charge(true);
            }
            process.release(attempt);
            throw e;
        } finally {
            current = null;
        }
        if (last instanceof EngineReply.Failed(ErrorCode code, String _) && code == ErrorCode.OVERLOADED) {
            return process.refuse(attempt);
        }
        if (last.equals(new EngineReply.Failed(ErrorCode.TOO_LARGE, QueryErrors.NO_SPILL_SPACE))) {
            throw QueryErrors.noSpillSpace(process.refuseSpill(attempt));
        }
        process.release(attempt);
        if (last instanceof EngineReply.Failed(ErrorCode code, String message)) {
            throw QueryErrors.of(code, message);
        }
        return null;
    }

    /** Returns the last reply. Whatever happens, the engine has stopped working on the statement by then. */
    private EngineReply converse(
            EngineAttempt attempt, EngineSocket socket, EngineRequest statement, CrashQuarantine.Permit seat)
            throws IOException {
        Map<Integer, InputFeed> feeds = new HashMap<>();
        try {
            batches.check();
            attempt.await(() -> {
                socket.send(statement);
                return statement;
            });
            EngineReply last;
            while ((last = follow(attempt.await(socket::readReply), feeds, attempt, socket)) == null) {
                passOn(seat);
            }
            return last;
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

    /** Returns the reply if it is the last. No frame refers to its rows afterwards, while the reader is awaited. */
    private @Nullable EngineReply follow(
            EngineReply reply, Map<Integer, InputFeed> feeds, EngineAttempt attempt, EngineSocket socket) {
        switch (reply) {
            case EngineReply.Bound _ -> bound.complete(true);
            case EngineReply.ParameterTypes(var types) -> parameterTypes.complete(types);
            case EngineReply.Columns(var list) -> columns.complete(list);
            case EngineReply.Rows(var batch) -> {
                attempt.count(batch);
                List<ColumnBatch> fresh = given.newOf(List.of(batch));
                if (!fresh.isEmpty()) {
                    held.add(batches.pack(fresh, held.hasPassedOn() ? 0 : held.addedBytes()));
                    given.add(fresh);
                }
            }
            case EngineReply.Wanted wanted -> feed(wanted, feeds, attempt, socket);
            case EngineReply.Done _, EngineReply.Failed _ -> {
                return reply;
            }
        }
        return null;
    }

    /** Once rows have left, the next stay with the engine until the reader is ready for them. */
    private void passOn(CrashQuarantine.Permit seat) {
        if (given.rowCount() > 0
                && (held.hasPassedOn() || (held.addedBytes() > heldBytes && !seat.isBesideSuspect()))) {
            // Scans, views and indexes do their lost work again.
            if (batches.isForClient()) {
                seat.shelter();
            }
            held.release();
            batches.awaitReader();
        }
        batches.check();
    }

    private void feed(
            EngineReply.Wanted wanted, Map<Integer, InputFeed> feeds, EngineAttempt attempt, EngineSocket socket) {
        InputChunk inputChunk = attempt.awaitInput(() -> bindings.whileValid(() -> feeds.computeIfAbsent(
                        wanted.scan(), _ -> new InputFeed(wanted, bindings.source(wanted.slot())))
                .next()));
        attempt.count(inputChunk.batch());
        if (inputChunk.isLast()) {
            feeds.remove(wanted.scan());
        }
        try {
            attempt.await(() -> {
                socket.send(inputChunk);
                return inputChunk;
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
