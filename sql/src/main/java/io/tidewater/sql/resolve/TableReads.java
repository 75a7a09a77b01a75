package io.tidewater.sql.resolve;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.scan.RowMask;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.engine.StoredConditions;
import io.tidewater.scan.task.TableRead;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.PrimaryKey;
import io.tidewater.spi.table.TableDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads of tables in place, which give no dead row. */
public final class TableReads {
    private TableReads() {}

    /** Whether all rows of one primary key have the same value there. */
    public static boolean canSplitBy(TableDefinition table, Column column) {
        PrimaryKey key = table.primaryKey();
        return key == null || key.fieldIds().contains(column.fieldId());
    }

    /**
     * @param scans the statement's, which know the table's definition at the cut
     * @param deadline null if the read is only to be measured, and so need not wait for lists or positions
     */
    public static TableRead of(
            LiveScans scans,
            Cut cut,
            List<Column> wanted,
            List<ColumnFilter> filters,
            @Nullable Column splitBy,
            @Nullable Deadline deadline) {
        List<Column> needed = Stream.concat(wanted.stream(), Stream.ofNullable(splitBy))
                .distinct()
                .toList();
        String names =
                wanted.stream().map(column -> Identifiers.quote(column.name())).collect(Collectors.joining(", "));
        DeadRows dead = scans.deadRows(cut, filters, deadline);
        RowMask mask = dead.areNone() || deadline == null ? null : scans.liveRows(cut, filters, deadline);
        if (dead.areNone() || mask != null) {
            return new TableRead(
                    cut,
                    needed,
                    filters,
                    splitBy,
                    "SELECT %s FROM %s".formatted(names, TableRead.ROWS),
                    Map.of(),
                    0,
                    mask == null || mask.keepsAll() ? null : mask);
        }
        EngineStatement live = deadline == null
                ? EngineStatement.of("FROM " + TableRead.ROWS)
                : dead.select(wanted, requireInline(scans.conditionsOf(dead, deadline)));
        Map<String, Input.Batches> joined = new HashMap<>();
        live.inputs().forEach((name, input) -> joined.put(name, (Input.Batches) input));
        return new TableRead(
                cut,
                dead.storedColumns(needed),
                dead.key().isEmpty() ? filters : dead.onKey(filters),
                splitBy == null ? null : DeadRows.plainlyNamed(splitBy),
                "SELECT * FROM (%s) AS named(%s)".formatted(live.sql(), names),
                joined);
    }

    private static StoredConditions requireInline(StoredConditions conditions) {
        if (!conditions.areInline()) {
            throw QueryErrors.of(ErrorCode.UNAVAILABLE, "The lists of dead rows went away while the query ran");
        }
        return conditions;
    }
}
