package io.tidewater.cli.load;

import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/** One pass over a file's rows. */
interface RecordReader extends AutoCloseable {
    /** What the file's format says of a value. */
    enum Form {
        /** A CSV field, which could be anything. */
        FIELD,
        /** A folder's number with a decimal point, which it has whatever the file below has. */
        FOLDER_NUMBER,
        /** A quoted JSON string, which is no number to a new table. */
        STRING,
        /** A number or other typed value, in its standard spelling. */
        LITERAL,
        /** A Parquet integer, which no column may round. */
        WHOLE,
        /** A Parquet decimal with digits after its point. */
        DECIMAL,
        /** A Parquet float, in its shortest spelling. */
        REAL,
        /** A Parquet double, in its shortest spelling. */
        DOUBLE,
        /** A Parquet string. Unlike a JSON string, it is never base64 for bytes. */
        TEXT,
        /** Parquet bytes, in base64. Older writers store text so. */
        BYTES;

        boolean isLiteral() {
            return this == LITERAL || this == WHOLE || this == DECIMAL || this == REAL || this == DOUBLE;
        }
    }

    /** {@code schema} is the table's, if it exists. */
    static RecordReader open(Path file, LoadOptions options, @Nullable Schema schema) throws IOException {
        return open(file, options, schema, false);
    }

    /** @param isAllText whether to read Parquet as text, and cut it by that, as releases up to 0.4.0 did */
    static RecordReader open(Path file, LoadOptions options, @Nullable Schema schema, boolean isAllText)
            throws IOException {
        String name = file.getFileName().toString().toLowerCase(Locale.ROOT).replaceFirst("\\.gz$", "");
        RecordReader own = isParquet(file)
                ? new ParquetRecords(file, options, schema, isAllText)
                : name.matches(".*\\.(json|jsonl|ndjson)")
                        ? new JsonRecords(file, schema)
                        : new CsvRecords(file, options, schema);
        List<String> folders = FolderRecords.foldersOf(file);
        try {
            return folders.isEmpty() ? own : new FolderRecords(own, folders, options, schema);
        } catch (IOException e) {
            own.close();
            throw e;
        }
    }

    static boolean isParquet(Path file) {
        return file.toString().matches("(?is).*\\.parquet(\\.gz)?");
    }

    static boolean isGzipped(Path file) {
        return file.toString().toLowerCase(Locale.ROOT).endsWith(".gz");
    }

    /** The JDK's own gzip stream would take a file that is cut off between two members for whole. */
    static InputStream bytesOf(Path file) throws IOException {
        InputStream raw = Files.newInputStream(file);
        return isGzipped(file) ? new BufferedInputStream(new GzipCompressorInputStream(raw, true), 1 << 16) : raw;
    }

    /** Empty at the end, however often it is asked. */
    Chunk nextChunk() throws IOException;

    /** Makes {@link #names} hold those of the first row. */
    default void readFirstNames() throws IOException {}

    /** Whether a column that comes as a vector has lost digits below the microsecond. */
    default boolean cutsTimes(int index) {
        return false;
    }

    /** The names met so far. Each keeps its index, and any thread may read them. */
    List<String> names();

    /** Where the names stand, for messages about a file that gives them before its rows. */
    String headerPlace();

    /** The type that the file declares for a column, if it does. */
    default Optional<ColumnType> declaredType(int index) {
        return Optional.empty();
    }

    /** Whether the file says that a column, which it need not hold itself, was one of durations. */
    default boolean wasDuration(String column) {
        return false;
    }

    /** The columns with INT96 times, whose nanoseconds are cut before anything can look at them. */
    default Set<String> int96Columns() {
        return Set.of();
    }

    /** Whether the file comes from where a comma is usually the decimal mark. */
    default boolean suggestsDecimalComma() {
        return false;
    }

    /** Whether the file could be a spreadsheet's. */
    default boolean mayHaveTotals() {
        return false;
    }

    /** How many of the first columns come from the names of folders. */
    default int folderColumnCount() {
        return 0;
    }

    /** The lines so far that were not blank and no rows either, in words. */
    default Optional<String> passedOver() {
        return Optional.empty();
    }

    @Override
    void close() throws IOException;
}
