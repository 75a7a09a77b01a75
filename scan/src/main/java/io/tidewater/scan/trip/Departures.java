package io.tidewater.scan.trip;

import io.tidewater.scan.ReadQueue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of one table's waiting reads leave on the next trip. A few trips run at a time, so the busier the nodes are,
 * the more reads share each message. It does no I/O and reads no clock, and one thread owns it.
 *
 * <p>The reads of a trip that a late or failed node has turned back wait again, and one at a time scouts the way. The general path
 * costs ten times as much, so they take it only if the trouble outlasts a failover.
 */
final class Departures<R extends Departures.Read> {
    static final int MAX_READS_IN_TRIP = 64;

    /** Full trips gain nothing by waiting, and with so few under way the nodes would be idle between them. */
    private static final int BACKLOG_FACTOR = 2;

    static final long SCOUT_GAP_MILLIS = 10;
    static final long LASTING_TROUBLE_MILLIS = 3_000;

    /** A line in lasting trouble holds no reads, and is remembered for this long after its last scout. */
    private static final long MEMORY_MILLIS = 1_000;

    /** A waiting read. It is equal only to itself. */
    interface Read {
        /** If not null, the read leaves only with those of an equal one, which cost nothing more. */
        @Nullable
        Object party();

        long cameMillis();

        /** After this, the read is no longer worth starting. */
        long untilMillis();

        long heapBytes();

        /** Leaves it to the general path. */
        void decline();

        void refuse();
    }

    /** How many trips may run at once, for one company and for all. */
    record Limits(int ofCompany, int ofTable) {}

    record Departure<R>(Object company, List<R> reads) {}

    private static final class Line<R> {
        final ReadQueue<R> waiting;
        int running;

        /** Whether different reads share its trips. Those that cannot are large, and more at once would only slow each. */
        boolean isShared;

        /** Whether its last trip was turned back. The times count only then. */
        boolean isTroubled;

        long firstTroubleMillis;
        long lastTroubleMillis;

        Line(long nowMillis) {
            waiting = new ReadQueue<>(nowMillis);
        }

        boolean hasLastingTrouble() {
            return isTroubled && lastTroubleMillis - firstTroubleMillis >= LASTING_TROUBLE_MILLIS;
        }

        boolean mayLeave(Limits limits, long nowMillis) {
            return isTroubled
                    ? running == 0 && nowMillis - lastTroubleMillis >= SCOUT_GAP_MILLIS
                    : running
                            < limits.ofCompany()
                                    * (isShared && waiting.size() >= MAX_READS_IN_TRIP ? BACKLOG_FACTOR : 1);
        }

        boolean isIdle(long nowMillis) {
            return running == 0
                    && waiting.isIdle(nowMillis)
                    && (!hasLastingTrouble() || nowMillis - lastTroubleMillis >= MEMORY_MILLIS);
        }
    }

    private final long maxBytes;

    /** The one that has gone longest without a trip comes first. */
    private final SequencedMap<Object, Line<R>> lines = new LinkedHashMap<>();

    private long waitingBytes;
    private int running;

    /** @param maxBytes for the reads that wait */
    Departures(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    void add(Object company, R read, Limits limits) {
        long nowMillis = read.cameMillis();
        Line<R> line = lines.computeIfAbsent(company, _ -> new Line<>(nowMillis));
        if (line.hasLastingTrouble() && !line.mayLeave(limits, nowMillis)) {
            read.decline();
        } else if (line.waiting.admits(nowMillis)) {
            line.waiting.add(read, nowMillis);
            waitingBytes += read.heapBytes();
        } else {
            read.refuse();
        }
        while (waitingBytes > maxBytes) {
            Line<R> longest = Collections.max(lines.values(), Comparator.comparingInt(some -> some.waiting.size()));
            left(longest.waiting.removeOldest()).refuse();
        }
    }

    /** Null if no trip may leave now. Each that does must be {@link #ended}. */
    @Nullable
    Departure<R> next(Limits limits, long nowMillis) {
        if (waitingBytes == 0 || running >= limits.ofTable()) {
            return null;
        }
        for (Map.Entry<Object, Line<R>> entry : lines.entrySet()) {
            Line<R> line = entry.getValue();
            List<R> reads = line.mayLeave(limits, nowMillis) ? take(line, limits, nowMillis) : List.of();
            if (!reads.isEmpty()) {
                line.isShared = reads.getFirst().party() == null;
                line.running++;
                running++;
                lines.putLast(entry.getKey(), line);
                return new Departure<>(entry.getKey(), reads);
            }
        }
        return null;
    }

    /** A node reads for one trip on one thread, so a backlog is spread over all the trips that may run. */
    private List<R> take(Line<R> line, Limits limits, long nowMillis) {
        int count = line.isTroubled
                ? 1
                : Math.min(MAX_READS_IN_TRIP, Math.ceilDiv(line.waiting.size(), limits.ofCompany()));
        List<R> reads = new ArrayList<>(count);
        while (reads.size() < count && !line.waiting.isEmpty()) {
            R next = left(line.waiting.take(nowMillis));
            if (nowMillis > next.untilMillis()) {
                giveUp(line, next, nowMillis);
                continue;
            }
            reads.add(next);
            Object party = next.party();
            if (party != null) {
                line.waiting.takeAll(other -> party.equals(other.party())).forEach(other -> reads.add(left(other)));
                break;
            }
        }
        return reads;
    }

    /** Has a read of a trip that has not yet {@link #ended} wait for another. */
    void putBack(Departure<R> trip, R read) {
        Objects.requireNonNull(lines.get(trip.company())).waiting.putBack(read, read.cameMillis());
        waitingBytes += read.heapBytes();
    }

    /** @param turnedBack those of its reads that met a late or failed node */
    void ended(Departure<R> trip, List<R> turnedBack, long nowMillis) {
        Line<R> line = Objects.requireNonNull(lines.get(trip.company()));
        running--;
        line.running--;
        line.firstTroubleMillis = line.isTroubled ? line.firstTroubleMillis : nowMillis;
        line.lastTroubleMillis = nowMillis;
        line.isTroubled = !turnedBack.isEmpty();
        turnedBack.forEach(read -> putBack(trip, read));
        if (line.hasLastingTrouble()) {
            line.waiting.removeAll(_ -> true).forEach(read -> left(read).decline());
        }
        if (line.isIdle(nowMillis)) {
            lines.remove(trip.company());
        }
    }

    /** Gives up the reads whose time has run out, and the backlog of a line that has begun to shed. */
    void expire(long nowMillis) {
        for (Line<R> line : lines.values()) {
            line.waiting.shed(nowMillis).forEach(read -> left(read).refuse());
            line.waiting
                    .removeAll(read -> nowMillis > read.untilMillis())
                    .forEach(read -> giveUp(line, left(read), nowMillis));
        }
        lines.values().removeIf(line -> line.isIdle(nowMillis));
    }

    boolean isIdle() {
        return lines.isEmpty();
    }

    /** In trouble, the general path may find another way in the time that is left, or can say which node is missing. */
    private void giveUp(Line<R> line, R read, long nowMillis) {
        if (line.isTroubled) {
            read.decline();
        } else {
            line.waiting.noteRefusal(nowMillis);
            read.refuse();
        }
    }

    private R left(R read) {
        waitingBytes -= read.heapBytes();
        return read;
    }
}
