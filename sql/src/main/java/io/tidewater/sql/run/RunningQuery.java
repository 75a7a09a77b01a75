package io.tidewater.sql.run;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.scan.QueryWait;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.node.RequestMemory;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.table.Edit;
import io.tidewater.spi.table.TableDefinition;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One statement from its arrival to its end, with all that it holds. One thread runs it, and any may end it. */
final class RunningQuery {
    static final long GRACE_MILLIS = 1_000;

    private static final long PAUSE_AFTER_MILLIS = 100;

    enum State {
        PLANNING,
        QUEUED,
        RUNNING,
        FINISHED,
        FAILED
    }

    private final String id;
    private final QueryListing listing;
    private final QueryRequest request;
    private final Access access;
    private final Deadline deadline;
    private final Instant startedAt;
    private final Instant now;
    private final long startedNanos;
    private final AtomicLong rows = new AtomicLong();
    private final Deque<Runnable> releases = new ArrayDeque<>();

    private final Map<Object, Object> doneOnce = new HashMap<>();

    private @Nullable RequestMemory requestMemory;
    private @Nullable PausePlaces pauses;
    private boolean keepsPlace;
    private volatile boolean hasSentChange;
    private final List<Runnable> readingReleases = new CopyOnWriteArrayList<>();
    private @Nullable Runnable beforeLongWait;
    private volatile boolean isLong;
    private volatile boolean hasExpired;
    private QueryWait.Cause step = QueryWait.Cause.OTHER;
    private long stepStartMicros;
    private QueryWait longest = QueryWait.NONE;
    private volatile State state = State.PLANNING;
    private volatile List<TableDefinition> tables = List.of();
    private volatile Edit.Source source = Edit.Source.NONE;
    private volatile boolean changes;
    private volatile boolean isCancelled;
    private volatile BooleanSupplier isLookup = () -> false;

    /** When its result was handed to a caller who has not asked for rows soon after. */
    private volatile long unreadSinceMicros = -1;

    private volatile @Nullable TidewaterException failure;
    private volatile boolean mayBeSealed;
    private volatile boolean isSealed;
    private volatile boolean readsRows;

    RunningQuery(String id, QueryRequest request, Access access, Instant startedAt) {
        this(id, request, access, startedAt, System.nanoTime());
    }

    RunningQuery(String id, QueryRequest request, Access access, Instant startedAt, long startedNanos) {
        this(id, request, access, startedAt, access.clockAt(startedAt), startedNanos, new QueryListing());
    }

    /** A part of a statement. It is listed as the whole is, and {@code now()} gives the moment that it is told. */
    RunningQuery(RunningQuery whole, String id, QueryRequest request, Instant now) {
        this(id, request, whole.access, whole.startedAt, now, System.nanoTime(), whole.listing);
    }

    private RunningQuery(
            String id,
            QueryRequest request,
            Access access,
            Instant startedAt,
            Instant now,
            long startedNanos,
            QueryListing listing) {
        this.listing = listing;
        this.startedNanos = startedNanos;
        this.id = id;
        this.request = request;
        this.access = access;
        this.deadline = Deadline.afterMillis(request.timeoutMillis());
        this.startedAt = startedAt;
        this.now = now;
    }

    static TidewaterException cancelled() {
        return new TidewaterException(ErrorCode.INVALID_REQUEST, "The query was cancelled");
    }

    String id() {
        return id;
    }

    QueryRequest request() {
        return request;
    }

    String sql() {
        return request.sql();
    }

    Access access() {
        return access;
    }

    Deadline deadline() {
        return deadline;
    }

    Instant startedAt() {
        return startedAt;
    }

    /** What {@code now()} gives. */
    Instant now() {
        return now;
    }

    long elapsedMicros() {
        return (System.nanoTime() - startedNanos) / 1_000;
    }

    State state() {
        return state;
    }

    List<TableDefinition> tables() {
        return tables;
    }

    QueryListing listing() {
        return listing;
    }

    /** Comes before its tables are added. */
    void noteSystemTable() {
        listing.noteSystemTable();
    }

    /** Its answer will name this. */
    void noteSource(Edit.Source read) {
        source = read;
    }

    Edit.Source source() {
        return source;
    }

    /** It writes rows or changes a definition, and ending it does not undo that. */
    void noteChange() {
        changes = true;
    }

    /** @param test whether it has so little to do that only waiting can use up its time. It is asked only then */
    void noteLookup(BooleanSupplier test) {
        isLookup = test;
    }

    void noteResultReady() {
        unreadSinceMicros = elapsedMicros();
    }

    void noteRowsAskedFor() {
        if (unreadSinceMicros >= 0 && (elapsedMicros() - unreadSinceMicros) / 1_000 <= request.timeoutMillis() / 4) {
            unreadSinceMicros = -1;
        }
    }

    /** Call it before anything leaves this node that can take effect. It fails, without effect, if the statement has ended. */
    void beforeSendingChange() {
        synchronized (this) {
            if (failure == null) {
                hasSentChange = true;
                return;
            }
        }
        TidewaterException ended = Objects.requireNonNull(failure);
        throw new TidewaterException(ended.problem().withOutcome(Outcome.NOT_WRITTEN), ended);
    }

    /** Whether it may have taken effect, or still do so, though it has failed. */
    boolean isInDoubt() {
        TidewaterException reason = failure;
        return reason != null
                && changes
                && ((isCancelled && hasSentChange) || reason.problem().outcome() == Outcome.UNKNOWN);
    }

    void cancel() {
        isCancelled = true;
        end(cancelled());
    }

    /** Ends a read whose key has been revoked, also one that is sending nothing. */
    void endIfRevoked() {
        try {
            access.requireUnrevoked();
        } catch (TidewaterException e) {
            if (e.code() == ErrorCode.UNAUTHENTICATED && !changes) {
                end(e);
            }
        }
    }

    long rows() {
        return rows.get();
    }

    @Nullable
    TidewaterException failure() {
        return failure;
    }

    synchronized void addTables(List<TableDefinition> more) {
        tables = Stream.concat(tables.stream(), more.stream()).distinct().toList();
        listing.add(more);
    }

    void addRows(long count) {
        rows.addAndGet(count);
    }

    /** Puts the time until the next step down to this cause. Under OTHER, its reads account for the time themselves. */
    synchronized void beginStep(QueryWait.Cause cause) {
        long micros = elapsedMicros();
        if (step != QueryWait.Cause.OTHER) {
            noteWait(new QueryWait(step, "", micros - stepStartMicros));
        }
        step = cause;
        stepStartMicros = micros;
    }

    synchronized void noteWait(QueryWait wait) {
        longest = longest.longer(wait);
    }

    /** What it has waited for longest, unless that explains too little of its time. */
    synchronized QueryWait longestWait() {
        long micros = elapsedMicros();
        QueryWait known = step == QueryWait.Cause.OTHER
                ? longest
                : longest.longer(new QueryWait(step, "", micros - stepStartMicros));
        return known.micros() >= micros / 4 ? known : new QueryWait(QueryWait.Cause.OTHER, "", micros);
    }

    synchronized void advance(State next) {
        state = hasEnded() ? state : next;
    }

    /** It has its turn, in this lane. */
    void start(boolean inLongLane) {
        isLong = inLongLane;
        advance(State.RUNNING);
    }

    /** Whether its work yields to that of others. */
    boolean isLong() {
        return isLong;
    }

    /** Releases something when the statement ends, the newest first. If it has been ended, this does so now, and fails. */
    <T> T hold(T resource, Consumer<T> release) {
        synchronized (this) {
            if (!hasEnded()) {
                releases.push(() -> release.accept(resource));
                return resource;
            }
        }
        release.accept(resource);
        throw reasonOr(cancelled());
    }

    /** Like {@link #hold}, for what {@link #endReading} gives back sooner. */
    void holdWhileReading(Runnable release) {
        AtomicBoolean isHeld = new AtomicBoolean(true);
        readingReleases.add(hold(
                () -> {
                    if (isHeld.getAndSet(false)) {
                        release.run();
                    }
                },
                Runnable::run));
    }

    /** For a statement that has read all it needs, and goes on to wait for others. */
    void endReading() {
        readingReleases.forEach(Runnable::run);
    }

    /** Waits for work that has the statement's deadline, and a moment longer, since its own error says more. */
    <T> T await(CompletableFuture<T> future) {
        return Deadline.afterMillis(deadline.remainingMillis() + GRACE_MILLIS)
                .await(hold(future.copy(), wait -> wait.completeExceptionally(reasonOr(cancelled()))));
    }

    void setRequestMemory(RequestMemory memory) {
        requestMemory = memory;
    }

    /** Memory that it holds until it ends, and that counts as one with that of its text and parameters. */
    RequestMemory holdMemory(MemoryPool pool) {
        return hold(requestMemory == null ? pool.forGrowingRequest() : requestMemory.newPart(), RequestMemory::close);
    }

    /** From now on {@link #pauseFor} may unwind it, while one of these places is free. */
    void allowPauses(PausePlaces places) {
        pauses = places;
    }

    /** The action runs if {@link #pauseFor} takes more than a moment, whether or not the statement is unwound. */
    void beforeLongWait(Runnable action) {
        beforeLongWait = action;
    }

    /** For a wait that may be endless. It takes a place until it ends, or fails, and leaves the memory for requests to those that run. */
    void requirePlace() {
        if (pauses == null || requestMemory == null) {
            return;
        }
        // Its connection keeps the request as it came, too.
        long bytes = requestMemory.bytes() * 3 / 2;
        Runnable leave = pauses.tryTake(bytes);
        if (leave == null) {
            throw pauses.refusalOf(bytes);
        }
        hold(leave, Runnable::run);
        keepsPlace = true;
        requestMemory.shrinkTo(0);
    }

    /** For work that must not be repeated when a paused statement is run again. */
    @SuppressWarnings("unchecked")
    <T> T once(Object key, Supplier<T> work) {
        Object known = doneOnce.get(key);
        if (known == null) {
            known = work.get();
            doneOnce.put(key, known);
        }
        return (T) known;
    }

    /**
     * Throws {@link StatementPaused} if the future, which must come from {@link #once}, takes more than a moment. So the statement must
     * hold no turn or stream yet.
     */
    void pauseFor(CompletableFuture<?> future) {
        PausePlaces places = pauses;
        Runnable action = beforeLongWait;
        if ((places == null && action == null) || future.isDone() || deadline.hasPassed()) {
            return;
        }
        CompletableFuture<Boolean> over = hold(future.handle((_, _) -> true), wait -> wait.complete(true));
        if (over.copy()
                .completeOnTimeout(false, PAUSE_AFTER_MILLIS, TimeUnit.MILLISECONDS)
                .join()) {
            return;
        }
        if (action != null) {
            action.run();
        }
        Runnable leave = places == null ? null : keepsPlace ? () -> {} : places.tryTake(0);
        if (leave == null) {
            return;
        }
        throw new StatementPaused(over.completeOnTimeout(true, deadline.remainingMillis(), TimeUnit.MILLISECONDS)
                .thenRun(leave));
    }

    /** Why it was ended, which explains any failure that followed from that. */
    TidewaterException reasonOr(TidewaterException other) {
        TidewaterException reason = failure;
        TidewaterException cause = reason == null ? other : reason;
        boolean isOwnMistake = cause.code() == ErrorCode.INVALID_SQL && !readsRows;
        return isSealed && !isOwnMistake ? SealedViews.concealed(cause) : cause;
    }

    /** Notes that it reads one of the {@link SealedViews}, which only a SELECT may. */
    void seal() {
        if (!mayBeSealed) {
            throw SealedViews.refusal("EXPLAIN, or a statement that writes");
        }
        isSealed = true;
    }

    void allowSealing() {
        mayBeSealed = true;
    }

    boolean isSealed() {
        return isSealed;
    }

    /** From here on, an error can quote a row. */
    void noteRowsRead() {
        readsRows = true;
    }

    /** Only the first call counts. */
    void end(@Nullable TidewaterException reason) {
        synchronized (this) {
            if (hasEnded()) {
                return;
            }
            failure = reason == null ? null : blameless(reason);
            state = reason == null ? State.FINISHED : State.FAILED;
        }
        releases.forEach(Runnable::run);
    }

    /** The error for a statement that would fail in the same way if it ran again, since rows of its tokens are gone. */
    TidewaterException expire(String message) {
        hasExpired = true;
        return new TidewaterException(ErrorCode.CUT_EXPIRED, message);
    }

    /**
     * A statement that takes the floors in force has not earned a scan's CUT_EXPIRED, and would get newer ones if it ran again. Nor has a lookup
     * earned TIMEOUT. All that it waits for has its deadline, so chance would decide whether it hears that or their UNAVAILABLE.
     */
    TidewaterException blameless(TidewaterException reason) {
        if (reason.code() == ErrorCode.TIMEOUT && hasOnlyWaited()) {
            String message = "The read's time ran out while it waited for the store or for busy nodes";
            return new TidewaterException(
                    reason.problem().withCode(ErrorCode.UNAVAILABLE, message).withRetryHint(), reason);
        }
        if (reason.code() != ErrorCode.CUT_EXPIRED
                || hasExpired
                || (!request.at().isEmpty() && !request.withoutExpired())) {
            return reason;
        }
        return new TidewaterException(
                reason.problem()
                        .withCode(
                                ErrorCode.UNAVAILABLE,
                                "Retention removed rows while the query ran, or an ERASE did; run it again"),
                reason);
    }

    private boolean hasOnlyWaited() {
        return !isLong
                && !changes
                && rows() == 0
                && unreadSinceMicros < 0
                && request.since().isEmpty()
                && isLookup.getAsBoolean();
    }

    private boolean hasEnded() {
        return state == State.FINISHED || state == State.FAILED;
    }
}
