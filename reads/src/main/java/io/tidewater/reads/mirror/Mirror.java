package io.tidewater.reads.mirror;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.core.Cut;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.reads.rows.KeyRows;
import io.tidewater.reads.rows.RowsByKey;
import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.cluster.TablePlacement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One subject's rows from a time on, kept up with the leaders. A read waits for a round that began after it came, and is
 * answered at that round's cut. The mirrors' thread owns it, apart from its load.
 *
 * <pre>
 * follow from a cut --> weigh what comes --> load the rows up to that cut, and add what has come --> serve
 * </pre>
 */
final class Mirror {

    /** Followers are asked once a round takes some times longer than is usual, and at least this long. */
    private static final long LEAST_LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    private static final long MOST_LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    /** Longer than a failover. Reads then go to the general path, which names what is missing. */
    private static final long STUCK_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final int MAX_WAITING = 1 << 14;
    private static final int MAX_FOUND_BYTES = 8 << 20;

    private record Waiter(Wanted wanted, Found.Listener listener, long untilNanos) {}

    final Topic topic;

    private final Sources sources;
    private final Puller puller;
    private final EventExecutor loop;
    private final long incarnation;
    private final Rounds rounds;

    /** What has come while it is being loaded. */
    private final Queue<byte[]> early = new ConcurrentLinkedQueue<>();

    private @Nullable RowsByKey rows;
    private List<Waiter> next = new ArrayList<>();
    private List<Waiter> current = new ArrayList<>();
    private long since;
    private Token cut;
    private long pulledBytes;
    private long beganNanos = System.nanoTime();
    private long usualNanos;
    private boolean starting;
    private int sweptPart;
    private @Nullable Future<?> poll;
    private volatile @Nullable TidewaterException failure;

    Mirror(Sources sources, Puller puller, EventExecutor loop, Topic topic, Cut start, long since) {
        this.sources = sources;
        this.puller = puller;
        this.loop = loop;
        this.topic = topic;
        this.since = since;
        this.incarnation = sources.cluster().state().incarnation();
        this.rounds = new Rounds(start.positions());
        this.cut = Token.of(List.of(start));
    }

    long since() {
        return since;
    }

    /** Why it has ended, if it has. Any thread may ask. */
    @Nullable
    TidewaterException failure() {
        return failure;
    }

    long pulledBytes() {
        return pulledBytes;
    }

    long sizeBytes() {
        return rows == null ? pulledBytes : rows.sizeBytes();
    }

    /** For the loader's thread, so that little is left for {@link #serve}. */
    void addEarly(RowsByKey loaded) {
        for (byte[] entries = early.poll(); entries != null; entries = early.poll()) {
            loaded.add(entries, entries.length);
        }
    }

    void serve(RowsByKey loaded) {
        addEarly(loaded);
        rows = loaded;
    }

    void find(Wanted wanted, long untilNanos, Found.Listener listener) {
        if (failure != null || next.size() >= MAX_WAITING) {
            listener.accept(null);
            return;
        }
        next.add(new Waiter(wanted, listener, untilNanos));
        wantRound();
    }

    /** Keeps up, and frees a few of the rows before a time that no read has lately gone below. */
    void tick(long oldestWanted) {
        since = Math.max(since, oldestWanted);
        if (rows != null && since != Subject.ALWAYS) {
            rows.sweep(sweptPart++ % RowsByKey.PARTS, since);
            sweptPart %= RowsByKey.PARTS;
        }
        if (System.nanoTime() - beganNanos >= puller.keepUpNanos()) {
            wantRound();
        }
    }

    /** Runs something after the next whole round, or when that has been given up. */
    void afterRound(Runnable then) {
        find(new Wanted(topic, new long[0], since), System.nanoTime() + STUCK_NANOS, _ -> then.run());
    }

    private void wantRound() {
        if (!starting && !rounds.isOpen() && failure == null) {
            starting = true;
            puller.soon(this::begin);
        }
    }

    void end(TidewaterException reason) {
        failure = failure == null ? reason : failure;
        early.clear();
        giveUp(_ -> true);
    }

    private void begin() {
        starting = false;
        beganNanos = System.nanoTime();
        current = next;
        next = new ArrayList<>();
        rounds.begin(beganNanos);
        poll = loop.schedule(this::poll, lateNanos(), TimeUnit.NANOSECONDS);
        ask();
    }

    private void poll() {
        if (failure == null && rounds.isOpen()) {
            long now = System.nanoTime();
            giveUp(waiter -> now - waiter.untilNanos() >= 0 || now - beganNanos > STUCK_NANOS);
            // The leader of a partition that is failing over is not worth asking a hundred times a second.
            poll = loop.schedule(
                    this::poll,
                    Math.clamp((now - beganNanos) / 8, lateNanos(), 4 * MOST_LATE_NANOS),
                    TimeUnit.NANOSECONDS);
            rounds.poll();
            ask();
        }
    }

    private void ask() {
        TablePlacement table = sources.cluster().state().tables().get(topic.subject.tableId());
        if (table == null) {
            end(new TidewaterException(ErrorCode.NOT_FOUND, "The table has been dropped"));
        } else if (failure == null) {
            puller.send(
                    new MirrorProtocol.Pull(topic, incarnation, since),
                    rounds.due(table.assignments(), System.nanoTime(), lateNanos()),
                    this::hear);
        }
    }

    private void hear(Rounds.Ask ask, Rounds.@Nullable Answer answer, @Nullable Throwable problem) {
        try {
            boolean fromLeader = ask.source().node().equals(ask.source().leader());
            if (problem != null
                    && fromLeader
                    && !TidewaterException.from(problem).code().isTransient()) {
                end(TidewaterException.from(problem));
            }
            if (failure != null || !rounds.isOpen()) {
                rounds.take(ask, null);
                return;
            }
            if (rounds.take(ask, answer) && answer != null) {
                add(answer.entries());
            }
            if (!rounds.isOpen()) {
                finish();
            } else if (rounds.mayAskAgain(ask.source())) {
                ask();
            }
        } catch (RuntimeException e) {
            end(TidewaterException.from(e));
        }
    }

    private void add(byte[] entries) {
        pulledBytes += entries.length;
        if (rows != null) {
            rows.add(entries, entries.length);
        } else if (entries.length > 0) {
            early.add(entries);
        }
    }

    private void finish() {
        Objects.requireNonNull(poll).cancel(false);
        usualNanos += (Math.min(System.nanoTime() - beganNanos, lateNanos()) - usualNanos) / 16;
        Token at = current.isEmpty() ? null : cutNow();
        List<Waiter> answered = current;
        current = new ArrayList<>();
        if (!next.isEmpty()) {
            wantRound();
        }

        for (Waiter waiter : answered) {
            waiter.listener().accept(at == null ? null : find(waiter.wanted(), at));
        }
    }

    /** Null if the retention floors are not known. */
    private @Nullable Token cutNow() {
        Subject subject = topic.subject;
        Floors floors = sources.readers().catalog().knownFloors(subject.tableId());
        if (floors == null) {
            return null;
        }
        if (rounds.takeMoved() || !floors.equals(cut.cuts().getFirst().floors())) {
            cut = Token.of(
                    List.of(new Cut(subject.tableId(), rounds.positions().clone(), subject.schemaVersion(), floors)));
        }
        return cut;
    }

    private @Nullable Found find(Wanted wanted, Token at) {
        List<KeyRows> found = new ArrayList<>(1);
        long bytes = 0;
        for (long key : wanted.keys()) {
            KeyRows ofKey = Objects.requireNonNull(rows).find(key);
            if (ofKey != null) {
                found.add(ofKey);
                bytes += ofKey.sizeBytes();
            }
        }
        return wanted.since() < since || bytes > MAX_FOUND_BYTES ? null : new Found(at, since, found);
    }

    private long lateNanos() {
        return Math.clamp(2 * usualNanos, LEAST_LATE_NANOS, MOST_LATE_NANOS);
    }

    private void giveUp(Predicate<Waiter> which) {
        List<Waiter> dropped = new ArrayList<>();
        current.removeIf(waiter -> which.test(waiter) && dropped.add(waiter));
        next.removeIf(waiter -> which.test(waiter) && dropped.add(waiter));
        dropped.forEach(waiter -> waiter.listener().accept(null));
    }
}
