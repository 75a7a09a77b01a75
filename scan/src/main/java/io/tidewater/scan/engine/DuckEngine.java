package io.tidewater.scan.engine;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Setting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.apache.commons.io.file.PathUtils;

/**
 * One in-memory DuckDB database that holds no tables.
 *
 * <p>Statements run on the engine's own threads. DuckDB recurses over expressions, and on a Java thread's usual stack a
 * deep one would crash the process; on a virtual thread it would also hold up a carrier.
 */
public final class DuckEngine implements Engine, AutoCloseable {
    private static final Setting<Long> MEMORY_BYTES = Setting.bytes(
            "query.memory_bytes", "0", "Memory for running SQL, beyond which it spills; 0 is a quarter of node.memory");
    private static final Setting<Long> SPILL_BYTES = Setting.bytes(
            "query.spill_bytes", "32GiB", "Disk for sorts, joins and intermediate rows that outgrow memory");
    private static final Setting<Integer> THREADS =
            Setting.count("query.threads", 0, "Threads that one statement may use; 0 is node.cores, up to 16");
    private static final Setting<Integer> MAX_STATEMENTS = Setting.count(
            "query.max_statements", 256, "Statements and fragments that a node runs at once before it refuses more");
    static final List<Setting<?>> SETTINGS = List.of(MEMORY_BYTES, SPILL_BYTES, THREADS, MAX_STATEMENTS);

    private static final long STACK_BYTES = 64 << 20;
    private static final int MAX_IDLE_SESSIONS = 16;
    /** A thread that aggregates or sorts needs about this much before it can spill. */
    private static final long BYTES_PER_THREAD = 128 << 20;

    private final Arena callbacks = Arena.ofShared();
    /** The last one used comes first, since it most likely has the statement prepared. */
    private final BlockingDeque<Session> idle = new LinkedBlockingDeque<>(MAX_IDLE_SESSIONS);

    private final Set<Execution> running = ConcurrentHashMap.newKeySet();
    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("engine-timer").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
    private final ThreadPoolExecutor threads;
    private final FileSpool.Budget spoolBudget;
    private final LongAdder statements;
    private final long database;
    private final ExtraThreads extraThreads;

    public DuckEngine(NodeContext node) {
        Path directory = node.directory().resolve("engine").toAbsolutePath();
        DuckLibrary.load(directory);
        Path spill = emptyFolder(directory.resolve("spill"));
        long spillBytes = node.settings().get(SPILL_BYTES);
        spoolBudget =
                new FileSpool.Budget(spill, new AtomicLong(node.memoryBytes() / 32), new AtomicLong(spillBytes / 2));
        timer.setRemoveOnCancelPolicy(true);
        threads = new ThreadPoolExecutor(
                0,
                node.settings().get(MAX_STATEMENTS),
                30,
                TimeUnit.SECONDS,
                new SynchronousQueue<>(),
                Thread.ofPlatform()
                        .name("engine-", 0)
                        .stackSize(STACK_BYTES)
                        .daemon()
                        .factory());
        long memoryBytes = node.settings().get(MEMORY_BYTES);
        memoryBytes = memoryBytes == 0 ? node.memoryBytes() / 4 : memoryBytes;
        int width = node.settings().get(THREADS);
        width = width == 0 ? Math.clamp(memoryBytes / BYTES_PER_THREAD, 1, Math.min(node.cores(), 16)) : width;
        database = open(options(memoryBytes, width, spill, spillBytes / 2));
        extraThreads = new ExtraThreads(database, width - 1, threads);
        withSession(session -> {
            session.command("SET GLOBAL TimeZone = 'UTC'");
            session.command("SET GLOBAL Calendar = 'gregorian'");
            InputFunction.register(database, session.connection(), callbacks);
            RangeFunction.register(session.connection(), callbacks);
        });
        register(Checkpoint.failingAbove(memoryBytes + node.memoryBytes() / 4));
        statements = node.metrics().counter("engine_statements_total", "Statements and fragments run in DuckDB");
        node.metrics().gauge("engine_statements_running", "Statements that DuckDB is running", running::size);
    }

    @Override
    public BatchStream run(Statement statement, Deadline deadline) {
        ColumnBatch parameters = Parameters.toRow(statement.parameters());
        Execution execution = new Execution(new Bindings(statement.inputs()), deadline, timer);
        start(execution, deadline, session -> execution.produce(session, statement.sql(), parameters));
        execution.awaitBound();
        return execution;
    }

    @Override
    public Description describe(Statement statement, Deadline deadline) {
        Bindings bindings = new Bindings(statement.inputs());
        CompletableFuture<Description> description = new CompletableFuture<>();
        try (Execution execution = new Execution(bindings, deadline, timer)) {
            start(
                    execution,
                    deadline,
                    session -> session.with(
                            bindings,
                            () -> description.complete(session.describe(statement.sql(), statement.parameters()))));
            // It has no rows, so this waits for its end or its failure.
            execution.next();
            return description.resultNow();
        }
    }

    @Override
    public Spool materialize(BatchStream stream) {
        return FileSpool.of(stream, spoolBudget);
    }

    @Override
    public Spool newSpool(List<ResultColumn> columns) {
        return new FileSpool(spoolBudget, columns);
    }

    @Override
    public void register(ScalarFunction function) {
        withSession(session -> JavaFunctions.register(session.connection(), function, callbacks));
    }

    @Override
    public synchronized void close() {
        if (threads.isShutdown()) {
            return;
        }
        threads.shutdown();
        running.forEach(Execution::close);
        try {
            // A statement that will not stop keeps the database, since freeing it under that thread would crash.
            if (threads.awaitTermination(5, TimeUnit.SECONDS)) {
                idle.forEach(Session::close);
                Duck.CLOSE.destroy(database);
                callbacks.close();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        timer.shutdownNow();
    }

    private void start(Execution execution, Deadline deadline, Consumer<Session> work) {
        statements.increment();
        running.add(execution);
        Future<?> timeout = timer.schedule(
                () -> execution.cancel(QueryErrors.timedOut()), deadline.remainingMillis(), TimeUnit.MILLISECONDS);
        Runnable forget = () -> {
            timeout.cancel(false);
            running.remove(execution);
        };
        try {
            threads.execute(() -> {
                try {
                    withSession(work);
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
                            ? QueryErrors.of(ErrorCode.UNAVAILABLE, "This node is stopping")
                            : QueryErrors.of(ErrorCode.OVERLOADED, "This node is running too many queries"));
        }
    }

    private void withSession(Consumer<Session> work) {
        Session session = idle.pollFirst();
        if (session == null) {
            session = new Session(database, extraThreads);
        }
        try {
            work.accept(session);
        } finally {
            if (!idle.offerFirst(session)) {
                session.close();
            }
        }
    }

    private static Map<String, String> options(long memoryBytes, int threads, Path spill, long spillBytes) {
        return Map.ofEntries(
                Map.entry("threads", Integer.toString(threads)),
                Map.entry("external_threads", Integer.toString(threads)),
                Map.entry("async_threads", "0"),
                Map.entry("pin_threads", "off"),
                Map.entry("memory_limit", memoryBytes + "B"),
                Map.entry("temp_directory", spill.toString()),
                Map.entry("max_temp_directory_size", spillBytes + "B"),
                Map.entry("autoinstall_known_extensions", "false"),
                Map.entry("autoload_known_extensions", "false"),
                Map.entry("allow_community_extensions", "false"),
                // Cached files are sparse and fill in later, so DuckDB must not remember what it read from them.
                Map.entry("enable_external_file_cache", "false"),
                // It scans a window's input twice, which a stream cannot give.
                Map.entry("disabled_optimizers", "window_self_join"),
                // Otherwise one query that trips an assertion would fail all later ones.
                Map.entry("disable_database_invalidation", "true"));
    }

    private static long open(Map<String, String> options) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment config = arena.allocate(JAVA_LONG);
            MemorySegment database = arena.allocate(JAVA_LONG);
            MemorySegment error = arena.allocate(JAVA_LONG);
            Duck.CREATE_CONFIG.call(config.address());
            try {
                options.forEach((name, value) -> {
                    long key = arena.allocateFrom(name).address();
                    if (Duck.failed(Duck.SET_CONFIG.call(
                            config.get(JAVA_LONG, 0),
                            key,
                            arena.allocateFrom(value).address()))) {
                        throw new IllegalStateException("DuckDB refused %s = %s".formatted(name, value));
                    }
                });
                if (Duck.failed(Duck.OPEN_EXT.call(0, database.address(), config.get(JAVA_LONG, 0), error.address()))) {
                    throw new IllegalStateException("Cannot start DuckDB: " + Duck.takeText(error.get(JAVA_LONG, 0)));
                }
                return database.get(JAVA_LONG, 0);
            } finally {
                Duck.DESTROY_CONFIG.call(config.address());
            }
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
