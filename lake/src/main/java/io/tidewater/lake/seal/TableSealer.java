package io.tidewater.lake.seal;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.catalog.KnownVersion;
import io.tidewater.lake.catalog.NodeCatalog;
import io.tidewater.lake.commit.Committer;
import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.commit.Uploader;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.format.StateCodec;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.log.SealSource;
import io.tidewater.spi.log.UnsealedRecords;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.task.FailureTracker;
import io.tidewater.spi.task.Task;
import io.tidewater.spi.task.Threads;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Drives the {@link SealChains} of one table in one incarnation, and tells the log what has become durable. */
public final class TableSealer implements AutoCloseable {
    private static final long PRESSED_TICK_MILLIS = 20;
    private static final long BUSY_TICK_MILLIS = 100;
    private static final long RESTING_TICK_MILLIS = 250;

    /** Nothing wakes a resting sealer when other tables fill the log, so it looks this often. */
    private static final long MAX_REST_MILLIS = 5_000;

    private static final long PROPOSAL_TIMEOUT_MILLIS = 10_000;

    /** A seal is known to be lost only by the committer's answer, which comes after the running commit and its own. */
    private static final long SLOW_PROPOSAL_TIMEOUT_MILLIS = 240_000;
    /** By then a new leader has taken over its partition, and can seal the rows that it found there. */
    private static final long TAKEOVER_MILLIS = 1_500;

    /** What all of a node's sealers share. */
    public record Services(
            NodeContext node,
            Cluster cluster,
            NodeCatalog catalog,
            SealSource source,
            SealWriter writer,
            LakeSettings settings,
            Threads threads) {}

    /** One of the two queues, with what drives it. The task owns all but the concurrent fields. */
    private static final class Chain {
        final SealQueue queue;
        final boolean isHurried;

        /** By the ID of a pending seal, the version that was known when it was taken. Only the task writes it. */
        final NavigableMap<Long, Long> bases = new ConcurrentSkipListMap<>();

        /** Given, and not yet seen by the task. */
        final AtomicReference<SealWriter.@Nullable Permit> granted = new AtomicReference<>();

        boolean awaitsPermit;

        /** Held only during a step, unless a seal takes it over. */
        SealWriter.@Nullable Permit permit;

        long seenBytes;

        Chain(SealQueue queue, boolean isHurried) {
            this.queue = queue;
            this.isHurried = isHurried;
        }
    }

    private final Services services;
    private final long tableId;
    private final long incarnation;
    private final Task task;
    private final FailureTracker uploading;
    private final FailureTracker committing;
    private final FailureTracker straying;
    private final FailureTracker matching;
    private final LongAdder lostSeals;

    /** Outcomes from other threads: at most a few for each seal in flight. */
    private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();

    /** The partitions that someone has begun to wait for since the last step. */
    private final Set<Integer> awaited = ConcurrentHashMap.newKeySet();

    private final AtomicBoolean allAwaited = new AtomicBoolean();
    private final AtomicBoolean idle = new AtomicBoolean();
    private volatile boolean closed;

    /** Only the task writes it. */
    private volatile TableUpdate.@Nullable Span gap;

    private final List<Chain> both;

    // Owned by the task.
    private final SealChains chains;
    private @Nullable TablePlacement placement;
    private long markedVersion;
    private long hurryAtMillis = Long.MAX_VALUE;
    private long takenOverMillis;

    /** The newest revision that a file was written under. */
    private long revision;

    public TableSealer(Services services, long tableId, long incarnation) {
        this.services = services;
        this.tableId = tableId;
        this.incarnation = incarnation;
        this.chains = new SealChains(services.settings(), Threads.nowMillis());
        this.both = List.of(
                new Chain(chains.queues().getFirst(), true),
                new Chain(chains.queues().getLast(), false));
        this.lostSeals = services.node().metrics().counter("lake_lost_seals_total", "Seals that the committer refused");
        Background background = services.node().background();
        this.uploading = background.failureTracker("Uploading sealed rows", tableId);
        this.committing = background.failureTracker("Committing sealed rows", tableId);
        this.straying = background.failureTracker("Reaching the committer's store", tableId);
        this.matching = background.failureTracker("Matching the log to the catalog", tableId);
        this.task = background.task("Sealing", tableId, services.threads(), this::step);
        task.wake();
    }

    /** Why rows are not becoming durable, or empty. */
    public String error() {
        return Stream.of(task.error(), uploading.error(), committing.error(), straying.error())
                .filter(error -> !error.isEmpty())
                .findFirst()
                .orElse("");
    }

    /** Whether the catalog ends before rows that the log has had as durable. */
    public boolean hasGap() {
        return gap != null;
    }

    /** No seal that may still be committed has a file with a basis below this. */
    public long oldestBasis() {
        return both.stream().flatMap(chain -> chain.bases.values().stream()).reduce(Long.MAX_VALUE, Math::min);
    }

    public void sealNow() {
        allAwaited.set(true);
        task.wake();
    }

    public void sealNow(int partition) {
        awaited.add(partition);
        task.wake();
    }

    /** The catalog or the cluster has changed. */
    public void wake() {
        task.wake();
    }

    /** The log has moved. This comes very often, so a busy sealer goes by its own tick. */
    public void onProgress() {
        if (idle.get() && idle.getAndSet(false)) {
            task.wake();
        }
    }

    private long step() {
        for (Chain chain : both) {
            chain.permit = chain.granted.getAndSet(null);
            chain.awaitsPermit &= chain.permit == null;
        }
        try {
            return advance();
        } finally {
            for (Chain chain : both) {
                if (chain.permit != null) {
                    chain.permit.close();
                }
            }
        }
    }

    private long advance() {
        for (Runnable outcome = inbox.poll(); outcome != null; outcome = inbox.poll()) {
            outcome.run();
        }
        ClusterState state = services.cluster().state();
        TablePlacement latest = state.tables().get(tableId);
        KnownVersion known = services.catalog().newest(tableId);
        if (latest == null || known == null) {
            return Task.SLEEP;
        }
        catchUp(latest, known.root());
        if (Threads.nowMillis() >= hurryAtMillis) {
            hurryAtMillis = Threads.nowMillis() < takenOverMillis ? takenOverMillis : Long.MAX_VALUE;
            chains.hurryAfterMove();
        }
        if (allAwaited.getAndSet(false)) {
            chains.hurryAll(latest.definition().partitionCount());
        }
        for (int partition : List.copyOf(awaited)) {
            awaited.remove(partition);
            chains.hurry(partition, Threads.nowMillis());
        }
        chains.review();

        // Raised before the backlog is read, so that progress in between is not slept through.
        idle.set(chains.isEmpty());
        long waitMillis = Task.SLEEP;
        for (Chain chain : both) {
            long ownMillis = advance(chain, state, latest, known.root());
            waitMillis = waitMillis == Task.SLEEP || (ownMillis != Task.SLEEP && ownMillis < waitMillis)
                    ? ownMillis
                    : waitMillis;
        }
        if (chains.isEmpty() && both.stream().allMatch(chain -> chain.seenBytes == 0)) {
            // Another leader, or a commit whose answer was lost, may have done what failed here.
            uploading.succeeded();
            committing.succeeded();
            straying.succeeded();
        }
        return waitMillis;
    }

    private long advance(Chain chain, ClusterState state, TablePlacement latest, Root root) {
        SealQueue queue = chain.queue;
        watchUploads(queue);
        queue.toSend(Threads.nowMillis()).forEach(attempt -> send(queue, attempt, latest.committer()));
        SealQueue.Load load = load(state, chains.backlogOf(queue));

        // The ID is random, so different tables take their turns at different times.
        queue.align(System.currentTimeMillis() - Threads.nowMillis() + (int) tableId);
        // During an outage the backlog waits in the log, so that it drains in large files afterward.
        boolean blocked =
                !chains.isEmpty() && services.catalog().store().objects().isKnownDown();
        boolean asksLog = queue.shouldTake(load, Threads.nowMillis()) && !blocked;
        if (queue.tellsOfHolding()) {
            services.node().peers().send(latest.committer(), Committer.EXPECT, new Committer.Intent(tableId));
        }
        boolean hasGrown = load.tableBytes() != chain.seenBytes;
        chain.seenBytes = load.tableBytes();
        if (asksLog && load.tableBytes() > 0 && chain.permit == null) {
            askForPermit(chain);
            return BUSY_TICK_MILLIS;
        }
        if (asksLog && chains.hasPartitions(queue) && take(chain, latest.definition(), marks(queue, load, root))) {
            return 0;
        }
        if (load.tableBytes() == 0 && queue.isEmpty()) {
            return (chain.isHurried && !chains.hasContested()) || (asksLog && hurryAtMillis == Long.MAX_VALUE)
                    ? Task.SLEEP
                    : SealQueue.PROBE_MILLIS / 2;
        }
        // A backlog that has stopped growing waits only for its time, or for progress to wake this task.
        boolean resting = queue.isEmpty() && !hasGrown && load.pressure() < SealQueue.PRESSURE;
        boolean pressed = load.pressure() >= SealQueue.PRESSURE / 4;
        if (resting) {
            long leftMillis = Math.min(queue.dueMillis(), hurryAtMillis) - Threads.nowMillis();
            return queue.millisToWait(
                    Threads.nowMillis(),
                    pressed || leftMillis <= 0 ? RESTING_TICK_MILLIS : Math.min(leftMillis, MAX_REST_MILLIS));
        }
        idle.set(false);
        return queue.millisToWait(Threads.nowMillis(), pressed ? PRESSED_TICK_MILLIS : BUSY_TICK_MILLIS);
    }

    @SuppressWarnings("ReferenceEquality") // Cluster states share the parts that have not changed.
    private void catchUp(TablePlacement latest, Root root) {
        if (placement != null && placement.committerTerm() != latest.committerTerm()) {
            chains.queues().forEach(SealQueue::sendAgain);
        }
        if (latest != placement) {
            takeTurn(latest);
            noteMoves(latest);
        }
        chains.endContests(
                root.boundary(),
                partition -> latest.leader(partition).equals(services.node().nodeId()));
        int lost = 0;
        for (Chain chain : both) {
            watchForGap(chain.queue, root);
            lost += chain.queue.settle(root);
            chain.bases.headMap(chain.queue.firstPendingId()).clear();
        }
        lostSeals.add(lost);
        services.writer().cancelLostUploads();
        if (lost > 0 || root.version() != markedVersion || latest != placement) {
            services.source().markDurable(tableId, root.ends());
            markedVersion = root.version();
        }
        placement = latest;
    }

    /** An upload that gets no answer may take many minutes to fail. One that has failed keeps its own reason. */
    private void watchUploads(SealQueue queue) {
        if (queue.remindsOfUpload(Threads.nowMillis())) {
            String reason = uploading.error();
            uploading.failed(new TidewaterException(
                    ErrorCode.TIMEOUT,
                    reason.isEmpty()
                            ? "A file has been on its way to the store for over %s s"
                                    .formatted(SealQueue.OVERDUE_MILLIS / 1_000)
                            : reason));
        }
    }

    private void watchForGap(SealQueue queue, Root root) {
        queue.gapAt(root, Threads.nowMillis()).ifPresent(span -> {
            gap = span;
            matching.failed(new TidewaterException(
                    ErrorCode.UNAVAILABLE,
                    "%s lacks rows that were durable in partition %s, up to position %s, so no later one can be. Is it an old copy?"
                            .formatted(
                                    services.catalog().store().objects().address(),
                                    span.partition(),
                                    Position.describe(span.from().position()))));
        });
        TableUpdate.Span known = gap;
        if (known != null && !SealQueue.startsBeyond(root, known)) {
            gap = null;
            matching.succeeded();
        }
    }

    /** A new epoch under the same leader is no move. After a restart, the other leader may be this node's earlier run. */
    private void noteMoves(TablePlacement latest) {
        String self = services.node().nodeId();
        List<Assignment> before = placement == null ? List.of() : placement.assignments();
        for (int partition = 0; partition < latest.assignments().size(); partition++) {
            Assignment now = latest.assignments().get(partition);
            Assignment old = partition < before.size() ? before.get(partition) : null;
            boolean led = old != null && old.leader().equals(self);
            if (now.leader().equals(self)) {
                if (now.epoch() > 1 && (old == null || !led || old.leaderRunId() != now.leaderRunId())) {
                    chains.gained(partition, now.epoch());
                    hurrySoon();
                }
            } else if (led) {
                chains.lost(partition);
                hurrySoon();
            }
        }
    }

    /** Moves that follow one another share a seal, and the last gets one that is late enough. */
    private void hurrySoon() {
        takenOverMillis = Threads.nowMillis() + TAKEOVER_MILLIS;
        hurryAtMillis = Math.min(hurryAtMillis, takenOverMillis);
    }

    private void takeTurn(TablePlacement latest) {
        List<String> leaders = latest.assignments().stream()
                .map(Assignment::leader)
                .distinct()
                .sorted()
                .toList();
        int place = Math.max(0, leaders.indexOf(services.node().nodeId()));
        chains.queues().forEach(queue -> queue.setTurn(place, leaders.size()));
    }

    private SealQueue.Load load(ClusterState state, IntPredicate partitions) {
        SealSource source = services.source();
        long tableBytes = source.backlogBytes(tableId, partitions);
        double pressure = source.pressure();
        long nodeBytes = tableBytes == 0 || pressure < SealQueue.PRESSURE
                ? tableBytes
                : state.tables().keySet().stream()
                        .mapToLong(source::backlogBytes)
                        .sum();
        return new SealQueue.Load(tableBytes, nodeBytes, pressure);
    }

    /** An idle table's log knows the durable ends, and is spared a mark for each partition. */
    private Map<Integer, LogMark> marks(SealQueue queue, SealQueue.Load load, Root root) {
        return load.tableBytes() == 0 && queue.isEmpty() ? Map.of() : queue.marks(root);
    }

    /** The task goes on committing earlier seals meanwhile. */
    private void askForPermit(Chain chain) {
        if (!chain.awaitsPermit) {
            chain.awaitsPermit = true;
            services.threads()
                    .supply(() -> services.writer().awaitPermit(chain.isHurried))
                    .thenAccept(given -> {
                        chain.granted.set(given);
                        if (closed) {
                            given.close();
                        }
                        task.wake();
                    });
        }
    }

    /** Returns whether the log had anything. */
    private boolean take(Chain chain, TableDefinition table, Map<Integer, LogMark> marks) {
        SealQueue queue = chain.queue;
        long takeBytes = queue.takeBytes(services.catalog().store().objects().fittingFileBytes());
        SealSource.Limit limit =
                services.writer().limitOf(table, takeBytes, chains.partitionsOf(queue), chain.isHurried);
        UnsealedRecords unsealed =
                Deadline.afterMillis(Integer.MAX_VALUE).await(services.source().unsealed(tableId, marks, limit));
        if (chain.permit == null && !unsealed.rows().batches().isEmpty()) {
            // They came after the backlog was read as empty, and must wait for a permit like any others.
            unsealed.close();
            return true;
        }
        // Read after the take, so that the schema is no older than any batch's.
        ClusterState state = services.cluster().state();
        TablePlacement latest = state.tables().get(tableId);
        List<TableUpdate.Span> spans = TableUpdate.Span.of(unsealed.deltas());
        if (spans.isEmpty() || latest == null) {
            unsealed.close();
            chains.taken(queue, List.of(), 0, false, Threads.nowMillis());
            return false;
        }
        LongSummaryStatistics batchBytes = unsealed.rows().batches().stream()
                .mapToLong(TableSealer::sizeBytes)
                .summaryStatistics();
        long sealId = chains.taken(queue, spans, batchBytes.getSum(), unsealed.isCutShort(), Threads.nowMillis());
        if (unsealed.isCutShort() && takeBytes < queue.takeBytes()) {
            services.writer().noteRowsWaitForLink();
        }
        chain.bases.put(sealId, knownVersion());
        revision = latest.definition().revision();
        write(chain, sealId, latest.definition(), unsealed, batchBytes);
        return true;
    }

    private static long sizeBytes(HotBatch hot) {
        return (long) hot.batch().sizeBytes()
                * hot.rowCount()
                / Math.max(1, hot.batch().rowCount());
    }

    /** Only the deltas' bytes outlast the encoding, since the upload may wait out an outage. */
    private void write(
            Chain chain,
            long sealId,
            TableDefinition table,
            UnsealedRecords unsealed,
            LongSummaryStatistics batchBytes) {
        SealQueue queue = chain.queue;
        SealWriter.Owner owner = new SealWriter.Owner(
                tableId,
                this::knownVersion,
                SealQueue.isDivisible(batchBytes.getSum(), batchBytes.getMax()),
                () -> !closed && chain.bases.containsKey(sealId),
                uploading);
        CompletableFuture<SealWriter.Encoded> encoded = services.writer()
                .encode(
                        owner,
                        table,
                        unsealed.rows(),
                        chain.permit,
                        part -> store(owner, part, _ -> {}),
                        services.threads());
        chain.permit = null;
        List<PartitionState> deltas = unsealed.deltas();
        List<TableUpdate.Span> spans = TableUpdate.Span.of(deltas);
        encoded.thenCombineAsync(
                        services.threads().supply(() -> StateCodec.encode(deltas)),
                        (files, state) -> {
                            List<ParquetFiles.Written> written = files.local();
                            if (written.isEmpty()) {
                                return new TableUpdate.Append(spans, state, files.stored());
                            }
                            long fileBytes = sizeBytes(written);
                            inbox.add(() -> queue.encoded(batchBytes.getSum(), fileBytes));
                            Consumer<FileEntry> onStart = chain.isHurried && written.size() == 1
                                    ? file -> post(() -> announce(
                                            queue, sealId, new TableUpdate.Append(spans, state, List.of(file))))
                                    : _ -> {};
                            return new TableUpdate.Append(spans, state, store(owner, written, onStart));
                        },
                        services.threads())
                .whenComplete((append, failure) -> {
                    if (failure == null) {
                        uploading.succeeded();
                        post(() -> {
                            queue.timeUpload(sealId, Threads.nowMillis());
                            queue.uploaded(sealId, append);
                        });
                    } else if (owner.wanted().getAsBoolean()) {
                        uploading.failed(failure);
                        post(() -> queue.failed(sealId, Threads.nowMillis()));
                    }
                });
    }

    private static long sizeBytes(List<ParquetFiles.Written> written) {
        return written.stream().mapToLong(ParquetFiles.Written::sizeBytes).sum();
    }

    private List<FileEntry> store(
            SealWriter.Owner owner, List<ParquetFiles.Written> written, Consumer<FileEntry> onStart) {
        long sealBytes = sizeBytes(written);
        try {
            return Threads.inParallel(written, file -> store(owner, file, sealBytes, onStart));
        } catch (RuntimeException e) {
            written.forEach(Uploader::discard);
            throw e;
        }
    }

    private FileEntry store(
            SealWriter.Owner owner, ParquetFiles.Written written, long sealBytes, Consumer<FileEntry> onStart) {
        int day = Objects.requireNonNullElse(written.day(), FileEntry.UNSPLIT);
        Consumer<DataFile> starting = file -> onStart.accept(new FileEntry(file, day, 0, 0));
        return new FileEntry(services.writer().store(owner, written, sealBytes, starting), day, 0, 0);
    }

    private void announce(SealQueue queue, long sealId, TableUpdate.Append append) {
        if (queue.uploading(sealId, Threads.nowMillis()) && placement != null) {
            Committer.Proposal proposal = new Committer.Proposal(tableId, incarnation, revision, append, false);
            services.node().peers().send(placement.committer(), Committer.ANNOUNCE, proposal);
        }
    }

    private long knownVersion() {
        KnownVersion known = services.catalog().newest(tableId);
        return known == null ? 0 : known.version();
    }

    private void send(SealQueue queue, SealQueue.Attempt attempt, String committer) {
        Committer.Proposal proposal =
                new Committer.Proposal(tableId, incarnation, revision, attempt.append(), attempt.trickle());
        ObjectStore store = services.catalog().store().objects();
        long timeoutMillis =
                store.isSlow() && !store.isKnownDown() ? SLOW_PROPOSAL_TIMEOUT_MILLIS : PROPOSAL_TIMEOUT_MILLIS;
        services.node()
                .peers()
                .call(committer, Committer.APPEND, proposal, timeoutMillis)
                .whenComplete((verdict, failure) -> post(() -> {
                    if (failure == null) {
                        committing.succeeded();
                        queue.answered(attempt, verdict.version());
                        if (verdict.taken()) {
                            straying.succeeded();
                        }
                    } else if (TidewaterException.from(failure).code() == ErrorCode.NOT_FOUND) {
                        straying.failed(failure);
                        queue.failed(attempt.sealId(), Threads.nowMillis());
                    } else {
                        committing.failed(failure);
                        queue.unanswered(attempt, Threads.nowMillis());
                    }
                }));
    }

    private void post(Runnable outcome) {
        inbox.add(outcome);
        task.wake();
    }

    @Override
    public void close() {
        closed = true;
        task.close();
        for (Chain chain : both) {
            SealWriter.Permit unused = chain.granted.getAndSet(null);
            if (unused != null) {
                unused.close();
            }
        }
        uploading.close();
        committing.close();
        straying.close();
        matching.close();
    }
}
