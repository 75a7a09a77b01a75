package io.tidewater.sql.bulk;

import io.tidewater.core.Deadline;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.SqlType;
import io.tidewater.spi.objects.CheckedFile;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.objects.StoreAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes some of an export's rows as Parquet files, on any node. DuckDB encodes them, since it has all the types that a query can give.
 *
 * @param id is in the name of each file
 */
public record ExportFiles(StoreAddress folder, String id, List<ResultColumn> columns) {
    /** Of rows as they are in memory. The file is mostly a few times smaller. */
    private static final long FILE_BYTES = 512 << 20;

    private static final Pattern NAME = Pattern.compile("part-\\p{XDigit}{16}-\\d{6,}\\.parquet");
    private static final long GROUP_BYTES = 16 << 20;
    /** DuckDB ends a row group only by its count of rows. If they are very wide, or grow wider, the file ends instead. */
    private static final long MAX_GROUP_BYTES = 3 * GROUP_BYTES;

    private static final int MIN_GROUP_ROWS = 2_048;
    private static final int MAX_GROUP_ROWS = 128 * MIN_GROUP_ROWS;

    /**
     * Returns the count of rows.
     *
     * @param numbers gives the number of each file, just before it is uploaded
     * @param needsFile whether it writes one even without rows. It is asked once they have ended
     */
    public long write(
            BatchStream rows,
            LongSupplier numbers,
            BooleanSupplier needsFile,
            BulkServices services,
            Deadline deadline) {
        ObjectStore store = services.external().open(folder);
        FileRows next = new FileRows(rows);
        for (boolean isDue = next.first != null || needsFile.getAsBoolean(); isDue; isDue = next.first != null) {
            Path path = services.cache().scratchFile();
            try {
                next.beginFile();
                EngineStatement copy = new EngineStatement(
                        sqlFor(path, next.groupRows), List.of(), Map.of("exported", new Input.Stream(next)), true);
                services.engine()
                        .materialize(services.engine().run(copy, deadline))
                        .close();
                store.putFile(nameOf(id, numbers.getAsLong()), CheckedFile.of(path), deadline);
            } finally {
                BulkServices.delete(path);
            }
        }
        return next.count;
    }

    static String nameOf(String id, long number) {
        return String.format(Locale.ROOT, "%s%06d.parquet", prefixOf(id), number);
    }

    static boolean isName(String name) {
        return NAME.matcher(name).matches();
    }

    /** A listing has it after the export's marks. */
    static String prefixOf(String id) {
        return "part-" + id + "-";
    }

    private String sqlFor(Path path, int groupRows) {
        String items = IntStream.range(0, columns.size())
                .mapToObj(index -> "CAST(#%s AS %s) AS %s"
                        .formatted(
                                index + 1,
                                storedType(columns.get(index).sqlType()),
                                Identifiers.quote(columns.get(index).name())))
                .collect(Collectors.joining(", "));
        return "COPY (SELECT %s FROM exported) TO '%s' (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1, ROW_GROUP_SIZE %s)"
                .formatted(items, path.toString().replace("'", "''"), groupRows);
    }

    /**
     * Encloses the query whose rows {@link #write} takes. Nested values travel as JSON, which would lose the digits and the nulls of any JSON
     * within, so that travels as strings.
     */
    public String enclose(String sql) {
        List<String> items = new ArrayList<>();
        boolean isNeeded = false;
        for (ResultColumn column : columns) {
            SqlType type = SqlType.parse(column.sqlType());
            String value = "#" + (items.size() + 1);
            if (type.nestsJson()) {
                SqlType asText = type.withLeaves(leaf -> leaf.equals("JSON") ? "VARCHAR" : leaf);
                value = "CAST(%s AS %s)".formatted(value, asText);
                isNeeded = true;
            }
            items.add(value + " AS c" + items.size());
        }
        return isNeeded ? "SELECT %s FROM (%s\n)".formatted(String.join(", ", items), sql) : sql;
    }

    /** DuckDB would write a HUGEINT as a DOUBLE, and an INTERVAL in whole milliseconds. */
    private static SqlType storedType(String sqlType) {
        return SqlType.parse(sqlType).withLeaves(leaf -> switch (leaf) {
            case "HUGEINT", "UHUGEINT" -> "DECIMAL(38,0)";
            case "INTERVAL", "BIGNUM" -> "VARCHAR";
            default -> leaf;
        });
    }

    /** Ends once a file is full, and goes on with the next. */
    private static final class FileRows implements BatchStream {
        private final BatchStream rows;
        private final List<ResultColumn> columns;
        private @Nullable ColumnBatch first;
        private long sizeBytes;
        private long count;
        private int groupRows;
        private long heldRows;
        private long heldBytes;

        FileRows(BatchStream rows) {
            this.rows = rows;
            first = rows.next();
            columns = rows.columns();
        }

        void beginFile() {
            long fitting = first == null ? 0 : GROUP_BYTES * first.rowCount() / first.sizeBytes();
            groupRows = Math.clamp(fitting, MIN_GROUP_ROWS, MAX_GROUP_ROWS);
            sizeBytes = 0;
            heldRows = 0;
            heldBytes = 0;
        }

        @Override
        public List<ResultColumn> columns() {
            return columns;
        }

        @Override
        public @Nullable ColumnBatch next() {
            ColumnBatch batch = sizeBytes < FILE_BYTES && heldBytes < MAX_GROUP_BYTES ? first : null;
            if (batch != null) {
                sizeBytes += batch.sizeBytes();
                count += batch.rowCount();
                heldRows += batch.rowCount();
                heldBytes += batch.sizeBytes();
                if (heldRows >= groupRows) {
                    heldRows = 0;
                    heldBytes = 0;
                }
                first = rows.next();
            }
            return batch;
        }

        @Override
        public void close() {}
    }
}
