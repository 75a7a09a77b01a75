package io.tidewater.query.parquet;

import io.tidewater.core.Cut;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.log.HotBatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Picks the rows that meet some {@link ColumnFilter}s, without DuckDB, and packs their columns into batches. One thread
 * uses it.
 */
public final class RowFilter {
    private static final int BATCH_BYTES = 256 << 10;

    /** Rows whose columns can be loaded one at a time. */
    interface Rows<E extends Exception> {
        void load(int fieldId, Values into) throws E;
    }

    /** Those that name values come first, since they leave the fewest rows. */
    final List<Condition> conditions = new ArrayList<>();

    final PageDecoder decoder = new PageDecoder();

    private final List<Column> columns;
    private final BatchBuilder output;
    private final Consumer<ColumnBatch> batches;
    private final Values values = new Values(true);
    private final Values more = new Values(true);
    private int[] selected = new int[0];
    private @Nullable Column time;
    private long floor;

    /**
     * @param known the columns that filters may name; a filter on another is ignored
     * @param columns what the batches hold
     */
    public RowFilter(
            List<Column> known, List<ColumnFilter> filters, List<Column> columns, Consumer<ColumnBatch> batches) {
        for (ColumnFilter filter : filters) {
            known.stream()
                    .filter(column -> column.fieldId() == filter.fieldId())
                    .findFirst()
                    .map(column -> Condition.of(column, filter))
                    .ifPresent(conditions::add);
        }
        conditions.sort(Comparator.comparing(condition -> condition.hashes().length == 0));
        this.columns = columns;
        this.output = new BatchBuilder(columns);
        this.batches = batches;
    }

    /** The least value of a time column that is not below a retention floor. */
    public static long floorOf(ColumnType time, long micros) {
        return time.kind() == ColumnType.Kind.DATE && micros != Cut.NO_FLOOR
                ? Math.ceilDiv(micros, SortingWriter.MICROS_PER_DAY)
                : micros;
    }

    /** Also leaves out rows whose time is below this. Those without a time stay. */
    public void dropBefore(Column timeColumn, long micros) {
        time = timeColumn;
        floor = floorOf(timeColumn.type(), micros);
    }

    /** Whether some filter names values of this field, and not just a range. */
    public boolean namesValuesOf(int fieldId) {
        return hashesOf(fieldId).length > 0;
    }

    long[] hashesOf(int fieldId) {
        return conditions.stream()
                .filter(condition -> condition.column().fieldId() == fieldId)
                .map(Condition::hashes)
                .findFirst()
                .orElse(new long[0]);
    }

    public void add(HotBatch rows) {
        add(rows.rowCount(), (fieldId, into) -> into.add(fieldId, rows), null);
    }

    /** Passes on the rows that are still held. */
    public void flush() {
        if (output.rowCount() > 0) {
            batches.accept(output.build());
        }
    }

    /** The fields that it loads, with those of a position if it is to test positions. */
    public List<Integer> fieldsRead(boolean byPosition) {
        List<Column> read = new ArrayList<>(columns);
        conditions.forEach(condition -> read.add(condition.column()));
        if (time != null) {
            read.add(time);
        }
        if (byPosition) {
            read.addAll(List.of(Column.PARTITION, Column.POSITION));
        }
        return read.stream().map(Column::fieldId).distinct().toList();
    }

    <E extends Exception> void add(int rowCount, Rows<E> rows, @Nullable Positions only) throws E {
        if (selected.length < rowCount) {
            selected = new int[rowCount];
        }
        for (int row = 0; row < rowCount; row++) {
            selected[row] = row;
        }
        int count = narrow(rows, selected, rowCount);
        if (count > 0 && time != null) {
            load(rows, time, values);
            count = keep(count, row -> values.nulls[row] || values.words[row] >= floor);
        }
        if (count > 0 && only != null) {
            load(rows, Column.PARTITION, values);
            load(rows, Column.POSITION, more);
            count = keep(count, row -> only.contains((int) values.words[row], more.words[row]));
        }
        for (int index = 0; count > 0 && index < columns.size(); index++) {
            load(rows, columns.get(index), values).copyTo(output.column(index), selected, count);
        }
        if (count > 0 && output.sizeBytes() >= BATCH_BYTES) {
            flush();
        }
    }

    /**
     * Keeps those of {@code rows[0..count)} that meet the filters, and returns how many they are. Every column is taken from
     * the batch by its field ID, those of a position too.
     */
    public int narrow(ColumnBatch batch, int[] rows, int count) {
        return narrow((fieldId, into) -> into.add(fieldId, batch, 0, batch.rowCount()), rows, count);
    }

    private <E extends Exception> int narrow(Rows<E> source, int[] rows, int count) throws E {
        int left = count;
        for (int index = 0; left > 0 && index < conditions.size(); index++) {
            Condition condition = conditions.get(index);
            left = condition.narrow(load(source, condition.column(), values), rows, left);
        }
        return left;
    }

    /** A set of positions. */
    public interface Positions {
        boolean contains(int partition, long position);
    }

    private int keep(int count, IntPredicate wanted) {
        int kept = 0;
        for (int index = 0; index < count; index++) {
            if (wanted.test(selected[index])) {
                selected[kept++] = selected[index];
            }
        }
        return kept;
    }

    private static <E extends Exception> Values load(Rows<E> rows, Column column, Values into) throws E {
        rows.load(column.fieldId(), into.reset(column.type()));
        return into;
    }
}
