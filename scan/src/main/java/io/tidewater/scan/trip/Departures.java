package io.tidewater.scan.trip;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of one table's waiting reads leave on the next trip. A few trips run at a time, so the busier the nodes are,
 * the more reads share each message. It does no I/O and reads no clock, and one thread owns it.
 */
final class Departures<R> {
    static final int MAX_WAITING = 2_048;
    static final int MAX_READS_IN_TRIP = 64;

    /** How many trips may run at once, for one company and for all. */
    record Limits(int ofCompany, int ofTable) {}

    record Departure<R>(Object company, List<R> reads) {}

    private record Waiting<R>(@Nullable Object party, R read, long sinceMillis, long untilMillis) {}

    private static final class Line<R> {
        final Deque<Waiting<R>> waiting = new ArrayDeque<>();
        final Backlog order = new Backlog();
        int running;
    }

    private final Consumer<R> refuse;

    /** The one that has gone longest without a trip comes first. */
    private final SequencedMap<Object, Line<R>> lines = new LinkedHashMap<>();

    private int waiting;
    private int running;

    Departures(Consumer<R> refuse) {
        this.refuse = refuse;
    }

    /**
     * @param party if not null, the read leaves only with those of an equal one, which cost nothing more
     * @param untilMillis after this, the read is no longer worth starting
     */
    void add(Object company, @Nullable Object party, R read, long nowMillis, long untilMillis) {
        Line<R> line = lines.computeIfAbsent(company, _ -> new Line<>());
        line.waiting.add(new Waiting<>(party, read, nowMillis, untilMillis));
        if (++waiting > MAX_WAITING) {
            Line<R> longest = Collections.max(lines.values(), Comparator.comparingInt(some -> some.waiting.size()));
            refuse(longest.waiting.removeFirst());
            forgetIdleLines();
        }
    }

    /** Null if no trip may leave now. Each that does must be {@link #ended}. */
    @Nullable
    Departure<R> next(Limits limits, long nowMillis) {
        if (waiting == 0 || running >= limits.ofTable()) {
            return null;
        }
        for (Map.Entry<Object, Line<R>> entry : lines.entrySet()) {
            Line<R> line = entry.getValue();
            List<R> reads = line.running < limits.ofCompany() ? take(line, limits, nowMillis) : List.of();
            if (!reads.isEmpty()) {
                line.running++;
                running++;
                lines.putLast(entry.getKey(), line);
                return new Departure<>(entry.getKey(), reads);
            }
        }
        forgetIdleLines();
        return null;
    }

    /** A node reads for one trip on one thread, so a backlog is spread over all the trips that may run. */
    private List<R> take(Line<R> line, Limits limits, long nowMillis) {
        int count = Math.min(MAX_READS_IN_TRIP, Math.ceilDiv(line.waiting.size(), limits.ofCompany()));
        List<R> reads = new ArrayList<>(count);
        while (reads.size() < count && !line.waiting.isEmpty()) {
            long waitedMillis = nowMillis - line.waiting.getFirst().sinceMillis();
            Waiting<R> next =
                    line.order.takesNewest(waitedMillis) ? line.waiting.removeLast() : line.waiting.removeFirst();
            if (nowMillis > next.untilMillis()) {
                refuse(next);
            } else {
                waiting--;
                reads.add(next.read());
                if (next.party() != null) {
                    takeParty(line, next.party(), reads);
                    break;
                }
            }
        }
        return reads;
    }

    private void takeParty(Line<R> line, Object party, List<R> reads) {
        for (Iterator<Waiting<R>> others = line.waiting.iterator(); others.hasNext(); ) {
            Waiting<R> other = others.next();
            if (party.equals(other.party())) {
                others.remove();
                waiting--;
                reads.add(other.read());
            }
        }
    }

    void ended(Departure<R> trip) {
        Line<R> line = Objects.requireNonNull(lines.get(trip.company()));
        running--;
        if (--line.running == 0 && line.waiting.isEmpty()) {
            lines.remove(trip.company());
        }
    }

    /** Refuses the reads whose time has run out. */
    void expire(long nowMillis) {
        for (Line<R> line : lines.values()) {
            for (Iterator<Waiting<R>> reads = line.waiting.iterator(); reads.hasNext(); ) {
                Waiting<R> read = reads.next();
                if (nowMillis > read.untilMillis()) {
                    reads.remove();
                    refuse(read);
                }
            }
        }
        forgetIdleLines();
    }

    int waitingCount() {
        return waiting;
    }

    boolean isIdle() {
        return waiting == 0 && running == 0;
    }

    private void refuse(Waiting<R> read) {
        waiting--;
        refuse.accept(read.read());
    }

    private void forgetIdleLines() {
        lines.values().removeIf(line -> line.running == 0 && line.waiting.isEmpty());
    }
}
