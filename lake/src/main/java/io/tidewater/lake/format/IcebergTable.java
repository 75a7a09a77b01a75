package io.tidewater.lake.format;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** A table's definition in Iceberg's terms. Field IDs carry over unchanged. */
final class IcebergTable {
    static final int UNSPLIT_SPEC_ID = 0;
    static final int DAY_SPEC_ID = 1;

    private IcebergTable() {}

    /** Iceberg counts schemas from 0. */
    static int schemaId(int schemaVersion) {
        return schemaVersion - 1;
    }

    static Schema schema(TableDefinition table, int schemaVersion) {
        List<Types.NestedField> fields = Stream.concat(
                        table.schema(schemaVersion).columns().stream(), Stream.of(Column.PARTITION, Column.POSITION))
                .map(column -> column.nullable()
                        ? Types.NestedField.optional(column.fieldId(), column.name(), type(column.type()))
                        : Types.NestedField.required(column.fieldId(), column.name(), type(column.type())))
                .toList();
        return new Schema(schemaId(schemaVersion), fields);
    }

    static PartitionSpec spec(TableDefinition table, boolean byDay) {
        Schema schema = schema(table, table.schema().version());
        PartitionSpec.Builder spec = PartitionSpec.builderFor(schema);
        if (!byDay) {
            return spec.withSpecId(UNSPLIT_SPEC_ID).build();
        }
        String name = "_day";
        while (schema.findField(name) != null) {
            name = "_" + name;
        }
        return spec.withSpecId(DAY_SPEC_ID)
                .day(table.timeColumn().orElseThrow().name(), name)
                .build();
    }

    private static Type type(ColumnType type) {
        return switch (type.kind()) {
            case BOOLEAN -> Types.BooleanType.get();
            case INTEGER -> Types.IntegerType.get();
            case BIGINT -> Types.LongType.get();
            case REAL -> Types.FloatType.get();
            case DOUBLE -> Types.DoubleType.get();
            case DECIMAL -> Types.DecimalType.of(type.precision(), type.scale());
            case DATE -> Types.DateType.get();
            case TIMESTAMP -> Types.TimestampType.withoutZone();
            case TIMESTAMPTZ -> Types.TimestampType.withZone();
            case TEXT -> Types.StringType.get();
            case BLOB -> Types.BinaryType.get();
            case UUID -> Types.UUIDType.get();
        };
    }
}
