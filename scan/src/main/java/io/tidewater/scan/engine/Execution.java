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
    private final long fingerprint;
    private final long heldBytes;
    private GivenRows given = new GivenRows();
    private Holdback held;

    /** @param heldBytes how much of the result is held back in any case */
    Execution(Statement statement, boolean describes, Delivery batches, long heldBytes, Deadline deadline) {
        this.heldBytes = heldBytes;
        this.bindings = new Bindings(statement.inputs());
        this.request = bindings.request(describes, statement);
        this.deadline = deadline;
        this.batches = batches;
        this.held = new Holdback(Delivery.MAX_AHEAD_BYTES, batches::put);
        this.fingerprint = statement.fingerprint() + (describes ? 1 : 0);
    }

    /** Runs the statement to its end, and again if it was lost through no fault of its own. */
    void produce(Supervisor supervisor) {
        try (Suspects.Seat seat = supervisor.suspects().admit(fingerprint, deadline, batches::check)) {
            Loss loss = attempt(supervisor.process(deadline), request, seat);
            for (int attempts = 1; loss != null; attempts++) {
                boolean isVictim = loss.cause() != Loss.Cause.REFUSED && judge(loss, seat);
                if (!(isVictim || loss.deservesRerun()) || attempts == MAX_ATTEMPTS || !bindings.rewind()) {
                    spillOrFail(loss, supervisor, seat);
                    break;
                }
                seat.shelter();
                startOver();
                try (Supervisor.Turn _ = supervisor.turnAfter(loss, deadline)) {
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
    private void spillOrFail(Loss loss, Supervisor supervisor, Suspects.Seat seat) {
        Request spilling = request.withSql(SqlText.withSpillingLimits(request.sql()));
        if (loss.cause() != Loss.Cause.REFUSED || spilling.sql().equals(request.sql()) || !bindings.rewind()) {
            throw loss.toException();
        }
        startOver();
        Loss again;
        try {
            again = attempt(supervisor.process(deadline), spilling, seat);
        } catch (TidewaterException e) {
            // A correlated subquery takes no such limit, and a whole sort may need more spill space than there is.
            throw e.code() == ErrorCode.INVALID_SQL || e.code() == ErrorCode.TOO_LARGE ? loss.toException() : e;
        }
        if (again != null) {
            if (again.cause() != Loss.Cause.REFUSED) {
                judge(again, seat);
            }
            throw again.toException();
        }
    }

    /** Returns whether another statement is likelier to have ended the process, as when this one had come as far as its rows. */
    private boolean judge(Loss loss, Suspects.Seat seat) {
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
            held = new Holdback(Delivery.MAX_AHEAD_BYTES, batches::put);
            given = new GivenRows();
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
    private @Nullable Loss attempt(EngineProcess process, Request statement, Suspects.Seat seat) {
        Attempt attempt = new Attempt(seat.hasTurn());
        Reply last;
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
    private Reply converse(Attempt attempt, EngineSocket socket, Request statement, Suspects.Seat seat)
            throws IOException {
        Map<Integer, Feed> feeds = new HashMap<>();
        try {
            batches.check();
            attempt.await(() -> {
                socket.send(statement);
                return statement;
            });
            Reply last;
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
    private @Nullable Reply follow(Reply reply, Map<Integer, Feed> feeds, Attempt attempt, EngineSocket socket) {
        switch (reply) {
            case Reply.Bound _ -> bound.complete(true);
            case Reply.ParameterTypes(var types) -> parameterTypes.complete(types);
            case Reply.Columns(var list) -> columns.complete(list);
            case Reply.Rows(var batch) -> {
                attempt.count(batch);
                List<ColumnBatch> fresh = given.newOf(List.of(batch));
                if (!fresh.isEmpty()) {
                    held.add(batches.pack(fresh, held.hasPassedOn() ? 0 : held.addedBytes()));
                    given.add(fresh);
                }
            }
            case Reply.Wanted wanted -> feed(wanted, feeds, attempt, socket);
            case Reply.Done _, Reply.Failed _ -> {
                return reply;
            }
        }
        return null;
    }

    /** Once rows have left, the next stay with the engine until the reader is ready for them. */
    private void passOn(Suspects.Seat seat) {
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

    private void feed(Reply.Wanted wanted, Map<Integer, Feed> feeds, Attempt attempt, EngineSocket socket) {
        Portion portion = attempt.awaitInput(() -> bindings.whileValid(() -> feeds.computeIfAbsent(
                        wanted.scan(), _ -> new Feed(wanted, bindings.source(wanted.slot())))
                .next()));
        attempt.count(portion.batch());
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
