package io.tidewater.server.postgres.copy;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Schema;
import io.tidewater.server.postgres.types.BinaryFormat;
import io.tidewater.server.postgres.types.PostgresType;
import io.tidewater.server.postgres.wire.PostgresException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Reads COPY's binary format: a header, then for each row a 16-bit count of fields, and for each field a 32-bit length and its bytes.
 * A count of -1 ends the rows, and a length of -1 is NULL. The data names no types, so each value must have its column's.
 */
final class BinaryCopyDecoder extends CopyRows {
    private enum Part {
        HEADER,
        HEADER_EXTENSION,
        FIELD_COUNT,
        LENGTH,
        VALUE,
        END
    }

    private final List<PostgresType> types;

    /** It collects a part that is cut between messages. Any other is read where it lies. */
    private ByteBuffer buffer = ByteBuffer.allocate(256);

    private Part part = Part.HEADER;
    private int partBytes = CopyFormat.BINARY_HEADER.length;
    private int collectedBytes;
    private int fieldIndex;

    BinaryCopyDecoder(Schema schema, List<String> names, LongConsumer memory) {
        super(schema, names, memory);
        types = columns.stream()
                .map(ColumnBuilder::column)
                .map(column -> column.syntax() == null
                        ? PostgresType.of(ResultColumn.of("", column.type()))
                        : PostgresType.withSqlName(column.declaredType()))
                .toList();
    }

    @Override
    void read(ByteBuffer data) {
        int at = data.position();
        while (true) {
            int count = Math.min(data.limit() - at, partBytes - collectedBytes);
            if (count == partBytes) {
                take(data, at);
            } else {
                buffer.put(collectedBytes, data, at, count);
                collectedBytes += count;
                if (collectedBytes < partBytes) {
                    return;
                }
                collectedBytes = 0;
                take(buffer, 0);
            }
            at += count;
        }
    }

    /** As in PostgreSQL, the last count may be left out, which pgx does. */
    @Override
    void endData() {
        if (collectedBytes > 0 || (part != Part.END && part != Part.FIELD_COUNT)) {
            throw malformed("the binary data is cut short");
        }
        buffer = ByteBuffer.allocate(0);
    }

    @Override
    long bufferBytes() {
        return buffer.capacity();
    }

    private void take(ByteBuffer bytes, int start) {
        switch (part) {
            case HEADER -> takeHeader(bytes.slice(start, partBytes));
            case HEADER_EXTENSION -> expect(Part.FIELD_COUNT, Short.BYTES);
            case FIELD_COUNT -> {
                int count = bytes.getShort(start);
                if (count == -1) {
                    expect(Part.END, 1);
                } else if (count == columns.size()) {
                    expect(Part.LENGTH, Integer.BYTES);
                } else {
                    throw malformed("it has %s fields for %s columns".formatted(count, columns.size()));
                }
            }
            case LENGTH -> {
                int length = bytes.getInt(start);
                if (length == -1) {
                    columns.get(fieldIndex).addNull();
                    endField();
                } else {
                    expect(Part.VALUE, length);
                }
            }
            case VALUE -> {
                addValue(columns.get(fieldIndex), types.get(fieldIndex), bytes, start);
                endField();
            }
            case END -> throw malformed("more follows the mark that ends the rows");
        }
    }

    /** After the signature come 16 flags that a reader must understand, 16 that it may ignore, and the extension's length. */
    private void takeHeader(ByteBuffer header) {
        int fixedBytes = header.limit() - Short.BYTES - Integer.BYTES;
        if (!header.slice(0, fixedBytes).equals(ByteBuffer.wrap(CopyFormat.BINARY_HEADER, 0, fixedBytes))) {
            throw malformed("the data does not begin with the header of a binary COPY");
        }
        expect(Part.HEADER_EXTENSION, header.getInt(fixedBytes + Short.BYTES));
    }

    private void addValue(ColumnBuilder column, PostgresType type, ByteBuffer bytes, int start) {
        try {
            BinaryFormat.readInto(column, type, bytes, start, partBytes);
        } catch (IllegalArgumentException | PostgresException _) {
            throw rows.invalidValue(
                    column,
                    "the value is no binary %s that fits in %s"
                            .formatted(type.displayName(), column.column().type()));
        }
    }

    private void endField() {
        if (++fieldIndex == columns.size()) {
            fieldIndex = 0;
            rows.endRow();
            expect(Part.FIELD_COUNT, Short.BYTES);
        } else {
            expect(Part.LENGTH, Integer.BYTES);
        }
    }

    private void expect(Part next, int sizeBytes) {
        if (sizeBytes < 0) {
            throw malformed("a length is negative");
        }
        if (sizeBytes > ColumnBatch.MAX_WRITE_BYTES) {
            throw tooLarge();
        }
        if (sizeBytes > buffer.capacity()) {
            // A text is decoded into characters, and then into a string.
            tellMemory(4L * sizeBytes);
            buffer = ByteBuffer.allocate(sizeBytes);
        }
        partBytes = sizeBytes;
        part = next;
    }
}
