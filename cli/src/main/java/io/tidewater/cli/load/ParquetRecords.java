package io.tidewater.cli.load;

import io.tidewater.columns.parquet.FrameMetadata;
import io.tidewater.columns.parquet.OldCalendar;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.core.schema.Schema;
import io.tidewater.scan.engine.duck.EmbeddedDatabase;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.SeekableByteChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rows of any writer's Parquet file, read by DuckDB. A nested value is its JSON text. */
final class ParquetRecords implements RecordReader {
    private static final int MAX_DECIMAL_DIGITS = 38;

    private final Path file;
    private final boolean unpacked;
    private final boolean isAllText;
    private final EmbeddedDatabase database = EmbeddedDatabase.shared();
    private final List<String> names = new ArrayList<>();
    private final List<ParquetColumn> columns = new ArrayList<>();
    /** The columns that come as vectors, and as text. A skipped one may be neither. */
    private final BitSet typed = new BitSet();

    private final BitSet spelled = new BitSet();
    private final Set<String> int96Columns = new HashSet<>();
    private final List<String> durations = new ArrayList<>();
    /** If there is one, it is the last column, which DuckDB does not read. */
    private FrameMetadata.@Nullable RangeIndex rangeIndex;

    private final EmbeddedDatabase.Cursor cursor;
    private final ParquetChunks batches;
    private Iterator<FileRow> uncutRows = Collections.emptyIterator();
    private long rowCount;

    ParquetRecords(Path given, LoadOptions options, @Nullable Schema schema, boolean isAllText) throws IOException {
        this.isAllText = isAllText;
        // Parquet is read from its end, so a gzipped file is unpacked first.
        unpacked = RecordReader.isGzipped(given);
        file = unpacked ? Files.createTempFile("tidewater-", ".parquet") : given;
        if (unpacked) {
            try (InputStream bytes = RecordReader.bytesOf(given)) {
                Files.copy(bytes, file, StandardCopyOption.REPLACE_EXISTING);
            }
        }
        try {
            for (List<@Nullable Object> column : database.rowsOf("DESCRIBE " + select("*"))) {
                columns.add(new ParquetColumn(
                        Identifiers.quote(String.valueOf(column.get(0))), String.valueOf(column.get(1))));
            }
            readSchema(options);
            readFrameMetadata(options, schema);
            verifyPages();
            requireNewCalendar(options);
            cursor = selectRows(options, schema);
            batches = new ParquetChunks(
                    cursor, columns.stream().map(column -> column.type).toList());
        } catch (IOException | TidewaterException e) {
            deleteCopy();
            throw e instanceof IOException known ? known : unreadable(e);
        }
    }

    private EmbeddedDatabase.Cursor selectRows(LoadOptions options, @Nullable Schema schema) throws IOException {
        List<List<Column>> targets = names.stream()
                .map(name ->
                        schema == null || options.skips(name) ? List.<Column>of() : ColumnNames.meantBy(name, schema))
                .toList();
        List<String> items = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            ParquetColumn column = columns.get(index);
            List<Column> target = targets.get(index);
            if (options.skips(names.get(index))) {
                items.add(selectSkipped(index));
                continue;
            }
            // Whatever needs a judgement of each value goes through text.
            boolean staysTyped = !isAllText
                    && !names.get(index).isBlank()
                    && !options.hasNullOf(column.type)
                    && (target.isEmpty() || Collections.frequency(targets, target) == 1)
                    && column.staysTypedIn(
                            target.isEmpty() ? column.type : target.getFirst().type());
            (staysTyped ? typed : spelled).set(index);
            items.add(staysTyped ? column.typed() : column.spelled());
        }
        try {
            return database.open(select(String.join(", ", items)));
        } catch (TidewaterException e) {
            throw blame(e);
        }
    }

    /** A skipped column is read if it can be, as far as its length counts toward where the file is cut. */
    private String selectSkipped(int index) {
        ParquetColumn column = columns.get(index);
        if ((!isAllText && !column.type.hasVariableLength()) || faultOf(index).isPresent()) {
            return "NULL::TEXT";
        }
        spelled.set(index, isAllText);
        return "(%s)[1:%s]".formatted(column.spelled(), ParquetChunks.CHUNK_BYTES);
    }

    /** Why a column cannot be read to its end, if it cannot. */
    private Optional<String> faultOf(int index) {
        try {
            database.rowsOf(
                    select("max(hash(%s))::TEXT".formatted(columns.get(index).spelled())));
            return Optional.empty();
        } catch (TidewaterException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /** DuckDB's messages name no column. */
    private IOException blame(TidewaterException failure) {
        if (failure.code() == ErrorCode.TOO_LARGE) {
            return new IOException("a row after the first %s is too large for one write".formatted(rowCount), failure);
        }
        for (int index = 0; index < columns.size(); index++) {
            Optional<String> fault = faultOf(index);
            if (fault.isPresent()) {
                String name = names.get(index);
                return wasDuration(name)
                        ? FrameMetadata.lostUnit(headerPlace(), name)
                        : new IOException(
                                "column %s cannot be read (--skip leaves it out): %s".formatted(name, fault.get()),
                                failure);
            }
        }
        return unreadable(failure);
    }

    private String select(String items) {
        return "SELECT %s FROM read_parquet(%s, hive_partitioning = false)".formatted(items, pathInSql());
    }

    /** The columns' own names. DuckDB would rename one that differs from another only in letter case. */
    private void readSchema(LoadOptions options) throws IOException {
        Iterator<List<@Nullable Object>> fields = query(
                        "SELECT name, num_children, precision, type FROM parquet_schema(?)")
                .iterator();
        for (long left = numberOf(fields.next().get(1)); left > 0 && fields.hasNext(); left--) {
            List<@Nullable Object> field = fields.next();
            names.add(String.valueOf(field.get(0)));
            checkField(field, fields, names.getLast(), options);
        }
    }

    /** Reads past the field's own fields, and refuses what DuckDB would change without a word. */
    private void checkField(
            List<@Nullable Object> field, Iterator<List<@Nullable Object>> fields, String column, LoadOptions options)
            throws IOException {
        if ("INT96".equals(field.get(3))) {
            int96Columns.add(column);
        }
        long digits = numberOf(field.get(2));
        if (digits > MAX_DECIMAL_DIGITS && !options.skips(column)) {
            throw new IOException(
                    "its schema, column %s: a decimal of %s digits cannot be read exactly; write it with at most %s or as text, or leave it out with --skip"
                            .formatted(column, digits, MAX_DECIMAL_DIGITS));
        }
        Set<String> seen = new HashSet<>();
        for (long left = numberOf(field.get(1)); left > 0 && fields.hasNext(); left--) {
            List<@Nullable Object> inner = fields.next();
            String name = String.valueOf(inner.get(0));
            if (!seen.add(Identifiers.fold(name)) && !options.skips(column)) {
                throw new IOException(
                        "its schema, column %s: two fields are named %s, whatever the letter case; rename one, or leave the column out with --skip"
                                .formatted(column, name));
            }
            checkField(inner, fields, column, options);
        }
    }

    private void readFrameMetadata(LoadOptions options, @Nullable Schema schema) throws IOException {
        for (byte[] arrow : metadata("ARROW:schema")) {
            for (String column : FrameMetadata.countsOfUnits(arrow)) {
                if (!options.skips(column)) {
                    throw FrameMetadata.lostUnit(headerPlace(), column);
                }
            }
        }
        for (byte[] pandas : metadata("pandas")) {
            durations.addAll(FrameMetadata.durations(pandas));
            Optional<FrameMetadata.RangeIndex> index = FrameMetadata.rangeIndex(pandas);
            if (index.isPresent() && !options.skips(index.get().name())) {
                addIndex(index.get(), schema);
            }
        }
    }

    /** As with a folder, it counts unless the file has that column itself or the table lacks it. */
    private void addIndex(FrameMetadata.RangeIndex index, @Nullable Schema schema) throws IOException {
        Predicate<String> isMeant =
                other -> other.equalsIgnoreCase(index.name()) || ColumnNames.areAlike(index.name(), other);
        if (names.stream().anyMatch(isMeant)
                || (schema != null
                        && schema.columns().stream().map(Column::name).noneMatch(isMeant))) {
            return;
        }
        for (List<@Nullable Object> count : query("SELECT num_rows FROM parquet_file_metadata(?)")) {
            if (numberOf(count.getFirst()) != index.size()) {
                throw new IOException(
                        "it has only some rows of a DataFrame, and not their index %s; write it after reset_index(), or leave that out with --skip"
                                .formatted(index.name()));
            }
        }
        rangeIndex = index;
        names.add(index.name());
    }

    private void requireNewCalendar(LoadOptions options) throws IOException {
        Map<String, String> footer = new HashMap<>();
        for (List<@Nullable Object> entry : query("SELECT key, value FROM parquet_kv_metadata(?)")) {
            footer.put(textOf(entry.get(0)), textOf(entry.get(1)));
        }
        OldCalendar old = OldCalendar.of(footer);
        for (int index = 0; index < columns.size(); index++) {
            String name = names.get(index);
            ParquetColumn column = columns.get(index);
            // Times without a zone were never shifted.
            boolean isShifted =
                    (int96Columns.contains(name) && old.inInt96()) || (old.inTimes() && column.hasDatesOrInstants());
            if (isShifted
                    && !options.skips(name)
                    && !database.rowsOf(select("1") + " WHERE NOT (%s) LIMIT 1".formatted(column.isInBothCalendars()))
                            .isEmpty()) {
                throw new IOException("column %s: %s".formatted(name, OldCalendar.FAULT));
            }
        }
    }

    private static String textOf(@Nullable Object bytes) {
        return bytes == null ? "" : new String((byte[]) bytes, StandardCharsets.UTF_8);
    }

    private List<byte[]> metadata(String key) {
        return query("SELECT value FROM parquet_kv_metadata(?) WHERE key = '%s' AND value <> ''".formatted(key))
                .stream()
                .map(row -> (byte[]) Objects.requireNonNull(row.getFirst()))
                .toList();
    }

    private void verifyPages() throws IOException {
        try (SeekableByteChannel bytes = Files.newByteChannel(file)) {
            for (List<@Nullable Object> chunk : query("""
                    SELECT path_in_schema, least(nullif(dictionary_page_offset, 0), data_page_offset), total_compressed_size
                    FROM parquet_metadata(?) WHERE num_values > 0""")) {
                if (!ParquetPages.areWhole(bytes, numberOf(chunk.get(1)), numberOf(chunk.get(2)))) {
                    throw new IOException(
                            "it is damaged: a page of column %s does not match its checksum".formatted(chunk.get(0)));
                }
            }
        }
    }

    /** A question mark stands for the file. */
    private List<List<@Nullable Object>> query(String sql) {
        return database.rowsOf(sql.replace("?", pathInSql()));
    }

    /** DuckDB takes a path as a pattern. */
    private String pathInSql() {
        return "'"
                + file.toAbsolutePath().toString().replaceAll("[*?\\[]", "[$0]").replace("'", "''") + "'";
    }

    private static long numberOf(@Nullable Object value) {
        return value == null ? 0 : ((Number) value).longValue();
    }

    @Override
    public Chunk nextChunk() throws IOException {
        try {
            return isAllText ? Chunks.cut(this::nextRow) : readChunk();
        } catch (TidewaterException e) {
            throw blame(e);
        }
    }

    private @Nullable FileRow nextRow() {
        if (!uncutRows.hasNext()) {
            Chunk chunk = readChunk();
            uncutRows = IntStream.range(0, chunk.size()).mapToObj(chunk::row).iterator();
        }
        return uncutRows.hasNext() ? uncutRows.next() : null;
    }

    private Chunk readChunk() {
        ColumnBatch batch = batches.next();
        if (batch == null) {
            return Chunk.of(List.of());
        }
        ColumnVector[] vectors =
                IntStream.range(0, columns.size()).mapToObj(batch::column).toArray(ColumnVector[]::new);
        long before = rowCount;
        rowCount += batch.rowCount();
        return new Chunk(
                batch.rowCount(),
                row -> new FileRow(
                        names.size(),
                        index -> textAt(vectors, index, row, before),
                        this::form,
                        "row",
                        before + row + 1),
                typed.stream().boxed().collect(Collectors.toMap(index -> index, index -> vectors[index])));
    }

    private @Nullable String textAt(ColumnVector[] vectors, int index, int row, long rowsBefore) {
        if (rangeIndex != null && index == vectors.length) {
            return Long.toString(rangeIndex.start() + (rowsBefore + row) * rangeIndex.step());
        }
        return spelled.get(index) ? columns.get(index).textAt(vectors[index], row) : null;
    }

    private Form form(int index) {
        return index < columns.size() ? columns.get(index).form() : Form.WHOLE;
    }

    @Override
    public boolean cutsTimes(int index) {
        return typed.get(index)
                && columns.get(index).hasNanoseconds()
                && !database.rowsOf(select("1") + " WHERE " + columns.get(index).isCut() + " LIMIT 1")
                        .isEmpty();
    }

    @Override
    public List<String> names() {
        return names;
    }

    @Override
    public String headerPlace() {
        return "its schema";
    }

    @Override
    public Optional<ColumnType> declaredType(int index) {
        return Optional.of(index < columns.size() ? columns.get(index).type : ColumnType.BIGINT);
    }

    @Override
    public Set<String> int96Columns() {
        return int96Columns;
    }

    @Override
    public boolean wasDuration(String column) {
        return durations.contains(column);
    }

    @Override
    public void close() throws IOException {
        cursor.close();
        deleteCopy();
    }

    private void deleteCopy() throws IOException {
        if (unpacked) {
            Files.delete(file);
        }
    }

    private static IOException unreadable(Exception cause) {
        return new IOException("it cannot be read as Parquet: " + cause.getMessage(), cause);
    }
}
