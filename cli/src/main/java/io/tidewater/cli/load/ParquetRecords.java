package io.tidewater.cli.load;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.core.schema.Schema;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The rows of any writer's Parquet file, read by DuckDB. A nested value is its JSON text. */
final class ParquetRecords implements Records {
    private static final int MAX_DECIMAL_DIGITS = 38;

    /** DuckDB spells a decimal of this type as {@code .5}, which is no JSON. */
    private static final Pattern FRACTION_TYPE = Pattern.compile("DECIMAL\\((\\d+), ?\\1\\)");

    private static final Pattern STRING_OR_BARE_POINT = Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"|(?<!\\d)\\.");

    private final Path file;
    private final boolean unpacked;
    private final Connection database;
    private final ResultSet rows;
    private final List<String> names = new ArrayList<>();
    /** For each of the file's own columns, the SQL that gives its text. */
    private final List<String> texts = new ArrayList<>();

    private final List<ColumnType> types = new ArrayList<>();
    /** The nested columns that hold a {@link #FRACTION_TYPE}. */
    private final BitSet lacksZeros = new BitSet();

    private final Set<String> int96Columns = new HashSet<>();
    private final List<String> durations = new ArrayList<>();
    /** If there is one, it is the last column. */
    private FrameMetadata.@Nullable RangeIndex rangeIndex;

    private long rowNumber;
    private boolean ended;

    ParquetRecords(Path given, LoadOptions options, @Nullable Schema schema) throws IOException {
        // Parquet is read from its end, so a gzipped file is unpacked first.
        unpacked = Records.isGzipped(given);
        file = unpacked ? Files.createTempFile("tidewater-", ".parquet") : given;
        if (unpacked) {
            try (InputStream bytes = Records.bytesOf(given)) {
                Files.copy(bytes, file, StandardCopyOption.REPLACE_EXISTING);
            }
        }
        Properties settings = new Properties();
        settings.putAll(Map.of(
                "threads",
                "2",
                "jdbc_stream_results",
                "true",
                "autoinstall_known_extensions",
                "false",
                "autoload_known_extensions",
                "false"));
        try {
            database = DriverManager.getConnection("jdbc:duckdb:", settings);
            database.createStatement().execute("SET TimeZone = 'UTC'");
            try (ResultSet none = select("*", " LIMIT 0")) {
                ResultSetMetaData columns = none.getMetaData();
                for (int column = 1; column <= columns.getColumnCount(); column++) {
                    types.add(typeOf(columns, column));
                    String sqlType = columns.getColumnTypeName(column);
                    texts.add(asText(sqlType).formatted(Identifiers.quote(columns.getColumnName(column))));
                    lacksZeros.set(
                            column - 1,
                            isNested(sqlType) && FRACTION_TYPE.matcher(sqlType).find());
                }
            }
            try {
                names.addAll(readSchema(options));
                readFrameMetadata(options, schema);
                verifyPages();
                rows = selectRows(options);
            } catch (IOException e) {
                close();
                throw e;
            }
        } catch (SQLException e) {
            throw unreadable(e);
        }
    }

    /** A skipped column is read if it can be, because its text counts toward where {@link Chunks} cuts. */
    private ResultSet selectRows(LoadOptions options) throws IOException {
        for (int index = 0; index < texts.size(); index++) {
            if (options.skips(names.get(index)) && faultOf(index).isPresent()) {
                texts.set(index, "NULL::TEXT");
            }
        }
        try {
            return select(String.join(", ", texts), "");
        } catch (SQLException e) {
            throw blame(e);
        }
    }

    /** Why a column cannot be read to its end, if it cannot. */
    private Optional<String> faultOf(int index) {
        try (ResultSet longest = select("max(strlen(%s))".formatted(texts.get(index)), "")) {
            longest.next();
            return Optional.empty();
        } catch (SQLException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /** DuckDB's messages name no column. */
    private IOException blame(SQLException failure) {
        for (int index = 0; index < texts.size(); index++) {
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

    private ResultSet select(String columns, String limit) throws SQLException {
        return query("SELECT " + columns + " FROM read_parquet(?, hive_partitioning = false)" + limit);
    }

    /** The columns' own names. DuckDB would rename one that differs from another only in letter case. */
    private List<String> readSchema(LoadOptions options) throws SQLException, IOException {
        List<String> columns = new ArrayList<>();
        try (ResultSet fields = query("SELECT name, num_children, precision, type FROM parquet_schema(?)")) {
            fields.next();
            for (long left = fields.getLong(2); left > 0 && fields.next(); left--) {
                columns.add(fields.getString(1));
                checkField(fields, columns.getLast(), options);
            }
        }
        return columns;
    }

    /** Reads past the current field's own fields, and refuses what DuckDB would change without a word. */
    private void checkField(ResultSet fields, String column, LoadOptions options) throws SQLException, IOException {
        if ("INT96".equals(fields.getString(4))) {
            int96Columns.add(column);
        }
        int digits = fields.getInt(3);
        if (digits > MAX_DECIMAL_DIGITS && !options.skips(column)) {
            throw new IOException(
                    "its schema, column %s: a decimal of %d digits cannot be read exactly; write it with at most %d or as text, or leave it out with --skip"
                            .formatted(column, digits, MAX_DECIMAL_DIGITS));
        }
        Set<String> seen = new HashSet<>();
        for (long left = fields.getLong(2); left > 0 && fields.next(); left--) {
            String name = fields.getString(1);
            if (!seen.add(Identifiers.fold(name)) && !options.skips(column)) {
                throw new IOException(
                        "its schema, column %s: two fields are named %s, whatever the letter case; rename one, or leave the column out with --skip"
                                .formatted(column, name));
            }
            checkField(fields, column, options);
        }
    }

    private void readFrameMetadata(LoadOptions options, @Nullable Schema schema) throws SQLException, IOException {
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
    private void addIndex(FrameMetadata.RangeIndex index, @Nullable Schema schema) throws SQLException, IOException {
        Predicate<String> isMeant =
                other -> other.equalsIgnoreCase(index.name()) || ColumnNames.areAlike(index.name(), other);
        if (names.stream().anyMatch(isMeant)
                || (schema != null
                        && schema.columns().stream().map(Column::name).noneMatch(isMeant))) {
            return;
        }
        try (ResultSet count = query("SELECT num_rows FROM parquet_file_metadata(?)")) {
            if (count.next() && count.getLong(1) != index.size()) {
                throw new IOException(
                        "it has only some rows of a DataFrame, and not their index %s; write it after reset_index(), or leave that out with --skip"
                                .formatted(index.name()));
            }
        }
        rangeIndex = index;
        names.add(index.name());
        types.add(ColumnType.BIGINT);
    }

    private List<byte[]> metadata(String key) throws SQLException {
        List<byte[]> values = new ArrayList<>();
        try (ResultSet found =
                query("SELECT value FROM parquet_kv_metadata(?) WHERE key = '%s' AND value <> ''".formatted(key))) {
            while (found.next()) {
                values.add(found.getBytes(1));
            }
        }
        return values;
    }

    private void verifyPages() throws SQLException, IOException {
        try (SeekableByteChannel bytes = Files.newByteChannel(file);
                ResultSet chunks = query("""
                        SELECT path_in_schema, least(nullif(dictionary_page_offset, 0), data_page_offset), total_compressed_size
                        FROM parquet_metadata(?) WHERE num_values > 0""")) {
            while (chunks.next()) {
                if (!ParquetPages.areWhole(bytes, chunks.getLong(2), chunks.getLong(3))) {
                    throw new IOException("it is damaged: a page of column %s does not match its checksum"
                            .formatted(chunks.getString(1)));
                }
            }
        }
    }

    private ResultSet query(String sql) throws SQLException {
        PreparedStatement statement = database.prepareStatement(sql);
        // DuckDB takes a path as a pattern.
        statement.setString(1, file.toAbsolutePath().toString().replaceAll("[*?\\[]", "[$0]"));
        return statement.executeQuery();
    }

    private static boolean isNested(String sqlType) {
        return sqlType.matches("(?s)(STRUCT|MAP).*|.*]");
    }

    private @Nullable String valueAt(int index) throws SQLException {
        String text = rows.getString(index + 1);
        return text != null && lacksZeros.get(index)
                ? STRING_OR_BARE_POINT
                        .matcher(text)
                        .replaceAll(found -> found.group().equals(".") ? "0." : "$0")
                : text;
    }

    private static String asText(String sqlType) {
        if (isNested(sqlType)) {
            return "to_json(%s)::TEXT";
        }
        return sqlType.equals("BLOB") ? "to_base64(%s)" : "%s::TEXT";
    }

    private static ColumnType typeOf(ResultSetMetaData columns, int column) throws SQLException {
        return switch (columns.getColumnTypeName(column).replaceFirst("^DECIMAL\\([\\d, ]+\\)$", "DECIMAL")) {
            case "BOOLEAN" -> ColumnType.BOOLEAN;
            case "TINYINT", "SMALLINT", "INTEGER", "UTINYINT", "USMALLINT" -> ColumnType.INTEGER;
            case "BIGINT", "UINTEGER" -> ColumnType.BIGINT;
            case "UBIGINT" -> ColumnType.decimal(20, 0);
            case "FLOAT" -> ColumnType.REAL;
            case "DOUBLE" -> ColumnType.DOUBLE;
            case "DECIMAL" -> ColumnType.decimal(columns.getPrecision(column), columns.getScale(column));
            case "DATE" -> ColumnType.DATE;
            case "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS" -> ColumnType.TIMESTAMP;
            case "TIMESTAMP WITH TIME ZONE", "TIMESTAMPTZ", "TIMESTAMPTZ_NS" -> ColumnType.TIMESTAMPTZ;
            case "BLOB" -> ColumnType.BLOB;
            case "UUID" -> ColumnType.UUID;
            default -> ColumnType.TEXT;
        };
    }

    @Override
    public @Nullable Row next() throws IOException {
        try {
            ended = ended || !rows.next();
            if (ended) {
                return null;
            }
            @Nullable String[] values = new String[names.size()];
            for (int index = 0; index < values.length; index++) {
                values[index] = rangeIndex != null && index == values.length - 1
                        ? Long.toString(rangeIndex.start() + rowNumber * rangeIndex.step())
                        : valueAt(index);
            }
            return new Row(Arrays.asList(values), this::form, "row", ++rowNumber);
        } catch (SQLException e) {
            throw blame(e);
        }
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
        return Optional.of(types.get(index));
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
        try {
            database.close();
        } catch (SQLException e) {
            throw unreadable(e);
        } finally {
            if (unpacked) {
                Files.delete(file);
            }
        }
    }

    private Form form(int index) {
        return switch (types.get(index).kind()) {
            case TEXT -> Form.TEXT;
            case BLOB -> Form.BYTES;
            case INTEGER, BIGINT -> Form.WHOLE;
            case DECIMAL -> types.get(index).scale() == 0 ? Form.WHOLE : Form.DECIMAL;
            case REAL -> Form.REAL;
            case DOUBLE -> Form.DOUBLE;
            default -> Form.LITERAL;
        };
    }

    private static IOException unreadable(SQLException cause) {
        return new IOException("it cannot be read as Parquet: " + cause.getMessage(), cause);
    }
}
