package io.tidewater.scan.engine.duck;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.ColumnType;
import java.lang.foreign.Arena;

/** Single values on their way into DuckDB. */
final class DuckValues {
    private DuckValues() {}

    /** A new DuckDB value, which the caller destroys. */
    static long create(ColumnVector value, Arena arena) {
        if (value.isNull(0)) {
            return Duck.CREATE_NULL_VALUE.call(0);
        }
        ColumnType type = value.type();
        return switch (type.kind()) {
            case BOOLEAN -> Duck.CREATE_BOOL.call(value.booleanAt(0) ? 1 : 0);
            case INTEGER -> Duck.CREATE_INT32.call(value.intAt(0));
            case BIGINT -> Duck.CREATE_INT64.call(value.longAt(0));
            case REAL -> Duck.CREATE_FLOAT.callWithFloat(value.floatAt(0));
            case DOUBLE -> Duck.CREATE_DOUBLE.callWithDouble(value.doubleAt(0));
            case DATE -> Duck.CREATE_DATE.call(value.intAt(0));
            case TIMESTAMP -> Duck.CREATE_TIMESTAMP.call(value.longAt(0));
            case TIMESTAMPTZ -> Duck.CREATE_TIMESTAMP_TZ.call(value.longAt(0));
            case UUID -> Duck.CREATE_UUID.call(value.longAt(0), value.longAt(1));
            case TEXT, BLOB ->
                (type.kind() == ColumnType.Kind.TEXT ? Duck.CREATE_VARCHAR_LENGTH : Duck.CREATE_BLOB)
                        .call(
                                Duck.copyOf(value.sliceAt(0), arena),
                                value.sliceAt(0).byteSize());
            case DECIMAL -> {
                long low = value.longAt(0);
                long high = type.widthBytes() == 8 ? low >> 63 : value.longAt(1);
                yield Duck.CREATE_DECIMAL.callWithDecimal(
                        arena.allocateFrom(JAVA_LONG, type.precision() | type.scale() << 8, low, high));
            }
        };
    }
}
