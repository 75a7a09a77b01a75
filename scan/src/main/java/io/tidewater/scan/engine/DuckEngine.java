package io.tidewater.scan.engine;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.spi.node.HeapBudget;
import io.tidewater.spi.node.MemoryPlan;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.task.GrowingPool;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import org.apache.commons.io.file.PathUtils;

/** DuckDB in a supervised child process. Each running statement has a thread here, and a connection to it. */
public final class DuckEngine implements Engine, AutoCloseable {
    private static final Setting<Long> SPILL_BYTES = Setting.bytes(
            "query.spill_bytes", "32GiB", "Disk for sorts, joins and intermediate rows that outgrow memory");
    private static final Setting<Integer> THREADS =
            Setting.count("query.threads", 0, "Threads that one statement may use; 0 is node.cores, up to 16");
    private static final Setting<Integer> MAX_STATEMENTS = Setting.count(
            "query.max_statements", 256, "Statements and fragments that a node runs at once before it refuses more");
    static final List<Setting<?>> SETTINGS = List.of(MemoryPlan.SQL_BYTES, SPILL_BYTES, THREADS, MAX_STATEMENTS);

    /** A thread that aggregates or sorts needs about this much before it can spill. */
    private static final long BYTES_PER_THREAD = 128 << 20;

    private final Set<Execution> running = ConcurrentHashMap.newKeySet();
    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("engine-timer").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
    private final ThreadPoolExecutor threads;
    private final FileSpool.Budget spoolBudget;
    private final OutputBuffer.Room room;
    private final HeapBudget deadRowsBudget;
    private final LongAdder statements;
    private final EngineSupervisor supervisor;
    private final AtomicBoolean isTickDue = new AtomicBoolean();

    public DuckEngine(NodeContext node) {
        Path directory = node.directory().resolve("engine").toAbsolutePath();
        long spillBytes = node.settings().get(SPILL_BYTES);
        spoolBudget = new FileSpool.Budget(
                emptyFolder(directory.resolve("spools")), node.memory().newSpare(), spillBytes / 2);
        room = OutputBuffer.Room.of(node.memory(), () -> newSpool(List.of()));
        deadRowsBudget = node.memory().newBudget(node.bytesFor(MemoryShare.DEAD_ROWS_OF_SCANS));
        timer.setRemoveOnCancelPolicy(true);
        threads = new GrowingPool(
                node.settings().get(MAX_STATEMENTS),
                Thread.ofPlatform().name("engine-", 0).daemon().factory());

        MemoryPlan plan = MemoryPlan.of(node.memoryBytes(), node.settings());
        int width = node.settings().get(THREADS);
        width = width == 0 ? Math.clamp(plan.sqlBytes() / BYTES_PER_THREAD, 1, Math.min(node.cores(), 16)) : width;
        supervisor = new EngineSupervisor(
                new EngineLauncher(directory, plan.sqlBytes(), plan.engineBytes(), width, spillBytes / 2),
                node.metrics());
        statements = node.metrics().counter("engine_statements_total", "Statements and fragments run in DuckDB");
        node.metrics().gauge("engine_statements_running", "Statements that DuckDB is running", running::size);
        node.metrics()
                .gauge(
                        "scan_dead_rows_bytes",
                        "Heap for scans' lists of dead rows, and for rows that are being tested against DELETEs",
                        deadRowsBudget::usedBytes);
    }

    @Override
    public HeapBudget deadRowsBudget() {
        return deadRowsBudget;
    }

    @Override
    public BatchStream run(EngineStatement statement, Deadline deadline) {
        return start(statement, false, new OutputBuffer(null, deadline), 0, deadline)
                .awaitBound();
    }

    @Override
    public BatchStream runForClient(EngineStatement statement, Deadline deadline) {
        return start(statement, false, newOutputBuffer(deadline), 0, deadline).awaitBound();
    }

    @Override
    public BatchStream runForWrite(EngineStatement statement, Deadline deadline) {
        // Its rows are larger than the write's, since each value comes with a flag and nulls have their full width.
        return start(statement, false, newOutputBuffer(deadline), 3L * ColumnBatch.MAX_WRITE_BYTES, deadline)
                .awaitBound();
    }

    @Override
    public Description describe(EngineStatement statement, Deadline deadline) {
        try (Execution execution = start(statement, true, new OutputBuffer(null, deadline), 0, deadline)) {
            // It has no rows, so this waits for its end or its failure.
            execution.next();
            return new Description(execution.parameterTypes(), execution.columns());
        }
    }

    @Override
    public Spool materialize(BatchStream stream) {
        return FileSpool.of(stream, spoolBudget);
    }

    @Override
    public Spool newSpool(List<ResultColumn> columns) {
        return new FileSpool(spoolBudget, columns, 0);
    }

    @Override
    public BatchStream sort(BatchStream unsorted, long wanted) {
        return new DiskSort(spoolBudget, unsorted, wanted);
    }

    @Override
    public void retireSpillFiles() {
        supervisor.retireSpillFiles();
    }

    @Override
    public OutputBuffer newOutputBuffer(Deadline deadline) {
        return new OutputBuffer(room, deadline);
    }

    @Override
    public void close() {
        threads.shutdown();
        running.forEach(Execution::close);
        supervisor.close();
        timer.shutdownNow();
    }

    /** Starts the process in the background, so that the first statement need not. */
    void warmUp() {
        supervisor.start();
    }

    /** The process's ID, once it has started. */
    long pid(Deadline deadline) {
        return supervisor.process(deadline).pid();
    }

    private Execution start(
            EngineStatement statement, boolean describes, OutputBuffer rows, long heldBytes, Deadline deadline) {
        Execution execution = new Execution(statement, describes, rows, heldBytes, deadline);
        statements.increment();
        running.add(execution);
        tickSoon();
        Future<?> timeout = timer.schedule(
                () -> execution.cancel(QueryErrors.timedOut()), deadline.remainingMillis(), TimeUnit.MILLISECONDS);
        Runnable forget = () -> {
            timeout.cancel(false);
            running.remove(execution);
        };
        try {
            threads.execute(() -> {
                try {
                    execution.produce(supervisor);
                    execution.end();
                } catch (Throwable e) {
                    execution.cancel(TidewaterException.from(e));
                } finally {
                    forget.run();
                }
            });
        } catch (RejectedExecutionException e) {
            forget.run();
            execution.cancel(
                    threads.isShutdown()
                            ? QueryErrors.stopping()
                            : QueryErrors.of(ErrorCode.OVERLOADED, "This node is running too many queries"));
        }
        return execution;
    }

    /** An idle engine cannot grow, so it is not watched. */
    private void tickSoon() {
        if (!isTickDue.getAndSet(true)) {
            timer.schedule(this::tick, EngineSupervisor.TICK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void tick() {
        isTickDue.set(false);
        if (!running.isEmpty()) {
            tickSoon();
            supervisor.tick();
        }
    }

    private static Path emptyFolder(Path folder) {
        try {
            PathUtils.cleanDirectory(Files.createDirectories(folder));
            return folder;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
