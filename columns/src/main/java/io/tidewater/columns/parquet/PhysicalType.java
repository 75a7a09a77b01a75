package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.ValueRange;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import java.math.BigInteger;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.UUIDType;
import org.jspecify.annotations.Nullable;

/** How each type is stored in Parquet, as Iceberg's specification lays down. */
final class PhysicalType {
    private PhysicalType() {}

    static Type physical(ColumnType type) {
        return switch (type.kind()) {
            case BOOLEAN -> Type.BOOLEAN;
            case INTEGER, DATE -> Type.INT32;
            case BIGINT, TIMESTAMP, TIMESTAMPTZ -> Type.INT64;
            case REAL -> Type.FLOAT;
            case DOUBLE -> Type.DOUBLE;
            case DECIMAL ->
                type.precision() <= 9 ? Type.INT32 : type.precision() <= 18 ? Type.INT64 : Type.FIXED_LEN_BYTE_ARRAY;
            case TEXT, BLOB -> Type.BYTE_ARRAY;
            case UUID -> Type.FIXED_LEN_BYTE_ARRAY;
        };
    }

    /** One bound in the form of Parquet's statistics, or null if there is none. */
    static byte @Nullable [] boundOf(ValueRange extent, ColumnType type, boolean upper) {
        return extent.bytes(physical(type) == Type.INT32 ? 4 : 8, upper);
    }

    /** The length of a fixed-length byte array. A decimal takes the fewest bytes that hold it. */
    static int fixedBytes(ColumnType type) {
        return type.kind() == ColumnType.Kind.DECIMAL
                ? BigInteger.TEN.pow(type.precision()).bitLength() / 8 + 1
                : 16;
    }

    static SchemaElement elementOf(Column column) {
        ColumnType type = column.type();
        SchemaElement element = new SchemaElement(column.name())
                .setField_id(column.fieldId())
                .setType(physical(type))
                .setRepetition_type(column.nullable() ? FieldRepetitionType.OPTIONAL : FieldRepetitionType.REQUIRED);
        if (physical(type) == Type.FIXED_LEN_BYTE_ARRAY) {
            element.setType_length(fixedBytes(type));
        }
        return switch (type.kind()) {
            case DECIMAL ->
                element.setConverted_type(ConvertedType.DECIMAL)
                        .setPrecision(type.precision())
                        .setScale(type.scale())
                        .setLogicalType(LogicalType.DECIMAL(new DecimalType(type.scale(), type.precision())));
            case DATE -> element.setConverted_type(ConvertedType.DATE).setLogicalType(LogicalType.DATE(new DateType()));
            case TIMESTAMP, TIMESTAMPTZ ->
                element.setConverted_type(ConvertedType.TIMESTAMP_MICROS)
                        .setLogicalType(LogicalType.TIMESTAMP(new TimestampType(
                                type.kind() == ColumnType.Kind.TIMESTAMPTZ, TimeUnit.MICROS(new MicroSeconds()))));
            case TEXT ->
                element.setConverted_type(ConvertedType.UTF8).setLogicalType(LogicalType.STRING(new StringType()));
            case UUID -> element.setLogicalType(LogicalType.UUID(new UUIDType()));
            case BOOLEAN, INTEGER, BIGINT, REAL, DOUBLE, BLOB -> element;
        };
    }

    static Column columnOf(SchemaElement element) {
        return new Column(
                element.getField_id(),
                element.getName(),
                typeOf(element),
                element.getRepetition_type() == FieldRepetitionType.OPTIONAL);
    }

    private static ColumnType typeOf(SchemaElement element) {
        ConvertedType converted = element.getConverted_type();
        if (converted == ConvertedType.DECIMAL) {
            return ColumnType.decimal(element.getPrecision(), element.getScale());
        }
        if (element.isSetLogicalType() && element.getLogicalType().isSetTIMESTAMP()) {
            return element.getLogicalType().getTIMESTAMP().isAdjustedToUTC
                    ? ColumnType.TIMESTAMPTZ
                    : ColumnType.TIMESTAMP;
        }
        return switch (element.getType()) {
            case BOOLEAN -> ColumnType.BOOLEAN;
            case INT32 -> converted == ConvertedType.DATE ? ColumnType.DATE : ColumnType.INTEGER;
            case INT64 -> ColumnType.BIGINT;
            case FLOAT -> ColumnType.REAL;
            case DOUBLE -> ColumnType.DOUBLE;
            case BYTE_ARRAY -> converted == ConvertedType.UTF8 ? ColumnType.TEXT : ColumnType.BLOB;
            case FIXED_LEN_BYTE_ARRAY -> ColumnType.UUID;
            case INT96 -> throw new IllegalStateException("Column %s is an INT96".formatted(element.getName()));
        };
    }
}
