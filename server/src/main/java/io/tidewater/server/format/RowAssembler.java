package io.tidewater.server.format;

import static java.util.Objects.requireNonNull;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.BatchCheck;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.batch.TextParser;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/** Collects the rows of one write under a table's schema, whatever their format, and words the errors. */
public final class RowAssembler {
    private static final int ROWS_BETWEEN_SIZE_CHECKS = 64;
    private static final int MAX_QUOTED_NAME = 200;

    /** A parser holds a value as characters, of two bytes each, in pieces and then whole, and with room to spare. */
    private static final int PARSER_BYTES_PER_BYTE = 5;

    /** A value of any type but TEXT is then copied into a string and into bytes, and decoded. */
    private static final long CONVERTED_BYTES_PER_BYTE = 7;

    private final Schema schema;
    private final BatchBuilder builder;
    private final Map<String, ColumnBuilder> byName = new HashMap<>();
    private final SequencedSet<ColumnBuilder> named = new LinkedHashSet<>();
    private final LongConsumer memory;
    private int rows;
    private long columnBytes;
    private long parserBytes;
    private long bytesSinceValue;

    public RowAssembler(Schema schema) {
        this(schema, _ -> {});
    }

    /** Before the columns or their parser grow, {@code memory} is told what they will take in all. It refuses by throwing. */
    public RowAssembler(Schema schema, LongConsumer memory) {
        this.schema = schema;
        this.memory = memory;
        this.builder = BatchBuilder.forWrite(schema.columns(), bytes -> {
            columnBytes = bytes;
            memory.accept(columnBytes + parserBytes);
        });
        for (int index = 0; index < builder.columnCount(); index++) {
            byName.put(builder.column(index).column().name(), builder.column(index));
        }
    }

    /** The same text, for a parser that keeps what it has read until the next value or row. */
    InputStream countingParser(InputStream text) {
        return new FilterInputStream(text) {
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                int count = super.read(buffer, offset, length);
                bytesSinceValue += Math.max(0, count);
                parserTakes(PARSER_BYTES_PER_BYTE * bytesSinceValue);
                return count;
            }
        };
    }

    void parserTakes(long bytes) {
        if (bytes > parserBytes) {
            parserBytes = bytes;
            memory.accept(columnBytes + parserBytes);
        }
    }

    boolean takesJson() {
        return schema.columns().stream().anyMatch(column -> column.syntax() != null);
    }

    int columnCount() {
        return builder.columnCount();
    }

    /** The column of this name, in any letter case. */
    public ColumnBuilder column(String name) {
        ColumnBuilder column = byName.get(name);
        if (column == null) {
            Column found = schema.find(name)
                    .orElseThrow(() -> invalidRow("column %s: the table has no such column; it has %s"
                            .formatted(
                                    name.length() > MAX_QUOTED_NAME ? name.substring(0, MAX_QUOTED_NAME) + "..." : name,
                                    schema.columns().stream()
                                            .limit(30)
                                            .map(Column::name)
                                            .collect(Collectors.joining(", ")))));
            column = requireNonNull(byName.get(found.name()));
        }
        named.add(column);
        return column;
    }

    /** The columns that a header names, each at most once. */
    public List<ColumnBuilder> columns(List<String> names) {
        Set<ColumnBuilder> columns = new LinkedHashSet<>();
        for (String name : names) {
            if (!columns.add(column(name))) {
                throw invalidRow("column %s: it is given twice".formatted(name));
            }
        }
        return List.copyOf(columns);
    }

    /** Makes the column ready for this row's value. Rows that left it out are null. */
    public void beginValue(ColumnBuilder column) {
        bytesSinceValue = 0;
        if (column.rowCount() > rows) {
            throw invalidValue(column, "it is given twice");
        }
        if (column.rowCount() < rows) {
            column.addNulls(rows - column.rowCount());
        }
    }

    public void addText(ColumnBuilder column, char[] text, int offset, int length) {
        if (CONVERTED_BYTES_PER_BYTE * length > parserBytes
                && column.column().type().kind() != ColumnType.Kind.TEXT) {
            parserTakes(CONVERTED_BYTES_PER_BYTE * length);
        }
        try {
            TextParser.parseInto(column, text, offset, length);
        } catch (IllegalArgumentException e) {
            throw invalidValue(column, String.valueOf(e.getMessage()));
        }
    }

    public void endRow() {
        endRows(1);
    }

    public void endRows(int count) {
        bytesSinceValue = 0;
        rows += count;
        if (count > 1 || rows % ROWS_BETWEEN_SIZE_CHECKS == 0) {
            requireRoom(0);
        }
    }

    /** Fails if this many more rows could not fit in one write, even if they were all null. Omitted columns take no room. */
    public void requireRoom(long moreRows) {
        long bytes = 0;
        for (ColumnBuilder column : named.isEmpty() ? List.of(builder.column(0)) : named) {
            int widthBytes = column.column().type().widthBytes();
            bytes += Math.max(column.bodyBytes(), (rows + moreRows) * (widthBytes == 0 ? 4 : widthBytes));
        }
        if (bytes > ColumnBatch.MAX_WRITE_BYTES) {
            throw new TidewaterException(
                    ErrorCode.TOO_LARGE,
                    String.format(
                            Locale.ROOT,
                            "The rows pass the limit of %,d bytes for one write at row %,d; split them",
                            ColumnBatch.MAX_WRITE_BYTES,
                            rows + moreRows));
        }
    }

    public long sizeBytes() {
        return builder.sizeBytes();
    }

    public int rowCount() {
        return rows;
    }

    /** Makes the batch, and starts afresh. */
    public ColumnBatch finish() {
        if (rows == 0) {
            throw new TidewaterException(ErrorCode.INVALID_REQUEST, "The body has no rows");
        }
        ColumnBuilder any = named.isEmpty() ? builder.column(0) : named.getFirst();
        any.addNulls(rows - any.rowCount());
        rows = 0;
        parserBytes = 0;
        return builder.buildForWrite();
    }

    public TidewaterException invalidValue(ColumnBuilder column, String cause) {
        return BatchCheck.invalidValue(rows, column.column(), cause);
    }

    public TidewaterException invalidRow(String cause) {
        return new TidewaterException(ErrorCode.INVALID_ROW, "Row %s, %s".formatted(rows + 1, cause));
    }
}
