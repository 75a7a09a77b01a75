package io.tidewater.scan.engine.duck;

import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.ParameterRow;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.engine.wire.EngineReply;
import io.tidewater.scan.engine.wire.EngineRequest;
import io.tidewater.scan.engine.wire.EngineSocket;
import io.tidewater.scan.engine.wire.InputChunk;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One statement, as the engine sees it. One thread runs it, and another listens to the node, so that the node never waits
 * to send and a cancel is heard at any time.
 */
final class EngineCall {
    private static final long INTERRUPT_AGAIN_MILLIS = 20;

    /** A query can make an error of any length. */
    private static final int MAX_MESSAGE_CHARS = 64 << 10;

    /** A smaller result fits in the socket, and so never waits for its reader. */
    private static final int UNDER_WAY_BYTES = 64 << 10;

    private final MemoryCeiling ceiling;
    private final EngineSocket socket;
    private final EngineRequest request;
    private final AtomicInteger scans = new AtomicInteger();
    private final Map<Integer, CompletableFuture<InputChunk>> awaited = new ConcurrentHashMap<>();
    private final CompletableFuture<Boolean> finished = new CompletableFuture<>();
    private volatile boolean cancelled;
    private long sentBytes;
    private boolean isUnderWay;
    private @Nullable DuckSession running;

    private EngineCall(EngineSocket socket, EngineRequest request, MemoryCeiling ceiling) {
        this.ceiling = ceiling;
        this.socket = socket;
        this.request = request;
    }

    static void serve(
            EngineSocket socket, Databases database, MemoryCeiling ceiling, Executor threads, Executor yielding)
            throws IOException {
        EngineCall call;
        try {
            call = new EngineCall(socket, socket.readRequest(), ceiling);
        } catch (IOException _) {
            socket.close();
            return;
        }
        threads.execute(call::listen);
        if (call.request.isLong()) {
            yielding.execute(() -> call.answer(database));
        } else {
            call.answer(database);
        }
    }

    int newScan() {
        return scans.incrementAndGet();
    }

    /** Asks the node for a scan's next rows. The last input chunk that it asked for must have come. */
    CompletableFuture<InputChunk> ask(int scan, int slot, List<Integer> columns) {
        CompletableFuture<InputChunk> inputChunk = new CompletableFuture<>();
        awaited.put(scan, inputChunk);
        send(new EngineReply.Wanted(scan, slot, columns));
        return inputChunk;
    }

    private void answer(Databases database) {
        EngineReply last = new EngineReply.Done();
        request.ranges().forEach(RangeFunction::hold);
        request.kept().forEach(KeptFunction::hold);
        try {
            database.withSession(this::run);
        } catch (RuntimeException e) {
            TidewaterException failure = DuckErrors.known(e);
            String message = String.valueOf(failure.getMessage());
            last = new EngineReply.Failed(
                    failure.code(), message.substring(0, Math.min(message.length(), MAX_MESSAGE_CHARS)));
        }
        request.ranges().forEach(RangeFunction::release);
        request.kept().forEach(KeptFunction::release);
        try {
            socket.send(last);
        } catch (IOException _) {
            // The node has gone.
        }
        finished.complete(true);
    }

    private void run(DuckSession session) {
        setRunning(session);
        ceiling.add(1, 0);
        try {
            session.with(new Relations(request, this), () -> {
                if (request.describes()) {
                    Engine.Description description =
                            session.describe(request.sql(), ParameterRow.fromRow(request.parameters()));
                    send(new EngineReply.ParameterTypes(description.parameters()));
                    send(new EngineReply.Columns(description.columns()));
                } else {
                    session.run(
                            request.sql(),
                            request.parameters(),
                            () -> send(new EngineReply.Bound()),
                            columns -> send(new EngineReply.Columns(columns)),
                            this::sendRows);
                }
            });
        } finally {
            setRunning(null);
            ceiling.add(-1, isUnderWay ? -1 : 0);
        }
    }

    private void sendRows(ColumnBatch batch) {
        sentBytes += batch.sizeBytes();
        if (!isUnderWay && request.isForClient() && sentBytes > UNDER_WAY_BYTES) {
            isUnderWay = true;
            ceiling.add(0, 1);
        }
        send(new EngineReply.Rows(batch));
    }

    private void send(EngineReply reply) {
        if (cancelled) {
            throw QueryErrors.cancelled();
        }
        try {
            socket.send(reply);
        } catch (IOException _) {
            throw QueryErrors.cancelled();
        }
    }

    private void listen() {
        try (socket) {
            receiveInputChunks();
            cancelled = true;
            awaited.values().forEach(inputChunk -> inputChunk.completeExceptionally(QueryErrors.cancelled()));
            // DuckDB forgets an interrupt when it starts its next step, so this repeats until the statement has
            // stopped.
            while (!finished.isDone()) {
                interrupt();
                finished.copy()
                        .completeOnTimeout(false, INTERRUPT_AGAIN_MILLIS, TimeUnit.MILLISECONDS)
                        .join();
            }
        } catch (IOException _) {
            // Nothing more was to be said on it.
        }
    }

    /** Returns when the node has ended its side. */
    private void receiveInputChunks() {
        try {
            while (true) {
                receive(socket.readInputChunk());
            }
        } catch (IOException _) {
            // The statement is over, or cancelled.
        }
    }

    private void receive(InputChunk inputChunk) {
        CompletableFuture<InputChunk> asked = awaited.remove(inputChunk.scan());
        if (asked != null) {
            asked.complete(inputChunk);
        }
    }

    private synchronized void setRunning(@Nullable DuckSession session) {
        running = session;
    }

    private synchronized void interrupt() {
        if (running != null) {
            running.interrupt();
        }
    }
}
