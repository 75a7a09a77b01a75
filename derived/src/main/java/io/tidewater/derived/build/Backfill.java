package io.tidewater.derived.build;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.derived.store.Edit;
import io.tidewater.derived.store.Layer;
import io.tidewater.derived.store.Manifest;
import io.tidewater.derived.store.Slice;
import io.tidewater.derived.store.StageId;
import io.tidewater.scan.FileRange;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.DayRuns;
import io.tidewater.spi.lake.Days;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.task.Task;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has a stage's layers made from the table's files, a slice at a time and the latest first. It runs on the table's committer, and keeps
 * nothing that the manifest lacks, so a successor repeats only the slices that were under way.
 *
 * <p>A slice is defined by positions and days, and not by files. So files may be merged and sorted meanwhile, and a version of the table
 * is pinned only while one slice is read.
 */
final class Backfill implements Task.Step {
    /** A job has at least this share of a step's rows, however many nodes are idle. */
    private static final int SMALLEST_JOB_DIVISOR = 16;

    /** With fewer in a job, an index's pieces would be small enough to be merged, and so be written twice. */
    private static final long FULL_PIECE_ROWS = 1_000_000;

    private static final long CATALOG_MILLIS = 20_000;

    private final StageId id;
    private final PieceKind kind;
    private final StageDependencies parts;
    private final PieceMaker maker;
    private final Derivation stage;
    private final SliceWorkers workers;
    private final SliceRuns runs;

    Backfill(Derivation stage, PieceMaker maker, StageDependencies parts, SliceWorkers workers, SliceRuns runs) {
        this.id = stage.id();
        this.kind = stage.kind();
        this.parts = parts;
        this.maker = maker;
        this.stage = stage;
        this.workers = workers;
        this.runs = runs;
    }

    /** For users: how far the layers that wait have got, or empty if none does. */
    static String progressOf(Manifest manifest) {
        List<Slice> slices = manifest.allLayers().stream()
                .filter(Layer::waits)
                .flatMap(layer -> layer.slices().stream())
                .toList();
        long allRows = slices.stream().mapToLong(Slice::rows).sum();
        long leftRows =
                slices.stream().filter(Slice::waits).mapToLong(Slice::rows).sum();
        if (leftRows == 0) {
            return slices.isEmpty() ? "" : "Backfilling";
        }
        int day = slices.stream()
                .filter(Slice::waits)
                .mapToInt(slice -> slice.days().last())
                .max()
                .orElseThrow();
        String done = String.format(Locale.ROOT, "Backfilling: %,d of %,d rows done", allRows - leftRows, allRows);
        return day == Days.NO_TIME ? done : done + ", now at " + LocalDate.ofEpochDay(day);
    }

    @Override
    public long run() {
        stage.noteAddedRows();
        if (!stage.isCommitter() || !stage.state().isLoaded()) {
            runs.forgetFailures();
            return Task.SLEEP;
        }
        takeInEdits();
        Manifest manifest = stage.state().manifest();
        for (Layer layer : manifest.allLayers().reversed()) {
            for (Slice slice : layer.slices().reversed()) {
                if (slice.waits() && runs.isFree(layer, slice)) {
                    runs.run(layer, slice, keyVersion -> begin(layer, slice, keyVersion));
                    return 0;
                }
            }
        }
        return runs.retryMillis(manifest);
    }

    /** The rows of edits lie in a partition that nobody leads. While one layer of them is being made, the next gathers. */
    private void takeInEdits() {
        Manifest manifest = stage.state().manifest();
        int partition = manifest.boundary().length;
        long[] durable = parts.catalog().knownBoundary(id.tableId());
        if (durable != null
                && durable.length > partition
                && durable[partition] > manifest.end(partition)
                && manifest.allLayers().stream()
                        .noneMatch(layer -> layer.waits() && layer.ranges().partition(0) == partition)) {
            PositionRanges added = PositionRanges.of(partition, manifest.end(partition), durable[partition]);
            stage.commit(new Edit.Skip(added, System.currentTimeMillis()));
        }
    }

    /** It returns once all of the slice's jobs have begun, so the nodes go on to the next slice as they finish. */
    private CompletableFuture<Edit> begin(Layer layer, Slice slice, long keyVersion) {
        TableVersion version = pin(layer.ranges());
        try {
            CompletableFuture<Edit> edit = slice.state() == Slice.State.UNPLANNED
                    ? CompletableFuture.completedFuture(plan(layer, slice, version))
                    : make(layer, slice, version, keyVersion);
            return edit.whenComplete((_, _) -> version.close());
        } catch (RuntimeException | Error e) {
            version.close();
            throw e;
        }
    }

    private Edit plan(Layer layer, Slice slice, TableVersion version) {
        Column time = maker.table().timeColumn().orElse(null);
        DayRuns planner = new DayRuns(slice.days());
        eachFile(layer, slice.days(), version, file -> planner.add(Days.of(time, file), file.rowCount()));
        List<Slice> planned = planner.runs(1).stream()
                .map(run -> new Slice(run.days(), Slice.State.PLANNED, run.rows(), List.of()))
                .toList();
        return Edit.Reslice.of(layer, List.of(slice), planned, version.floors().highest());
    }

    private CompletableFuture<Edit> make(Layer layer, Slice slice, TableVersion version, long keyVersion) {
        Column time = maker.table().timeColumn().orElse(null);
        List<DataFile> files = new ArrayList<>();
        eachFile(layer, slice.days(), version, files::add);
        long stepRows = kind.limits().backfillStepRows();
        long rows = files.stream().mapToLong(DataFile::rowCount).sum();
        long usualRows = Math.clamp(
                rows / workers.capacity() + 1, stepRows / SMALLEST_JOB_DIVISOR, Math.max(stepRows, FULL_PIECE_ROWS));
        long share = runs.shareOf(layer, slice);
        long jobRows = Math.max(1, Math.min(rows, usualRows) * share / SliceRuns.FULL_SHARE);
        // A row group cannot be divided among jobs, so their time grows too.
        long jobMillis = PieceMaker.WORK_MILLIS * SliceRuns.FULL_SHARE / share;
        Map<Boolean, List<DataFile>> byFit = files.stream()
                .sorted(Comparator.comparing(DataFile::writer))
                .collect(Collectors.partitioningBy(file -> slice.days().encloses(Days.of(time, file))));
        List<CompletableFuture<SliceMaker.Made>> jobs = new ArrayList<>();
        AtomicBoolean isInVain = new AtomicBoolean();
        byFit.forEach((fits, some) -> {
            for (List<FileRange> job : SliceJobs.of(some, jobRows)) {
                if (!stage.isCommitter()) {
                    throw new TidewaterException(ErrorCode.UNAVAILABLE, "Another node has taken the backfill over");
                }
                if (!isInVain.get()) {
                    SliceMaker.Job whole = new SliceMaker.Job(
                            id,
                            keyVersion,
                            layer.ranges(),
                            fits ? Days.ALL : slice.days(),
                            version.floors(),
                            version.schemaVersion(),
                            job);
                    jobs.add(workers.submitWithin(
                                    jobMillis,
                                    SliceMaker.MAKE,
                                    whole,
                                    job.getFirst().file().writer())
                            .whenComplete(
                                    (made, _) -> isInVain.compareAndSet(false, made == null || made.pieces() == null)));
                }
            }
        });
        long floorMicros = version.floors().highest();
        return CompletableFuture.allOf(jobs.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> Edit.Reslice.of(layer, List.of(slice), List.of(outcome(slice, jobs)), floorMicros));
    }

    private static Slice outcome(Slice slice, List<CompletableFuture<SliceMaker.Made>> jobs) {
        List<Manifest.Entry> pieces = new ArrayList<>();
        for (CompletableFuture<SliceMaker.Made> job : jobs) {
            List<Manifest.Entry> made = job.join().pieces();
            if (made == null) {
                return new Slice(slice.days(), Slice.State.FAILING, slice.rows(), List.of());
            }
            pieces.addAll(made);
        }
        return Slice.made(slice.days(), slice.rows(), pieces);
    }

    /** Gives each file that may have rows of the layer in these days, once. */
    private void eachFile(Layer layer, Days days, TableVersion version, Consumer<DataFile> action) {
        Column time = maker.table().timeColumn().orElse(null);
        boolean isAll = time == null || days.equals(Days.ALL);
        List<List<ColumnFilter>> listings = time == null || isAll
                ? List.of(List.of())
                : days.filtersOn(time).stream().map(List::of).toList();
        Set<String> seen = new HashSet<>();
        for (List<ColumnFilter> filters : listings) {
            try (Stream<DataFile> files = version.files(filters, skipped(layer, version), PieceMaker.workDeadline())) {
                files.filter(file -> file.mayHold(layer.ranges()) && days.overlaps(Days.of(time, file)))
                        .filter(file -> listings.size() == 1 || seen.add(file.key()))
                        .forEach(action);
            }
        }
    }

    /** By partition, a position up to which the layer has nothing, or null if that tells nothing. */
    private static long @Nullable [] skipped(Layer layer, TableVersion version) {
        long[] positions = version.boundary().clone();
        for (int range = layer.ranges().size() - 1; range >= 0; range--) {
            positions[layer.ranges().partition(range)] = layer.ranges().after(range);
        }
        return Arrays.stream(positions).allMatch(position -> position == Position.NONE) ? null : positions;
    }

    private TableVersion pin(PositionRanges ranges) {
        Deadline deadline = Deadline.afterMillis(CATALOG_MILLIS);
        TableVersion version = deadline.await(parts.catalog().pin(id.tableId(), deadline));
        if (PositionRanges.upTo(version.boundary()).encloses(ranges)) {
            return version;
        }
        version.close();
        throw new TidewaterException(ErrorCode.UNAVAILABLE, "This node has not yet heard of the table's newest files");
    }
}
