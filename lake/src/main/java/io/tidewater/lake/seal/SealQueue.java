package io.tidewater.lake.seal;

import io.tidewater.core.batch.BatchPacker;
import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.node.Halving;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one node seals some partitions of one table, and follows each seal to the catalog. It does no I/O and reads no clock. One
 * thread owns it.
 *
 * <p>Each seal starts where the one before it ends, so several can be on their way. Only the catalog's ends say how a
 * seal fared: it is done once they cover it, whoever's file did that, and it is lost if the committer has answered and
 * they do not, or if another's file has taken a part of it. A lost seal takes those that follow with it.
 */
public final class SealQueue {
    static final int MAX_IN_FLIGHT = 4;

    /** With this share of the hot tier's budget in use, rows are sealed early. */
    static final double PRESSURE = 0.3;

    /** How soon a table without new rows is asked for records that have none. */
    static final long PROBE_MILLIS = 1_000;

    /** A file that is not in the store this long after its rows were taken is overdue. */
    static final long OVERDUE_MILLIS = 30_000;

    /** A seal of up to this size is encoded in milliseconds, and its upload is like those of a commit. */
    private static final long SMALL_BYTES = 2 << 20;

    /** After a small upload that took longer, none is announced until one has been quicker, since it would hold up other nodes' rows. */
    private static final long SLOW_UPLOAD_MILLIS = 400;

    /** From this much, a seal is a burst of work for a core, the disk and the store, and a commit of its own costs little beside it. */
    private static final long LARGE_BYTES = 16 << 20;

    /** Beyond so many leaders, smaller seals are as much of a burst if all come together. */
    private static final int FEW_LEADERS = 3;

    private static final long REMINDER_MILLIS = 5_000;
    private static final long MIN_TAKE_BYTES = 64 << 10;
    private static final long RETRY_MILLIS = 100;
    private static final long NEVER = Long.MAX_VALUE;

    /**
     * The node's backlog: of this queue's partitions, of all tables (which matters only under pressure), and as a share of its
     * budget.
     */
    public record Load(long tableBytes, long nodeBytes, double pressure) {}

    /** One sending of a seal. An answer to an earlier {@code round} is ignored. */
    public record Attempt(long sealId, long round, TableUpdate.Append append, boolean trickle) {}

    private static final class Seal {
        final long id;
        final List<TableUpdate.Span> spans;
        final BitSet partitions = new BitSet();
        final long bytes;
        final boolean trickle;
        TableUpdate.@Nullable Append uploaded;
        boolean announced;
        long uploadMillis = NEVER;
        boolean sent;
        long answeredVersion = NEVER;
        long remindAtMillis;

        Seal(long id, List<TableUpdate.Span> spans, long bytes, boolean trickle, long takenMillis) {
            this.remindAtMillis = takenMillis + OVERDUE_MILLIS;
            this.trickle = trickle;
            this.id = id;
            this.spans = spans;
            this.bytes = bytes;
            spans.forEach(span -> partitions.set(span.partition()));
        }

        boolean isSlowAt(long nowMillis) {
            return nowMillis - uploadMillis > SLOW_UPLOAD_MILLIS;
        }
    }

    private final LakeSettings settings;
    private final Deque<Seal> seals = new ArrayDeque<>();
    private final BitSet lostPartitions = new BitSet();
    private final Halving takeBytes;
    private long lastId;
    private long round;
    private boolean urgent;
    /** The last take left rows behind that should not wait anew. */
    private boolean hasRest;

    /** A version has come while rows were awaited, so the next commit is about to start. */
    private boolean isCommitDue;

    private boolean isHolding;
    private boolean hasToldOfHolding;
    private long seenVersion;
    private boolean uploadsSlowly;
    private boolean trickleDue;
    private long phaseMillis;
    private double turn;
    private long largeBytes = LARGE_BYTES;
    private long rowsSinceMillis = NEVER;
    private long largeSinceMillis = NEVER;
    private long lastTakeMillis;
    private long pausedUntilMillis;
    private long dueMillis;
    private double logBytesPerFileByte = 1;

    public SealQueue(LakeSettings settings, long nowMillis) {
        this.settings = settings;
        this.lastTakeMillis = nowMillis - PROBE_MILLIS;
        this.pausedUntilMillis = nowMillis;
        this.takeBytes = new Halving(MIN_TAKE_BYTES, settings.sealMaxBytes());
    }

    /**
     * The most that the next seal should take. It halves when one fails, since a disk that the log has filled may have room for
     * a smaller file, and only seals empty the log.
     */
    public long takeBytes() {
        return takeBytes.size();
    }

    /** The same if its file should be of about this size at most, since rows become durable only a file at a time. */
    long takeBytes(long fileBytes) {
        return Math.min(takeBytes.size(), (long) (fileBytes * logBytesPerFileByte));
    }

    /** So many bytes of the log have made files of this size, which can be more if the batches were packed. */
    void encoded(long logBytes, long fileBytes) {
        if (logBytes >= MIN_TAKE_BYTES && fileBytes > 0) {
            logBytesPerFileByte = Math.max(1.0 / BatchPacker.MAX_RATIO, (double) logBytes / fileBytes);
        }
    }

    /** Whether smaller seals would follow if this one failed. A batch is never cut, so otherwise it needs {@link SealParts}. */
    static boolean isDivisible(long bytes, long largestBatchBytes) {
        return bytes > 2 * Math.max(MIN_TAKE_BYTES, largestBatchBytes);
    }

    /** Someone waits for the rows that are replicated now. */
    public void hurry() {
        urgent = true;
    }

    /** Adding this to the time gives one on which all nodes about agree. If they do not, that only costs requests. */
    public void align(long newPhaseMillis) {
        phaseMillis = newPhaseMillis;
    }

    /** A table's leaders take their large seals in turn through each interval, so that those that began together do not all seal at once for ever. */
    void setTurn(int place, int leaders) {
        turn = (double) place / leaders;
        largeBytes = LARGE_BYTES * FEW_LEADERS / Math.max(FEW_LEADERS, leaders);
    }

    public boolean isEmpty() {
        return seals.isEmpty();
    }

    /** Those of the seals of at least this size. */
    BitSet partitionsInFlight(long leastBytes) {
        BitSet partitions = new BitSet();
        for (Seal seal : seals) {
            if (seal.bytes >= leastBytes) {
                partitions.or(seal.partitions);
            }
        }
        return partitions;
    }

    /** Those of the seals that have failed or been lost since the last call. */
    BitSet takeLostPartitions() {
        BitSet lost = (BitSet) lostPartitions.clone();
        lostPartitions.clear();
        return lost;
    }

    /** Seals with lower IDs are done or lost. */
    long firstPendingId() {
        return seals.isEmpty() ? lastId + 1 : seals.getFirst().id;
    }

    public boolean shouldTake(Load load, long nowMillis) {
        long waitingBytes =
                load.tableBytes() - seals.stream().mapToLong(seal -> seal.bytes).sum();
        rowsSinceMillis = waitingBytes > 0 ? Math.min(rowsSinceMillis, nowMillis) : NEVER;
        largeSinceMillis = waitingBytes >= largeBytes ? Math.min(largeSinceMillis, nowMillis) : NEVER;
        long restMillis = nowMillis - lastTakeMillis;
        trickleDue = false;
        dueMillis = nowMillis;
        if (seals.size() >= MAX_IN_FLIGHT || nowMillis < pausedUntilMillis) {
            return false;
        }
        // A small seal makes the next commit if it is taken when the last one ends. Taken before, it would only leave
        // out later rows.
        boolean followsCommits =
                !uploadsSlowly && waitingBytes <= SMALL_BYTES && !seals.isEmpty() && seals.getLast().announced;
        if (urgent && (seals.isEmpty() || (followsCommits ? isCommitDue : restMillis >= settings.sealGapMillis()))) {
            return true;
        }
        isHolding |= urgent && followsCommits;
        if (waitingBytes <= 0) {
            return seals.isEmpty() && restMillis >= PROBE_MILLIS;
        }
        // Under pressure, a table with a small share of the backlog would only make tiny files.
        boolean relieves =
                waitingBytes >= load.nodeBytes() / MAX_IN_FLIGHT || (seals.isEmpty() && restMillis >= PROBE_MILLIS);
        if (hasRest || waitingBytes >= settings.sealMaxBytes() || (load.pressure() >= PRESSURE && relieves)) {
            return true;
        }
        if (waitingBytes >= settings.trickleBytes()) {
            dueMillis = Math.min(rowsSinceMillis + settings.sealIntervalMillis(), nextTurnMillis());
            return nowMillis >= dueMillis;
        }
        // The first rows of a fast stream look like a trickle too, so they get a moment to be joined by more.
        long ripeAtMillis = rowsSinceMillis + settings.sealIntervalMillis() / 8;
        long periodMillis = settings.tricklePeriodMillis();
        dueMillis = ripeAtMillis + Math.floorMod(-(ripeAtMillis + phaseMillis), periodMillis);
        trickleDue = nowMillis >= dueMillis;
        return trickleDue;
    }

    /** The first that comes while the waiting rows are many. */
    private long nextTurnMillis() {
        long intervalMillis = Math.max(1, settings.sealIntervalMillis());
        return largeSinceMillis == NEVER
                ? NEVER
                : largeSinceMillis
                        + Math.floorMod(
                                (long) (turn * intervalMillis) - largeSinceMillis - phaseMillis, intervalMillis);
    }

    /** True once after {@link #shouldTake} has begun to hold awaited rows back for the next commit. */
    boolean tellsOfHolding() {
        boolean tells = isHolding && !hasToldOfHolding;
        hasToldOfHolding = isHolding;
        return tells;
    }

    /** When time alone makes due the rows that {@link #shouldTake} last left waiting. It has passed if they wait for something else. */
    long dueMillis() {
        return dueMillis;
    }

    /** How long until a pause or the gap between seals ends, if that is sooner than the limit. */
    public long millisToWait(long nowMillis, long limitMillis) {
        long endMillis = urgent && pausedUntilMillis <= nowMillis
                ? lastTakeMillis + settings.sealGapMillis()
                : pausedUntilMillis;
        return endMillis > nowMillis ? Math.min(limitMillis, endMillis - nowMillis) : limitMillis;
    }

    /** By partition, where the next seal starts. The log hears of durable ends later than this queue does. */
    public Map<Integer, LogMark> marks(Root root) {
        Map<Integer, LogMark> marks = new HashMap<>();
        for (int partition = 0; partition < root.boundary().length; partition++) {
            marks.put(partition, root.end(partition));
        }
        seals.forEach(seal -> seal.spans.forEach(span -> marks.put(span.partition(), span.to())));
        return marks;
    }

    /** Records what was taken from the log, which may be nothing, and returns the seal's ID. */
    long taken(List<TableUpdate.Span> spans, long bytes, boolean isCutShort, long nowMillis) {
        lastTakeMillis = nowMillis;
        // What is left may never reach the size at which it would be due, or may have waited its time already.
        hasRest = isCutShort
                && (bytes < settings.sealMaxBytes() / 2
                        || rowsSinceMillis <= nowMillis - settings.sealIntervalMillis()
                        || nextTurnMillis() <= nowMillis);
        rowsSinceMillis = NEVER;
        largeSinceMillis = NEVER;
        urgent &= isCutShort;
        isCommitDue &= isCutShort;
        isHolding = false;
        hasToldOfHolding = false;
        if (!spans.isEmpty()) {
            seals.add(new Seal(++lastId, spans, bytes, trickleDue, nowMillis));
        }
        return lastId;
    }

    /** Notes that the upload of a seal's only file starts, and returns whether to announce the seal. */
    boolean uploading(long sealId, long nowMillis) {
        Seal seal = find(sealId).orElse(null);
        if (seal == null || seal.bytes > SMALL_BYTES || seal.uploadMillis != NEVER) {
            return false;
        }
        seal.uploadMillis = nowMillis;
        seal.announced = !uploadsSlowly
                && !seal.trickle
                && seals.stream()
                        .takeWhile(earlier -> earlier.id < sealId)
                        .allMatch(earlier -> earlier.sent || (earlier.announced && !earlier.isSlowAt(nowMillis)));
        return seal.announced;
    }

    void timeUpload(long sealId, long nowMillis) {
        find(sealId)
                .filter(seal -> seal.uploadMillis != NEVER)
                .ifPresent(seal -> uploadsSlowly = seal.isSlowAt(nowMillis));
    }

    public void uploaded(long sealId, TableUpdate.Append append) {
        find(sealId).ifPresent(seal -> seal.uploaded = append);
        takeBytes.relax();
    }

    /** True every few seconds while a file is overdue. */
    boolean remindsOfUpload(long nowMillis) {
        for (Seal seal : seals) {
            if (seal.uploaded == null && nowMillis >= seal.remindAtMillis) {
                seal.remindAtMillis = nowMillis + REMINDER_MILLIS;
                return true;
            }
        }
        return false;
    }

    /** The seal's file could not be made. */
    public void failed(long sealId, long nowMillis) {
        Seal failed = find(sealId).orElse(null);
        if (failed != null) {
            takeBytes.halve(failed.bytes);
            loseFrom(sealId);
            pausedUntilMillis = nowMillis + PROBE_MILLIS;
        }
    }

    /** The seals to send to the committer now, in order. */
    public List<Attempt> toSend(long nowMillis) {
        List<Attempt> attempts = new ArrayList<>(0);
        for (Seal seal : seals) {
            if (seal.uploaded == null || nowMillis < pausedUntilMillis) {
                break;
            }
            if (!seal.sent) {
                seal.sent = true;
                attempts.add(new Attempt(seal.id, round, seal.uploaded, seal.trickle));
            }
        }
        return attempts;
    }

    public void answered(Attempt attempt, long version) {
        if (attempt.round() == round) {
            find(attempt.sealId()).ifPresent(seal -> seal.answeredVersion = version);
        }
    }

    public void unanswered(Attempt attempt, long nowMillis) {
        if (attempt.round() == round) {
            sendAgain();
            pausedUntilMillis = nowMillis + RETRY_MILLIS;
        }
    }

    /** Forgets what was sent, since a seal that did not arrive would make those after it look like gaps. */
    public void sendAgain() {
        round++;
        for (Seal seal : seals) {
            seal.announced = false;
            seal.sent = false;
            seal.answeredVersion = NEVER;
        }
    }

    /** Settles seals against the newest known version, and returns how many were lost. */
    public int settle(Root root) {
        isCommitDue |= urgent && root.version() > seenVersion;
        seenVersion = root.version();
        while (!seals.isEmpty() && covers(root, seals.getFirst())) {
            seals.removeFirst();
        }
        int before = seals.size();
        if (!seals.isEmpty() && seals.getFirst().answeredVersion <= root.version()) {
            loseFrom(firstPendingId());
        }
        seals.stream().filter(seal -> isOvertaken(root, seal)).findFirst().ifPresent(seal -> loseFrom(seal.id));
        return before - seals.size();
    }

    /** The committer is sure to refuse it, but on a slow store only after minutes. */
    private static boolean isOvertaken(Root root, Seal seal) {
        return !covers(root, seal)
                && seal.spans.stream()
                        .anyMatch(span -> span.from().recordNumber() < root.recordNumbers()[span.partition()]);
    }

    private void loseFrom(long sealId) {
        while (!seals.isEmpty() && seals.getLast().id >= sealId) {
            lostPartitions.or(seals.removeLast().partitions);
        }
        urgent = true;
    }

    /**
     * A span of a refused seal that starts beyond the catalog's end. The log starts none above its durable mark, so that mark
     * came from a version which this catalog lacks. Sealing again cannot help, and so is put off. Call it before {@link #settle}.
     */
    public Optional<TableUpdate.Span> gapAt(Root root, long nowMillis) {
        Optional<TableUpdate.Span> gap = seals.stream()
                .filter(seal -> !covers(root, seal))
                .findFirst()
                .filter(seal -> seal.answeredVersion <= root.version())
                .flatMap(seal -> seal.spans.stream()
                        .filter(span -> startsBeyond(root, span))
                        .findFirst());
        pausedUntilMillis = gap.isPresent() ? nowMillis + PROBE_MILLIS : pausedUntilMillis;
        return gap;
    }

    static boolean startsBeyond(Root root, TableUpdate.Span span) {
        return span.from().recordNumber() > root.recordNumbers()[span.partition()];
    }

    private static boolean covers(Root root, Seal seal) {
        return seal.spans.stream().allMatch(span -> span.to().recordNumber() <= root.recordNumbers()[span.partition()]);
    }

    private Optional<Seal> find(long sealId) {
        return seals.stream().filter(seal -> seal.id == sealId).findFirst();
    }
}
