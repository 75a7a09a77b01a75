package io.tidewater.scan.coordinator;

import io.tidewater.core.Deadline;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.scan.CutExpiry;
import io.tidewater.scan.FileRange;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.engine.OutputBuffer;
import io.tidewater.scan.engine.RetryBuffer;
import io.tidewater.scan.task.ReplicaSelector;
import io.tidewater.scan.task.RetryBackoff;
import io.tidewater.scan.task.ScanProtocol.Task;
import io.tidewater.scan.task.ScanProtocol.TaskId;
import io.tidewater.scan.task.ScanSpec;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.KeyPlaces;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.node.LateNodes;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Drives one scan along its {@link ScanProgress}. A round reads its files to the end, and whatever hot ranges the nodes turn out to
 * hold. A round is thrown away only if none of its rows have been passed on.
 */
final class Scan {
    /** Files are planned this many at a time, so a huge table never sits in memory. */
    private static final int TASK_GROUP_FILES = 4096;

    /** Or so many, if most will be ruled out before any task starts. */
    private static final int PLACED_FILES = 16_384;

    private static final int MAX_FILE_ATTEMPTS = 6;
    /** The first choice of node, another, and the first again. */
    private static final int MAX_FILE_ATTEMPTS_WITHOUT_STORE = 3;

    private static final long CATALOG_MILLIS = 1_000;

    /**
     * What a node's scans work with.
     *
     * @param tasks those under way
     * @param hedges a permit for each task that may be run a second time at once
     */
    record Dependencies(
            NodeContext node,
            Cluster cluster,
            Catalog catalog,
            FileCache cache,
            Set<RemoteTask> tasks,
            ScheduledExecutorService timer,
            Semaphore hedges) {}

    private final Dependencies dependencies;
    private final TableDefinition table;
    private final ScanRequest request;
    private final ScanSpec job;
    private final boolean canExpire;
    private final Deadline deadline;
    private final ScanResult result;
    private volatile @Nullable TidewaterException lastRefusal;

    private final ScanProgress progress;

    // Replaced only while no task runs.
    private RetryBuffer rows;

    Scan(
            Dependencies dependencies,
            TableDefinition table,
            ScanRequest request,
            ScanSpec job,
            boolean canExpire,
            ScanResult result) {
        this.dependencies = dependencies;
        this.table = table;
        this.request = request;
        this.job = job;
        this.canExpire = canExpire;
        this.deadline = result.deadline();
        this.result = result;
        // Given ranges are usually recent. And with no catalog at hand, the hot tier may still hold everything.
        // Background work that wants a part of some durable rows finds that in a few pages of their files.
        long[] durable = dependencies.catalog().knownBoundary(table.id());
        PositionRanges only = request.only();
        boolean hotFirst = durable == null
                || (only != null && !(request.isLong() && !request.filters().isEmpty() && only.liesWithin(durable)));
        this.progress = new ScanProgress(
                ReadPlanner.wanted(request.cut(), request.only()),
                hotFirst,
                TimeUnit.NANOSECONDS.toMillis(deadline.nanos()));
        this.rows = new RetryBuffer(OutputBuffer.MAX_HEAP_BYTES, result::put);
    }

    void run() {
        finish(() -> {
            for (ScanProgress.Move move; (move = progress.next(lastRefusal, Deadline.nowMillis())) != null; ) {
                make(move);
            }
        });
    }

    /** Reads these parts on this node, and tries nothing again. */
    void runHere(List<FileRange> files) {
        List<FilePart> parts = files.stream()
                .map(part -> new FilePart(part.file(), part.fromByte(), part.toByte()))
                .toList();
        finish(() -> {
            rows.release();
            NodeContext node = dependencies.node();
            FileQueue.Sizes sizes = ReadPlanner.taskSizes(
                    FileQueue.Use.STREAM, dependencies.cache().capacityBytes(), node.cores());
            new TaskGroup(dependencies, result, rows::add, (own, _) -> List.of(own), (_, _, e) -> result.fail(e))
                    .run(
                            Map.of(),
                            new FileQueue(Map.of(node.nodeId(), parts), FileQueue.Use.STREAM, sizes),
                            (ranges, some) -> taskOf(ranges, some, request.only()));
            result.check();
        });
    }

    private void finish(Runnable reading) {
        try {
            reading.run();
            rows.release();
            result.end();
            // Rows that are still unread at the deadline are thrown away.
            result.awaitReader();
            result.check();
        } catch (RuntimeException | Error e) {
            result.fail(TidewaterException.from(e));
        } finally {
            rows.close();
        }
    }

    private void make(ScanProgress.Move move) {
        switch (move) {
            case ScanProgress.ReadHot(int attempt) ->
                runTaskGroup(assignHot(progress.unread(), attempt), List.of(), null);
            case ScanProgress.ReadRound(int attempt, boolean current, long pauseMillis) -> {
                if (attempt > 0) {
                    result.countReplan();
                    pause(pauseMillis);
                }
                long startNanos = System.nanoTime();
                try (TableVersion version = pin(current)) {
                    tryRound(version, attempt, startNanos);
                }
            }
            case ScanProgress.ReadOlder(PositionRanges durable) -> {
                try (TableVersion older = dependencies.catalog().oldestVersionWith(table.id(), durable)) {
                    if (older != null) {
                        tryRound(older, 0, System.nanoTime());
                    }
                }
            }
        }
    }

    private TableVersion pin(boolean current) {
        if (current) {
            try {
                Deadline soon = deadline.atMostMillis(CATALOG_MILLIS);
                return await(dependencies.catalog().pinCurrent(table.id(), soon), soon);
            } catch (TidewaterException e) {
                if (!e.code().isTransient()) {
                    throw e;
                }
            }
        }
        return await(dependencies.catalog().pinFor(request.cut(), deadline), deadline);
    }

    private static TableVersion await(CompletableFuture<TableVersion> version, Deadline limit) {
        try {
            return limit.await(version);
        } catch (TidewaterException e) {
            version.thenAccept(TableVersion::close);
            throw e;
        }
    }

    private void tryRound(TableVersion version, int attempt, long startNanos) {
        ReadPlanner.Split split = progress.beginRound(version.version(), version.boundary());
        rows.release();
        rows = new RetryBuffer(OutputBuffer.MAX_HEAP_BYTES, result::put);
        try {
            readRound(version, split, attempt, startNanos);
            progress.finishRound();
        } catch (TidewaterException e) {
            if (rows.hasPassedOn()) {
                throw e;
            }
            result.check();
            rows.close();
            result.countReplan();
            progress.abandonRound(e);
        }
    }

    private void readRound(TableVersion version, ReadPlanner.Split split, int attempt, long startNanos) {
        Map<String, PositionRanges> hot = assignHot(split.hot(), attempt);
        if (split.cold().isEmpty()) {
            result.countPlanning(startNanos);
            runTaskGroup(hot, List.of(), null);
            return;
        }
        if (canExpire) {
            CutExpiry.check(
                    request.cut(),
                    version.floors(),
                    split.cold(),
                    table.timeColumn().orElse(null),
                    request.filters());
        }
        try (Stream<DataFile> planned =
                version.files(request.filters(), split.skippedThrough(version.boundary()), deadline)) {
            Iterator<DataFile> files = planned.filter(file -> split.fileFilter() == null || file.mayHold(split.cold()))
                    .iterator();
            int groupFiles = wantsPlaces() ? PLACED_FILES : TASK_GROUP_FILES;
            long taskGroupNanos = startNanos;
            do {
                List<DataFile> taskGroup = new ArrayList<>();
                while (taskGroup.size() < groupFiles && files.hasNext()) {
                    taskGroup.add(files.next());
                }
                result.countPlanning(taskGroupNanos);
                if (files.hasNext() || (job.key() == null && !ReadPlanner.isBrief(taskGroup))) {
                    rows.release();
                }
                runTaskGroup(hot, taskGroup, split.fileFilter());
                hot = Map.of();
                taskGroupNanos = System.nanoTime();
            } while (files.hasNext());
        }
    }

    private Map<String, PositionRanges> assignHot(PositionRanges hot, int attempt) {
        ClusterState state = dependencies.cluster().state();
        Set<String> late = attempt == 0 ? lateNodes().late() : Set.of();
        // The rows that edits have added are in no log.
        PositionRanges inLogs = hot.minus(PositionRanges.of(table.partitionCount(), Position.NONE, Long.MAX_VALUE));
        return ReplicaSelector.assign(
                table.erasures().hotPartOf(inLogs),
                state.table(table.id()).assignments(),
                state.members(),
                late,
                attempt);
    }

    private LateNodes lateNodes() {
        return dependencies.node().peers().fanout().lateNodes();
    }

    /** Returns only if every file has been read. Hot ranges that could not be read stay unread. */
    private void runTaskGroup(
            Map<String, PositionRanges> hot, List<DataFile> files, @Nullable PositionRanges fileFilter) {
        List<FilePart> unread = partsOf(files);
        Set<String> failedNodes = ConcurrentHashMap.newKeySet();
        AtomicReference<@Nullable TidewaterException> fileFailure = new AtomicReference<>();
        for (int attempt = 0; attempt == 0 || !unread.isEmpty(); attempt++) {
            if (attempt > 0) {
                if (attempt
                        >= (dependencies.catalog().isStoreDown()
                                ? MAX_FILE_ATTEMPTS_WITHOUT_STORE
                                : MAX_FILE_ATTEMPTS)) {
                    throw Objects.requireNonNull(fileFailure.get());
                }
                result.countReplan();
                pause(RetryBackoff.pauseMillis(2 * attempt - 2));
            }
            // Every other attempt asks the first choice again, which may be the only node that has the file.
            Set<String> avoided = attempt % 2 == 0 ? Set.of() : Set.copyOf(failedNodes);
            FileQueue queue = queueOf(unread, attempt == 0 ? lateNodes().silent() : avoided, attempt == 0);
            TaskGroup group = new TaskGroup(dependencies, result, rows::add, this::nodesFor, (node, task, failure) -> {
                lastRefusal = failure;
                // A stand-in that could not fetch a file says more than a first choice that is dead.
                if (!task.files().isEmpty() && failedNodes.add(node)) {
                    fileFailure.set(failure);
                }
            });
            progress.coverHot(group.run(
                    attempt == 0 ? hot : Map.of(), queue, (ranges, parts) -> taskOf(ranges, parts, fileFilter)));
            result.check();
            unread = queue.unread();
        }
    }

    private boolean wantsPlaces() {
        return job.key() != null && KeyPlaces.areWanted(table, request.filters());
    }

    private List<FilePart> partsOf(List<DataFile> files) {
        KeyPlaces places = !wantsPlaces()
                ? KeyPlaces.UNKNOWN
                : dependencies
                        .catalog()
                        .placesOf(table, files, job.filter(_ -> {}).hashesOf(table.keyFieldId()), deadline);
        return files.stream().flatMap(file -> FilePart.of(file, places)).toList();
    }

    private FileQueue queueOf(List<FilePart> parts, Set<String> avoided, boolean first) {
        String self = dependencies.node().nodeId();
        Map<String, Member> members = dependencies.cluster().state().members();
        FileQueue.Use use = ReadPlanner.useOf(job, request.fragment());
        FileQueue.Sizes sizes = ReadPlanner.taskSizes(
                use, dependencies.cache().capacityBytes(), dependencies.node().cores());
        if (parts.isEmpty()) {
            return new FileQueue(Map.of(self, parts), use, sizes);
        }
        FileQueue queue = new FileQueue(ReadPlanner.assignFiles(parts, members, avoided, self), use, sizes);
        long nowMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
        if (first
                && use != FileQueue.Use.LOOKUP
                && ReadPlanner.isWorthSharing(parts, sizes)
                && !ReadPlanner.isRecent(table.timeColumn().orElse(null), request.filters(), nowMicros)
                && !dependencies.catalog().isStoreDown()) {
            queue.shareAmong(ReadPlanner.runningReaders(members).toList());
        }
        return queue;
    }

    private Task taskOf(PositionRanges hot, List<FilePart> parts, @Nullable PositionRanges fileFilter) {
        return new Task(
                TaskId.random(),
                job,
                hot,
                parts.stream().map(FilePart::toStored).toList(),
                fileFilter,
                deadline.remainingMillis());
    }

    private List<String> nodesFor(String node, Task task) {
        ClusterState state = dependencies.cluster().state();
        return ReadPlanner.nodesFor(node, task, state.table(table.id()).assignments(), state.members());
    }

    private void pause(long millis) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(Math.min(millis, deadline.remainingMillis())));
        result.check();
    }
}
