package io.tidewater.query.scan;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.query.engine.Engine;
import io.tidewater.query.engine.Input;
import io.tidewater.query.engine.RangeLookup;
import io.tidewater.query.engine.Results;
import io.tidewater.query.filter.RowFilter;
import io.tidewater.query.parquet.FileRead;
import io.tidewater.query.scan.ScanProtocol.StoredFile;
import io.tidewater.query.scan.ScanProtocol.Task;
import io.tidewater.query.scan.ScanStatistics.Tier;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.log.HotTier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Carries out one task on a worker's thread: first its hot ranges, then its files. */
final class TaskRun {
    /** Pinned rows hold up the log, so a reader that stalls for this long loses its query. */
    private static final long MAX_PINNED_WAIT_MILLIS = 60_000;

    private static final long PIN_CHECK_MILLIS = 100;

    /** Rows picked in Java go to the fragment in sets of this size. */
    private static final long MAX_PICKED_BYTES = 8 << 20;

    /**
     * What a node's tasks work with.
     *
     * @param maxRollupRows a rollup runs on one thread, so beyond this DuckDB is quicker with its many
     */
    record Tools(
            Engine engine,
            HotTier hotTier,
            HotKeys hotKeys,
            OpenFiles.Shared files,
            KeptRollups rollups,
            long maxRollupRows,
            Semaphore pinning) {}

    private final Tools tools;
    private final Task task;
    private final Job job;
    private final Exchange exchange;
    private final RowFilter filter;
    private final boolean picksRows;
    /** Null unless the task is a rollup that reads more than a few keys. */
    private final KeptRollups.@Nullable Use kept;

    private List<ColumnBatch> picked = new ArrayList<>();
    private long pickedBytes;
    private int fragments;

    TaskRun(Tools tools, Task task, Exchange exchange) {
        this.tools = tools;
        this.task = task;
        this.job = task.job();
        this.exchange = exchange;
        RowFilter rollup = job.rollup(exchange::add);
        this.picksRows = job.picksRows() || rollup != null;
        this.filter = rollup != null ? rollup : job.filter(job.sql() == null ? exchange::add : this::pick);
        this.kept = rollup == null || job.key() != null
                ? null
                : tools.rollups()
                        .useFor(
                                job,
                                Objects.requireNonNull(
                                        Objects.requireNonNull(job.sql()).rollup()),
                                exchange::add);
    }

    /**
     * Pinning verifies every record, from disk if the backlog has outgrown memory, and cannot be cancelled. So only a few
     * tasks do it at a time, and those that are given up while they wait never start.
     */
    private HotRows pinInTurn(PositionRanges ranges) {
        try {
            do {
                exchange.check();
            } while (!tools.pinning().tryAcquire(PIN_CHECK_MILLIS, TimeUnit.MILLISECONDS));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The node is stopping", e);
        }
        try {
            return tools.hotTier().pin(job.tableId(), ranges);
        } finally {
            tools.pinning().release();
        }
    }

    void run() {
        long startNanos = System.nanoTime();
        PositionRanges candidates = task.hot().isEmpty() ? task.hot() : hotToRead();
        PositionRanges missing = PositionRanges.EMPTY;
        long hotRows = 0;
        long hotBytes = 0;
        if (!candidates.isEmpty()) {
            exchange.bePatientFor(MAX_PINNED_WAIT_MILLIS);
            try (HotRows rows = pinInTurn(candidates)) {
                new Tiling(candidates).cover(rows.covered());
                missing = candidates.minus(rows.covered());
                for (HotBatch batch : rows.batches()) {
                    hotRows += batch.rowCount();
                    hotBytes += batch.batch().sizeBytes();
                }
                readHot(rows.batches(), rows.covered());
            }
            exchange.bePatientFor(Long.MAX_VALUE);
        }
        Tier hot = new Tier(fragments, 0, hotBytes, 0, hotRows, microsSince(startNanos));
        Tier cold = task.files().isEmpty() ? Tier.NONE : readCold();
        exchange.send(new ScanProtocol.End(task.hot().minus(missing), hot, cold));
    }

    private PositionRanges hotToRead() {
        if (job.key() != null) {
            return tools.hotKeys().candidates(job.tableId(), job.key(), filter, task.hot());
        }
        return kept == null ? task.hot() : kept.sendHot(task.hot());
    }

    private void readHot(List<HotBatch> batches, PositionRanges ranges) {
        if (picksRows) {
            filter.addAll(batches, exchange::check);
            if (kept != null) {
                kept.keepHot(ranges, filter);
            }
            finishPicking();
        } else if (!batches.isEmpty()) {
            runFragment(new Input.TableRows(job.columns(), batches, List.of(), job.floor()));
        }
    }

    private Tier readCold() {
        long startNanos = System.nanoTime();
        fragments = 0;
        List<StoredFile> unread = new ArrayList<>();
        for (StoredFile file : task.files()) {
            if (kept == null || task.fileFilter() != null || !kept.sendFile(file.key())) {
                unread.add(file);
            }
        }
        try (OpenFiles files = new OpenFiles(tools.files(), unread, exchange.deadline())) {
            long rows = picksRows || !scanInEngine(files) ? pickFrom(files, unread) : rowsIn(unread);
            long bytes = task.files().stream().mapToLong(StoredFile::sizeBytes).sum();
            return new Tier(fragments, task.files().size(), bytes, files.fetchedBytes(), rows, microsSince(startNanos));
        }
    }

    /**
     * Returns false, having done nothing, if a file has a wider type than the cut's. DuckDB would narrow every row of it,
     * and fail on a later row that does not fit.
     */
    private boolean scanInEngine(OpenFiles files) {
        List<Integer> fields = job.filter(_ -> {}).fieldsRead(task.fileFilter() != null);
        List<Optional<Path>> paths = files.prepareInParallel((file, footer) -> {
            if (!footer.fitsIn(job.columns())) {
                return Optional.empty();
            }
            Path path = file.fetch(footer.piecesFor(fields));
            footer.verify(file, fields, filter);
            return Optional.of(path);
        });
        if (paths.contains(Optional.<Path>empty())) {
            return false;
        }
        Input.Files local =
                new Input.Files(paths.stream().map(Optional::orElseThrow).toList(), task.fileFilter());
        runFragment(new Input.TableRows(job.columns(), List.of(), List.of(local), job.floor()));
        return true;
    }

    /** Returns how many rows were in the pages that it read. */
    private long pickFrom(OpenFiles files, List<StoredFile> stored) {
        RowFilter.Positions only = task.fileFilter() == null ? null : new RangeLookup(task.fileFilter())::contains;
        List<FileRead> reads = files.prepare((file, footer) -> new FileRead(file, footer, filter, only));
        long rows = reads.stream().mapToLong(FileRead::rowCount).sum();
        if (picksRows && !job.picksRows() && rows > tools.maxRollupRows() && scanInEngine(files)) {
            return rowsIn(stored);
        }
        for (int index = 0; index < reads.size(); index++) {
            try {
                reads.get(index).run(exchange::check);
            } catch (IOException | IndexOutOfBoundsException e) {
                throw files.unreadable(index, e);
            }
            if (kept != null && only == null) {
                kept.keepFile(stored.get(index).key(), filter);
            }
        }
        finishPicking();
        return rows;
    }

    private static long rowsIn(List<StoredFile> files) {
        return files.stream().mapToLong(StoredFile::rowCount).sum();
    }

    private void pick(ColumnBatch batch) {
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
        exchange.addAll(tools.engine().run(Objects.requireNonNull(job.sql()).over(rows), exchange.deadline()));
    }

    private static long microsSince(long startNanos) {
        return (System.nanoTime() - startNanos) / 1_000;
    }
}
