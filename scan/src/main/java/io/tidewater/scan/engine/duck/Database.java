package io.tidewater.scan.engine.duck;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.spi.sql.ScalarFunction;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.function.Consumer;

/** One in-memory DuckDB database that holds no tables. */
final class Database {
    private static final int MAX_IDLE_SESSIONS = 16;

    /** The last one used comes first, since it most likely has the statement prepared. */
    private final BlockingDeque<DuckSession> idle = new LinkedBlockingDeque<>(MAX_IDLE_SESSIONS);

    private final Arena callbacks = Arena.ofShared();
    private final long database;
    private final ExtraThreads extraThreads;
    private long limitBytes;

    Database(Path spill, long memoryBytes, int width, long spillBytes, Executor threads) {
        limitBytes = memoryBytes;
        database = open(options(memoryBytes, width, spill));
        extraThreads = new ExtraThreads(database, width - 1, threads);
        withSession(session -> {
            // As an option at opening, DuckDB would take this limit and ignore it.
            session.command("SET GLOBAL max_temp_directory_size = '" + spillBytes + "B'");
            session.command("SET GLOBAL TimeZone = 'UTC'");
            session.command("SET GLOBAL Calendar = 'gregorian'");
            MendingMacros.create(session);
            InputFunction.register(database, session.connection(), callbacks);
            RangeFunction.register(session.connection(), callbacks);
            KeptFunction.register(session.connection(), callbacks);
            PositionSetFunction.register(session.connection(), callbacks);
            for (ScalarFunction.Library library : ServiceLoader.load(ScalarFunction.Library.class)) {
                library.functions()
                        .forEach(function -> JavaFunctions.register(session.connection(), function, callbacks));
            }
        });
    }

    void withSession(Consumer<DuckSession> work) {
        DuckSession session = idle.pollFirst();
        if (session == null) {
            session = new DuckSession(database, extraThreads);
        }
        try {
            work.accept(session);
        } finally {
            if (!idle.offerFirst(session)) {
                session.close();
            }
        }
    }

    long usedBytes() {
        List<ColumnBatch> sum = new ArrayList<>();
        withSession(
                session -> sum.addAll(session.command("SELECT sum(memory_usage_bytes)::BIGINT FROM duckdb_memory()")));
        return sum.getFirst().column(0).longAt(0);
    }

    synchronized void limitMemory(long bytes) {
        try {
            withSession(session -> session.command("SET GLOBAL memory_limit = '" + bytes + "B'"));
            limitBytes = bytes;
        } catch (TidewaterException _) {
            // Its statements cannot do with so little just now, and the limit stays as it was.
        }
    }

    /** The allocator would keep what a refused statement has filled. DuckDB empties it whenever its limit is set. */
    synchronized void returnFreedMemory() {
        limitMemory(limitBytes);
    }

    /** No statement may be running. DuckDB deletes its spill files. */
    void close() {
        idle.forEach(DuckSession::close);
        extraThreads.awaitReturned();
        Duck.CLOSE.destroy(database);
        callbacks.close();
    }

    private static Map<String, String> options(long memoryBytes, int threads, Path spill) {
        return Map.ofEntries(
                Map.entry("threads", Integer.toString(threads)),
                Map.entry("external_threads", Integer.toString(threads)),
                Map.entry("async_threads", "0"),
                // Otherwise a scan leaves its reading to another thread, and a recursive step waits for that for ever.
                Map.entry("debug_physical_table_scan_execution_strategy", "SYNCHRONOUS"),
                Map.entry("pin_threads", "off"),
                Map.entry("memory_limit", memoryBytes + "B"),
                Map.entry("temp_directory", spill.toString()),
                Map.entry("autoinstall_known_extensions", "false"),
                Map.entry("autoload_known_extensions", "false"),
                Map.entry("allow_community_extensions", "false"),
                // Cached files are sparse and fill in later, so DuckDB must not remember what it read from them.
                Map.entry("enable_external_file_cache", "false"),
                // The first scans a window's input twice, which a stream cannot give. The second fails on a filter of
                // file_row_number, by which a part of a file is read. The third can lose a decimal sum's scale.
                Map.entry("disabled_optimizers", "window_self_join,late_materialization,partial_aggregate_pushdown"),
                // Otherwise one query that trips an assertion would fail all later ones.
                Map.entry("disable_database_invalidation", "true"));
    }

    static long open(Map<String, String> options) {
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
}
