package io.tidewater.log.protocol;

import static io.tidewater.log.protocol.FairShares.SHARED;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.log.replica.LogBacklog;
import io.tidewater.log.replica.Trimmer;
import io.tidewater.spi.node.Metrics;
import java.lang.foreign.MemorySegment;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Decides whether a write is sequenced: only if a quorum has room for it, within its sender's fair share. */
final class WriteAdmission {
    /** A follower this full is sent nothing that a quorum can do without. */
    static final float OVERFULL = 1.25f;

    /** A node this full takes nothing from anyone. It is also what one with a full disk reports. */
    private static final float NO_ROOM = 2;

    /** What a fence takes in the log, at most. */
    private static final int FENCE_BYTES = 512;

    /** Answers that are held back take about 200 bytes each. */
    private static final int MAX_WAITERS = 200_000;

    /** The log may hold this many times its backlog budget, since it is trimmed from one end only. */
    private static final int DISK_FACTOR = 4;

    private static final long MIN_HINT_MILLIS = 20;
    private static final long MAX_HINT_MILLIS = 5_000;

    /** Well under the work that a stage has when it begins to refuse, so that it never runs out. It grows with that. */
    private static final long STAGE_HINT_MILLIS = 500;

    /** A few large batches can put a stage far behind. Unlike a disk it has no end, so light producers may always pass. */
    private static final double FULLEST_STAGE = 0.88;

    private enum Cause {
        NO_QUORUM(ErrorCode.UNAVAILABLE, "it cannot reach a quorum of the partition's replicas"),
        STORE_DOWN(ErrorCode.UNAVAILABLE, "the object store is down, so the write could not become durable"),
        DISK_FULL(ErrorCode.OVERLOADED, "its disk is full"),
        BACKLOG(ErrorCode.OVERLOADED, "too many rows are waiting for the object store (hot.max_bytes)"),
        FOLLOWERS(ErrorCode.OVERLOADED, "the partition's other replicas have no room"),
        COMPACTION(ErrorCode.OVERLOADED, "too many of the table's files are waiting for compaction"),
        STAGE(ErrorCode.OVERLOADED, "a view or search index of the table is seconds behind"),
        REPLICATION(ErrorCode.OVERLOADED, "too many rows are waiting to be replicated");

        final ErrorCode code;
        final String text;

        Cause(ErrorCode code, String text) {
            this.code = code;
            this.text = text;
        }
    }

    private final LogContext context;
    private final LogBacklog backlog;
    private final Leaders leaders;
    private final Trimmer trimmer;
    private final ReserveNotes notes;
    private final FlowMeter flow = new FlowMeter();

    private final Map<Cause, LongAdder> refusals = new EnumMap<>(Cause.class);
    private long lastDrainedBytes;
    private long flowingMillis;

    WriteAdmission(LogContext context, Leaders leaders, Trimmer trimmer, Metrics metrics) {
        this.context = context;
        this.backlog = context.backlog();
        this.leaders = leaders;
        this.trimmer = trimmer;
        this.notes = new ReserveNotes(context.wal());
        for (Cause cause : Cause.values()) {
            String name =
                    "log_refusals_total{cause=\"%s\"}".formatted(cause.name().toLowerCase(Locale.ROOT));
            refusals.put(cause, metrics.counter(name, "Writes refused before they were sequenced"));
        }
    }

    /** Null if the batch may be sequenced, and then it is counted against its producer and table. */
    @Nullable
    Problem admit(Leadership leadership, BacklogUsage producer, int bytes, Level level) {
        long now = context.now();
        if (!leadership.hasQuorum(now)) {
            return noQuorum();
        }
        if (level == Level.DURABLE && context.world().storeKnownDown()) {
            return refuse(Cause.STORE_DOWN, 1_000);
        }
        if (!context.wal().hasSlack()) {
            return diskFull();
        }
        LocalTable table = leadership.partition.table;

        // A batch bigger than a budget has to pass some time, so none counts for more than half of one.
        double added = Math.min(0.5, (double) bytes / context.limits().backlogBytes());
        double ownFill = budgetFill();
        double followerFill = followerFill(leadership, now);
        double own = admittedFill(ownFill) + added;
        double followers = admittedFill(followerFill) + added;
        double unreplicated = replicationFill()
                + Math.min(0.5, (double) bytes / context.limits().unreplicatedBytes());
        double compaction = table.compactionFill;
        double derived = Math.max(compaction, table.stageFill);
        if (Math.max(Math.max(own, followers), Math.max(unreplicated, derived)) > SHARED) {
            double allowed = context.shares().allowedFill(producer, !producer.equals(leadership.unnamed), table, bytes);
            if (own > allowed || followers > allowed) {
                Cause cause = own > allowed ? Cause.BACKLOG : Cause.FOLLOWERS;
                return refuse(cause, millisToDrain(Math.max(ownFill, followerFill) + added - allowed, now));
            }
            if (compaction > allowed) {
                return refuse(Cause.COMPACTION, MAX_HINT_MILLIS);
            }
            if (Math.min(table.stageFill, FULLEST_STAGE) > allowed) {
                return refuse(Cause.STAGE, (long) (STAGE_HINT_MILLIS * (1 + 10 * (table.stageFill - SHARED))));
            }
            if (unreplicated > allowed) {
                return refuse(Cause.REPLICATION, 2 * MIN_HINT_MILLIS);
            }
        }
        context.shares().chargeProducer(producer, bytes);
        context.shares().chargeTable(table, bytes);
        useReserve(Math.max(ownFill, followerFill), bytes);
        leaders.countUnreplicated(bytes);
        return null;
    }

    /** For requests that add no rows. They pass when the budgets for rows are full. */
    @Nullable
    Problem admitWaiter() {
        return leaders.waiters() < 2 * MAX_WAITERS ? null : refuse(Cause.REPLICATION, LogTiming.PING_MILLIS);
    }

    /** For a status call's fence, which may use the room between full and overfull. */
    @Nullable
    Problem admitFence(Leadership leadership) {
        if (!leadership.hasQuorum(context.now())) {
            return noQuorum();
        }
        if (admittedFill(budgetFill()) >= OVERFULL) {
            return refuse(Cause.BACKLOG, millisToDrain(0, context.now()));
        }
        useReserve(budgetFill(), FENCE_BYTES);
        return null;
    }

    Problem noQuorum() {
        return refuse(Cause.NO_QUORUM, LogTiming.PING_MILLIS);
    }

    Problem diskFull() {
        return refuse(Cause.DISK_FULL, 1_000);
    }

    void onReplayedNote(long location, MemorySegment note) {
        notes.onReplay(location, note);
    }

    /** Without a note, as in the log of an earlier release, all that was left in the reserve counts as admitted. */
    void countReplayed() {
        context.shares().useReserve(SHARED, notes.last().orElse(Math.clamp(budgetFill(), SHARED, 1) - SHARED));
    }

    /** Call it before a turn's sync, so that the count is as safe as the records that it counts. */
    void noteReserve() {
        notes.note(context.shares().reserveUsed(), budgetFill() > SHARED);
    }

    /** What this node tells its leaders. */
    float fill() {
        return context.wal().hasSlack() ? (float) budgetFill() : NO_ROOM;
    }

    LogLoad tick(long nowMillis) {
        context.shares().tick(nowMillis);
        flow.sample(nowMillis, backlog.addedBytes(), backlog.drainedBytes());
        double fill = fill();
        if (backlog.drainedBytes() != lastDrainedBytes || fill < SHARED / 4) {
            lastDrainedBytes = backlog.drainedBytes();
            flowingMillis = nowMillis;
        }
        double growth = flow.fillPerSecond() - drainPerSecond();
        // Whichever budget is tightest is taken to fill in step with the bytes.
        double bytesPerFill = fill > 0 && backlog.bytes() > 0 && fill > diskFill(0)
                ? backlog.bytes() / fill
                : context.limits().backlogBytes();
        double roomBytes = Math.max(0, SHARED - fill) * bytesPerFill;
        double headroom = roomBytes == 0 ? 0 : growth > 0 ? roomBytes / growth : LogLoad.AMPLE_SECONDS;
        return new LogLoad(
                backlog.bytes(),
                context.wal().sizeBytes(),
                Math.min(1, fill),
                drainPerSecond(),
                Math.min(headroom, LogLoad.AMPLE_SECONDS));
    }

    /** One follower with room is enough. But while nothing can drain, the other would only fill up behind it. */
    private double followerFill(Leadership leadership, long nowMillis) {
        double needed = leadership.followerFill(nowMillis);
        double fullest = leadership.fullestFollowerFill(nowMillis);
        return fullest > needed && context.world().storeKnownDown() ? fullest : needed;
    }

    private double admittedFill(double fill) {
        return fill >= NO_ROOM ? fill : context.shares().admittedFill(fill);
    }

    private void useReserve(double fill, int bytes) {
        context.shares()
                .useReserve(
                        fill,
                        Math.max(
                                (double) bytes / context.limits().backlogBytes(),
                                1.0 / context.limits().backlogRecords()));
    }

    private double drainPerSecond() {
        return context.world().storeKnownDown() ? 0 : flow.drainPerSecond();
    }

    /** A huge batch was admitted as half a budget. The rest of it makes the node full, but leaves the room for fences. */
    private double budgetFill() {
        long hugeBytes =
                Math.max(0, backlog.largestRecordBytes() - context.limits().backlogBytes() / 2);
        return Math.max(Math.min(1, fillWithout(0)), fillWithout(hugeBytes));
    }

    private double fillWithout(long ignoredBytes) {
        double bytes =
                (double) (backlog.bytes() - ignoredBytes) / context.limits().backlogBytes();
        double records = (double) backlog.records() / context.limits().backlogRecords();
        return Math.max(Math.max(bytes, records), diskFill(ignoredBytes));
    }

    private double diskFill(long ignoredBytes) {
        long beyondAllowance = context.wal().sizeBytes() - ignoredBytes - 3 * trimmer.allowanceBytes();
        return (double) beyondAllowance / DISK_FACTOR / context.limits().backlogBytes();
    }

    private double replicationFill() {
        double window = (double) leaders.unreplicatedBytes() / context.limits().unreplicatedBytes();
        // Two followers can make a quorum while this node's own disk falls behind.
        double unsynced =
                (double) context.wal().unsyncedBytes() / 8 / context.limits().unreplicatedBytes();
        return Math.max(Math.max(window, unsynced), (double) leaders.waiters() / MAX_WAITERS);
    }

    /** The longer nothing has drained, the longer it is likely to stay so. */
    private long millisToDrain(double excessFill, long nowMillis) {
        double drain = drainPerSecond();
        double atRate = drain > 0 ? 1000 * excessFill * context.limits().backlogBytes() / drain : LogTiming.PING_MILLIS;
        double stalled = context.world().storeKnownDown() ? 1_000 : 0;
        return (long) Math.max(Math.max(atRate, stalled), (nowMillis - flowingMillis) / 4.0);
    }

    private Problem refuse(Cause cause, long expectedMillis) {
        refusals.computeIfAbsent(cause, _ -> new LongAdder()).increment();
        long hint = Math.clamp(expectedMillis, MIN_HINT_MILLIS, MAX_HINT_MILLIS);
        return Problem.of(cause.code, "Node " + context.nodeId() + " refused the request: " + cause.text)
                .withOutcome(Outcome.NOT_WRITTEN)
                .withRetryAfterMillis(hint / 2 + context.random().nextLong(hint));
    }
}
