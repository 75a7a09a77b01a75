package io.tidewater.server.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchCheck;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.batch.TextParser;
import io.tidewater.core.schema.ColumnType;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.apache.arrow.memory.AllocationListener;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.OutOfMemoryException;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DateMilliVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.ExtensionTypeVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.FixedSizeBinaryVector;
import org.apache.arrow.vector.Float4Vector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.FloatingPointVector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.UInt8Vector;
import org.apache.arrow.vector.ValueVector;
import org.apache.arrow.vector.VariableWidthFieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.arrow.vector.ipc.ReadChannel;
import org.apache.arrow.vector.ipc.message.MessageChannelReader;
import org.apache.arrow.vector.ipc.message.MessageResult;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.DictionaryEncoding;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.util.ValueVectorUtility;
import org.jspecify.annotations.Nullable;

/** Reads rows from Arrow IPC streams, one after another. Columns go by name, and a value may have any Arrow type that holds it exactly. */
final class ArrowRows {
    private static final long MAX_MEMORY_BYTES = 8L * ColumnBatch.MAX_WRITE_BYTES;
    private static final int MAX_SCHEMA_BYTES = 4 << 20;
    private static final long DAY_MILLIS = 86_400_000;

    private ArrowRows() {}

    static void read(InputStream body, RowAssembler rows) {
        PushbackInputStream streams = new PushbackInputStream(body, 8);
        try (BufferAllocator allocator = new RootAllocator(new Counted(rows), MAX_MEMORY_BYTES)) {
            for (int next = streams.read(); next >= 0; next = streams.read()) {
                streams.unread(next);
                readStream(streams, allocator, rows);
            }
        } catch (TidewaterException e) {
            throw e;
        } catch (OutOfMemoryException e) {
            throw new TidewaterException(
                    ErrorCode.TOO_LARGE, "The Arrow stream is too large for one write; split it", e);
        } catch (IOException | RuntimeException e) {
            throw new TidewaterException(
                    ErrorCode.INVALID_REQUEST, "This is not an uncompressed Arrow IPC stream: " + e.getMessage(), e);
        }
    }

    private static void readStream(PushbackInputStream body, BufferAllocator allocator, RowAssembler rows)
            throws IOException {
        try (ArrowStreamReader reader = new ArrowStreamReader(new BoundedMessages(body, allocator, rows), allocator)) {
            VectorSchemaRoot root = reader.getVectorSchemaRoot();
            List<ColumnBuilder> columns = rows.columns(
                    root.getSchema().getFields().stream().map(Field::getName).toList());
            refusePandasTypes(root.getSchema().getFields(), columns);
            while (reader.loadNextBatch()) {
                rows.requireRoom(root.getRowCount());
                ValueVectorUtility.validate(root);
                for (int index = 0; index < columns.size(); index++) {
                    FieldVector vector = root.getVector(index);
                    DictionaryEncoding encoding = vector.getField().getDictionary();
                    rows.beginValue(columns.get(index));
                    if (encoding == null) {
                        copy(stored(vector), columns.get(index));
                    } else {
                        lookUp(
                                (BaseIntVector) vector,
                                stored(reader.lookup(encoding.getId()).getVector()),
                                columns.get(index));
                    }
                }
                rows.endRows(root.getRowCount());
            }
        }
    }

    /** What carries them means something else: a period is a count of months, say. */
    private static void refusePandasTypes(List<Field> fields, List<ColumnBuilder> columns) {
        for (int index = 0; index < fields.size(); index++) {
            String extension = fields.get(index).getMetadata().get(ArrowType.ExtensionType.EXTENSION_METADATA_KEY_NAME);
            if (extension != null && extension.startsWith("pandas.")) {
                throw BatchCheck.invalidValue(
                        0,
                        columns.get(index).column(),
                        "Arrow's %s is not a %s"
                                .formatted(
                                        extension, columns.get(index).column().type()));
            }
        }
    }

    private static ValueVector stored(ValueVector vector) {
        if (vector instanceof ExtensionTypeVector<?> extension) {
            return stored(extension.getUnderlyingVector());
        }
        verifyOffsets(vector);
        return vector;
    }

    private static void copy(ValueVector vector, ColumnBuilder column) {
        int count = vector.getValueCount();
        if (count > 0
                && vector.getNullCount() == 0
                && hasSameLayout(vector, column.column().type().kind())) {
            int bytes = count * column.column().type().widthBytes();
            column.addValues(MemorySegment.ofBuffer(vector.getDataBuffer().nioBuffer(0, bytes)), 0, count);
            return;
        }
        for (int row = 0; row < count; row++) {
            add(vector, row, column);
        }
    }

    /** Value by value, since a small dictionary can stand for far more than one write may hold. */
    private static void lookUp(BaseIntVector indexes, ValueVector dictionary, ColumnBuilder column) {
        for (int row = 0; row < indexes.getValueCount(); row++) {
            if (indexes.isNull(row)) {
                column.addNull();
            } else {
                add(
                        dictionary,
                        (int) Objects.checkIndex(indexes.getValueAsLong(row), dictionary.getValueCount()),
                        column);
            }
        }
    }

    private static void add(ValueVector vector, int row, ColumnBuilder column) {
        try {
            if (vector.isNull(row)) {
                column.addNull();
            } else {
                copyValue(vector, row, column);
            }
        } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
            throw BatchCheck.invalidValue(column.rowCount(), column.column(), String.valueOf(e.getMessage()));
        }
    }

    /** A wrong offset would be taken for a length to allocate. Arrow's full check is no use on decimals: it refuses valid ones. */
    private static void verifyOffsets(ValueVector vector) {
        if (vector instanceof VariableWidthFieldVector) {
            ValueVectorUtility.validateFull(vector);
        }
    }

    private static boolean hasSameLayout(ValueVector vector, ColumnType.Kind kind) {
        return switch (kind) {
            case INTEGER -> vector instanceof IntVector;
            case BIGINT -> vector instanceof BigIntVector;
            case REAL -> vector instanceof Float4Vector;
            case DOUBLE -> vector instanceof Float8Vector;
            case DATE -> vector instanceof DateDayVector;
            case TIMESTAMP, TIMESTAMPTZ ->
                vector.getField().getType() instanceof ArrowType.Timestamp time
                        && time.getUnit() == TimeUnit.MICROSECOND;
            case BOOLEAN, DECIMAL, TEXT, BLOB, UUID -> false;
        };
    }

    private static void copyValue(ValueVector vector, int row, ColumnBuilder column) {
        ColumnType.Kind kind = column.column().type().kind();
        switch (vector) {
            case BitVector flags -> column.add(flags.get(row) != 0);
            case UInt8Vector unsigned -> column.add(unsigned.getObjectNoOverflow(row));
            case BaseIntVector whole -> column.add(whole.getValueAsLong(row));
            case Float4Vector single -> column.add(single.get(row));
            case FloatingPointVector floating -> column.add(floating.getValueAsDouble(row));
            case DecimalVector decimal -> column.add(decimal.getObject(row));
            case DateDayVector days -> column.add(LocalDate.ofEpochDay(days.get(row)));
            case DateMilliVector millis
            when millis.get(row) % DAY_MILLIS != 0 -> throw new IllegalArgumentException("the date has a time of day");
            case DateMilliVector millis -> column.add(LocalDate.ofEpochDay(millis.get(row) / DAY_MILLIS));
            case TimeStampVector times -> column.add(Instant.EPOCH.plus(times.get(row), unitOf(times)));
            case FixedSizeBinaryVector fixed
            when kind == ColumnType.Kind.UUID && fixed.getByteWidth() == 16 -> {
                ByteBuffer bytes = ByteBuffer.wrap(fixed.get(row));
                column.add(new UUID(bytes.getLong(), bytes.getLong()));
            }
            case FixedSizeBinaryVector fixed -> column.add(fixed.get(row));
            case VariableWidthFieldVector variable
            when variable.getValueLength(row) > ColumnBatch.MAX_WRITE_BYTES ->
                throw new TidewaterException(ErrorCode.TOO_LARGE, "A value is larger than one write may be");
            case VariableWidthFieldVector variable
            when column.column().type().hasVariableLength() ->
                column.addBytes(MemorySegment.ofArray(variable.get(row)));
            case VariableWidthFieldVector variable -> {
                char[] text = new String(variable.get(row), UTF_8).toCharArray();
                TextParser.parseInto(column, text, 0, text.length);
            }
            default ->
                throw new IllegalArgumentException("Arrow's %s is not a %s"
                        .formatted(vector.getField().getType(), column.column().type()));
        }
    }

    private static ChronoUnit unitOf(TimeStampVector times) {
        return switch (((ArrowType.Timestamp) times.getField().getType()).getUnit()) {
            case SECOND -> ChronoUnit.SECONDS;
            case MILLISECOND -> ChronoUnit.MILLIS;
            case MICROSECOND -> ChronoUnit.MICROS;
            case NANOSECOND -> ChronoUnit.NANOS;
        };
    }

    /** Counts Arrow's buffers twice, since a value is copied on its way out of them. */
    private static final class Counted implements AllocationListener {
        private final RowAssembler rows;
        private long heldBytes;

        Counted(RowAssembler rows) {
            this.rows = rows;
        }

        @Override
        public void onPreAllocation(long size) {
            if (size <= MAX_MEMORY_BYTES) {
                rows.parserTakes(2 * (heldBytes + size));
            }
        }

        @Override
        public void onAllocation(long size) {
            heldBytes += size;
        }

        @Override
        public void onRelease(long size) {
            heldBytes -= size;
        }
    }

    /** Arrow allocates whatever length a message claims for its header, so the claim is checked first. */
    private static final class BoundedMessages extends MessageChannelReader {
        private final PushbackInputStream body;
        private final RowAssembler rows;
        private @Nullable ArrowBuf lastBuffer;

        BoundedMessages(PushbackInputStream body, BufferAllocator allocator, RowAssembler rows) {
            super(new ReadChannel(Channels.newChannel(body)), allocator);
            this.body = body;
            this.rows = rows;
        }

        @Override
        public @Nullable MessageResult readNext() throws IOException {
            byte[] prefix = body.readNBytes(8);
            if (prefix.length > 0) {
                ByteBuffer words = ByteBuffer.wrap(prefix).order(ByteOrder.LITTLE_ENDIAN);
                if (prefix.length < 8
                        || words.getInt() != -1
                        || Integer.compareUnsigned(words.getInt(), MAX_SCHEMA_BYTES) > 0) {
                    throw new IOException("a message does not start as it should");
                }
                body.unread(prefix);
            }
            MessageResult message = super.readNext();
            lastBuffer = message == null ? lastBuffer : message.getBodyBuffer();
            if (message != null) {
                rows.parserTakes(ArrowHeaders.heapBytes(message.getMessage()));
            }
            return message;
        }

        /**
         * The reader has let go of all that it knows by now. It forgets a buffer whose message it could not take apart. The
         * body stays open for the next stream.
         */
        @Override
        public void close() {
            if (lastBuffer != null && lastBuffer.refCnt() > 0) {
                lastBuffer.getReferenceManager().release(lastBuffer.refCnt());
            }
        }
    }
}
