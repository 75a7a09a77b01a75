package io.tidewater.scan.task;

import io.tidewater.columns.filter.KeyFilter;
import io.tidewater.columns.filter.Removal;
import io.tidewater.columns.filter.RowFilter;
import io.tidewater.columns.filter.TopN;
import io.tidewater.columns.rollup.Rollup;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Schema;
import io.tidewater.scan.RowMask;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.ParameterRow;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.TableDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What all tasks of a scan have in common. It is self-contained, so a worker need not know the table's latest
 * definition.
 *
 * @param filtered the columns that the filters name
 * @param key the table's key, if a filter names values of it
 * @param picksRows whether rows are picked in Java. Otherwise DuckDB reads the batches and files itself
 * @param sql null to send the rows themselves, or their rollup or top
 * @param rollup the same as the SQL, and likewise {@code top}
 * @param isLong whether it is for a long query, whose tasks yield to others
 * @param generation of the table's erasures. No answer of another generation holds
 * @param mask a task opens it, and gives it to the {@link #filter}
 * @param isUrgent whether its tasks pass the line in which long ones wait for memory
 */
public record ScanSpec(
        long tableId,
        List<Column> columns,
        List<Column> filtered,
        List<ColumnFilter> filters,
        @Nullable Column key,
        boolean picksRows,
        @Nullable Removal removal,
        @Nullable Sql sql,
        @Nullable Rollup rollup,
        @Nullable TopN top,
        boolean isLong,
        int generation,
        @Nullable RowMask mask,
        @Nullable KeyFilter keys,
        boolean isUrgent) {
    /** A fragment as it travels. */
    public record Sql(
            String text,
            String inputName,
            ColumnBatch parameters,
            Map<String, Input.Batches> broadcast,
            boolean yields,
            int enoughRows) {
        public static Sql of(ScanRequest.Fragment fragment) {
            Map<String, Input.Batches> broadcast = new HashMap<>();
            fragment.statement().inputs().forEach((name, input) -> broadcast.put(name, (Input.Batches) input));
            return new Sql(
                    fragment.statement().sql(),
                    fragment.inputName(),
                    ParameterRow.toRow(fragment.statement().parameters()),
                    broadcast,
                    fragment.yields(),
                    fragment.enoughRows());
        }

        public EngineStatement over(Input rows) {
            Map<String, Input> inputs = new HashMap<>(broadcast);
            inputs.put(inputName, rows);
            return new EngineStatement(text, ParameterRow.fromRow(parameters), inputs);
        }
    }

    public static ScanSpec of(TableDefinition table, ScanRequest request) {
        return of(table, request, request.fragment() == null ? null : Sql.of(request.fragment()));
    }

    /** One that never needs DuckDB, or null if its fragment may. */
    public static @Nullable ScanSpec inJava(TableDefinition table, ScanRequest request) {
        ScanSpec job = of(table, request, null);
        return request.fragment() == null || job.rollup(_ -> {}) != null || job.top(_ -> {}) != null ? job : null;
    }

    private static ScanSpec of(TableDefinition table, ScanRequest request, @Nullable Sql sql) {
        ScanRequest.Fragment fragment = request.fragment();
        // Field IDs never change, so an earlier version serves if this node has not yet heard of the cut's.
        Schema schema = table.schema(
                Math.min(request.cut().schemaVersion(), table.schema().version()));
        List<Column> filtered = Stream.of(
                        List.of(Column.PARTITION, Column.POSITION), request.columns(), schema.columns())
                .flatMap(List::stream)
                .filter(column -> request.filters().stream().anyMatch(filter -> filter.fieldId() == column.fieldId()))
                .toList();
        RowFilter filter = new RowFilter(filtered, request.filters(), List.of(), _ -> {});
        Column key =
                filter.namesValuesOf(table.keyFieldId()) ? table.keyColumn().orElse(null) : null;
        // The fragment for rows that a view has not reached has no WHERE, so DuckDB would group and send them all.
        boolean fewOfRanges =
                request.only() != null && filtered.stream().anyMatch(column -> filter.namesValuesOf(column.fieldId()));
        // DuckDB would be given whole columns, of which sorted files have these rows in a few pages.
        boolean fewOfOrder = table.clusterBy() != null
                && filter.namesValuesOf(table.clusterBy().getFirst());
        return new ScanSpec(
                table.id(),
                request.columns(),
                filtered,
                request.filters(),
                key,
                key != null || fewOfRanges || fewOfOrder || sql == null || request.keys() != null,
                removalFor(table, request),
                sql,
                fragment == null ? null : fragment.rollup(),
                fragment == null ? null : fragment.top(),
                request.isLong(),
                table.erasures().generation(),
                request.mask(),
                request.keys(),
                request.isUrgent());
    }

    /** Floors below a filter on time remove nothing that it wants. Without them, kept rollups outlast each rise of the floor. */
    private static @Nullable Removal removalFor(TableDefinition table, ScanRequest request) {
        Removal removal =
                Removal.of(table.timeColumn().orElse(null), request.cut().floors());
        for (ColumnFilter filter : request.filters()) {
            if (removal != null
                    && isFilteredExactly(request)
                    && filter.fieldId() == removal.time().fieldId()
                    && filter.lower() instanceof Long lower
                    && lower >= removal.floors().highest()) {
                return null;
            }
        }
        return removal;
    }

    /** Any other fragment may be given rows that fail the filters, and need not leave them out. */
    private static boolean isFilteredExactly(ScanRequest request) {
        return request.fragment() == null
                || request.fragment().rollup() != null
                || request.fragment().top() != null;
    }

    public boolean yields() {
        return sql != null && sql.yields();
    }

    public ScanSpec with(List<ColumnFilter> others) {
        return new ScanSpec(
                tableId,
                columns,
                filtered,
                others,
                key,
                picksRows,
                removal,
                sql,
                rollup,
                top,
                isLong,
                generation,
                mask,
                keys,
                isUrgent);
    }

    /** A filter that gives the fragment's result by itself, or null if none can. */
    public @Nullable RowFilter rollup(Consumer<ColumnBatch> batches) {
        if (rollup == null) {
            return null;
        }
        RowFilter filter = filter(batches);
        return filter.rollUp(rollup) ? filter : null;
    }

    /** A filter whose rows can stand for the fragment's first rows, or null. */
    public @Nullable RowFilter top(Consumer<ColumnBatch> batches) {
        if (top == null) {
            return null;
        }
        RowFilter filter = filter(batches);
        return filter.keepTop(top) ? filter : null;
    }

    public RowFilter filter(Consumer<ColumnBatch> batches) {
        RowFilter filter = new RowFilter(filtered, filters, columns, batches);
        filter.leaveOut(removal);
        if (keys != null) {
            filter.keepOnly(keys);
        }
        return filter;
    }
}
