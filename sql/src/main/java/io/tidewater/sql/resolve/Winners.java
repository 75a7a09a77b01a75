package io.tidewater.sql.resolve;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.table.AddedRanks;
import io.tidewater.sql.direct.Frame;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The same as {@link DeadRows#select}, in Java, for rows that are few and that no DELETE concerns. It saves a lookup a run of DuckDB. */
public final class Winners {
    private final Map<Integer, ColumnValues> byField = new HashMap<>();
    private final DeadRows dead;
    private final int rowCount;

    /** @param batches they match {@code stored} by order, and have all of each key's rows */
    Winners(DeadRows dead, List<Column> stored, List<ColumnBatch> batches) {
        this.dead = dead;
        this.rowCount = batches.stream().mapToInt(ColumnBatch::rowCount).sum();
        for (int index = 0; index < stored.size(); index++) {
            ColumnValues values =
                    new ColumnValues(false).reset(stored.get(index).type());
            values.reserve(rowCount);
            for (ColumnBatch batch : batches) {
                values.add(batch.column(index), 0, batch.rowCount());
            }
            byField.put(stored.get(index).fieldId(), values);
        }
    }

    /** The winners among some rows, which have all of each key's. The lists say where the columns of the key and of the rank are. */
    public static Frame among(Frame all, List<Integer> key, List<Integer> rank) {
        if (all.count() < 2) {
            return all;
        }
        Comparator<Integer> byKey = orderOf(key.stream().map(all.columns()::get));
        List<Integer> sorted = Arrays.stream(all.rows(), 0, all.count())
                .boxed()
                .sorted(byKey.thenComparing(
                        orderOf(rank.stream().map(all.columns()::get)).reversed()))
                .toList();
        int[] winners = IntStream.range(0, sorted.size())
                .filter(index -> index == 0 || byKey.compare(sorted.get(index - 1), sorted.get(index)) != 0)
                .map(sorted::get)
                .toArray();
        return new Frame(all.columns(), winners, winners.length);
    }

    /** The wanted rows, in at most one batch. */
    List<ColumnBatch> select(List<Column> wanted) {
        Comparator<Integer> byKey = orderBy(dead.key());
        List<Integer> sorted = IntStream.range(0, rowCount)
                .boxed()
                .sorted(byKey.thenComparing(byRank().reversed()))
                .toList();
        IntPredicate isNew = newRows();
        int[] rows = new int[rowCount];
        int count = 0;
        // Whether this key's winner is new, and the row that it has replaced, if any, is still to come.
        boolean replaces = false;
        for (int index = 0; index < rowCount; index++) {
            int row = sorted.get(index);
            boolean wins = index == 0 || byKey.compare(sorted.get(index - 1), row) != 0;
            boolean isAdded = isNew.test(row);
            boolean isReplaced = !wins && replaces && !isAdded;
            replaces = (wins || replaces) && isAdded;
            boolean isWanted = switch (dead.wantedRows()) {
                case LIVE -> isReplaced || (wins && isAdded);
                case NEWLY_DEAD -> isReplaced || (!wins && isAdded);
                case ALL -> true;
            };
            if (isWanted) {
                rows[count++] = row;
            }
        }
        BatchBuilder batch = new BatchBuilder(wanted);
        for (int index = 0; index < wanted.size(); index++) {
            if (wanted.get(index).equals(Column.SIGN)) {
                Arrays.stream(rows, 0, count)
                        .map(row -> isNew.test(row) ? 1 : -1)
                        .forEach(batch.column(index)::addInt);
            } else {
                valuesOf(wanted.get(index)).copyTo(batch.column(index), rows, count);
            }
        }
        return count == 0 ? List.of() : List.of(batch.build());
    }

    private Comparator<Integer> byRank() {
        AddedRanks added = rowCount < 2 ? null : dead.addedRanks();
        long[] partitions = valuesOf(Column.PARTITION).words;
        long[] positions = valuesOf(Column.POSITION).words;
        if (added == null) {
            return orderBy(dead.rank());
        }
        int logs = dead.table().partitionCount();
        long[] versions = dead.rank().size() > 2 ? valuesOf(dead.rank().getFirst()).words : new long[rowCount];
        long[] turns = new long[rowCount];
        int[] rowLogs = new int[rowCount];
        Arrays.setAll(turns, row -> added.turnOf((int) partitions[row], positions[row]));
        Arrays.setAll(rowLogs, row -> added.leastLogOf((int) partitions[row], positions[row]));
        Comparator<Integer> byVersion = Comparator.comparingLong(row -> versions[row]);
        Comparator<Integer> byTurn =
                Comparator.<Integer>comparingLong(row -> turns[row]).thenComparing(row -> partitions[row] < logs);
        if (IntStream.range(0, rowCount).anyMatch(row -> partitions[row] == logs)) {
            Comparator<Integer> byTie = orderBy(dead.key()).thenComparing(byVersion);
            List<Integer> asTheyCame = IntStream.range(0, rowCount)
                    .boxed()
                    .sorted(byTie.thenComparing(byTurn))
                    .toList();
            int highest = 0;
            for (int index = 0; index < rowCount; index++) {
                int row = asTheyCame.get(index);
                boolean isFirst = index == 0 || byTie.compare(asTheyCame.get(index - 1), row) != 0;
                highest = Math.max(isFirst ? 0 : highest, rowLogs[row]);
                rowLogs[row] = partitions[row] < logs ? rowLogs[row] : highest;
            }
        }
        return byVersion
                .thenComparingInt(row -> rowLogs[row])
                .thenComparing(byTurn)
                .thenComparingLong(row -> positions[row]);
    }

    private IntPredicate newRows() {
        PositionRanges added = dead.added();
        long[] partitions = valuesOf(Column.PARTITION).words;
        long[] positions = valuesOf(Column.POSITION).words;
        return row -> added == null || added.contains((int) partitions[row], positions[row]);
    }

    private Comparator<Integer> orderBy(List<Column> columns) {
        return orderOf(columns.stream().map(this::valuesOf));
    }

    /** It is SQL's order for whole numbers and times. For other types it only puts equal values together. */
    private static Comparator<Integer> orderOf(Stream<ColumnValues> columns) {
        return columns.<Comparator<Integer>>map(values -> ColumnValues.isBinary(values.type)
                        ? (left, right) -> values.compareSpans(values.words[left], values.words[right])
                        : Comparator.comparingLong(row -> values.words[row]))
                .reduce(Comparator::thenComparing)
                .orElseThrow();
    }

    private ColumnValues valuesOf(Column column) {
        return Objects.requireNonNull(byField.get(column.fieldId()));
    }
}
