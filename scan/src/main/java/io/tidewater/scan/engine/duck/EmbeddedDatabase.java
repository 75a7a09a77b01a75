package io.tidewater.scan.engine.duck;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.scan.engine.DuckLibrary;
import io.tidewater.scan.engine.Results;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;

/**
 * DuckDB in a command's own process, for reading the user's files as batches. Nodes never use it. Any thread may call, and a
 * statement fails with a {@code TidewaterException}.
 */
public final class EmbeddedDatabase {
    private static final int MAX_THREADS = 8;

    private static @Nullable EmbeddedDatabase shared;

    private final long database = Database.open(Map.of(
            "threads",
                    Integer.toString(Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors())),
            "pin_threads", "off",
            "enable_external_file_cache", "false",
            "disable_database_invalidation", "true",
            "autoinstall_known_extensions", "false",
            "autoload_known_extensions", "false"));

    private EmbeddedDatabase() {
        new Cursor("SET GLOBAL TimeZone = 'UTC'").close();
    }

    /** It lasts as long as the process. */
    public static synchronized EmbeddedDatabase shared() throws IOException {
        if (shared == null) {
            Path directory = Files.createTempDirectory("tidewater-");
            try {
                Duck.Library.load(DuckLibrary.unpackedForOneUse(directory));
            } finally {
                FileUtils.deleteQuietly(directory.toFile());
            }
            shared = new EmbeddedDatabase();
        }
        return shared;
    }

    /** The result's columns must have types that a table can have. */
    public Cursor open(String sql) {
        return new Cursor(sql);
    }

    /** The same, for a small result. */
    public List<List<@Nullable Object>> rowsOf(String sql) {
        try (Cursor cursor = open(sql)) {
            List<ColumnBatch> batches = new ArrayList<>();
            for (ColumnBatch batch = cursor.next(); batch != null; batch = cursor.next()) {
                batches.add(batch);
            }
            return Results.rowsOf(batches);
        }
    }

    /** A running statement, which one thread at a time reads. */
    public final class Cursor implements AutoCloseable {
        private final Arena arena = Arena.ofShared();
        private final MemorySegment connection = arena.allocate(JAVA_LONG);
        private final MemorySegment statement = arena.allocate(JAVA_LONG);
        private final MemorySegment pending = arena.allocate(JAVA_LONG);
        private final MemorySegment result = arena.allocate(Duck.RESULT);
        private final VectorReader reader;

        /** DuckDB's 2,048 rows can be gigabytes, so they come to the heap a batch at a time. */
        private long chunk;

        private int rows;
        private int nextRow;

        private Cursor(String sql) {
            try {
                reader = new VectorReader(start(sql), _ -> {});
            } catch (RuntimeException e) {
                close();
                throw e;
            }
        }

        private List<ResultColumn> start(String sql) {
            if (Duck.failed(Duck.CONNECT.call(database, connection.address()))) {
                throw new IllegalStateException("Cannot connect to DuckDB");
            }
            if (Duck.failed(Duck.PREPARE.call(
                    connection.get(JAVA_LONG, 0), arena.allocateFrom(sql).address(), statement.address()))) {
                throw DuckErrors.of(Duck.text(Duck.PREPARE_ERROR.call(statement.get(JAVA_LONG, 0))));
            }
            if (Duck.failed(Duck.PENDING_PREPARED_STREAMING.call(statement.get(JAVA_LONG, 0), pending.address()))) {
                throw DuckErrors.of(Duck.text(Duck.PENDING_ERROR.call(pending.get(JAVA_LONG, 0))));
            }
            if (Duck.failed(Duck.EXECUTE_PENDING.call(pending.get(JAVA_LONG, 0), result.address()))) {
                throw DuckErrors.of(Duck.text(Duck.RESULT_ERROR.call(result.address())));
            }
            return Objects.requireNonNull(DuckStatement.columnsOf(result.address(), null), sql);
        }

        /** Null at the end, after which it must not be called. */
        public @Nullable ColumnBatch next() {
            while (nextRow == rows) {
                dropChunk();
                chunk = Duck.FETCH_CHUNK.callWithResult(result);
                if (chunk == 0) {
                    DuckStatement.requireEnded(result);
                    return null;
                }
                nextRow = 0;
                rows = VectorReader.rowsIn(chunk);
            }
            List<ColumnBatch> one = new ArrayList<>(1);
            nextRow = reader.readBatch(chunk, nextRow, rows, one::add);
            return one.getFirst();
        }

        private void dropChunk() {
            if (chunk != 0) {
                Duck.DESTROY_DATA_CHUNK.destroy(chunk);
                chunk = 0;
            }
        }

        @Override
        public void close() {
            dropChunk();
            Duck.DESTROY_RESULT.call(result.address());
            Duck.DESTROY_PENDING.call(pending.address());
            Duck.DESTROY_PREPARE.call(statement.address());
            Duck.DISCONNECT.call(connection.address());
            arena.close();
        }
    }
}
