package io.tidewater.sql.run;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.task.Threads;
import io.tidewater.sql.plan.Arguments;
import io.tidewater.sql.plan.Plan;
import io.tidewater.sql.plan.Read;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;

/** The threads that turn a short read's rows into its result, if that takes DuckDB or is too much for a thread with sockets. */
public final class Finishers implements AutoCloseable {
    /** What any task counts for at least. */
    private static final int LEAST_BYTES = 32 << 10;
    /** A statement that takes DuckDB longer, or gives more, is no short read and starts again by itself. */
    private static final long ENGINE_MILLIS = 500;

    private static final long MAX_RESULT_BYTES = 4 << 20;

    private final Engine engine;
    private final Threads threads;
    /** The bytes of rows that may wait for the threads, or be on them. */
    private final Semaphore room;

    public Finishers(NodeContext node, Engine engine) {
        this.engine = engine;
        this.threads = Threads.platform("short-finish", node.cores());
        this.room = new Semaphore(Math.clamp(node.bytesFor(MemoryShare.MIRRORED_ROWS), 1, Integer.MAX_VALUE));
    }

    /** False if too many rows are waiting. */
    public boolean tryExecute(long rowBytes, Runnable work) {
        int bytes = Math.clamp(rowBytes, LEAST_BYTES, Integer.MAX_VALUE);
        if (!room.tryAcquire(bytes)) {
            return false;
        }
        threads.execute(() -> {
            try {
                work.run();
            } finally {
                room.release(bytes);
            }
        });
        return true;
    }

    /** Runs a plan of one read in DuckDB, over all that read's rows. It blocks, and throws for any error. */
    public List<ColumnBatch> inEngine(Plan plan, Arguments arguments, List<ColumnBatch> rows, int timeoutMillis) {
        Read read = plan.reads().getFirst();
        EngineStatement statement = new EngineStatement(
                plan.sql(), arguments.values(), Map.of(read.input(), new Input.Batches(read.columns(), rows)));
        List<ColumnBatch> result = new ArrayList<>();
        long bytes = 0;
        try (BatchStream batches =
                engine.run(statement, Deadline.afterMillis(Math.min(ENGINE_MILLIS, timeoutMillis / 2)))) {
            for (ColumnBatch batch = batches.next(); batch != null; batch = batches.next()) {
                result.add(batch);
                bytes += batch.sizeBytes();
                if (bytes > MAX_RESULT_BYTES) {
                    throw new TidewaterException(ErrorCode.TOO_LARGE, "The result needs more than one page");
                }
            }
        }
        return result;
    }

    @Override
    public void close() {
        threads.close();
    }
}
