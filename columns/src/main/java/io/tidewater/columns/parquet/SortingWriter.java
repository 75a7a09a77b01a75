package io.tidewater.columns.parquet;

import io.tidewater.columns.filter.Removal;
import io.tidewater.columns.parquet.ChunkEncoder.Chunk;
import io.tidewater.columns.parquet.RowGroupLayout.Group;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.lake.Sorting;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts one slice of a table, and writes it as row groups.
 *
 * <p>A column is loaded once and encoded for all groups, so their chunks wait in memory for the last column. No estimate bounds
 * those, since another order can make values compress far worse. So the writer counts them, and when they outgrow their room it
 * leaves half of the groups to another round, or halves the only one.
 */
final class SortingWriter implements AutoCloseable {
    private static final long SPARE_BYTES = 1 << 20;

    /** Arrays as long as a slice, which are worth keeping from one to the next. */
    static final class Workspace {
        private final ColumnValues values = new ColumnValues(false);
        private final RowSorter sorter = new RowSorter();
        private final SortStaging staging = new SortStaging();
        private int[] order = new int[0];
        private char[] files = new char[0];

        int rows() {
            return order.length;
        }
    }

    /**
     * What to do with the rows.
     *
     * @param maxEncodedBytes the most that encoded chunks may take, unless they are one row's
     * @param cutter if given, it chooses the files of slices that have an ordering
     */
    record Plan(
            FileColumns columns,
            Floors floors,
            DayPartitioner partitioner,
            long maxEncodedBytes,
            PositionRanges erased,
            @Nullable FileCutter cutter) {
        Plan(FileColumns columns, Floors floors, DayPartitioner partitioner, long maxEncodedBytes) {
            this(columns, floors, partitioner, maxEncodedBytes, PositionRanges.EMPTY, null);
        }

        Plan without(PositionRanges rows) {
            return new Plan(columns, floors, partitioner, maxEncodedBytes, rows, cutter);
        }

        Plan cutBy(FileCutter files) {
            return new Plan(columns, floors, partitioner, maxEncodedBytes, erased, files);
        }
    }

    /** The rows {@code order[from..to)}. */
    private record Day(long day, int from, int to) {}

    private final Plan plan;
    private final Slice slice;
    private final Slice.Loader loader;
    private final MemoryPool.Reservation memory;
    private final Workspace space;
    private final ChunkEncoder encoder = new ChunkEncoder();
    private long roomBytes;
    /** Null unless the rows have been put in tiles. */
    private @Nullable TimeTiles tiles;

    /** @param memory holds what {@link #heapBytes} says */
    SortingWriter(Plan plan, Slice slice, MemoryPool.Reservation memory, Workspace space) {
        this.plan = plan;
        this.slice = slice;
        this.loader = slice.open().get();
        this.memory = memory;
        this.space = space;
        this.roomBytes = firstRoomBytes(plan, slice);
    }

    static long heapBytes(Plan plan, Slice slice) {
        return slice.heapBytes() - slice.encodedBytes() + firstRoomBytes(plan, slice);
    }

    private static long firstRoomBytes(Plan plan, Slice slice) {
        return Math.min(plan.maxEncodedBytes(), slice.encodedBytes() + slice.encodedBytes() / 8 + SPARE_BYTES);
    }

    void writeTo(OutputFiles outputs) throws IOException {
        if (space.order.length < slice.rowCount()) {
            space.order = new int[slice.rowCount() + slice.rowCount() / 8];
        }
        Slice.Ordering ordering = slice.ordering();
        List<Day> days = ordering == null ? sortByKey() : sortBy(ordering);
        space.staging.arrange(space.order, slice.rowCount(), space.sorter.intsFor(space.order));
        RowGroupLayout layout = measure();
        List<Group> left = new ArrayList<>();
        days.forEach(day -> left.addAll(layout.groups(day.day(), day.from(), day.to())));
        for (int wanted = left.size(); !left.isEmpty(); ) {
            List<List<Chunk>> encoded = encode(left.subList(0, Math.min(wanted, left.size())));
            ColumnValues keys = encoded.isEmpty() ? null : keysToNote();
            for (List<Chunk> chunks : encoded) {
                Group group = left.removeFirst();
                if (keys != null) {
                    outputs.keysOf(group).add(keys, space.order, group.from(), group.to());
                }
                outputs.add(group, chunks, tiles == null || tiles.mayEndFileAt(group.to()));
            }
            if (encoded.isEmpty()) {
                Group large = left.removeFirst();
                int middle = (large.from() + large.to()) >>> 1;
                left.addAll(0, layout.groups(large.day(), middle, large.to()));
                left.addAll(0, layout.groups(large.day(), large.from(), middle));
            }
            wanted = Math.max(1, 2 * encoded.size());
        }
    }

    /** Null unless the files need {@link FileKeys}. */
    private @Nullable ColumnValues keysToNote() throws IOException {
        TableDefinition table = plan.columns().table();
        Column key = table.keyColumn().orElse(null);
        if (plan.cutter() == null || key == null || !Sorting.leavesKeyOrder(table) || !Sorting.canOrder(key.type())) {
            return null;
        }
        space.staging.load(loader, key.fieldId(), emptyColumn(key));
        return space.values;
    }

    /** The chunks of as many of the first groups as have room, which is none if the first is too large. */
    private List<List<Chunk>> encode(List<Group> groups) throws IOException {
        List<List<Chunk>> encoded = new ArrayList<>();
        groups.forEach(_ -> encoded.add(new ArrayList<>()));
        long heldBytes = 0;
        for (Column column : plan.columns().all()) {
            ColumnValues values = emptyColumn(column);
            space.staging.load(loader, column.fieldId(), values);
            for (int index = 0; index < encoded.size(); ) {
                Group group = groups.get(index);
                long maxBytes = encoded.size() == 1 && group.rowCount() == 1 ? Long.MAX_VALUE : roomBytes - heldBytes;
                Chunk chunk = encoder.encode(column, values, space.order, group.breaks(), maxBytes);
                if (chunk != null) {
                    encoded.get(index++).add(chunk);
                    heldBytes += chunk.heapBytes();
                } else if (!gainRoom()) {
                    encoded.subList(encoded.size() / 2, encoded.size()).clear();
                    heldBytes = encoded.stream()
                            .flatMap(List::stream)
                            .mapToLong(Chunk::heapBytes)
                            .sum();
                }
            }
            if (encoded.isEmpty()) {
                break;
            }
        }
        return encoded;
    }

    private boolean gainRoom() {
        long wantedBytes = Math.min(plan.maxEncodedBytes(), 2 * roomBytes);
        boolean gains =
                wantedBytes > roomBytes && memory.tryResize(slice.heapBytes() - slice.encodedBytes() + wantedBytes);
        roomBytes = gains ? wantedBytes : roomBytes;
        return gains;
    }

    private RowGroupLayout measure() throws IOException {
        int[] longBytes = null;
        long totalBytes = 0;
        for (Column column : plan.columns().all()) {
            if (!column.type().hasVariableLength()) {
                continue;
            }
            ColumnValues values = emptyColumn(column);
            space.staging.load(loader, column.fieldId(), values);
            for (int place = 0; place < values.size; place++) {
                int length = ColumnValues.lengthOf(values.words[place]);
                if (length > Dictionary.MAX_VALUE_BYTES) {
                    longBytes = longBytes == null ? new int[values.size] : longBytes;
                    longBytes[place] += length;
                    totalBytes += length;
                }
            }
        }
        int[] measured = longBytes;
        return new RowGroupLayout(
                Math.max(1, (slice.encodedBytes() - totalBytes) / slice.rowCount()),
                measured == null ? null : index -> measured[space.order[index]],
                tiles);
    }

    @Override
    public void close() {
        encoder.close();
        // One table's long text should not keep its heap for good.
        space.values.heap.clear();
    }

    private ColumnValues load(Column column) throws IOException {
        loader.load(column.fieldId(), emptyColumn(column), () -> {});
        return space.values;
    }

    private ColumnValues emptyColumn(Column column) {
        space.values.heap.clear();
        space.values.reset(column.type()).reserve(space.order.length);
        return space.values;
    }

    private List<Day> sortBy(Slice.Ordering ordering) throws IOException {
        BitSet leftOut = ordering.loadKeys(emptyColumn(Column.POSITION));
        space.sorter.sort(space.values, space.order);
        leftOut.or(droppedRows());
        int rows = slice.rowCount() - leftOut.cardinality();
        if (!leftOut.isEmpty()) {
            char[] groups = new char[slice.rowCount()];
            leftOut.stream().forEach(row -> groups[row] = 1);
            space.sorter.regroup(groups, 2, space.order, slice.rowCount());
        }
        FileCutter cutter = plan.cutter();
        if (cutter == null) {
            return rows == 0 ? List.of() : List.of(new Day(Days.NONE, 0, rows));
        }
        List<Day> files = cutter.cut(load(cutter.column()), space.order, rows).stream()
                .map(part -> new Day(part.file(), part.from(), part.to()))
                .toList();
        return cutter.wantsTiles() ? tile(files, rows) : files;
    }

    /** Returns the same rows, divided into the row groups that they would make if their values were all of one length. */
    private List<Day> tile(List<Day> files, int rows) throws IOException {
        TableDefinition table = plan.columns().table();
        Column time = table.timeColumn().orElse(null);
        if (time == null || time.type().kind() == ColumnType.Kind.DATE) {
            return files;
        }
        TimeTiles made = new TimeTiles();
        for (Column column : Sorting.order(table)) {
            if (column.fieldId() != table.keyFieldId()) {
                made.partBy(load(column), space.order, rows);
            }
        }
        RowGroupLayout even = new RowGroupLayout(Math.max(1, slice.encodedBytes() / slice.rowCount()), null);
        List<Day> groups = files.stream()
                .flatMap(file -> even.groups(file.day(), file.from(), file.to()).stream())
                .map(group -> new Day(group.day(), group.from(), group.to()))
                .toList();
        ColumnValues times = load(time);
        groups.forEach(group -> made.arrange(times, space.order, group.from(), group.to()));
        tiles = made;
        return groups;
    }

    private List<Day> sortByKey() throws IOException {
        TableDefinition table = plan.columns().table();
        Column sortColumn = table.keyColumn().or(table::timeColumn).orElse(null);
        if (sortColumn == null) {
            Arrays.setAll(space.order, row -> row);
        } else {
            space.sorter.sort(load(sortColumn), space.order);
        }
        return splitByDay();
    }

    /** Regroups the sorted rows by day, leaving out those that are dropped. */
    private List<Day> splitByDay() throws IOException {
        int rows = slice.rowCount();
        Column timeColumn = plan.columns().table().timeColumn().orElse(null);
        Removal removal = Removal.of(timeColumn, plan.floors());
        if (plan.erased().isEmpty()
                && (timeColumn == null || (plan.partitioner().count() == 1 && removal == null))) {
            return List.of(new Day(plan.partitioner().dayAt().applyAsLong(0), 0, rows));
        }
        BitSet removed = droppedRows();
        DayPartitioner partitioner = plan.partitioner();
        char[] files = timeColumn == null ? new char[rows] : filesOf(timeColumn);
        removed.stream().forEach(row -> files[row] = (char) partitioner.count());
        int[] starts = space.sorter.regroup(files, partitioner.count() + 1, space.order, rows);
        return IntStream.range(0, partitioner.count())
                .filter(file -> starts[file] < starts[file + 1])
                .mapToObj(file -> new Day(partitioner.dayAt().applyAsLong(file), starts[file], starts[file + 1]))
                .toList();
    }

    private BitSet droppedRows() throws IOException {
        Removal removal = Removal.of(plan.columns().table().timeColumn().orElse(null), plan.floors());
        BitSet rows = removal == null ? new BitSet() : removedRows(removal);
        if (!plan.erased().isEmpty()) {
            rows.or(erasedRows());
        }
        return rows;
    }

    private BitSet removedRows(Removal removed) throws IOException {
        ColumnValues times = load(removed.time());
        long highest = removed.floors().highest();
        int[] old = IntStream.range(0, times.size)
                .filter(row -> !times.nulls[row] && times.words[row] < highest)
                .toArray();
        BitSet rows = new BitSet();
        if (old.length > 0) {
            long[] oldTimes = wordsAt(old, times);
            long[] partitions = wordsAt(old, load(Column.PARTITION));
            long[] positions = wordsAt(old, load(Column.POSITION));
            for (int at = 0; at < old.length; at++) {
                rows.set(old[at], removed.floors().removes((int) partitions[at], positions[at], oldTimes[at]));
            }
        }
        return rows;
    }

    private BitSet erasedRows() throws IOException {
        long[] partitions = Arrays.copyOf(load(Column.PARTITION).words, slice.rowCount());
        long[] positions = load(Column.POSITION).words;
        BitSet rows = new BitSet();
        for (int row = 0; row < partitions.length; row++) {
            rows.set(row, plan.erased().contains((int) partitions[row], positions[row]));
        }
        return rows;
    }

    private static long[] wordsAt(int[] rows, ColumnValues values) {
        return Arrays.stream(rows).mapToLong(row -> values.words[row]).toArray();
    }

    /** By row, the number of its file. The times pass through a few at a time, and so stay in the cache. */
    private char[] filesOf(Column time) throws IOException {
        space.files = space.files.length < slice.rowCount() ? new char[space.order.length] : space.files;
        CharBuffer files = CharBuffer.wrap(space.files);
        ColumnValues times = emptyColumn(time);
        Runnable file = () -> {
            file(times, plan.partitioner().placeOf(), space.files, files.position());
            files.position(files.position() + times.size);
            times.reset(time.type());
        };
        loader.load(time.fieldId(), times, file);
        file.run();
        return space.files;
    }

    private static void file(ColumnValues times, LongToIntFunction placeOf, char[] files, int first) {
        for (int row = 0; row < times.size; row++) {
            files[first + row] = (char) placeOf.applyAsInt(Days.of(times, row));
        }
    }
}
