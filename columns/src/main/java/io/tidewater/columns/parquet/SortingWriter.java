package io.tidewater.columns.parquet;

import io.tidewater.columns.filter.Removal;
import io.tidewater.columns.parquet.ChunkEncoder.Chunk;
import io.tidewater.columns.vector.Bytes;
import io.tidewater.columns.vector.Values;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.lake.ParquetFiles.Merge;
import io.tidewater.spi.lake.ParquetFiles.Written;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sorts slices of one table and writes them as row groups of one or more files. Closing deletes unfinished work. */
final class SortingWriter implements AutoCloseable {
    private static final int GROUP_ROWS = 1 << 18;
    private static final long GROUP_BYTES = 32 << 20;
    private static final long PAGE_BYTES = 1 << 20;
    private static final long MICROS_PER_DAY = 86_400_000_000L;
    /** Stand-ins for a day, beyond the range of real ones. */
    private static final long NO_DAY = Integer.MIN_VALUE - 1L;

    private static final long DROPPED = NO_DAY - 1;

    /** Arrays as long as a slice, which are worth keeping from one file to the next. */
    static final class Workspace {
        private final Values values = new Values(false);
        private final RowSorter sorter = new RowSorter();
        private final Staging staging = new Staging();
        private final Bytes encoded = new Bytes();
        private int[] order = new int[0];
    }

    /** The rows {@code order[from..to)}, and their chunks as far as they have been encoded. */
    private record Group(long day, int from, int to, List<Chunk> chunks) {}

    private final List<Column> columns;
    private final @Nullable Column sortColumn;
    private final @Nullable Column timeColumn;
    private final @Nullable Removal removal;
    private final Set<Integer> indexedFields;
    private final Merge how;
    private final Supplier<Path> newPath;
    private final Workspace space;
    private final ChunkEncoder encoder;
    private final Map<Long, OutputFile> openByDay = new TreeMap<>();
    private final List<Written> written = new ArrayList<>();
    private final List<Path> unclaimed = new ArrayList<>();

    private boolean synced;

    /** @param fields those that the rows have */
    SortingWriter(TableDefinition table, BitSet fields, Merge how, Supplier<Path> newPath, Workspace space) {
        this.columns = columnsOf(table, fields);
        this.timeColumn = table.timeColumn().orElse(null);
        this.sortColumn = table.keyColumn().orElse(timeColumn);
        this.indexedFields = Set.copyOf(List.of(table.keyFieldId(), table.timeFieldId()));
        this.removal = Removal.of(timeColumn, how.floors());
        this.how = how;
        this.newPath = newPath;
        this.space = space;
        this.encoder = new ChunkEncoder(space.encoded);
    }

    /** Dropped columns stay in files for as long as rows have them, since older cuts still read them. */
    static List<Column> columnsOf(TableDefinition table, BitSet fields) {
        if (fields.length() - 1 > table.schema().lastFieldId()) {
            throw new IllegalStateException("Rows have a column that this node has not yet heard of");
        }
        Map<Integer, Column> columns = new LinkedHashMap<>();
        Stream.concat(Stream.of(Column.PARTITION, Column.POSITION), table.schema().columns().stream())
                .forEach(column -> columns.put(column.fieldId(), column));
        table.schemas().reversed().stream()
                .flatMap(schema -> schema.columns().stream())
                .filter(column -> fields.get(column.fieldId()))
                .forEach(column -> columns.computeIfAbsent(
                        column.fieldId(), id -> new Column(id, OutputFile.DROPPED_PREFIX + id, column.type(), true)));
        return List.copyOf(columns.values());
    }

    /** From now on, each row group goes to the disk as it is written. */
    void syncAsWritten() {
        synced = true;
    }

    void add(Slice slice) throws IOException {
        if (slice.rowCount() == 0) {
            return;
        }
        Slice.Loader loader = slice.open().get();
        sort(loader, slice.rowCount());
        long rowBytes = Math.max(1, slice.sizeBytes() / slice.rowCount());
        List<Group> groups = new ArrayList<>();
        for (Group day : splitByDay(loader, slice.rowCount())) {
            int rows = day.to() - day.from();
            int groupRows = Math.ceilDiv(rows, Math.ceilDiv(rows, Math.clamp(GROUP_BYTES / rowBytes, 1, GROUP_ROWS)));
            for (int from = day.from(); from < day.to(); from += groupRows) {
                groups.add(new Group(day.day(), from, Math.min(day.to(), from + groupRows), new ArrayList<>()));
            }
        }
        int pageRows = Math.clamp(PAGE_BYTES / rowBytes, 64, PageValues.MAX_ROWS) & -64;
        space.encoded.at = 0;
        space.staging.arrange(space.order, slice.rowCount());
        for (Column column : columns) {
            Values values = emptyColumn(column);
            space.staging.load(loader, column.fieldId(), values);
            for (Group group : groups) {
                group.chunks().add(encoder.encode(column, values, space.order, group.from(), group.to(), pageRows));
            }
        }
        for (Group group : groups) {
            write(group);
        }
    }

    /** The files then belong to the caller. */
    List<Written> finish() throws IOException {
        for (long day : List.copyOf(openByDay.keySet())) {
            finish(day);
        }
        unclaimed.clear();
        return written;
    }

    @Override
    public void close() throws IOException {
        encoder.close();
        // One table's long text should not keep its heap for good.
        space.values.heap.array = new byte[64];
        for (Path path : unclaimed) {
            Files.deleteIfExists(path);
        }
    }

    private Values load(Slice.Loader loader, Column column) throws IOException {
        loader.load(column.fieldId(), emptyColumn(column), () -> {});
        return space.values;
    }

    private Values emptyColumn(Column column) {
        space.values.reset(column.type()).reserve(space.order.length);
        return space.values;
    }

    private void sort(Slice.Loader loader, int rows) throws IOException {
        if (space.order.length < rows) {
            space.order = new int[rows + rows / 8];
        }
        if (sortColumn == null) {
            Arrays.setAll(space.order, row -> row);
        } else {
            space.sorter.sort(load(loader, sortColumn), space.order);
        }
    }

    /** Regroups the sorted rows by day, leaving out those that are dropped. */
    private List<Group> splitByDay(Slice.Loader loader, int rows) throws IOException {
        if (timeColumn == null || (!how.splitByDay() && removal == null)) {
            return List.of(new Group(NO_DAY, 0, rows, List.of()));
        }
        BitSet removed = removal == null ? new BitSet() : removedRows(loader, removal);
        long[] days = daysOf(load(loader, timeColumn), removed);
        space.sorter.regroup(space.values, space.order);
        List<Group> groups = new ArrayList<>();
        for (int from = 0; from < rows; ) {
            long day = days[from];
            int to = from + 1;
            for (int beyond = rows; to < beyond; ) {
                int middle = (to + beyond) >>> 1;
                if (days[middle] == day) {
                    to = middle + 1;
                } else {
                    beyond = middle;
                }
            }
            if (day != DROPPED) {
                groups.add(new Group(day, from, to, List.of()));
            }
            from = to;
        }
        return groups;
    }

    private BitSet removedRows(Slice.Loader loader, Removal removed) throws IOException {
        Values times = load(loader, removed.time());
        long highest = removed.floors().highest();
        int[] old = IntStream.range(0, times.size)
                .filter(row -> !times.nulls[row] && times.words[row] < highest)
                .toArray();
        BitSet rows = new BitSet();
        if (old.length > 0) {
            long[] oldTimes = wordsAt(old, times);
            long[] partitions = wordsAt(old, load(loader, Column.PARTITION));
            long[] positions = wordsAt(old, load(loader, Column.POSITION));
            for (int at = 0; at < old.length; at++) {
                rows.set(old[at], removed.floors().removes((int) partitions[at], positions[at], oldTimes[at]));
            }
        }
        return rows;
    }

    private static long[] wordsAt(int[] rows, Values values) {
        return Arrays.stream(rows).mapToLong(row -> values.words[row]).toArray();
    }

    /** Replaces each time by the day under which its row is filed. */
    private long[] daysOf(Values times, BitSet removed) {
        boolean isDate = times.type.kind() == ColumnType.Kind.DATE;

        for (int row = 0; row < times.size; row++) {
            long time = times.words[row];
            if (removed.get(row)) {
                times.words[row] = DROPPED;
            } else if (times.nulls[row] || !how.splitByDay()) {
                times.words[row] = NO_DAY;
            } else if (!isDate) {
                times.words[row] = Math.floorDiv(time, MICROS_PER_DAY);
            }
        }
        return times.words;
    }

    private void write(Group group) throws IOException {
        OutputFile file = openByDay.get(group.day());
        if (file == null) {
            unclaimed.add(newPath.get());
            file = new OutputFile(unclaimed.getLast(), columns, indexedFields);
            openByDay.put(group.day(), file);
        }
        file.addRowGroup(group.to() - group.from(), group.chunks(), space.encoded.array, synced);
        if (file.sizeBytes() >= how.targetFileBytes()) {
            finish(group.day());
        }
    }

    private void finish(long day) throws IOException {
        written.add(Objects.requireNonNull(openByDay.remove(day)).finish(day == NO_DAY ? null : (int) day));
    }
}
