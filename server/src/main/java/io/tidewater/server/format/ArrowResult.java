package io.tidewater.server.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.core.schema.ColumnType;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Map;
import java.util.UUID;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;

/** Writes a query's result as an Arrow IPC stream. The schema's metadata has the cut, and each field's its SQL type. */
final class ArrowResult {
    private ArrowResult() {}

    static void write(QueryPage.Head head, ResultOutput out) throws IOException {
        Schema schema = new Schema(
                head.columns().stream().map(ArrowResult::field).toList(),
                Map.of("tidewater.cut", head.cut().toString(), "tidewater.behind", JsonResult.textOf(head.behind())));
        try (BufferAllocator allocator = new RootAllocator();
                VectorSchemaRoot root = VectorSchemaRoot.create(schema, allocator)) {
            // It is not closed on failure, because closing would mark the end of a stream that is not whole.
            ArrowStreamWriter writer = new ArrowStreamWriter(root, null, out);
            writer.start();
            out.writeBatches(batch -> {
                for (int index = 0; index < head.columns().size(); index++) {
                    fill(root.getVector(index), batch.column(index));
                }
                root.setRowCount(batch.rowCount());
                writer.writeBatch();
                root.clear();
            });
            writer.end();
        }
    }

    private static Field field(ResultColumn column) {
        ColumnType carrier = column.carrier();
        ArrowType type = switch (carrier.kind()) {
            case BOOLEAN -> ArrowType.Bool.INSTANCE;
            case INTEGER -> new ArrowType.Int(32, true);
            case BIGINT -> new ArrowType.Int(64, true);
            case REAL -> new ArrowType.FloatingPoint(FloatingPointPrecision.SINGLE);
            case DOUBLE -> new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
            case DECIMAL -> new ArrowType.Decimal(carrier.precision(), carrier.scale(), 128);
            case DATE -> new ArrowType.Date(DateUnit.DAY);
            case TIMESTAMP -> new ArrowType.Timestamp(TimeUnit.MICROSECOND, null);
            case TIMESTAMPTZ -> new ArrowType.Timestamp(TimeUnit.MICROSECOND, "UTC");
            case TEXT, UUID -> ArrowType.Utf8.INSTANCE;
            case BLOB -> ArrowType.Binary.INSTANCE;
        };
        return new Field(
                column.name(), new FieldType(true, type, null, Map.of("tidewater.type", column.sqlType())), null);
    }

    private static void fill(FieldVector vector, ColumnVector column) {
        int rows = column.rowCount();
        vector.setInitialCapacity(rows);
        vector.allocateNew();
        // Wide decimals are copied too: a HUGEINT can have 39 digits, which Arrow's setter refuses and its 128 bits
        // hold.
        boolean sameLayout = vector instanceof BaseFixedWidthVector fixed
                && fixed.getTypeWidth() == column.type().widthBytes();
        for (int row = 0; row < rows; row++) {
            if (column.isNull(row)) {
                continue;
            }
            switch (vector) {
                case BitVector flags -> flags.set(row, column.booleanAt(row) ? 1 : 0);
                case DecimalVector decimals when !sameLayout -> decimals.set(row, column.decimalAt(row));
                case BaseFixedWidthVector fixed -> fixed.setIndexDefined(row);
                case BaseVariableWidthVector variable ->
                    variable.setSafe(
                            row,
                            column.type().hasVariableLength()
                                    ? column.sliceAt(row).toArray(ValueLayout.JAVA_BYTE)
                                    : TextValues.format(column, row).getBytes(UTF_8));
                default -> throw new IllegalStateException("No column becomes " + vector.getField());
            }
        }
        if (sameLayout) {
            int bytes = rows * column.type().widthBytes();
            column.copyValues(
                    0, rows, MemorySegment.ofBuffer(vector.getDataBuffer().nioBuffer(0, bytes)), 0);
        }
    }
}
