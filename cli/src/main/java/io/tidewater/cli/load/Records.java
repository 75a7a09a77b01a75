package io.tidewater.cli.load;

import io.tidewater.core.schema.ColumnType;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** One pass over a file's rows, with each value as text. */
interface Records extends AutoCloseable {
    /** What the file's format says of a value. */
    enum Form {
        /** A CSV field, which could be anything. */
        FIELD,
        /** A quoted JSON string, which is no number to a new table. */
        STRING,
        /** A number or other typed value, in its standard spelling. */
        LITERAL
    }

    /** {@code columnNames} are those of the table, if it exists. They help to find a CSV file's header. */
    static Records open(Path file, LoadOptions options, Set<String> columnNames) throws IOException {
        String name = file.getFileName().toString().toLowerCase(Locale.ROOT).replaceFirst("\\.gz$", "");
        if (name.endsWith(".parquet")) {
            return new ParquetRecords(file);
        }
        return name.matches(".*\\.(json|jsonl|ndjson)")
                ? new JsonRecords(file)
                : new CsvRecords(file, options, columnNames);
    }

    static boolean isGzipped(Path file) {
        return file.toString().toLowerCase(Locale.ROOT).endsWith(".gz");
    }

    static InputStream bytesOf(Path file) throws IOException {
        InputStream raw = Files.newInputStream(file);
        return isGzipped(file) ? new GZIPInputStream(raw, 1 << 16) : raw;
    }

    /** A name as it is compared: without regard to case, spaces or punctuation between its words. */
    static String comparable(String name) {
        return name.replaceAll("[^\\p{L}\\p{N}]+", " ").strip().toLowerCase(Locale.ROOT);
    }

    /** Null at the end, however often it is asked. */
    @Nullable
    Row next() throws IOException;

    /** The names met so far. Each keeps its index, and any thread may read them. */
    List<String> names();

    /** Where the names stand, for messages about a file that gives them before its rows. */
    String headerPlace();

    /** The type that the file declares for a column, if it does. */
    default Optional<ColumnType> declaredType(int index) {
        return Optional.empty();
    }

    /** Whether the file comes from where a comma is usually the decimal mark. */
    default boolean suggestsDecimalComma() {
        return false;
    }

    @Override
    void close() throws IOException;
}
