package io.tidewater.sql.resolve;

import io.tidewater.core.Cut;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.PrimaryKey;
import io.tidewater.spi.table.TableDefinition;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which of a table's stored rows are dead at a cut: those that a row of the same primary key outranks. It is a function of the
 * cut alone. The changes between two cuts are the rows that are live at just one of them.
 */
public final class DeadRows {
    /** The input that has the rows as they were written. */
    static final String STORED = "stored_rows";

    /** The input that has, for each partition, the position after which its rows are new. */
    private static final String STARTS = "start_positions";

    private static final List<Column> START_COLUMNS = List.of(
            new Column(0, "start_partition", ColumnType.INTEGER, false),
            new Column(1, "start_position", ColumnType.BIGINT, false));

    /** No condition moves past a limit, so none can fail on a dead row. This one is more than any table has. */
    private static final String BARRIER = " LIMIT " + (1L << 61);

    private final List<Column> key;
    private final List<Column> rank;
    private final Cut cut;
    private final @Nullable PositionRanges added;

    /** @param added for changes, the rows that the cut has and the earlier one lacks */
    DeadRows(TableDefinition table, Cut cut, @Nullable PositionRanges added) {
        PrimaryKey primaryKey = Objects.requireNonNull(table.primaryKey());
        this.key = primaryKey.columnsIn(table.schema());
        this.rank = Stream.concat(
                        primaryKey.versionIn(table.schema()).stream(), Stream.of(Column.PARTITION, Column.POSITION))
                .toList();
        this.cut = cut;
        this.added = added;
    }

    /** If not, rows are only ever added, which mirrors, trips, pieces and kept rollups all rely on. */
    public static boolean mayBeIn(TableDefinition table) {
        return table.primaryKey() != null;
    }

    List<Column> key() {
        return key;
    }

    /** Of one key's rows, the one that is highest in these wins. */
    List<Column> rank() {
        return rank;
    }

    @Nullable
    PositionRanges added() {
        return added;
    }

    /** The filters that pass all of a key's rows or none. Any other could leave out a winner, and keep a row that it has beaten. */
    List<ColumnFilter> onKey(List<ColumnFilter> filters) {
        return filters.stream()
                .filter(filter -> key.stream().anyMatch(column -> column.fieldId() == filter.fieldId()))
                .toList();
    }

    /** What must be read to give these columns, under names that cannot clash. */
    List<Column> storedColumns(List<Column> wanted) {
        Map<Integer, Column> byField = new LinkedHashMap<>();
        Stream.of(wanted, key, rank)
                .flatMap(List::stream)
                .filter(column -> !column.equals(Column.SIGN))
                .forEach(column -> byField.putIfAbsent(column.fieldId(), plainlyNamed(column)));
        return List.copyOf(byField.values());
    }

    /** A SELECT of the live rows, or of the changes, from {@link #STORED} and the {@link #inputs}. */
    String select(List<Column> wanted) {
        String isLive = isLiveAmong(List.of());
        if (added == null) {
            return "SELECT %s FROM %s QUALIFY %s".formatted(items(wanted, "1"), STORED, isLive) + BARRIER;
        }
        String wasWritten = "(%s <= start_position)".formatted(nameOf(Column.POSITION));
        String wasLive = wasWritten + " AND " + isLiveAmong(List.of(wasWritten));
        return """
                SELECT %s FROM (
                  SELECT *, (%s)::INTEGER - (%s)::INTEGER AS change FROM %s JOIN %s ON %s = start_partition
                ) WHERE change <> 0""".formatted(items(wanted, "change"), isLive, wasLive, STORED, STARTS, nameOf(Column.PARTITION))
                + BARRIER;
    }

    Map<String, Input> inputs() {
        if (added == null) {
            return Map.of();
        }
        long[] starts = cut.positions().clone();
        for (int range = 0; range < added.size(); range++) {
            starts[added.partition(range)] = added.after(range);
        }
        BatchBuilder rows = new BatchBuilder(START_COLUMNS);
        for (int partition = 0; partition < starts.length; partition++) {
            rows.addRow(partition, starts[partition]);
        }
        return Map.of(STARTS, new Input.Batches(Results.columnsOf(START_COLUMNS), List.of(rows.build())));
    }

    /** Whether a row is the first of those that agree with it in the key, and in these expressions. */
    private String isLiveAmong(List<String> alike) {
        return "row_number() OVER (PARTITION BY %s ORDER BY %s) = 1"
                .formatted(
                        Stream.concat(key.stream().map(DeadRows::nameOf), alike.stream())
                                .collect(Collectors.joining(", ")),
                        rank.stream().map(column -> nameOf(column) + " DESC").collect(Collectors.joining(", ")));
    }

    /** The columns as a select list on stored rows. They get no aliases, since a user's name could hide a stored column's. */
    static String items(List<Column> wanted, String sign) {
        return wanted.stream()
                .map(column -> column.equals(Column.SIGN) ? sign : nameOf(column))
                .collect(Collectors.joining(", "));
    }

    static Column plainlyNamed(Column column) {
        return new Column(column.fieldId(), nameOf(column), column.type(), column.nullable());
    }

    private static String nameOf(Column column) {
        return "f" + column.fieldId();
    }
}
