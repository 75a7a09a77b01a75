package io.tidewater.reads.mirror;

import io.tidewater.columns.vector.Bytes;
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
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One subject's rows from a time on. A read waits for a round that began after it came, and is answered at that round's cut.
 * It follows the leaders from some positions at once, and serves when it is given the rows up to those. The mirrors' thread owns it.
 */
final class Mirror implements MirrorMemory {

    private static final Logger LOG = LoggerFactory.getLogger(Mirror.class);
    private static final int MAX_FOUND_BYTES = 8 << 20;

    /** Each answer to another node is a copy, so a round gives no more than this to the reads that find many rows. */
    private static final int MAX_ROUND_BYTES = 2 * MAX_FOUND_BYTES;

    /** From this many a second on, its rounds follow one another. */
    private static final int BUSY_READS_PER_SECOND = 100;

    /** It asks, even without reads, once about this much is new, so that no read's round has much to carry. */
    private static final long KEEP_UP_BYTES = 256 << 10;

    /** Mirrors that grow by no more at a time can wait for the regular check of the budget, which ends the largest. */
    private static final int FEW_BYTES = 64 << 10;

    /** A table may be younger than what its reads ask for, so only this much of it is taken for granted. */
    private static final double ASSUMED_SPAN_MILLIS = 300_000;

    private static final int SAMPLE_BYTES = 256 << 10;
    private static final long QUIET_MILLIS = 3_000;
    private static final long MAX_WEIGHED_MILLIS = 40_000;
    private static final long LEAST_REFRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    private static final long MAX_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    final EncodedSubject encodedSubject;
    final long incarnation;

    /** The number of shards whose owners it has told to copy their rows from it. */
    int offeredShardCount;

    private final MirrorDependencies sources;
    private final Puller puller;
    private final BooleanSupplier hasRoom;
    private final PullRounds rounds;
    private final WaitingReads reads = new WaitingReads();
    private final Rate readRate = new Rate(System.nanoTime());
    private final Rate byteRate = new Rate(System.nanoTime());
    private final MirrorCopySource changes;

    /** What has come before it had the earlier rows. */
    private final Queue<byte[]> early = new ConcurrentLinkedQueue<>();

    private @Nullable RowsByKey rows;
    private @Nullable Token cut;
    private @Nullable Future<?> poll;
    private long earlyBytes;
    private long addedBytes;
    /** What it will take for each byte of entries. */
    private double guessedShare = RowsByKey.UNPACKED_SHARE;

    private long weighedFromNanos = System.nanoTime();
    private long since;
    private long beganNanos = System.nanoTime();
    private @Nullable Long round;
    private long halfNanos;

    private long refreshedNanos;
    private boolean inRound;
    /** From the start of a round to its end. Rows from files can open partitions at other times too. */
    private boolean isAsking;

    private boolean needsProof;
    private int sweptPart;
    private volatile @Nullable TidewaterException failure;

    /** @param hasRoom whether the node's mirrors are within their budget now */
    Mirror(
            MirrorDependencies sources,
            Puller puller,
            BooleanSupplier hasRoom,
            EncodedSubject encodedSubject,
            long incarnation,
            long[] start,
            long since) {
        this.sources = sources;
        this.puller = puller;
        this.changes = new MirrorCopySource(
                ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE), puller.copyMemory.newLoan());
        this.hasRoom = hasRoom;
        this.encodedSubject = encodedSubject;
        this.incarnation = incarnation;
        this.rounds = new PullRounds(start, puller.hubs);
        this.since = since;
    }

    long since() {
        return since;
    }

    /** Why it has ended, if it has. Any thread may ask. */
    @Nullable
    TidewaterException failure() {
        return failure;
    }

    @Override
    public long sizeBytes() {
        return rows == null ? earlyBytes : rows.sizeBytes();
    }

    /** Guesses the size of a table's rows from a time on, by the rate of its new ones. It is 0 for a view, whose rows merge. */
    long expectedBytes(long from) {
        Subject subject = encodedSubject.subject;
        if (subject.viewId() != 0 || from == Subject.ALWAYS) {
            return 0;
        }
        double spanMillis = System.currentTimeMillis() - (double) from * subject.microsPerTime() / 1_000;
        // A young mirror has few rows for each key, so its own figure counts only if it is lower.
        double share = rows == null ? guessedShare : Math.min(guessedShare, rows.bytesPerEntryByte());
        return (long) (share * addedBytes * Math.min(spanMillis, ASSUMED_SPAN_MILLIS) / Math.max(1, weighedMillis()));
    }

    /** Finds out from the entries that have come so far how well its rows will pack. */
    void guessPacking() {
        Bytes sample = new Bytes();
        for (Iterator<byte[]> each = early.iterator(); each.hasNext() && sample.at < SAMPLE_BYTES; ) {
            byte[] entries = each.next();
            sample.write(entries, 0, entries.length);
        }
        guessedShare = RowsByKey.guessBytesPerEntryByte(encodedSubject.layout, Arrays.copyOf(sample.array, sample.at));
    }

    /** For how long it has measured the rate of its new rows. */
    long weighedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - weighedFromNanos);
    }

    @Override
    public void end(TidewaterException reason) {
        failure = failure == null ? reason : failure;
        changes.close();
        reads.giveUp(_ -> true);
    }

    /** For the loader's thread, so that little is left for {@link #serve}. */
    RowsByKey addEarly(RowsByKey base) {
        for (byte[] entries = early.poll(); entries != null; entries = early.poll()) {
            base.add(entries, entries.length, RowsByKey.PARTS);
        }
        return base;
    }

    /** Takes the rows up to the positions from which it follows. */
    Mirror serve(RowsByKey base) {
        addEarly(base);
        rows = base;
        return this;
    }

    void find(WaitingReads.Read read) {
        readRate.add(1);
        if (failure == null && reads.add(read)) {
            wantRound();
        } else {
            read.listener().accept(null);
        }
    }

    /** Whether it has no room for another read. */
    boolean isCrowded() {
        return failure == null && reads.isFull();
    }

    /** Whether its round is stuck because no other node answers this one. The general path then sends the client elsewhere. */
    boolean isCutOff(long nowNanos) {
        return inRound && !rounds.isSuspended() && puller.contact.isLost(beganNanos, nowNanos);
    }

    /** The next step of another node's copy. If this throws, the copy may start again later. */
    MirrorProtocol.Step stepAfter(String node, Subject shard, MirrorCopySource.Place place) {
        MirrorCopySource.Update update =
                rows == null ? null : changes.after(node, shard, place, rows, System.nanoTime());
        if (update == null) {
            throw new TidewaterException(
                    ErrorCode.OVERLOADED, "The mirror has too many copies, or this one is too far behind");
        }
        return new MirrorProtocol.Step(
                update,
                rounds.positions().clone(),
                since,
                sizeBytes() * encodedSubject.subject.shardCount() / shard.shardCount());
    }

    /** Keeps up, and frees a few of the rows before a time that no read has lately gone below. */
    void tick(long oldestWanted) {
        long now = System.nanoTime();
        since = Math.max(since, oldestWanted);
        if (since != Subject.ALWAYS && rows != null) {
            rows.sweep(sweptPart, since);
            sweptPart = (sweptPart + 1) % RowsByKey.PARTS;
        }
        changes.tick(now);
        if (weighedMillis() > MAX_WEIGHED_MILLIS) {
            weighedFromNanos += (now - weighedFromNanos) / 2;
            addedBytes /= 2;
        }
        if (now - beganNanos >= keepUpNanos(now, 0)) {
            wantRound();
        }
    }

    private long keepUpNanos(long nowNanos, long leastNanos) {
        long fillNanos = TimeUnit.SECONDS.toNanos(KEEP_UP_BYTES) / Math.max(1, byteRate.perSecond(nowNanos));
        return Math.clamp(fillNanos, leastNanos, puller.keepUpNanos());
    }

    void wantRound() {
        if (!inRound && failure == null) {
            inRound = true;
            puller.soon(isBusy(System.nanoTime()), this::begin);
        }
    }

    private void begin() {
        beganNanos = System.nanoTime();
        halfNanos = 0;
        refreshedNanos = beganNanos;
        needsProof = reads.needAnotherRound();
        reads.beginRound();
        rounds.begin();
        round = puller.newRound();
        isAsking = true;
        poll = puller.loop.schedule(this::poll, puller.lateNanos(), TimeUnit.NANOSECONDS);
        ask();
    }

    private void poll() {
        if (failure == null && isAsking) {
            long now = System.nanoTime();
            boolean isCutOff = isCutOff(now);
            reads.giveUp(read -> isCutOff || now - read.untilNanos() >= 0);
            if (now - refreshedNanos >= keepUpNanos(now, LEAST_REFRESH_NANOS)) {
                refreshedNanos = now;
                rounds.refresh();
            }
            long gapNanos = Math.clamp((now - beganNanos) / 8, puller.lateNanos() / 4, MAX_POLL_NANOS);
            poll = puller.loop.schedule(this::poll, gapNanos, TimeUnit.NANOSECONDS);
            rounds.poll();
            ask();
        }
    }

    private void ask() {
        TablePlacement table = sources.cluster().state().tables().get(encodedSubject.subject.tableId());
        if (table == null) {
            end(new TidewaterException(ErrorCode.NOT_FOUND, "The table has been dropped"));
        } else if (failure == null) {
            long now = System.nanoTime();
            MirrorProtocol.Pull pull = new MirrorProtocol.Pull(encodedSubject, incarnation, since);
            HubChoice.Team team = puller.teamFor(encodedSubject, isBusy(now));
            for (PullRounds.Ask ask : rounds.due(table.assignments(), team, now, puller.lateNanos())) {
                puller.ask(
                                ask.hub(),
                                new PullProtocol.Question(pull, ask.span(), needsProof, team.has(ask.hub()), round))
                        .whenCompleteAsync((answer, problem) -> hear(ask, answer, problem), puller.loop);
            }
        }
    }

    /** Whether it has been there for some seconds, and has too few reads to be worth its node's own pulls. */
    boolean isQuiet() {
        return weighedMillis() >= QUIET_MILLIS && readRate.perSecond(System.nanoTime()) < BUSY_READS_PER_SECOND / 2;
    }

    private boolean isBusy(long nowNanos) {
        return readRate.perSecond(nowNanos) >= BUSY_READS_PER_SECOND;
    }

    private void hear(PullRounds.Ask ask, PullProtocol.@Nullable Answer answer, @Nullable Throwable problem) {
        try {
            TidewaterException refusal = problem == null ? null : TidewaterException.from(problem);
            if (refusal != null && !refusal.code().isTransient() && rounds.awaits(ask)) {
                if (refusal.code() == ErrorCode.CUT_EXPIRED && failure == null && !isAltered()) {
                    fillGap(ask);
                } else {
                    end(refusal);
                }
                return;
            }
            if (failure != null || !isAsking) {
                if (answer != null) {
                    puller.hubs.heard(ask.hub(), System.nanoTime());
                }
                return;
            }
            if (rounds.take(ask, answer, System.nanoTime()) && answer != null) {
                add(answer);
            }
            if (halfNanos == 0 && needsProof && rounds.isHalfDone()) {
                halfNanos = System.nanoTime() - beganNanos;
                puller.noteUsual(halfNanos);
            }
            if (!rounds.isOpen()) {
                finish(ask.hub());
            } else {
                ask();
            }
        } catch (RuntimeException e) {
            end(TidewaterException.from(e));
        }
    }

    /** As far as this node has heard. */
    private boolean isAltered() {
        TablePlacement table = sources.cluster().state().tables().get(encodedSubject.subject.tableId());
        return table == null || table.definition().schema().version() != encodedSubject.subject.schemaVersion();
    }

    private void fillGap(PullRounds.Ask ask) {
        if (rounds.suspend(ask)) {
            puller.loadGap(encodedSubject.subject, since, ask.span())
                    .whenCompleteAsync((answer, problem) -> takeGap(ask, answer, problem), puller.loop);
        }
    }

    private void takeGap(PullRounds.Ask ask, PullProtocol.Answer answer, @Nullable Throwable problem) {
        try {
            if (problem != null) {
                end(TidewaterException.from(problem));
            } else if (failure == null && rounds.resume(ask, answer)) {
                add(answer);
            }
            if (isAsking) {
                ask();
            }
        } catch (RuntimeException e) {
            end(TidewaterException.from(e));
        }
    }

    private void add(PullProtocol.Answer answer) {
        long bytes = answer.sizeBytes();
        if (bytes > FEW_BYTES && !hasRoom.getAsBoolean()) {
            throw Mirrors.tooLarge();
        }
        byteRate.add(bytes);
        addedBytes += bytes;
        if (rows == null) {
            earlyBytes += bytes;
            early.addAll(answer.entries());
            return;
        }
        for (byte[] entries : answer.entries()) {
            rows.add(entries, entries.length, RowsByKey.PARTS);
            changes.add(entries);
        }
    }

    private void finish(String last) {
        Objects.requireNonNull(poll).cancel(false);
        List<WaitingReads.Read> answered = reads.endRound();
        if (LOG.isDebugEnabled()) {
            LOG.debug(
                    "A round for {} reads took {} µs, and half of it {}. It waited longest for {}",
                    answered.size(),
                    (System.nanoTime() - beganNanos) / 1_000,
                    halfNanos / 1_000,
                    last);
        }
        inRound = false;
        isAsking = false;

        if (reads.needAnotherRound()) {
            wantRound();
        }
        Token at = answered.isEmpty() ? null : cutNow();
        long givenBytes = 0;
        for (WaitingReads.Read read : answered) {
            LookupResult found = at == null || rows == null ? null : find(rows, read.wanted(), at);
            int bytes = found == null || found.sizeBytes() <= LookupResult.FEW_BYTES ? 0 : found.sizeBytes();
            givenBytes += bytes;
            read.listener().accept(bytes > 0 && givenBytes > MAX_ROUND_BYTES ? null : found);
        }
    }

    /** Null if the retention floors are not known. The read may have come through another node, whose lease says nothing of this one. */
    private @Nullable Token cutNow() {
        Subject subject = encodedSubject.subject;
        TablePlacement table = sources.cluster().holdsLease()
                ? sources.cluster().state().tables().get(subject.tableId())
                : null;
        Floors floors = table == null ? null : sources.readers().catalog().knownFloors(table.definition());
        if (floors == null) {
            return null;
        }
        if (rounds.takeMoved()
                || cut == null
                || !floors.equals(cut.cuts().getFirst().floors())) {
            cut = Token.of(List.of(
                            new Cut(subject.tableId(), rounds.positions().clone(), subject.schemaVersion(), floors)))
                    .inHistory(sources.cluster().state().history().id());
        }
        return cut;
    }

    private @Nullable LookupResult find(RowsByKey all, LookupKeys wanted, Token at) {
        List<KeyRows> found = new ArrayList<>(1);
        long bytes = 0;
        for (long key : wanted.keys()) {
            KeyRows ofKey = all.find(key);
            if (ofKey != null) {
                found.add(ofKey);
                bytes += ofKey.sizeBytes();
            }
        }
        return wanted.since() < since || bytes > MAX_FOUND_BYTES ? null : new LookupResult(at, since, found);
    }
}
