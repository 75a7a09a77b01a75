package io.tidewater.columns.parquet;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.columns.parquet.SortingWriter.Plan;
import io.tidewater.columns.vector.ValueRange;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.lake.Sorting;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.node.SpareMemory;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.BulkPacer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Seals and merges files. It works on one slice of rows at a time, for which it reserves about a step of the node's memory pool,
 * whatever the number and shape of the rows.
 */
public final class TableFiles implements ParquetFiles {
    private static final long RECENT_MILLIS = 600_000;

    /** A smaller seal makes one file, which is soon merged. */
    private static final long LARGE_SEAL_ROWS = 4 * MIN_ROWS_PER_DAY;

    private static final long LARGE_SEAL_BYTES = 16 << 20;
    private static final long MAX_SLICE_BYTES = 192 << 20;

    private static final int SLICE_BYTES_PER_OPEN_CHUNK = 4 * OutputFile.CHUNK_BYTES;

    /** Two row groups of the widest table. */
    private static final long MIN_FOOTER_BYTES = 2 << 20;

    /**
     * What a larger merge writes will stay. Left to the kernel, gigabytes of it would go to the disk at once, and the log's syncs
     * would wait behind them. Other files are mostly merged and deleted before the kernel has written them.
     */
    private static final long MAX_UNSYNCED_BYTES = 32 << 20;

    /** Each divides the number of pages that overlap by about as many as a slice holds. */
    private static final int MAX_ROUGH_PASSES = 12;

    private final Supplier<Path> newPath;
    private final MemoryPool pool;
    private final SpareMemory probed;
    private final long sliceBytes;

    /** For large merges. Without one, nothing is paced or synced. */
    private final @Nullable BulkPacer pacer;

    /**
     * They are most of a busy node's live heap, and a merge's is twice as large as a seal's.
     * If both drew on one pool, all would grow to that size.
     */
    private final Workspaces sealSpaces = new Workspaces(2);

    private final Workspaces mergeSpaces = new Workspaces(1);

    public TableFiles(Supplier<Path> newPath, MemoryPool pool, @Nullable BulkPacer pacer) {
        this.pacer = pacer;
        this.newPath = newPath;
        this.pool = pool;
        this.probed = pool.newSpare();
        this.sliceBytes = Math.min(pool.stepBytes(), MAX_SLICE_BYTES);
    }

    public TableFiles(Supplier<Path> newPath, MemoryPool pool) {
        this(newPath, pool, null);
    }

    /** With a pool of its own. */
    public TableFiles(Supplier<Path> newPath, long sliceBytes) {
        this(newPath, new MemoryPool(3 * sliceBytes));
    }

    @Override
    public Written seal(TableDefinition table, HotRows rows) {
        HotSlices hot = new HotSlices(table, rows.batches(), sealSliceBytes());
        Plan plan = new Plan(hot.columns(), Floors.NONE, DayPartitioner.TOGETHER, sliceBytes);
        try (OutputFiles file = new OutputFiles(hot.columns(), newPath, OutputFiles.ONE_FILE, null)) {
            write(plan, hot.cut(recentMicros()), file, pool::forSeal, sealSpaces, null);
            return file.finish().getFirst();
        } catch (IOException e) {
            throw cannotSeal(table, e);
        }
    }

    @Override
    public List<Written> sealByDay(TableDefinition table, HotRows rows) {
        if (rows.batches().stream().mapToLong(HotBatch::rowCount).sum() < LARGE_SEAL_ROWS
                && rows.batches().stream()
                                .mapToLong(hot -> hot.batch().sizeBytes())
                                .sum()
                        < LARGE_SEAL_BYTES) {
            return List.of(seal(table, rows));
        }
        DaySeal seal = new DaySeal(table, rows.batches(), pool, sealSliceBytes(), recentMicros());
        Plan plan = new Plan(seal.columns(), Floors.NONE, seal.partitioner(), sliceBytes);
        try (OutputFiles files =
                new OutputFiles(seal.columns(), newPath, OutputFiles.ANY_SIZE, sealFooterBytes(), null)) {
            LongFunction<MemoryPool.Reservation> reserve = bytes -> pool.forSeal(bytes + files.heapBytes());
            seal.writeTo(files, slices -> write(plan, slices, files, reserve, sealSpaces, null));
            return files.finish();
        } catch (IOException e) {
            throw cannotSeal(table, e);
        }
    }

    /** Two long seals then leave room in the pool for hurried ones, and for views. */
    private long sealSliceBytes() {
        return sliceBytes * 3 / 4;
    }

    /** The rest of a step, for the footers of a seal's open files. */
    private long sealFooterBytes() {
        return Math.max(sliceBytes - sealSliceBytes(), MIN_FOOTER_BYTES);
    }

    /** A backfill gets row groups of its own, which queries of recent time can then skip. */
    private static long recentMicros() {
        return TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis() - RECENT_MILLIS);
    }

    private static UncheckedIOException cannotSeal(TableDefinition table, IOException cause) {
        return new UncheckedIOException("Cannot seal rows of table %s: %s".formatted(table.name(), cause), cause);
    }

    @Override
    public boolean mayHaveKeys(
            TableDefinition table, DataFile file, List<ColumnFilter> filters, FileCache cache, Deadline deadline) {
        RowFilter filter = new RowFilter(table.keyColumn().stream().toList(), filters, List.of(), _ -> {});
        try (FileSource source = new FileSource(cache, file.key(), file.sizeBytes(), deadline)) {
            return !filter.namesValuesOf(table.keyFieldId()) || probe(source).mayHaveKeysOf(source, filter);
        } catch (IOException e) {
            // The merge that follows fetches the file afresh.
            return true;
        }
    }

    /** Many are fetched at once, and one at a time is parsed. Waiting in the pool's line would hold up the planning of merges. */
    private Footer probe(FileSource source) throws IOException {
        long parsingBytes = Footer.fetch(source);
        synchronized (probed) {
            probed.take(parsingBytes);
            try {
                return Footer.parse(source);
            } finally {
                probed.giveBack(parsingBytes);
            }
        }
    }

    @Override
    public void readKeys(TableDefinition table, DataFile file, FileCache cache, Deadline deadline, KeyVisitor visitor) {
        try (FileSource source = new FileSource(cache, file.key(), file.sizeBytes(), deadline)) {
            GroupKeys.read(source, table.keyColumn().orElseThrow(), visitor);
        } catch (IOException e) {
            cache.forget(file.key(), file.sizeBytes());
            throw new UncheckedIOException("Cannot read the keys of " + file.key(), e);
        }
    }

    @Override
    public List<Written> merge(TableDefinition table, List<Path> inputs, Merge how) {
        try (Merging merging = new Merging(table, how.targetFileBytes(), how.erased())) {
            Sorting sorting = how.sorting();
            return sorting == null ? merging.run(inputs, how) : merging.sort(inputs, how.floors(), sorting);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot merge files of table %s: %s".formatted(table.name(), e), e);
        }
    }

    /**
     * One merge. Each open file keeps its footer on the heap, so only so many days are written in one pass. If there are more, a
     * pass writes a temporary file for each range of days, and each of those is split in turn.
     */
    private final class Merging implements AutoCloseable {
        /** Files that hold the days from one place to another. */
        private record Range(List<Path> files, int from, int to) {}

        private final TableDefinition table;
        private final long targetBytes;
        private final PositionRanges erased;
        private final Deque<Range> left = new ArrayDeque<>();
        private final List<Written> results = new ArrayList<>();
        private final Set<Path> unclaimed = new HashSet<>();

        Merging(TableDefinition table, long targetBytes, PositionRanges erased) {
            this.erased = erased;
            this.table = table;
            this.targetBytes = targetBytes;
        }

        List<Written> run(List<Path> paths, Merge how) throws IOException {
            Days days = firstPass(paths, how);
            while (days != null && !left.isEmpty()) {
                Range range = left.pop();
                try (MergeInputs inputs = new MergeInputs(table, pool)) {
                    for (Path path : range.files()) {
                        inputs.add(path);
                    }
                    split(inputs.columns(), inputs.slices(sliceBytes), Floors.NONE, days, range);
                }
                for (Path path : range.files()) {
                    Files.delete(path);
                }
            }
            results.forEach(file -> unclaimed.remove(file.path()));
            return results;
        }

        /** Inputs in another order, or too many of them, first pass through temporary files. */
        List<Written> sort(List<Path> paths, Floors floors, Sorting how) throws IOException {
            Column cutColumn = table.schema().find(how.cutFieldId()).orElseThrow();
            List<Path> current = paths;
            for (int round = 0; round < MAX_ROUGH_PASSES; round++) {
                List<Path> temporary = round == 0 ? List.of() : current;
                try (MergeInputs inputs = new MergeInputs(table, pool)) {
                    for (Path path : current) {
                        inputs.add(path);
                        if (round == 0 && paths.size() > 2) {
                            inputs.requireRoom();
                        }
                    }
                    OrderedSlices ordered = new OrderedSlices(inputs, Sorting.order(table), sliceBytes);
                    Plan plan = new Plan(inputs.columns(), floors, DayPartitioner.TOGETHER, sliceBytes);
                    List<Slice> exact = ordered.exact();
                    if (exact != null) {
                        FileCutter cutter =
                                new FileCutter(cutColumn, how, inputs.rowCount(), inputs.sizeBytes(), targetBytes);
                        List<Written> written = pass(plan.cutBy(cutter), exact, true);
                        for (Written file : written) {
                            results.add(file.asSorted(uuidRanksOf(file)));
                        }
                        written.forEach(file -> unclaimed.remove(file.path()));
                        return results;
                    }
                    current = pass(plan, ordered.rough(), false).stream()
                            .map(Written::path)
                            .toList();
                }
                for (Path path : temporary) {
                    Files.delete(path);
                }
            }
            throw new TidewaterException(ErrorCode.TOO_LARGE, "The files' rows are too large to sort in one merge");
        }

        private byte[] uuidRanksOf(Written file) throws IOException {
            Column first = Sorting.order(table).getFirst();
            if (!first.type().equals(ColumnType.UUID)) {
                return new byte[0];
            }
            try (FileSource source = new FileSource(file.path())) {
                return Footer.read(source).extentOf(first.fieldId())
                                instanceof ValueRange.Strings(byte[] lower, byte[] upper)
                        ? ByteBuffer.allocate(2 * Sorting.UUID_RANK_BYTES)
                                .put(Sorting.rankOf(first.type(), lower))
                                .put(Sorting.rankOf(first.type(), upper))
                                .array()
                        : new byte[0];
            }
        }

        private @Nullable Days firstPass(List<Path> paths, Merge how) throws IOException {
            try (MergeInputs inputs = new MergeInputs(table, pool)) {
                for (Path path : paths) {
                    inputs.add(path);
                    if (paths.size() > 2) {
                        inputs.requireRoom();
                    }
                }
                List<Slice> slices = inputs.slices(sliceBytes);
                Column time = table.timeColumn().orElse(null);
                if (time == null || !how.splitByDay()) {
                    results.addAll(pass(
                            new Plan(inputs.columns(), how.floors(), DayPartitioner.TOGETHER, sliceBytes),
                            slices,
                            true));
                    return null;
                }
                Days few = Days.within(inputs.times(), time);
                Days days = few == null ? Days.count(slices, time) : few;
                split(inputs.columns(), slices, how.floors(), days, new Range(paths, 0, days.size()));
                return days;
            }
        }

        private void split(FileColumns columns, List<Slice> slices, Floors floors, Days days, Range range)
                throws IOException {
            long chunksPerFile = Math.max(1L, slices.size()) * columns.all().size();
            int maxOpen = Math.clamp(sliceBytes / SLICE_BYTES_PER_OPEN_CHUNK / chunksPerFile, 3, days.size() + 1);
            int step = Math.ceilDiv(range.to() - range.from(), maxOpen);
            if (step == 1) {
                Plan plan = new Plan(
                        columns, floors, new DayPartitioner(days.size(), days::placeOf, days::dayAt), sliceBytes);
                results.addAll(pass(plan, slices, true));
                return;
            }
            DayPartitioner byRange =
                    new DayPartitioner(days.size(), day -> (days.placeOf(day) - range.from()) / step, place -> place);
            Plan plan = new Plan(columns, floors, byRange, sliceBytes);
            pass(plan, slices, false).stream()
                    .collect(Collectors.groupingBy(
                            file -> range.from() + step * Objects.requireNonNull(file.day()),
                            Collectors.mapping(Written::path, Collectors.toList())))
                    .forEach((from, files) -> left.push(new Range(files, from, Math.min(range.to(), from + step))));
        }

        private List<Written> pass(Plan plan, List<Slice> slices, boolean isLast) throws IOException {
            BulkPacer paced = slices.stream().mapToLong(Slice::encodedBytes).sum() > MAX_UNSYNCED_BYTES ? pacer : null;
            long fileBytes = Math.min(isLast ? targetBytes : Long.MAX_VALUE, OutputFiles.ANY_SIZE);
            try (OutputFiles outputs = new OutputFiles(plan.columns(), newPath, fileBytes, paced)) {
                write(plan.without(erased), slices, outputs, pool::forBackground, mergeSpaces, paced);
                List<Written> written = outputs.finish();
                written.forEach(file -> unclaimed.add(file.path()));
                return written;
            }
        }

        @Override
        public void close() throws IOException {
            for (Path path : unclaimed) {
                Files.deleteIfExists(path);
            }
        }
    }

    private static void write(
            Plan plan,
            List<Slice> slices,
            OutputFiles outputs,
            LongFunction<MemoryPool.Reservation> reserve,
            Workspaces spaces,
            @Nullable BulkPacer givingWay)
            throws IOException {
        for (Slice slice : slices) {
            long startNanos = System.nanoTime();
            try (MemoryPool.Reservation memory = reserve.apply(SortingWriter.heapBytes(plan, slice))) {
                SortingWriter.Workspace space = spaces.take(slice.rowCount());
                try (SortingWriter writer = new SortingWriter(plan, slice, memory, space)) {
                    writer.writeTo(outputs);
                }
                // After a failure it may hold a part of a column, so it is not kept then.
                spaces.giveBack(space);
            }
            if (givingWay != null) {
                givingWay.giveWay(System.nanoTime() - startNanos);
            }
        }
    }
}
