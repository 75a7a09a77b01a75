package io.tidewater.log;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.core.wire.RoundSchedule;
import io.tidewater.log.protocol.LogLimits;
import io.tidewater.log.protocol.LogNode;
import io.tidewater.log.wal.FileDisk;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.lake.DurableTables;
import io.tidewater.spi.log.HotTier;
import io.tidewater.spi.log.PartitionLogs;
import io.tidewater.spi.log.SealSource;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.task.FailureTracker;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.LongToDoubleFunction;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;

/** A node's logs and hot tier. */
public final class LogPart implements AutoCloseable {
    public static final List<Setting<?>> SETTINGS = LogSettings.ALL;

    private static final long CLOSE_DRAIN_MILLIS = 2_000;

    /** With a node's own deadlines, this stays within the minute that the systemd unit allows. */
    private static final long SLOW_LINK_MILLIS = 35_000;

    private static final long SUCCESSOR_MILLIS = 500;
    private static final long POLL_MILLIS = 5;
    private static final CompletableFuture<Empty> HANDLED = CompletableFuture.completedFuture(Empty.VALUE);

    private final NodeContext context;
    private final LogThread thread;
    private final FileDisk disk;
    private final LogNode node;
    private final QueuedLogs logs;
    private final HotLog hot;
    private final NodeLogEnvironment world;
    private final FailureTracker growing;

    private LogPart(
            NodeContext context,
            Cluster cluster,
            LogThread thread,
            FileDisk disk,
            LogNode node,
            NodeLogEnvironment world) {
        this.context = context;
        this.thread = thread;
        this.disk = disk;
        this.node = node;
        this.world = world;
        this.growing = context.background().failureTracker("Adding a log file", Background.NO_TABLE);
        this.logs = new QueuedLogs(context, thread, node, world, disk, cluster::featureLevel);
        this.hot = new HotLog(cluster, thread, node, world);
    }

    /** Returns at once. The log is read back in the background, and meanwhile the node leads and follows nothing. */
    public static LogPart start(
            NodeContext context,
            Cluster cluster,
            Supplier<DurableTables> durableTables,
            BooleanSupplier storeKnownDown) {
        return start(context, cluster, durableTables, storeKnownDown, FileDisk::new);
    }

    static LogPart start(
            NodeContext context,
            Cluster cluster,
            Supplier<DurableTables> durableTables,
            BooleanSupplier storeKnownDown,
            BiFunction<Path, Executor, FileDisk> newDisk) {
        Path folder = context.directory().resolve("log");
        LogThread thread = new LogThread(
                context.peers().loopOf(Method.Lane.LOG),
                context.settings().get(LogSettings.MIN_LINGER_MICROS),
                context.settings().get(LogSettings.LINGER_MICROS));
        FileDisk disk = newDisk.apply(folder, thread);
        disk.onSync(context.metrics().latency("log_sync_seconds", "Syncs of the write-ahead log")::recordNanos);
        context.background().pacer().yieldDiskWhile(disk::isClaimed);
        LogLimits limits = LogSettings.limits(context, disk.availableBytes());
        NodeLogEnvironment world =
                new NodeLogEnvironment(context.peers(), cluster, durableTables, storeKnownDown, thread);
        LogNode node = new LogNode(
                context.nodeId(),
                context.runId(),
                limits,
                disk,
                world,
                new SplittableRandom(context.runId()),
                context.metrics());
        LogPart part = new LogPart(context, cluster, thread, disk, node, world);
        part.publish(context.metrics());
        thread.start(node);
        context.peers().serve(NodeLogEnvironment.PING, part::receive);
        context.peers().serve(NodeLogEnvironment.STREAM, part::receive);
        context.peers().onDisconnect(nodeId -> thread.execute(() -> node.onDisconnect(nodeId)));
        IncarnationFile incarnation = new IncarnationFile(folder);
        cluster.subscribe(thread, state -> {
            incarnation.record(state.incarnation());
            thread.setClusterSize(state.members().size());
            node.onState(state);
        });
        return part;
    }

    /** The cluster incarnation that the logs in this node's folder belong to, or 0 if there are none. */
    public static long incarnationOnDisk(NodeContext context) {
        return new IncarnationFile(context.directory().resolve("log")).read();
    }

    public PartitionLogs logs() {
        return logs;
    }

    public RoundSchedule rounds() {
        return thread.rounds();
    }

    public HotTier hotTier() {
        return hot;
    }

    /** The share of the tightest budget that is in use. */
    public double fill() {
        return node.load().fill();
    }

    /** One thread calls it, and often: each call starts a measurement of the free space, which the next call uses, and reports a full disk. */
    public boolean isDiskFullOrHung() {
        disk.measure();
        growWithDisk();
        if (node.isDiskFull()) {
            growing.failed(new TidewaterException(
                    ErrorCode.OVERLOADED,
                    "The disk is full, so writes are refused until the backlog drains or space is freed"));
        } else {
            growing.succeeded();
        }
        return disk.isFullOrHung();
    }

    /** A quarter more is no mere error of measurement. */
    private void growWithDisk() {
        LogLimits fitting = LogSettings.limits(context, disk.measuredAvailableBytes());
        if (fitting.backlogBytes() > node.limits().backlogBytes() / 4 * 5) {
            thread.execute(() -> node.raiseLimits(fitting));
        }
    }

    public SealSource sealSource() {
        return hot;
    }

    /** Makes compaction debt count in admission. By table ID, the source gives the files that wait; it must not block. */
    public void watchCompaction(LongToIntFunction unmergedFiles) {
        world.watchCompaction(unmergedFiles);
    }

    /** The same for the work that waits for a table's views and indexes, as a share of its budget. */
    public void watchStages(LongToDoubleFunction fill) {
        world.watchStages(fill);
    }

    /** See {@link LogNode#retireFiles}. It blocks for a moment. */
    public int retireFiles(long tableId, List<Long> boundary) {
        return ask(() -> node.retireFiles(tableId, boundary), -1);
    }

    /** See {@link LogNode#deleteFilesThrough}. It blocks for a moment. */
    public boolean deleteFilesThrough(int segment) {
        return ask(() -> node.deleteFilesThrough(segment), false);
    }

    private <T> T ask(Supplier<T> onLogThread, T unlessRunning) {
        if (!thread.isRunning()) {
            return unlessRunning;
        }
        CompletableFuture<T> answer = new CompletableFuture<>();
        thread.submit(() -> answer.complete(onLogThread.get()), () -> answer.complete(unlessRunning), 0);
        return Deadline.awaitWithoutLimit(answer);
    }

    /** Completes with the cause if the log stops for good, as after a failed fsync. Only a new process can go on. */
    public CompletableFuture<Throwable> whenFailed() {
        return thread.failure().copy();
    }

    /**
     * Prepares for a planned stop: takes no more writes, and waits until all that were accepted are on other nodes. It also
     * gives new leaders a moment to fence this one, which spares them the wait for its lease.
     * It goes on past the deadline, for a limited time, while other replicas are there to take the rows.
     *
     * @return false if accepted rows are still on this node alone
     */
    public boolean drain(Deadline deadline) {
        if (drainBy(deadline)) {
            return true;
        }
        waitUntil(() -> node.drain() || !node.canHandOver(), Deadline.afterMillis(SLOW_LINK_MILLIS));
        return drainBy(Deadline.afterMillis(SUCCESSOR_MILLIS));
    }

    private boolean drainBy(Deadline deadline) {
        boolean safe = waitUntil(node::drain, deadline);
        waitUntil(() -> !node.awaitsSuccessor() && node.drain(), deadline.atMostMillis(SUCCESSOR_MILLIS));
        return safe;
    }

    /** Drains first, for a short while. */
    @Override
    public void close() {
        drainBy(Deadline.afterMillis(CLOSE_DRAIN_MILLIS));
        halt();
    }

    /** Stops as a crash would, apart from releasing the files. */
    void halt() {
        thread.stop();
        disk.close();
    }

    private boolean waitUntil(BooleanSupplier onLogThread, Deadline deadline) {
        CompletableFuture<Boolean> reached = new CompletableFuture<>();
        poll(onLogThread, deadline, reached);
        try {
            return deadline.await(reached);
        } catch (TidewaterException late) {
            return false;
        }
    }

    private void poll(BooleanSupplier onLogThread, Deadline deadline, CompletableFuture<Boolean> reached) {
        Runnable look = () -> {
            if (onLogThread.getAsBoolean()) {
                reached.complete(true);
            } else if (!deadline.hasPassed()) {
                CompletableFuture.delayedExecutor(POLL_MILLIS, TimeUnit.MILLISECONDS)
                        .execute(() -> poll(onLogThread, deadline, reached));
            }
        };
        thread.submit(look, () -> reached.complete(false), 0);
    }

    private CompletableFuture<Empty> receive(PeerStateVersion.Stamped message, String from) {
        thread.runNow(() -> node.onMessage(from, world.heard.open(message)));
        return HANDLED;
    }

    private void publish(Metrics metrics) {
        metrics.gauge(
                "log_backlog_bytes",
                "Bytes of records on this node that are not durable yet",
                () -> node.load().backlogBytes());
        metrics.gauge(
                "log_producers_in_memory",
                "Producers whose latest changes are not on the local shelves yet",
                node::producersOnHeap);
        metrics.gauge(
                "log_budget_bytes",
                "The most that the backlog may hold",
                () -> node.limits().backlogBytes());
        metrics.gauge(
                "log_disk_bytes",
                "Bytes in the write-ahead log",
                () -> node.load().diskBytes());
        metrics.gauge(
                "log_drain_bytes_per_second",
                "How fast the backlog becomes durable",
                () -> node.load().drainBytesPerSecond());
        metrics.gauge(
                "log_headroom_seconds",
                "Time until the first refusal at the present rates; a day if the backlog is not growing",
                () -> node.load().headroomSeconds());
    }
}
