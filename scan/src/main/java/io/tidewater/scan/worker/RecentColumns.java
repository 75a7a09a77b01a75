package io.tidewater.scan.worker;

import com.github.benmanes.caffeine.cache.Cache;
import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.Deadline;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.cache.Caches;
import io.tidewater.scan.engine.RangeLookup;
import io.tidewater.scan.task.ScanSpec;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.log.HotRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The recent rows of tiny batches, in the few columns that aggregates read. Visiting a batch in the log costs as much as hundreds of rows
 * do, so the first task to meet one copies it, for all aggregates of those columns. Copies have positions, so unlike kept rollups they
 * still serve when some of their partitions have been sealed or have moved. Any thread may call. See {@code journal/reads-that-bend.md}.
 */
final class RecentColumns {
    private static final int TINY_ROWS = 32;
    private static final int LEAST_BATCHES = 4;
    /** By then its rows are usually in files. If not, they are copied again, without those that have grown old. */
    private static final Duration MAX_AGE = Duration.ofSeconds(30);
    /** A read that has waited in a queue starts earlier than those that have overtaken it. */
    private static final long SLACK_MICROS = TimeUnit.SECONDS.toMicros(60);

    private static final int COPY_BYTES = 256;
    private static final int RANGE_BYTES = 24;

    /** Copies are made roughly in order, so after so many that lie before a task's rows, the others do too. */
    private static final int MAX_EARLIER = 8;

    private enum Place {
        EARLIER,
        AMONG,
        LATER
    }

    private record Key(long tableId, int generation, List<Column> columns, Column time) {}

    /** All rows of the ranges from a time on. */
    private record Copy(PositionRanges ranges, long since, List<ColumnBatch> rows, long sizeBytes, long madeMillis) {}

    private final long maxBytesOfKey;
    /** The newest come first. */
    private final Cache<Key, List<Copy>> copies;

    RecentColumns(long maxBytes) {
        maxBytesOfKey = Math.min(maxBytes / 2, Integer.MAX_VALUE);
        copies = Caches.ofBytes(maxBytes, MAX_AGE, (_, some) ->
                (int) some.stream().mapToLong(Copy::sizeBytes).sum());
    }

    /** Null unless the filter has a start time, and reads only values of a fixed width. */
    @Nullable
    Use useFor(ScanSpec job, RowFilter filter) {
        Column time = filter.limitedTime();
        List<Column> columns = Stream.of(List.of(Column.PARTITION, Column.POSITION), filter.columnsRead(false))
                .flatMap(List::stream)
                .map(column -> new Column(column.fieldId(), "", column.type(), true))
                .distinct()
                .sorted(Comparator.comparingInt(Column::fieldId))
                .toList();
        return time == null || columns.stream().anyMatch(column -> column.type().hasVariableLength())
                ? null
                : new Use(new Key(job.tableId(), job.generation(), columns, time), filter);
    }

    /** One task's use of the copies. */
    final class Use {
        private final Key key;
        private final RowFilter filter;
        private final long lower;
        private long rowCount;

        private Use(Key key, RowFilter filter) {
            this.key = key;
            this.filter = filter;
            this.lower = filter.leastOf(key.time());
        }

        /** Of the copies that it has read. */
        long rowCount() {
            return rowCount;
        }

        /**
         * Gives the filter the wanted rows that are in copies, and returns the rest.
         *
         * @param all of the task. A new epoch may follow the loss of rows, so a copy serves only partitions that end in its own
         */
        PositionRanges read(PositionRanges wanted, PositionRanges all) {
            int[] epochs = lastEpochsOf(all);
            long[] after = new long[epochs.length];
            long[] through = new long[epochs.length];
            for (int range = wanted.size() - 1; range >= 0; range--) {
                after[wanted.partition(range)] = wanted.after(range);
                through[wanted.partition(range)] = Math.max(through[wanted.partition(range)], wanted.through(range));
            }
            PositionRanges rest = wanted;
            int earlier = 0;
            for (Copy copy : Objects.requireNonNullElse(copies.getIfPresent(key), List.<Copy>of())) {
                if (rest.isEmpty() || earlier == MAX_EARLIER) {
                    break;
                }
                Place place = placeOf(copy.ranges(), after, through);
                earlier = place == Place.EARLIER ? earlier + 1 : 0;
                PositionRanges used = place == Place.AMONG && copy.since() <= lower
                        ? copy.ranges().intersect(rest)
                        : PositionRanges.EMPTY;
                if (!used.isEmpty()) {
                    int[] own = lastEpochsOf(copy.ranges());
                    used = used.onlyPartitions(partition -> own[partition] == epochs[partition]);
                    read(copy, used);
                    rest = rest.minus(used);
                }
            }
            return rest;
        }

        private void read(Copy copy, PositionRanges used) {
            RowFilter.Positions only = used.equals(copy.ranges()) ? null : new RangeLookup(used)::contains;
            for (ColumnBatch batch : used.isEmpty() ? List.<ColumnBatch>of() : copy.rows()) {
                rowCount += batch.rowCount();
                filter.add(batch.rowCount(), (fieldId, into) -> into.add(fieldId, batch, 0, batch.rowCount()), only);
            }
        }

        /** If most of the batches are tiny, it gives their rows to the filter by way of a copy, and returns true. */
        boolean copy(HotRows pinned, Runnable check) {
            long tiny = pinned.batches().stream()
                    .filter(rows -> rows.batch().rowCount() < TINY_ROWS)
                    .count();
            if (tiny < LEAST_BATCHES || 4 * tiny < 3L * pinned.batches().size()) {
                return false;
            }
            long since = key.time().type().equals(ColumnType.DATE) || lower < Long.MIN_VALUE / 2
                    ? lower
                    : lower - SLACK_MICROS;
            List<ColumnBatch> rows = new ArrayList<>();
            long[] bytes = {COPY_BYTES + (long) RANGE_BYTES * pinned.covered().size()};
            RowFilter recent = new RowFilter(
                    key.columns(),
                    List.of(new ColumnFilter(key.time().fieldId(), since, null, List.of())),
                    key.columns(),
                    batch -> {
                        filter.add(batch);
                        bytes[0] += batch.sizeBytes();
                        if (bytes[0] <= maxBytesOfKey) {
                            rows.add(batch);
                        }
                    });
            recent.addAll(recent.thatMayMatch(pinned.batches()), check);
            recent.flush();
            if (bytes[0] <= maxBytesOfKey) {
                keep(new Copy(pinned.covered(), since, rows, bytes[0], Deadline.nowMillis()));
            }
            return true;
        }

        private void keep(Copy copy) {
            copies.asMap().merge(key, List.of(copy), (older, _) -> {
                List<Copy> kept = new ArrayList<>(List.of(copy));
                long bytes = copy.sizeBytes();
                for (Copy old : older) {
                    bytes += old.sizeBytes();
                    if (bytes <= maxBytesOfKey && copy.madeMillis() - old.madeMillis() < MAX_AGE.toMillis()) {
                        kept.add(old);
                    }
                }
                return kept;
            });
        }
    }

    /** Where some ranges lie, beside those between these positions. */
    private static Place placeOf(PositionRanges ranges, long[] after, long[] through) {
        Place place = Place.EARLIER;
        for (int range = 0; range < ranges.size() && ranges.partition(range) < after.length; range++) {
            int partition = ranges.partition(range);
            if (through[partition] > 0 && ranges.through(range) > after[partition]) {
                if (ranges.after(range) < through[partition]) {
                    return Place.AMONG;
                }
                place = Place.LATER;
            }
        }
        return place;
    }

    /** By partition, for ranges that are not empty. */
    private static int[] lastEpochsOf(PositionRanges ranges) {
        int[] epochs = new int[ranges.partition(ranges.size() - 1) + 1];
        for (int range = 0; range < ranges.size(); range++) {
            epochs[ranges.partition(range)] = Position.epoch(ranges.through(range));
        }
        return epochs;
    }
}
