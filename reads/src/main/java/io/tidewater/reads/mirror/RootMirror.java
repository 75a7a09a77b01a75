package io.tidewater.reads.mirror;

import io.tidewater.core.Cut;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.reads.rows.RowsByKey;
import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.cluster.TablePlacement;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A mirror that asks the leaders.
 *
 * <pre>
 * follow from a cut --> weigh what comes --> load the rows up to that cut, and add what has come --> serve
 * </pre>
 */
final class RootMirror extends Mirror {
    private static final long MAX_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    private final Sources sources;
    private final long incarnation;
    private final Rounds rounds;
    private final Changes changes = new Changes(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE));

    /** What has come while it is being loaded. */
    private final Queue<byte[]> early = new ConcurrentLinkedQueue<>();

    private Token cut;
    private long earlyBytes;
    private @Nullable Future<?> poll;

    RootMirror(Sources sources, Puller puller, Topic topic, Cut start, long since) {
        super(puller, topic, since);
        this.sources = sources;
        this.incarnation = sources.cluster().state().incarnation();
        this.rounds = new Rounds(start.positions());
        this.cut = Token.of(List.of(start));
    }

    @Override
    long sizeBytes() {
        return earlyBytes + super.sizeBytes();
    }

    /** For the loader's thread, so that little is left for {@link #serve}. */
    void addEarly(RowsByKey base) {
        for (byte[] entries = early.poll(); entries != null; entries = early.poll()) {
            base.add(entries, entries.length, RowsByKey.PARTS);
        }
    }

    void serve(RowsByKey base) {
        addEarly(base);
        rows = base;
        earlyBytes = 0;
        loaded.complete(null);
    }

    /** Hears of the end of the next whole round, or null if that is given up. */
    void afterRound(long from, Found.Listener listener) {
        find(new Wanted(topic, new long[0], from), System.nanoTime() + WAIT_NANOS, listener);
    }

    /** Call it between rounds. Null if the branch cannot go on from here. */
    Changes.@Nullable Update changesFor(Changes.Place place) {
        return changes.after(place, rows);
    }

    @Override
    void begin() {
        changes.nextRound();
        rounds.begin(beganNanos);
        poll = puller.loop.schedule(this::poll, lateNanos(), TimeUnit.NANOSECONDS);
        ask();
    }

    private void poll() {
        if (failure() == null && rounds.isOpen()) {
            long now = System.nanoTime();
            giveUp(waiter -> now - waiter.untilNanos() >= 0);
            // The leader of a partition that is failing over is not worth asking a hundred times a second.
            poll = puller.loop.schedule(
                    this::poll, Math.clamp((now - beganNanos) / 8, lateNanos(), MAX_POLL_NANOS), TimeUnit.NANOSECONDS);
            rounds.poll();
            ask();
        }
    }

    private void ask() {
        TablePlacement table = sources.cluster().state().tables().get(topic.subject.tableId());
        if (table == null) {
            end(new TidewaterException(ErrorCode.NOT_FOUND, "The table has been dropped"));
        } else if (failure() == null) {
            puller.send(
                    new MirrorProtocol.Pull(topic, incarnation, since()),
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
            if (failure() != null || !rounds.isOpen()) {
                rounds.take(ask, null);
                return;
            }
            if (rounds.take(ask, answer) && answer != null && answer.entries().length > 0) {
                add(answer.entries());
            }
            if (!rounds.isOpen()) {
                Objects.requireNonNull(poll).cancel(false);
                finish(this::cutNow);
            } else if (rounds.mayAskAgain(ask.source())) {
                ask();
            }
        } catch (RuntimeException e) {
            end(TidewaterException.from(e));
        }
    }

    private void add(byte[] entries) {
        if (loaded.isDone()) {
            rows.add(entries, entries.length, RowsByKey.PARTS);
            changes.add(entries);
        } else {
            earlyBytes += entries.length;
            early.add(entries);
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
}
