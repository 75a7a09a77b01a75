package io.tidewater.sql.run;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.columns.filter.Removal;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.spi.table.DeletedPositions;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.TableDefinition;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows that a DELETE or an ERASE takes. Those that retention has removed are only among its positions. One thread uses it. */
final class FoundRows {
    /** That is any rows among 250 million, and 3 million or more among any number. */
    static final int MAX_BYTES = 32 << 20;

    /** Those of a pending ERASE are on the heap of every node. */
    static final int MAX_ERASED_BYTES = 8 << 20;

    /** Positions of this size cost a read about as little as a plain condition does. */
    static final int SMALL_BYTES = 256 << 10;

    private static final int ROWS_BETWEEN_MEASURES = 1 << 18;

    private final TableDefinition table;
    private final @Nullable Removal removal;
    private final boolean hasTimeColumn;
    private final long maxBytes;
    private final LongConsumer memory;
    private final LongSummaryStatistics[] byPartition;
    private final LongSummaryStatistics times = new LongSummaryStatistics();

    /** Null once they take too much. */
    private PositionSet.@Nullable Builder positions = new PositionSet.Builder();

    private long unmeasuredRows;
    private long count;
    private boolean hasTimeless;
    private PositionSet.@Nullable Builder skipped;

    FoundRows(TableDefinition table, Floors floors, long maxBytes) {
        this(table, floors, maxBytes, _ -> {});
    }

    /** @param memory hears how much heap it needs, and throws if there is no room */
    FoundRows(TableDefinition table, Floors floors, long maxBytes, LongConsumer memory) {
        this.memory = memory;
        this.table = table;
        this.removal = Removal.of(table.timeColumn().orElse(null), floors);
        this.hasTimeColumn = table.timeColumn().isPresent();
        this.maxBytes = maxBytes;
        this.byPartition = new LongSummaryStatistics[table.partitionCount() + 1];
        Arrays.setAll(byPartition, _ -> new LongSummaryStatistics());
    }

    /** Those with which the batches that it takes begin. */
    static List<Column> columnsOf(TableDefinition table) {
        return Stream.concat(Stream.of(Column.PARTITION, Column.POSITION), table.timeColumn().stream())
                .toList();
    }

    /** From now on it passes these rows by. */
    FoundRows skipping(PositionSet.Builder rows) {
        skipped = rows;
        return this;
    }

    FoundRows addAll(BatchStream rows) {
        for (ColumnBatch batch = rows.next(); batch != null; batch = rows.next()) {
            add(batch);
        }
        return this;
    }

    void add(ColumnBatch batch) {
        for (int row = 0; row < batch.rowCount(); row++) {
            int partition = batch.column(0).intAt(row);
            long position = batch.column(1).longAt(row);
            if (skipped != null && skipped.contains(partition, position)) {
                continue;
            }
            if (positions != null) {
                positions.add(partition, position);
            }
            if (hasTimeColumn && batch.columnCount() > 2 && !batch.column(2).isNull(row)) {
                long time = timeAt(batch.column(2), row);
                if (removal != null && removal.floors().removes(partition, position, time)) {
                    continue;
                }
                times.accept(time);
            } else {
                hasTimeless = true;
            }
            byPartition[partition].accept(position);
            count++;
        }
        unmeasuredRows += batch.rowCount();
        if (positions != null && unmeasuredRows >= ROWS_BETWEEN_MEASURES) {
            unmeasuredRows = 0;
            long bytes = positions.compress().sizeBytes();
            positions = bytes > maxBytes ? null : positions;
            // In the end they are there twice: as they were gathered, and as they are stored.
            memory.accept(positions == null ? 0 : 2 * bytes);
        }
    }

    /** @param batch it starts with the partition and the position */
    static boolean hasAny(PositionSet.Builder rows, ColumnBatch batch) {
        return IntStream.range(0, batch.rowCount())
                .anyMatch(row -> rows.contains(
                        batch.column(0).intAt(row), batch.column(1).longAt(row)));
    }

    static long timeAt(ColumnVector times, int row) {
        return times.type().widthBytes() == Integer.BYTES ? times.intAt(row) : times.longAt(row);
    }

    long count() {
        return count;
    }

    boolean hasPositions() {
        return positions != null;
    }

    /** Empty if they take more than it may hold. */
    Optional<PositionSet> positions() {
        return Optional.ofNullable(positions)
                .map(PositionSet.Builder::build)
                .filter(set -> set.toBytes().length <= maxBytes);
    }

    PositionSet requirePositions() {
        return positions()
                .orElseThrow(() -> new TidewaterException(
                        ErrorCode.TOO_LARGE,
                        "The positions of these rows take over %s MiB. Remove them in several statements, such as one for each month"
                                .formatted(maxBytes >> 20)));
    }

    /** As a {@link Deletion} has it. */
    long lastTime() {
        return times.getCount() == 0 ? Long.MAX_VALUE : times.getMax();
    }

    /** These rows as a part of an edit, whose range of times has all of them, also those without a time. */
    Deletion asEdited(DeletedPositions stored) {
        return hasTimeless
                ? Deletion.ofEdits(stored, Long.MIN_VALUE, Long.MAX_VALUE)
                : Deletion.ofEdits(stored, times.getMin(), times.getMax());
    }

    boolean hasTimeAfter(long time) {
        return times.getMax() > time;
    }

    Erasure.Footprint footprint(int schemaVersion) {
        PositionRanges.Builder ranges = new PositionRanges.Builder();
        for (int partition = 0; partition < byPartition.length; partition++) {
            LongSummaryStatistics ends = byPartition[partition];
            if (ends.getCount() > 0) {
                ranges.add(partition, ends.getMin() - 1, ends.getMax());
            }
        }
        long unitsPerDay = table.timeColumn()
                        .filter(column -> column.type().equals(ColumnType.DATE))
                        .isPresent()
                ? 1
                : TimeUnit.DAYS.toMicros(1);
        // Days beyond this, as of an infinite time, stand for no limit.
        long maxDay = Long.MAX_VALUE / unitsPerDay - 1;
        long firstDay = Math.floorDiv(times.getMin(), unitsPerDay);
        long lastDay = Math.floorDiv(times.getMax(), unitsPerDay);
        return new Erasure.Footprint(
                schemaVersion,
                ranges.build(),
                firstDay < -maxDay ? Long.MIN_VALUE : Math.min(firstDay, maxDay) * unitsPerDay,
                lastDay > maxDay ? Long.MAX_VALUE : (Math.max(lastDay, -maxDay) + 1) * unitsPerDay - 1);
    }
}
