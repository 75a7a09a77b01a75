package io.tidewater.derived.view;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.node.SpareMemory;
import io.tidewater.sql.plan.StateKind;
import io.tidewater.sql.plan.ViewPlan;
import io.tidewater.sql.resolve.ValueBounds;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A view's partial rows, less those of its dead rows. A group without dead rows passes through. Any other becomes one partial row, or
 * none, if its states allow that, and is otherwise computed again from its live rows. One thread reads it.
 */
public final class DeadRowSubtraction implements BatchStream {
    /** Beyond this many groups with dead rows, the whole view is computed from rows. */
    private static final int MAX_GROUPS = 100_000;

    /** A group's entry in the map, and each of its keys and states, which are boxed and kept twice. */
    private static final long GROUP_BYTES = 192;

    private static final long VALUE_BYTES = 128;

    /** A read of a few groups takes less than its plan does, and must not be sent to the table's rows by the large ones. */
    private static final long FREE_BYTES = 64 << 10;

    private static final int BATCH_ROWS = 4_096;

    private final List<Column> columns;
    private final int keyCount;
    private final List<StateKind> states;
    private final Supplier<BatchStream> written;
    private final Function<List<ColumnFilter>, BatchStream> live;
    private final LongAdder recomputed;
    private final SpareMemory.Loan heap;
    /** By their keys. Once the written rows have ended, only those that must be computed again are left. */
    private final Map<List<@Nullable Object>, GroupDifference> groups = new HashMap<>();

    private final BatchBuilder out;
    private final Queue<ColumnBatch> ready = new ArrayDeque<>();
    private volatile @Nullable BatchStream source;
    private boolean isRecomputing;
    private boolean hasEnded;

    /**
     * @param written opens the partial rows of all that was written
     * @param live opens those of the live rows, for at least the groups that meet some filters on their keys
     */
    public DeadRowSubtraction(
            ViewPlan plan,
            Supplier<BatchStream> written,
            Function<List<ColumnFilter>, BatchStream> live,
            LongAdder recomputed,
            SpareMemory spare) {
        this.heap = spare.newLoan();
        this.columns = plan.partialColumns();
        this.keyCount = plan.keyCount();
        this.states = plan.states();
        this.written = written;
        this.live = live;
        this.recomputed = recomputed;
        out = new BatchBuilder(columns);
    }

    /** Whether two partial rows are of one group just if their keys are equal in Java. */
    public static boolean takes(ViewPlan plan) {
        return plan.partialColumns().stream()
                .limit(plan.keyCount())
                .map(Column::type)
                .noneMatch(List.of(ColumnType.REAL, ColumnType.DOUBLE, ColumnType.BLOB)::contains);
    }

    /** Whether the node has heap for so many bytes in all. It never waits. */
    public boolean tryHold(long bytes) {
        return heap.tryResize(Math.max(0, bytes - FREE_BYTES));
    }

    /**
     * Reads the partial rows of the dead, before anything else. False if they are too many, or other reads have the heap.
     *
     * @param heldBytes what of them is on the heap already
     */
    public boolean takeAway(BatchStream dead, long heldBytes) {
        long bytes = 0;
        for (ColumnBatch batch = dead.next(); batch != null; batch = dead.next()) {
            bytes += batch.sizeBytes();
            long groupCount = Math.min((long) groups.size() + batch.rowCount(), MAX_GROUPS + 1L);
            if (!tryHold(
                    Math.max(heldBytes, bytes) + bytes + groupCount * (GROUP_BYTES + VALUE_BYTES * columns.size()))) {
                return false;
            }
            ColumnVector[] vectors = vectorsOf(batch);
            for (int row = 0; row < batch.rowCount(); row++) {
                int first = row;
                groups.computeIfAbsent(keyOf(vectors, row), _ -> new GroupDifference(states, vectors, first))
                        .addDead(vectors, row);
                if (groups.size() > MAX_GROUPS) {
                    return false;
                }
            }
        }
        return true;
    }

    @Override
    public List<ResultColumn> columns() {
        return Results.columnsOf(columns);
    }

    @Override
    public @Nullable ColumnBatch next() {
        while (ready.isEmpty() && !hasEnded) {
            BatchStream rows = Objects.requireNonNullElseGet(source, written);
            source = rows;
            ColumnBatch batch = rows.next();
            if (batch == null) {
                rows.close();
                hasEnded = isRecomputing || !settle();
                isRecomputing = true;
            } else if (groups.isEmpty()) {
                return batch;
            } else {
                sort(batch);
            }
            if (out.rowCount() > 0) {
                ready.add(out.build());
            }
        }
        if (ready.isEmpty()) {
            groups.clear();
            heap.close();
        }
        return ready.poll();
    }

    private void sort(ColumnBatch batch) {
        ColumnVector[] vectors = vectorsOf(batch);
        for (int row = 0; row < batch.rowCount(); row++) {
            GroupDifference group = groups.get(keyOf(vectors, row));
            if (isRecomputing == (group != null)) {
                for (int index = 0; index < vectors.length; index++) {
                    out.column(index).addRows(vectors[index], row, row + 1);
                }
            } else if (group != null) {
                group.addWritten(vectors, row);
            }
        }
    }

    /** Gives the groups that it can, and starts to compute the others. Returns whether there are any. */
    private boolean settle() {
        groups.values().removeIf(group -> {
            if (out.rowCount() == BATCH_ROWS) {
                ready.add(out.build());
            }
            return group.addTo(out);
        });
        if (groups.isEmpty()) {
            return false;
        }
        recomputed.add(groups.size());
        List<ColumnFilter> filters = new ArrayList<>();
        for (int index = 0; index < keyCount; index++) {
            BatchBuilder values = new BatchBuilder(List.of(columns.get(index)));
            for (GroupDifference group : groups.values()) {
                group.addKeyTo(index, values.column(0));
            }
            ValueBounds bounds = new ValueBounds(columns.get(index), Integer.MAX_VALUE);
            bounds.add(values.build().column(0));
            bounds.filter().ifPresent(filters::add);
        }
        source = live.apply(filters);
        return true;
    }

    private ColumnVector[] vectorsOf(ColumnBatch batch) {
        return IntStream.range(0, columns.size()).mapToObj(batch::column).toArray(ColumnVector[]::new);
    }

    private List<@Nullable Object> keyOf(ColumnVector[] vectors, int row) {
        List<@Nullable Object> key = new ArrayList<>(keyCount);
        for (int index = 0; index < keyCount; index++) {
            key.add(GroupDifference.valueAt(vectors[index], row));
        }
        return key;
    }

    @Override
    public void close() {
        heap.close();
        BatchStream open = source;
        if (open != null) {
            open.close();
        }
    }
}
