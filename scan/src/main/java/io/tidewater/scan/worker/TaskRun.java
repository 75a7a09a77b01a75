package io.tidewater.scan.worker;

import io.tidewater.columns.filter.Removal;
import io.tidewater.columns.filter.RowFilter;
import io.tidewater.columns.filter.TopN;
import io.tidewater.columns.parquet.FileRead;
import io.tidewater.columns.parquet.FileStatistics;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.OpenLists;
import io.tidewater.scan.RowMask;
import io.tidewater.scan.ScanStatistics.Tier;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.engine.RangeLookup;
import io.tidewater.scan.engine.Results;
import io.tidewater.scan.task.RangeCoverage;
import io.tidewater.scan.task.ScanProtocol;
import io.tidewater.scan.task.ScanProtocol.StoredFile;
import io.tidewater.scan.task.ScanProtocol.Task;
import io.tidewater.scan.task.ScanSpec;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRowChunker;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.log.HotTier;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Carries out one task on a worker's thread: first its hot ranges, then its files. */
final class TaskRun {
    /** Pinned rows hold up the log, so a reader that stalls for this long has its task run again. */
    private static final long MAX_PINNED_WAIT_MILLIS = 60_000;

    private static final long PIN_CHECK_MILLIS = 100;

    /** The log is read this much at a time, so a task on a long backlog can be cancelled and holds little. */
    static final long PIN_STEP_BYTES = 64 << 20;

    /** Rows picked in Java go to the fragment in sets of this size. */
    private static final long MAX_PICKED_BYTES = 4 << 20;

    /** A task that reads no more than this, and only from the log, does not wait for {@link TaskMemory}. */
    private static final long FEW_ROWS = 1_024;

    private static final long FEW_BYTES = 64 << 10;

    /** A lookup decodes little but the keys of its pages, and must not wait among long tasks for having met a few more. */
    private static final int LOOKUP_DISCOUNT = 32;

    /** For each row of the pages that a lookup decodes: the keys, one more column, and the row's number. */
    private static final int DECODED_ROW_BYTES = 32;

    /**
     * What a node's tasks work with.
     *
     * @param maxRollupRows a rollup runs on one thread, so beyond this DuckDB is quicker with its many
     * @param fetching a permit for each task that may wait for files, so that those cannot take all threads
     */
    record Dependencies(
            Engine engine,
            HotTier hotTier,
            HotKeys hotKeys,
            BacklogCopies copies,
            SoughtColumns sought,
            SortedCopies sorted,
            OpenFiles.Shared files,
            RollupCache rollups,
            RecentColumns recent,
            DeletionVectors vectors,
            long maxRollupRows,
            Semaphore fetching,
            TaskMemory.Pools memory,
            LongAdder rowsRead) {}

    private final Dependencies dependencies;
    private final Semaphore pinning;
    private final Task task;
    private final ScanSpec job;
    private final TaskOutput exchange;
    private final TaskMemory memory;
    private final RowFilter filter;
    private final boolean picksRows;
    private final boolean picksInFiles;
    /** Null unless it finds its rows by the values of a column other than the key. */
    private final @Nullable Column sought;
    /** Null unless the task is a rollup that reads more than a few keys. */
    private final RollupCache.@Nullable Use kept;

    private List<ColumnBatch> picked = new ArrayList<>();
    private long pickedBytes;
    private int fragments;
    private long fragmentRows;
    private long hotRows;
    private long hotBytes;
    private long indexMicros;
    private boolean isIndexed;
    private boolean fetching;

    /** @param pinning a permit for each task that may pin hot rows */
    TaskRun(Dependencies dependencies, Semaphore pinning, Task task, TaskOutput exchange) {
        this.pinning = pinning;
        this.dependencies = dependencies;
        this.task = task;
        this.job = task.job();
        this.exchange = exchange;
        this.memory = new TaskMemory(dependencies.memory(), job.isLong(), exchange.deadline(), exchange::check);
        exchange.giveWayWhile(memory::staysInTheWay);
        RowFilter rollup = job.rollup(exchange::add);
        Removal removal = job.removal();
        RowFilter direct = rollup != null ? rollup : job.top(this::send);
        this.filter = direct != null ? direct : job.filter(job.sql() == null ? this::send : this::pick);
        this.sought = job.key() == null ? dependencies.sought().choose(job.tableId(), filter.namedColumns()) : null;
        Column named = sought == null ? job.key() : sought;
        if (named != null) {
            filter.seekBy(named);
        }
        RowMask mask = job.mask();
        this.picksInFiles = job.picksRows()
                || sought != null
                || rollup != null
                || (mask != null && (mask.keepsListed() || direct != null))
                || (removal != null && removal.floors().mayRemove(task.hot()));
        this.picksRows = picksInFiles || mask != null;
        this.kept = rollup == null || job.key() != null || job.keys() != null
                ? null
                : dependencies.rollups().useFor(job, Objects.requireNonNull(job.rollup()), exchange::add);
    }

    /**
     * Pinning verifies every record, from disk if the backlog has outgrown memory. So only a few tasks do it at a time,
     * and those that are given up while they wait go no further.
     */
    private HotRows pinInTurn(PositionRanges ranges) {
        try {
            do {
                exchange.check();
            } while (!pinning.tryAcquire(PIN_CHECK_MILLIS, TimeUnit.MILLISECONDS));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The node is stopping", e);
        }
        try {
            return dependencies.hotTier().pin(job.tableId(), ranges, PIN_STEP_BYTES);
        } finally {
            pinning.release();
        }
    }

    void run() {
        try (memory;
                OpenLists lists = new OpenLists(dependencies.files().cache(), exchange.deadline())) {
            if (job.mask() != null) {
                filter.keepOnly(lists.open(job.mask()));
            }
            readAll();
        }
    }

    private void readAll() {
        long startNanos = System.nanoTime();
        Tier copied = Tier.NONE;
        PositionRanges inLog = task.hot();
        if (!inLog.isEmpty()) {
            try (TableCopies.Reading copies = dependencies.copies().open(job.tableId(), inLog)) {
                if (!copies.files().isEmpty()) {
                    copied = readFiles(copies.files(), copies.fileFilter(), copies);
                    inLog = inLog.minus(copies.ranges());
                }
            }
        }
        PositionRanges missing = inLog.isEmpty() ? inLog : readLog(candidatesIn(inLog));
        Tier hot = new Tier(
                fragments,
                copied.files(),
                hotBytes + copied.bytes(),
                0,
                hotRows + copied.rows(),
                microsSince(startNanos));
        Tier cold = task.files().isEmpty() ? Tier.NONE : readCold();
        dependencies.rowsRead().add(hot.rows() + cold.rows());
        exchange.send(new ScanProtocol.End(task.hot().minus(missing), hot, cold, indexMicros));
    }

    private Tier readCold() {
        OpenFiles.Origin store =
                OpenFiles.inStore(dependencies.files(), job.key() != null, exchange.deadline(), this::beforeFetching);
        try (SortedCopies.Reading sorted =
                sought == null ? null : dependencies.sorted().open(task.files(), sought.fieldId(), store)) {
            Supplier<Tier> read = () -> {
                exchange.check();
                TopN top = filter.top();
                if (top != null) {
                    return readBestFirst(top, store);
                }
                return sorted == null
                        ? readFiles(task.files(), task.fileFilter(), store)
                        : readFiles(sorted.files(), task.fileFilter(), sorted);
            };
            return kept == null || task.fileFilter() != null
                    ? read.get()
                    : kept.inTurn(task.files(), exchange.deadline(), read);
        } finally {
            endFetching();
        }
    }

    /** The rows of the first few files usually rule out the rest, whose pages are then never fetched. */
    private Tier readBestFirst(TopN top, OpenFiles.Origin origin) {
        long startNanos = System.nanoTime();
        List<Long> ranks = new ArrayList<>();
        long fetchedBytes = inRounds(
                task.files(),
                origin,
                files -> ranks.addAll(files.prepare(
                        (_, footer) -> top.bestRankIn(footer.extentOf(top.by().fieldId())))));
        List<StoredFile> ordered = IntStream.range(0, ranks.size())
                .boxed()
                .sorted(Comparator.comparing(ranks::get, Comparator.reverseOrder()))
                .map(task.files()::get)
                .toList();
        Tier read = new Tier(0, 0, 0, fetchedBytes, 0, microsSince(startNanos));
        for (int from = 0; from < ordered.size(); from = 2 * from + 1) {
            List<StoredFile> next = ordered.subList(from, Math.min(ordered.size(), 2 * from + 1));
            read = read.plus(readFiles(next, task.fileFilter(), origin));
        }
        return read;
    }

    /** Files are prepared on several threads. A task for DuckDB says nothing, since it has heavy work still to come. */
    private synchronized void beforeFetching() {
        if (!fetching) {
            if (!dependencies.fetching().tryAcquire()) {
                throw QueryErrors.of(ErrorCode.OVERLOADED, "Too many scans are waiting for the object store");
            }
            fetching = true;
            if (picksRows) {
                exchange.sendFetching();
                exchange.check();
            }
        }
    }

    private synchronized void endFetching() {
        if (fetching) {
            dependencies.fetching().release();
        }
    }

    private PositionRanges candidatesIn(PositionRanges ranges) {
        long startNanos = System.nanoTime();
        HotKeys index = dependencies.hotKeys();
        PositionRanges candidates = null;
        if (job.key() != null) {
            candidates = index.candidates(job.tableId(), job.key(), filter, ranges, exchange::check);
        } else if (sought != null && dependencies.sought().isSelective(job.tableId(), sought)) {
            candidates = index.candidatesBy(job.tableId(), sought, filter, ranges, exchange::check);
        }
        if (candidates != null) {
            isIndexed = true;
            indexMicros = microsSince(startNanos);
            return candidates;
        }
        return kept == null || job.mask() != null ? ranges : kept.sendHot(ranges);
    }

    /** Returns the part that the log does not have. Like {@link #readFiles}, it ends holding no memory: a wait for the store may follow. */
    private PositionRanges readLog(PositionRanges wanted) {
        if (wanted.isEmpty()) {
            return wanted;
        }
        long wantedRows = rowsIn(wanted);
        if (wantedRows > FEW_ROWS) {
            awaitMemory(wantedRows, 0);
        }
        exchange.bePatientFor(MAX_PINNED_WAIT_MILLIS);
        long namedBefore = filter.namedRows();
        RecentColumns.Use recent = kept == null || job.mask() != null || sought != null
                ? null
                : dependencies.recent().useFor(job, filter);
        PositionRanges unread = recent == null ? wanted : recent.read(wanted, task.hot());
        hotRows += recent == null ? 0 : recent.rowCount();
        for (boolean found = true; found && !unread.isEmpty(); ) {
            try (HotRows rows = pinInTurn(unread)) {
                new RangeCoverage(unread).cover(rows.covered());
                unread = unread.minus(rows.covered());
                found = !rows.covered().isEmpty();
                if (recent != null && recent.copy(rows, exchange::check)) {
                    countHot(rows.batches());
                } else {
                    readHot(filter.thatMayMatch(rows.batches()), wantedRows);
                }
            }
        }
        if (!isIndexed) {
            noteFound(hotRows, namedBefore);
        }
        if (picksRows) {
            if (kept != null && job.mask() == null && !isIndexed) {
                kept.keepHot(wanted.minus(unread), filter);
            }
            filter.flush();
            // A statement costs more than a few rows do, so they share that of the files' rows.
            if (task.files().isEmpty()
                    || pickedBytes > FEW_BYTES
                    || (job.sql() != null && job.sql().enoughRows() > 0)) {
                finishPicking();
            }
        }
        exchange.bePatientFor(Long.MAX_VALUE);
        memory.close();
        return unread;
    }

    private void noteFound(long readRows, long namedBefore) {
        if (sought != null && !filter.hasEnough()) {
            dependencies.sought().note(job.tableId(), sought, readRows, filter.namedRows() - namedBefore);
        }
    }

    /** A column that follows the key fills the few pages that are read. It finds few rows all the same, but needs no sorted copy. */
    private void noteScan(StoredFile file, FileRead read, long namedBefore) {
        noteFound(read.rowCount() + read.unnamedRows(), namedBefore);
        if (sought != null
                && SoughtColumns.areFew(filter.namedRows() - namedBefore, read.rowCount())
                && dependencies.sought().isSelective(job.tableId(), sought)) {
            long values = read.rowCount() * filter.fieldsRead(false).size();
            dependencies.sorted().noteScan(job.tableId(), file, sought.fieldId(), values);
        }
    }

    /** Of a range that spans epochs, only the last is counted. What is pinned is weighed again. */
    private static long rowsIn(PositionRanges ranges) {
        long rows = 0;
        for (int range = 0; range < ranges.size() && rows <= TaskMemory.SHORT_ROWS; range++) {
            rows += Math.min(ranges.through(range) - ranges.after(range), Position.index(ranges.through(range)));
        }
        return rows;
    }

    private void awaitMemory(long rows, long largestBytes) {
        long lookupBytes = lookupBytes(rows);
        if (lookupBytes <= TaskMemory.LOOKUP_BYTES) {
            memory.awaitForLookup(lookupBytes);
        } else {
            memory.await(job.isUrgent() ? 0 : job.key() == null ? rows : rows / LOOKUP_DISCOUNT, largestBytes);
        }
        exchange.check();
    }

    /** The most that it needs to give any of so many rows. It is unbounded unless it only picks values of a fixed width. */
    private long lookupBytes(long rows) {
        if ((job.key() == null && sought == null)
                || job.sql() != null
                || job.rollup() != null
                || job.mask() != null
                || rows > TaskMemory.SHORT_ROWS) {
            return Long.MAX_VALUE;
        }
        long rowBytes = DECODED_ROW_BYTES;
        for (List<Column> columns : List.of(job.columns(), job.filtered())) {
            for (Column column : columns) {
                if (column.type().hasVariableLength()) {
                    return Long.MAX_VALUE;
                }
                rowBytes += column.type().widthBytes() + 1;
            }
        }
        return FEW_BYTES + rows * rowBytes;
    }

    private void send(ColumnBatch batch) {
        memory.grow(batch.sizeBytes());
        exchange.add(batch);
    }

    private void countHot(List<HotBatch> batches) {
        for (HotBatch batch : batches) {
            hotRows += batch.rowCount();
            hotBytes += batch.batch().sizeBytes();
        }
    }

    private void readHot(List<HotBatch> batches, long wantedRows) {
        long largestBytes = 0;
        int steps = 0;
        for (HotRowChunker.Step step : HotRowChunker.cut(batches, job.columns(), 0, FEW_BYTES)) {
            largestBytes = Math.max(largestBytes, step.sizeBytes());
            steps++;
        }
        if (steps > 1 || largestBytes > FEW_BYTES) {
            awaitMemory(wantedRows, largestBytes);
        }
        countHot(batches);
        if (picksRows) {
            filter.addAll(batches, exchange::check);
        } else if (!batches.isEmpty()) {
            runFragment(new Input.TableRows(job.columns(), batches, List.of()));
        }
    }

    /** @param only the positions to read, or null for all */
    private Tier readFiles(List<StoredFile> stored, @Nullable PositionRanges only, OpenFiles.Origin origin) {
        long startNanos = System.nanoTime();
        fragments = 0;
        List<StoredFile> unread = new ArrayList<>();
        for (StoredFile file : stored) {
            if (kept == null || only != null || job.mask() != null || !kept.sendFile(file, null)) {
                unread.add(file);
            }
        }
        LongAdder rows = new LongAdder();
        long fetchedBytes = inRounds(unread, origin, files -> {
            try {
                OptionalLong scanned = picksInFiles || wantsFewPages(files)
                        ? OptionalLong.empty()
                        : scanInEngine(files, files.stored(), only);
                rows.add(scanned.orElseGet(() -> pickFrom(files, files.stored(), only, origin)));
            } finally {
                memory.close();
            }
        });
        long begun = stored.stream().filter(file -> file.fromByte() == 0).count();
        long bytes = stored.stream().mapToLong(StoredFile::wantedBytes).sum();
        return new Tier(fragments, begun, bytes, fetchedBytes, rows.sum(), microsSince(startNanos));
    }

    private long inRounds(List<StoredFile> stored, OpenFiles.Origin origin, Consumer<OpenFiles> reader) {
        return OpenFiles.inRounds(dependencies.files(), stored, origin, exchange.deadline(), reader);
    }

    /** DuckDB would be given whole columns, of which a sorted day has a short time in a few pages. */
    private boolean wantsFewPages(OpenFiles files) {
        if (job.filters().isEmpty()) {
            return false;
        }
        return files
                        .prepare((file, footer) -> footer.rowCount()
                                - FileStatistics.PICKING_COST * FileStatistics.rowsInPages(file, footer, filter))
                        .stream()
                        .mapToLong(Long::longValue)
                        .sum()
                > 0;
    }

    /** Returns how many rows it read, or none if {@link EngineFiles} cannot take the files. */
    private OptionalLong scanInEngine(OpenFiles files, List<StoredFile> stored, @Nullable PositionRanges only) {
        EngineFiles ready = new EngineFiles(job, files, stored, only, cutOf(only));
        if (!ready.areReadable()) {
            return OptionalLong.empty();
        }
        awaitMemory(ready.rowCount(), ready.largestBytes());
        runFragment(new Input.TableRows(
                job.columns(), List.of(), ready.inputs(filter, dependencies.vectors(), exchange::check)));
        finishPicking();
        return OptionalLong.of(ready.rowCount());
    }

    /** See {@link DeletionVectors#digestOf}. A lookup has too few rows to gain by it. */
    private @Nullable UUID cutOf(@Nullable PositionRanges only) {
        return job.key() == null ? DeletionVectors.digestOf(only) : null;
    }

    /** Returns how many rows were in the pages that it read. */
    private long pickFrom(
            OpenFiles files, List<StoredFile> stored, @Nullable PositionRanges ranges, OpenFiles.Origin origin) {
        RowFilter.Positions only = ranges == null ? null : new RangeLookup(ranges)::contains;
        List<FileRead> reads = files.prepare((file, footer) -> new FileRead(file, footer, filter, only));
        long rows = reads.stream().mapToLong(FileRead::rowCount).sum();
        if (picksInFiles && !job.picksRows() && job.mask() == null && rows > dependencies.maxRollupRows()) {
            OptionalLong scanned = scanInEngine(files, stored, ranges);
            if (scanned.isPresent()) {
                return scanned.getAsLong();
            }
        }
        if (rows > 0) {
            awaitMemory(rows, reads.stream().mapToLong(FileRead::rowBytes).max().orElse(0));
        }
        RowMask mask = job.mask();
        UUID cut = cutOf(ranges);
        List<RowMask.Effect> effects = mask != null || cut != null
                ? files.prepare((_, footer) -> DeletionVectors.effectOf(mask, cut, footer))
                : List.of();
        boolean isRepeatable = only == null || cut != null;
        for (int index = 0; index < reads.size(); index++) {
            RowMask.Effect effect = effects.isEmpty() ? null : effects.get(index);
            if (effect != null && kept != null && isRepeatable && kept.sendFile(stored.get(index), effect)) {
                continue;
            }
            long namedBefore = filter.namedRows();
            try {
                reads.get(index)
                        .run(
                                exchange::check,
                                dependencies.vectors().of(stored.get(index).key(), effect));
            } catch (IOException | IndexOutOfBoundsException e) {
                throw files.unreadable(index, e);
            }
            if (origin instanceof SortedCopies.Reading sorted && !sorted.isCopy(stored.get(index))) {
                noteScan(stored.get(index), reads.get(index), namedBefore);
            }
            if (kept != null && isRepeatable) {
                kept.keepFile(stored.get(index), effect, filter);
            }
        }
        finishPicking();
        return rows;
    }

    private void pick(ColumnBatch batch) {
        memory.grow(batch.sizeBytes());
        picked.add(batch);
        pickedBytes += batch.sizeBytes();
        if (pickedBytes >= MAX_PICKED_BYTES) {
            runFragmentOnPicked();
        }
    }

    private void finishPicking() {
        filter.flush();
        if (!picked.isEmpty()) {
            runFragmentOnPicked();
        }
    }

    private void runFragmentOnPicked() {
        runFragment(new Input.Batches(Results.columnsOf(job.columns()), picked));
        picked = new ArrayList<>();
        pickedBytes = 0;
    }

    private void runFragment(Input rows) {
        fragments++;
        ScanSpec.Sql sql = Objects.requireNonNull(job.sql());
        fragmentRows +=
                exchange.addAll(dependencies.engine().run(sql.over(rows).asLong(job.isLong()), exchange.deadline()));
        if (sql.enoughRows() > 0 && fragmentRows >= sql.enoughRows()) {
            filter.takeNoMore();
        }
    }

    private static long microsSince(long startNanos) {
        return (System.nanoTime() - startNanos) / 1_000;
    }
}
