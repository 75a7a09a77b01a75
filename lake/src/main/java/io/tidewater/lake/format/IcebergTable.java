package io.tidewater.lake.format;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** A table's definition in Iceberg's terms. Field IDs carry over unchanged, and so do names that Iceberg does not reserve. */
final class IcebergTable {
    static final int UNSPLIT_SPEC_ID = 0;
    static final int DAY_SPEC_ID = 1;

    /**
     * Iceberg's metadata columns. Spark refuses to read a column with one of these names. The list is spelled out, since
     * a newer library must not rename a user's column.
     */
    private static final Set<String> RESERVED = Set.of(
            "_change_ordinal",
            "_change_type",
            "_commit_snapshot_id",
            "_deleted",
            "_file",
            "_last_updated_sequence_number",
            "_partition",
            "_pos",
            "_row_id",
            "_spec_id");

    private static final String RENAMED_PREFIX = "_tidewater";

    private static final int UNUSED_SCHEMA_ID = Integer.MAX_VALUE;

    private IcebergTable() {}

    /** Iceberg counts schemas from 0. */
    static int schemaId(int schemaVersion) {
        return schemaVersion - 1;
    }

    static Schema schema(TableDefinition table, int schemaVersion) {
        List<Column> columns = table.schema(schemaVersion).columns();
        List<Types.NestedField> fields = Stream.concat(columns.stream(), Stream.of(Column.PARTITION, Column.POSITION))
                .map(column -> column.nullable()
                        ? Types.NestedField.optional(column.fieldId(), name(column, columns), type(column.type()))
                        : Types.NestedField.required(column.fieldId(), name(column, columns), type(column.type())))
                .toList();
        return new Schema(schemaId(schemaVersion), fields);
    }

    /**
     * A schema that no snapshot or file has, in which the table's decimals are bytes. polars 1.44 misreads a decimal's bound if it is
     * negative or missing, and then skips the file, but it uses no bounds of a field that has had another type.
     */
    static Optional<Schema> againstDecimalPruning(TableDefinition table) {
        List<Types.NestedField> decimals = schema(table, table.schema().version()).columns().stream()
                .filter(field -> field.type() instanceof Types.DecimalType)
                .map(field -> Types.NestedField.optional(field.fieldId(), field.name(), Types.BinaryType.get()))
                .toList();
        return decimals.isEmpty() ? Optional.empty() : Optional.of(new Schema(UNUSED_SCHEMA_ID, decimals));
    }

    static PartitionSpec spec(TableDefinition table, boolean byDay) {
        Schema schema = schema(table, table.schema().version());
        PartitionSpec.Builder spec = PartitionSpec.builderFor(schema);
        if (!byDay) {
            return spec.withSpecId(UNSPLIT_SPEC_ID).build();
        }
        String name = unusedName("_day", table.schema().columns());
        return spec.withSpecId(DAY_SPEC_ID)
                .day(schema.findColumnName(table.timeFieldId()), name)
                .build();
    }

    private static String name(Column column, List<Column> all) {
        return RESERVED.contains(column.name().toLowerCase(Locale.ROOT))
                ? unusedName(RENAMED_PREFIX + column.name(), all)
                : column.name();
    }

    private static String unusedName(String wanted, List<Column> columns) {
        return columns.stream().anyMatch(column -> column.name().equalsIgnoreCase(wanted))
                ? unusedName("_" + wanted, columns)
                : wanted;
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
