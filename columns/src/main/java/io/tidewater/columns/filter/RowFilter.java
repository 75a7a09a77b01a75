package io.tidewater.columns.filter;

import io.tidewater.columns.rollup.Groups;
import io.tidewater.columns.rollup.Rollup;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.columns.vector.Columns;
import io.tidewater.columns.vector.ValueRange;
import io.tidewater.core.Floors;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.batch.Packing;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRowChunker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Picks the rows that meet some {@link ColumnFilter}s, without DuckDB, and packs their columns, or a {@link Rollup} of
 * them, into batches. One thread uses it.
 */
public final class RowFilter {
    private static final int BATCH_BYTES = 256 << 10;
    /** About the most that is decoded, or packed, at a time. A larger row goes alone. */
    private static final int STEP_BYTES = 1 << 20;

    /** A builder that a row has made larger than this is dropped before it is passed on. */
    private static final int LARGE_BYTES = 8 << 20;

    /** What each row of a step counts beside its columns. So a step has under 4,096, and its arrays stay in a core's cache. */
    private static final int ROW_BYTES = 256;
    /** Loading one row by itself costs about as much as this many in a run. */
    private static final int SPARSE_ROWS = 64;

    /** Fewer rows are read as quickly as their bounds are. */
    private static final int LEAST_SKIPPED_ROWS = 32;

    private static final int FEW_GROUPS = 1024;

    private static final List<ColumnType> TIMES =
            List.of(ColumnType.DATE, ColumnType.TIMESTAMP, ColumnType.TIMESTAMPTZ);

    /** A set of positions. */
    public interface Positions {
        boolean contains(int partition, long position);
    }

    /** Rows that do not change, and so can remember which of them the mask keeps: one bit for each. */
    public interface Unchanging {
        /** Whether the bits also leave out the rows beyond the positions to read. */
        boolean includesRanges();

        long @Nullable [] keptRows();

        void remember(long[] keptRows);
    }

    /** Those that name values come first, since they leave the fewest rows. */
    private final List<Condition> conditions = new ArrayList<>();

    private final Consumer<ColumnBatch> batches;
    private final ColumnValues values = new ColumnValues(true);
    private final ColumnValues partitions = new ColumnValues(true);
    private final ColumnValues positions = new ColumnValues(true);
    private final boolean usesEveryFilter;
    private List<Column> columns;
    private BatchBuilder output;
    private @Nullable Groups groups;
    /** Whether the groups have been too many to take, at some time since the last flush. */
    private boolean manyGroups;

    private int[] selected = new int[0];
    private int loadedFieldId;
    private boolean hasEnough;
    private long namedRows;
    private @Nullable Removal removal;
    private @Nullable TopNThreshold threshold;
    private @Nullable PositionLookup mask;
    private KeyFilter.@Nullable Probe keys;

    /**
     * @param known the columns that filters may name; a filter on another is ignored
     * @param columns what the batches hold
     */
    public RowFilter(
            List<Column> known, List<ColumnFilter> filters, List<Column> columns, Consumer<ColumnBatch> batches) {
        int named = 0;
        for (ColumnFilter filter : filters) {
            Condition condition = conditionOf(known, filter);
            if (condition != null) {
                conditions.add(condition.hashes().length > 0 ? named++ : conditions.size(), condition);
            }
        }
        usesEveryFilter = conditions.size() == filters.size();
        this.columns = columns;
        this.output = new BatchBuilder(columns);
        this.batches = batches;
    }

    private static @Nullable Condition conditionOf(List<Column> known, ColumnFilter filter) {
        for (Column column : known) {
            if (column.fieldId() == filter.fieldId()) {
                return Condition.of(column, filter);
            }
        }
        return null;
    }

    /** The least value of a time column that is not below a retention floor. */
    public static long floorOf(ColumnType time, long micros) {
        return time.kind() == ColumnType.Kind.DATE && micros != Floors.NO_TIME
                ? Math.ceilDiv(micros, TimeUnit.DAYS.toMicros(1))
                : micros;
    }

    /** Also leaves out the rows that retention has removed. */
    public void leaveOut(@Nullable Removal removed) {
        removal = removed;
    }

    /** Also leaves out the rows at other positions than these. */
    public void keepOnly(PositionLookup wanted) {
        mask = wanted;
    }

    /** Also leaves out the rows that this does not pass. */
    public void keepOnly(KeyFilter wanted) {
        keys = new KeyFilter.Probe(wanted);
    }

    /** Leaves out all further rows. It may be called while a batch is passed on. */
    public void takeNoMore() {
        hasEnough = true;
    }

    /** Whether it reads the positions of rows with these extents even if it is not told to test them. */
    public boolean needsPositions(IntFunction<ValueRange> extents) {
        return removal != null && removal.needsPositions(extents);
    }

    /** Whether no filter has been ignored. */
    public boolean usesEveryFilter() {
        return usesEveryFilter;
    }

    /** Whether some filter names values of this field, and not just a range. */
    public boolean namesValuesOf(int fieldId) {
        return hashesOf(fieldId).length > 0;
    }

    /** The first column of which a filter names values, if there is one. */
    public @Nullable Column namedColumn() {
        return conditions.isEmpty() || conditions.getFirst().hashes().length == 0
                ? null
                : conditions.getFirst().column();
    }

    /** All columns of which a filter names values. */
    public List<Column> namedColumns() {
        return conditions.stream()
                .filter(condition -> condition.hashes().length > 0)
                .map(Condition::column)
                .toList();
    }

    /** Makes one of those the {@link #namedColumn}, which is tested first. */
    public void seekBy(Column named) {
        conditions.sort(Comparator.comparing(condition ->
                condition.hashes().length == 0 || !condition.column().equals(named)));
    }

    /** How many of the rows that were added had a wanted value in the {@link #namedColumn}, whatever the other filters said. */
    public long namedRows() {
        return namedRows;
    }

    /** Whether {@link #takeNoMore} has been called. */
    public boolean hasEnough() {
        return hasEnough;
    }

    /** Whether such a value may lie within this extent. */
    public boolean mayName(ValueRange extent) {
        return conditions.getFirst().overlaps(extent);
    }

    /** From a row on, in steps of 1 or -1, the first in which that column may have such a value, or else one past the end. */
    public int nextNamed(ColumnValues named, int fromRow, int step) {
        return conditions.getFirst().next(named, fromRow, step);
    }

    /** Whether rows may meet the filters, given the extent of each field ID and whether it may have nulls. */
    public boolean mayMatch(IntFunction<ValueRange> extents, IntPredicate hasNulls) {
        for (Condition condition : conditions) {
            if (!condition.overlaps(extents.apply(condition.column().fieldId()))) {
                return false;
            }
        }
        if (keys != null && !keys.filter.mayMatch(extents)) {
            return false;
        }
        if (threshold == null) {
            return true;
        }
        int ranked = threshold.top().by().fieldId();
        return threshold.isOpenTo(extents.apply(ranked), hasNulls.test(ranked));
    }

    /** The distinct values that a filter names, in order: whole numbers as they are, and others by {@link ColumnValues#hashOf}. */
    public static long[] wordsOf(Column column, ColumnFilter filter) {
        Condition condition = Condition.of(column, filter);
        long[] words = condition == null ? new long[0] : condition.hashes();
        return words.length < 2
                ? words
                : Arrays.stream(words).sorted().distinct().toArray();
    }

    /** No row with a lower whole number, date or time in this column meets the filters. Without a limit, the least number. */
    public long leastOf(Column column) {
        for (Condition condition : conditions) {
            if (condition instanceof Condition.OnNumbers numbers
                    && numbers.column().fieldId() == column.fieldId()) {
                return numbers.lower();
            }
        }
        return Long.MIN_VALUE;
    }

    /** The first date or time column on which a filter sets a lower limit. */
    public @Nullable Column limitedTime() {
        return conditions.stream()
                .map(Condition::column)
                .filter(column -> TIMES.contains(column.type()) && leastOf(column) > Long.MIN_VALUE)
                .findFirst()
                .orElse(null);
    }

    public long[] hashesOf(int fieldId) {
        for (Condition condition : conditions) {
            if (condition.column().fieldId() == fieldId) {
                return condition.hashes();
            }
        }
        return new long[0];
    }

    /**
     * Gives the rollup's partial rows instead of the rows themselves. It returns false, and changes nothing, if the rollup
     * or one of the filters has a type that is not supported.
     */
    public boolean rollUp(Rollup rollup) {
        if (!usesEveryFilter || !rollup.isSupported()) {
            return false;
        }
        groups = new Groups(rollup);
        output = new BatchBuilder(rollup.resultColumns());
        columns = rollup.columnsRead();
        return true;
    }

    /** Also leaves out rows that earlier ones have beaten. It returns false, and changes nothing, if a filter has been ignored. */
    public boolean keepTop(TopN top) {
        if (usesEveryFilter) {
            threshold = new TopNThreshold(top);
            columns = top.columns();
            output = new BatchBuilder(columns);
        }
        return usesEveryFilter;
    }

    public @Nullable TopN top() {
        return threshold == null ? null : threshold.top();
    }

    /** A packed batch has bounds, so a query of recent time passes over a backlog or a backfill without decoding it. */
    public List<HotBatch> thatMayMatch(List<HotBatch> batches) {
        if (conditions.isEmpty()) {
            return batches;
        }
        List<HotBatch> kept = new ArrayList<>(batches.size());
        for (HotBatch rows : batches) {
            if (rows.rowCount() < LEAST_SKIPPED_ROWS
                    || mayMatch(fieldId -> extentOf(rows.batch(), fieldId), _ -> true)) {
                kept.add(rows);
            }
        }
        return kept;
    }

    private static ValueRange extentOf(ColumnBatch batch, int fieldId) {
        int index = batch.indexOf(fieldId);
        ColumnVector column = index < 0 ? null : batch.column(index);
        Packing packing = column != null && ColumnValues.isIntegral(column.type()) ? column.packing() : null;
        return packing == null
                ? ValueRange.Special.UNKNOWN
                : new ValueRange.Numbers(packing.least(), packing.greatest());
    }

    /** Tiny batches are taken several at a time, and large ones in parts. {@code check} runs now and then, and throws to stop. */
    public void addAll(List<HotBatch> hot, Runnable check) {
        addAll(hot, check, false);
    }

    private void addAll(List<HotBatch> hot, Runnable check, boolean isBarKnown) {
        for (HotRowChunker.Step step : HotRowChunker.cut(hot, columnsRead(false), ROW_BYTES, STEP_BYTES)) {
            if (hasEnough) {
                return;
            }
            check.run();
            if (!isBarKnown && threshold != null && threshold.keepsTooMany(fixedRowBytes())) {
                threshold.heed(trialOf(threshold.top(), hot, check));
                isBarKnown = true;
            }
            addStep(step.batches(), step.rowCount());
        }
    }

    /** Finds the best values ahead. Otherwise each step could give its winners, and DuckDB needs much memory to sort wide rows. */
    private TopNThreshold trialOf(TopN top, List<HotBatch> hot, Runnable check) {
        TopNThreshold trial = new TopNThreshold(top);
        RowFilter ranks = new RowFilter(List.of(), List.of(), List.of(top.by()), _ -> {});
        ranks.conditions.addAll(conditions);
        ranks.removal = removal;
        ranks.mask = mask;
        ranks.keys = keys;
        ranks.threshold = trial;
        ranks.addAll(hot, check, true);
        return trial;
    }

    /** A lookup wants a row or two of thousands, so its other columns are loaded for those alone. */
    private void addStep(List<HotBatch> step, int rowCount) {
        Columns.Loader<RuntimeException> whole = (fieldId, into) -> into.addAll(fieldId, step);
        int count = rowCount;
        if (!conditions.isEmpty() && conditions.getFirst().hashes().length > 0) {
            selectAll(rowCount);
            Condition named = conditions.getFirst();
            count = named.narrow(Columns.of(whole, values).load(named.column()), selected, rowCount);
        }
        if (count > rowCount / SPARSE_ROWS) {
            add(rowCount, whole, null);
            return;
        }
        List<HotBatch> found = new ArrayList<>(count);
        for (int index = 0, at = 0, before = 0; index < count; index++) {
            while (selected[index] >= before + step.get(at).rowCount()) {
                before += step.get(at++).rowCount();
            }
            HotBatch rows = step.get(at);
            int row = rows.fromRow() + selected[index] - before;
            found.add(new HotBatch(rows.partition(), rows.firstPosition(), rows.batch(), row, row + 1));
        }
        if (count > 0) {
            add(count, (fieldId, into) -> into.addAll(fieldId, found), null);
        }
    }

    private void selectAll(int rowCount) {
        if (selected.length < rowCount) {
            selected = new int[rowCount];
        }
        for (int row = 0; row < rowCount; row++) {
            selected[row] = row;
        }
    }

    /** Every column is taken from the batch by its field ID, those of a position too. */
    public void add(ColumnBatch batch) {
        add(batch.rowCount(), (fieldId, into) -> into.add(fieldId, batch, 0, batch.rowCount()), null);
    }

    /**
     * Takes the rollup of exactly the rows that were added since the last call or flush, which is then not passed on. If
     * its groups are many it takes nothing, and neither do later calls until a flush.
     */
    public Optional<List<ColumnBatch>> takeFewGroups() {
        if (groups == null || manyGroups || groups.size() > FEW_GROUPS) {
            manyGroups = true;
            return Optional.empty();
        }
        groups.drainTo(output, () -> {});
        return Optional.of(output.rowCount() == 0 ? List.of() : List.of(output.build()));
    }

    /** Passes on the rows that are still held. */
    public void flush() {
        manyGroups = false;
        if (groups != null) {
            groups.drainTo(output, this::sendIfFull);
        }
        if (output.rowCount() > 0) {
            batches.accept(output.build());
        }
    }

    /** The fields that it loads, with those of a position if it is to test positions. */
    public List<Integer> fieldsRead(boolean byPosition) {
        return columnsRead(byPosition).stream().map(Column::fieldId).distinct().toList();
    }

    public List<Column> columnsRead(boolean byPosition) {
        List<Column> read = new ArrayList<>(columns);
        conditions.forEach(condition -> read.add(condition.column()));
        if (removal != null) {
            read.add(removal.time());
        }
        if (threshold != null) {
            read.add(threshold.top().by());
        }
        if (keys != null) {
            read.addAll(keys.filter.columns());
        }
        if (byPosition || mask != null) {
            read.addAll(List.of(Column.PARTITION, Column.POSITION));
        }
        return read;
    }

    /**
     * Keeps those of {@code rows[0..count)} that meet the filters, and returns how many they are. Every column is taken from
     * the batch by its field ID, those of a position too.
     */
    public int narrow(ColumnBatch batch, int[] rows, int count) {
        return narrow(
                Columns.of((fieldId, into) -> into.add(fieldId, batch, 0, batch.rowCount()), values), rows, count);
    }

    /** Takes rows from anywhere. With {@code only}, those at other positions are left out. */
    public <E extends Exception> void add(int rowCount, Columns.Loader<E> rows, @Nullable Positions only) throws E {
        if (hasEnough) {
            return;
        }
        selectAll(rowCount);
        Columns<E> source = fitting(rows, only);
        int count = narrow(source, selected, rowCount);
        if (count > 0 && keys != null) {
            count = keys.narrow(rows, selected, count);
        }
        if (count > 0 && removal != null) {
            count = keepRetained(removal, source, rows, count);
        }
        Positions remembered = rows instanceof Unchanging known && known.includesRanges() ? only : null;
        if (count > 0 && only != null && remembered == null) {
            source.load(Column.PARTITION);
            Columns.of(rows, positions).load(Column.POSITION);
            count = keep(count, row -> only.contains((int) values.words[row], positions.words[row]));
        }
        if (count > 0 && (mask != null || remembered != null)) {
            count = keepMasked(remembered, rows, rowCount, count);
        }
        if (count > 0 && threshold != null) {
            count = threshold.narrow(source.load(threshold.top().by()), selected, count);
        }
        if (count > 0) {
            takeInParts(source, rows, only, count);
        }
    }

    /** One bit for each of so many rows, which is set if the mask keeps it, and it is at one of these positions. */
    public <E extends Exception> long[] keptBits(Columns.Loader<E> rows, int rowCount, @Nullable Positions only)
            throws E {
        Columns.of(rows, partitions).load(Column.PARTITION);
        Columns.of(rows, positions).load(Column.POSITION);
        long[] bits = new long[Math.ceilDiv(rowCount, Long.SIZE)];
        for (int row = 0; row < rowCount; row++) {
            bits[row >>> 6] |=
                    (only == null || only.contains((int) partitions.words[row], positions.words[row]) ? 1L : 0) << row;
        }
        if (mask != null) {
            long[] live = mask.bitsOf(partitions.words, positions.words, rowCount);
            Arrays.setAll(bits, word -> bits[word] & live[word]);
        }
        return bits;
    }

    private <E extends Exception> int keepMasked(
            @Nullable Positions only, Columns.Loader<E> rows, int rowCount, int count) throws E {
        long[] bits = rows instanceof Unchanging known ? known.keptRows() : null;
        if (bits == null) {
            bits = keptBits(rows, rowCount, only);
            if (rows instanceof Unchanging known) {
                known.remember(bits);
            }
        }
        int kept = 0;
        for (int index = 0; index < count; index++) {
            int row = selected[index];
            selected[kept] = row;
            kept += (int) (bits[row >>> 6] >>> row) & 1;
        }
        return kept;
    }

    private <E extends Exception> Columns<E> fitting(Columns.Loader<E> rows, @Nullable Positions only) {
        return Columns.of(
                (fieldId, into) -> {
                    rows.load(fieldId, into);
                    loadedFieldId = fieldId;
                    requireFit(into, rows, only);
                },
                values);
    }

    /** A merged page may also hold rows that are later than the cut, and wider than its types. No other row may be. */
    private <E extends Exception> void requireFit(ColumnValues loaded, Columns.Loader<E> rows, @Nullable Positions only)
            throws E {
        if (only != null && loaded.hasMisfits()) {
            Columns.of(rows, partitions).load(Column.PARTITION);
            Columns.of(rows, positions).load(Column.POSITION);
        }
        loaded.requireFit(row -> only == null || only.contains((int) partitions.words[row], positions.words[row]));
    }

    private <E extends Exception> int keepRetained(
            Removal removed, Columns<E> source, Columns.Loader<E> rows, int count) throws E {
        source.load(removed.time());
        long highest = removed.floors().highest();
        int first = 0;
        while (first < count && (values.nulls[selected[first]] || values.words[selected[first]] >= highest)) {
            first++;
        }
        if (first == count) {
            return count;
        }
        Columns.of(rows, partitions).load(Column.PARTITION);
        Columns.of(rows, positions).load(Column.POSITION);
        return keep(
                count,
                row -> values.nulls[row]
                        || !removed.floors()
                                .removes((int) partitions.words[row], positions.words[row], values.words[row]));
    }

    /** Takes the selected rows a part at a time, since a page's nulls and repeated text can be far larger once they are packed. */
    private <E extends Exception> void takeInParts(
            Columns<E> source, Columns.Loader<E> rows, @Nullable Positions only, int count) throws E {
        long[] textBytes = groups == null ? textBytesBefore(source, count) : new long[0];
        long rowBytes = groups != null ? groups.bytesPerGroup() : fixedRowBytes();
        int mostRows = Math.clamp(STEP_BYTES / rowBytes, 1, count);
        for (int from = 0, to; from < count && !hasEnough; from = to) {
            to = Math.min(count, from + mostRows);
            while (textBytes.length > 0 && to > from + 1 && textBytes[to] - textBytes[from] > STEP_BYTES) {
                to = (from + to) >>> 1;
            }
            if (to - from == count) {
                take(source, selected, count);
            } else {
                Columns.Part<E> part = rows.around(selected[from], selected[to - 1] + 1);
                int[] inPart = Arrays.copyOfRange(selected, from, to);
                for (int index = 0, first = part.firstRow(); index < inPart.length; index++) {
                    inPart[index] -= first;
                }
                take(part.rows().equals(rows) ? source : fitting(part.rows(), only), inPart, inPart.length);
            }
            if (to == count && values.heap.isLarge()) {
                values.reset(values.type).heap.clear();
            }
            sendIfFull();
        }
    }

    private long fixedRowBytes() {
        long bytes = 1;
        for (Column column : columns) {
            bytes += Math.max(Integer.BYTES, column.type().widthBytes());
        }
        return bytes;
    }

    /** By index, the text in the selected rows before it. It is empty if there is no text to weigh. */
    private <E extends Exception> long[] textBytesBefore(Columns<E> source, int count) throws E {
        long[] before = new long[0];
        for (Column column : count == 1 ? List.<Column>of() : columns) {
            if (column.type().hasVariableLength()) {
                before = before.length == 0 ? new long[count + 1] : before;
                long[] spans = source.load(column).words;
                long sum = 0;
                for (int index = 0; index < count; index++) {
                    sum += ColumnValues.lengthOf(spans[selected[index]]);
                    before[index + 1] += sum;
                }
            }
        }
        return before;
    }

    private <E extends Exception> void take(Columns<E> source, int[] rows, int count) throws E {
        if (groups == null) {
            // The column that is still loaded goes first.
            int start = Math.max(0, columns.size() - 1);
            while (start > 0 && columns.get(start).fieldId() != loadedFieldId) {
                start--;
            }
            for (int done = 0; done < columns.size(); done++) {
                int index = (start + done) % columns.size();
                source.load(columns.get(index)).copyTo(output.column(index), rows, count);
            }
        } else {
            groups.add(source, rows, count);
            if (groups.isFull()) {
                flush();
                manyGroups = true;
            }
        }
    }

    private void sendIfFull() {
        if (output.sizeBytes() >= BATCH_BYTES) {
            ColumnBatch batch = output.build();
            if (groups == null && batch.sizeBytes() > LARGE_BYTES) {
                output = new BatchBuilder(columns);
            }
            batches.accept(batch);
        }
    }

    /** The same for any rows. */
    public <E extends Exception> int narrow(Columns<E> source, int[] rows, int count) throws E {
        int left = count;
        for (int index = 0; left > 0 && index < conditions.size(); index++) {
            Condition condition = conditions.get(index);
            left = condition.narrow(source.load(condition.column()), rows, left);
            namedRows += index == 0 ? left : 0;
        }
        return left;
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
}
