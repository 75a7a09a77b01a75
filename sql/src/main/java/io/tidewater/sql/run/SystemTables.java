package io.tidewater.sql.run;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.StoredTypes;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.SystemTable;
import io.tidewater.sql.plan.Source;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The {@code system} schema. */
final class SystemTables {
    private final Map<String, SystemTable> tables = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    SystemTables(List<SystemTable> all) {
        all.forEach(table -> tables.put(table.name(), table));
    }

    static boolean isNamedBy(List<String> path) {
        return path.size() == 2 && path.getFirst().equalsIgnoreCase("system");
    }

    Source.Internal source(String name) {
        SystemTable table = table(name);
        return new Source.Internal(
                table.name(), table.fields().stream().map(SystemTables::column).toList());
    }

    BatchStream rows(Source.Internal source, Access access, Deadline deadline) {
        return new ValuesStream(source.columns(), table(source.name()).rows(access, deadline));
    }

    private SystemTable table(String name) {
        SystemTable table = tables.get(name);
        if (table == null) {
            throw new TidewaterException(
                    ErrorCode.NOT_FOUND,
                    "There is no system.%s. The system tables are: %s"
                            .formatted(name, String.join(", ", tables.keySet())));
        }
        return table;
    }

    private static ResultColumn column(SystemTable.Field field) {
        return StoredTypes.named(field.sqlType())
                .map(type -> ResultColumn.of(field.name(), type))
                .orElseGet(() -> new ResultColumn(field.name(), field.sqlType(), ColumnType.TEXT, true));
    }
}
