package io.tidewater.objects.policy;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.objects.policy.AttemptFailure.Kind;
import io.tidewater.spi.node.Latency;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.objects.ObjectStore.Priority;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The one policy for every request to a store. A request is a function that makes one attempt, and throws {@link
 * AttemptFailure} unless the store gave a definite answer. Each attempt runs on a virtual thread of its own, where an
 * interrupt closes the socket, so only a file waits past its deadline.
 */
public final class StorePolicy implements AutoCloseable {
    static final long FIRST_BACKOFF_MILLIS = 40;
    static final long MAX_BACKOFF_MILLIS = 2_000;

    private static final long STALL_MILLIS = 1_000;
    private static final long PATIENT_BYTES_PER_MILLI = 1_000;
    private static final int SMALL_BYTES = 512 << 10;
    private static final int MAX_HEDGED_WRITE_BYTES = 4 << 20;
    /** Long enough for one more probe, so that a read never fails on news that is already out of date. */
    private static final long RECOVERY_GRACE_MILLIS = 400;

    /** A copy gets at least this share of the time that its upload has had, in case the link is narrow as well. */
    private static final int TRIAL_DIVISOR = 4;

    /** A store that has turned late explains an upload's silence for so many of its delays. A copy would only halve the link. */
    private static final int COPY_DELAYS = 4;

    /** How many copies of a tiny urgent request may be out while the store is slow to refuse. */
    private static final int MAX_COPIES = 3;

    private static final int TINY_BYTES = 64 << 10;

    private static final int OFFER_TIMEOUTS = 6;

    private static final long RESUME_SPREAD_MILLIS = 250;
    private static final long RETRY_HINT_MILLIS = 1_000;

    public enum Mode {
        /** Retried and hedged. It fails quickly while the store is known to be down. */
        READ,
        /** Retried, so it must be safe to apply twice. It waits out an outage, and is hedged if small and urgent. */
        WRITE,
        /** A write of a file, at an {@link UploadPace}. Only in the background does the deadline end an attempt that is under way. */
        UPLOAD,
        /** The same for a file that could be made smaller. It fails with TOO_LARGE if the link is far too narrow for it. */
        OFFER,
        /** Sent at most once. */
        ONCE;

        private boolean isRetriedWrite() {
            return this == WRITE || isUpload();
        }

        private boolean isUpload() {
            return this == UPLOAD || this == OFFER;
        }
    }

    /**
     * What is asked, in words for an error message, and roughly how many bytes it moves.
     *
     * @param sentBytes an attempt does not time out while this rises. Uploads that share a narrow link would otherwise
     *     all be cut off part-way, and none would ever arrive
     */
    public record Request<T>(
            Mode mode, String description, long sizeBytes, Supplier<T> attempt, LongSupplier sentBytes) {
        public Request(Mode mode, String description, long sizeBytes, Supplier<T> attempt) {
            this(mode, description, sizeBytes, attempt, () -> 0);
        }
    }

    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Hedging smallReads = new Hedging();
    private final Hedging largeReads = new Hedging();
    private final Hedging smallWrites = new Hedging();
    private final Hedging largeWrites = new Hedging();
    private final UploadPace pace = new UploadPace();
    private final Map<Kind, LongAdder> failures = new EnumMap<>(Kind.class);
    private final long attemptTimeoutMillis;
    private final RequestGate gate;
    private final HealthMonitor health;
    private final LongAdder attempts;
    private final Map<Mode, Latency> times = new EnumMap<>(Mode.class);
    private final LongAdder hedgedReads;
    private final LongAdder hedgedWrites;

    /** {@code labels} ends the name of each metric, and may be empty. */
    public StorePolicy(int maxRequests, long attemptTimeoutMillis, Runnable probe, Metrics metrics, String labels) {
        this.attemptTimeoutMillis = attemptTimeoutMillis;
        gate = new RequestGate(new RequestWindow(maxRequests, System.nanoTime()));
        health = new HealthMonitor(probe, () -> gate.adjust(RequestWindow::collapse), executor);
        attempts = metrics.counter("store_requests_total" + labels, "Requests sent to the store, with retries");
        hedgedWrites = metrics.counter("store_hedged_writes_total" + labels, "Second copies sent of slow writes");
        hedgedReads = metrics.counter("store_hedged_reads_total" + labels, "Second copies sent of slow reads");
        for (Kind kind : Kind.values()) {
            String name = kind.name().toLowerCase(Locale.ROOT);
            failures.put(
                    kind,
                    metrics.counter("store_requests_" + name + "_total" + labels, "Requests that failed as: " + name));
        }
        for (Mode mode : EnumSet.complementOf(EnumSet.of(Mode.OFFER))) {
            String kind = mode == Mode.ONCE ? "conditional" : mode.name().toLowerCase(Locale.ROOT);
            times.put(
                    mode,
                    metrics.latency(
                            "store_%s_seconds%s".formatted(kind, labels),
                            "Calls of this kind to the store, with their waits and retries"));
        }
        times.put(Mode.OFFER, times.get(Mode.UPLOAD));
        metrics.gauge("store_down" + labels, "1 while the store is known to be down", () -> isKnownDown() ? 1 : 0);
        metrics.gauge("store_window" + labels, "Requests that may be in flight now", gate::windowSize);
        metrics.gauge("store_requests_in_flight" + labels, "Requests in flight", gate::inFlight);
        metrics.gauge("store_requests_waiting" + labels, "Requests waiting for a slot", gate::waiting);
        executor.submit(health::probeWhileInDoubt);
    }

    RequestGate gate() {
        return gate;
    }

    public boolean isKnownDown() {
        return health.isDown();
    }

    public long setbacks() {
        return health.setbacks();
    }

    public boolean isSlow() {
        return health.isSlow() || pace.isNarrow();
    }

    public long fittingFileBytes() {
        return pace.fittingBytes();
    }

    /** Blocks for a definite answer, or fails with UNAVAILABLE. */
    public <T> T perform(Request<T> request, Priority priority, Deadline deadline) {
        long startNanos = System.nanoTime();
        try {
            return retry(request, priority, deadline);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw unavailable(request, "the request was cancelled", e);
        } catch (RejectedExecutionException e) {
            throw unavailable(request, "this node is stopping", e);
        } finally {
            Objects.requireNonNull(times.get(request.mode())).recordSince(startNanos);
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
        // Writers that wait out an outage wake, and find the executor stopped.
        health.release();
    }

    private <T> T retry(Request<T> request, Priority priority, Deadline deadline) throws InterruptedException {
        long timeoutMillis =
                request.mode() == Mode.ONCE ? deadline.remainingMillis() : firstTimeoutMillis(request.sizeBytes());
        AttemptFailure last = null;
        for (long backoffMillis = FIRST_BACKOFF_MILLIS;
                !deadline.hasPassed();
                backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS)) {
            awaitStore(request, deadline);
            if (request.mode() == Mode.OFFER && pace.isFarTooLarge(request.sizeBytes())) {
                throw tooLarge(request);
            }
            if (!gate.enter(priority, deadline)) {
                throw unavailable(request, "too many requests are waiting for it", last);
            }
            try {
                boolean runsOn = request.mode().isUpload() && priority != Priority.BACKGROUND;
                return attempt(
                        request, priority, runsOn ? Deadline.afterMillis(Long.MAX_VALUE) : deadline, timeoutMillis);
            } catch (AttemptFailure failure) {
                // An attempt that the caller's deadline cut short says less than the store's earlier answer.
                last = last != null && deadline.hasPassed() ? last : failure;
            } finally {
                gate.leave();
            }
            if (request.mode() == Mode.ONCE || last.kind() == Kind.REFUSED) {
                break;
            }
            if (last.kind() == Kind.TIMED_OUT) {
                // A store that is merely slow must get the time that it needs in the end.
                timeoutMillis *= 2;
            }
            if (!health.isDown()) {
                pause(backoffMillis, deadline);
            }
        }
        throw unavailable(request, last == null ? "no time was left" : String.valueOf(last.getMessage()), last);
    }

    private void awaitStore(Request<?> request, Deadline deadline) throws InterruptedException {
        if (!health.isDown()) {
            return;
        }
        boolean patient = request.mode().isRetriedWrite();
        if (!(patient ? health.awaitUp(deadline) : health.awaitNews(deadline.atMostMillis(RECOVERY_GRACE_MILLIS)))) {
            throw unavailable(request, "it is down: " + health.lastFailure(), null);
        }
        if (patient) {
            pause(RESUME_SPREAD_MILLIS, deadline);
        }
    }

    /** One attempt and, if it is slow, perhaps a second copy of it. The first answer wins. */
    private <T> T attempt(Request<T> request, Priority priority, Deadline callers, long timeoutMillis)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        boolean upload = request.mode().isUpload();
        AttemptTimer patience = new AttemptTimer(request.sentBytes(), callers, timeoutMillis);
        boolean read = request.mode() == Mode.READ;
        Hedging hedging = hedgingOf(request, priority);
        boolean hedged = false;
        HedgedAttempts<T> hedgedAttempts = new HedgedAttempts<>(executor, request.attempt()::get);
        try (hedgedAttempts) {
            send(hedgedAttempts);
            Future<T> first = null;
            if (hedging != null && hedging.delayMillis() < STALL_MILLIS) {
                Deadline deadline = patience.deadline();
                first = hedgedAttempts.await(deadline.atMostMillis(hedging.delayMillis()));
                hedged = first == null && !deadline.hasPassed() && hedging.trySpend() && gate.tryEnter(priority);
                if (hedged) {
                    (read ? hedgedReads : hedgedWrites).increment();
                    send(hedgedAttempts);
                }
            }
            if (first == null) {
                first = upload
                        ? awaitUpload(request, hedgedAttempts, patience, callers)
                        : awaitAnswer(request, priority, hedgedAttempts, patience);
            }
            long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
            if (upload) {
                // The wait for an earlier copy that was lost says nothing of the link.
                notePace(request, hedgedAttempts.millisOf(first));
            }
            if (hedging != null) {
                hedging.record(millis);
            }
            health.timed(millis);
            health.answered();
            gate.adjust(window -> {
                window.succeeded();
                window.answeredAfter(millis);
            });
            return first.resultNow();
        } catch (AttemptFailure failure) {
            // The time of a large body is the link's, which more requests would only divide.
            if (failure.kind() == Kind.THROTTLED && request.sizeBytes() <= TINY_BYTES) {
                gate.adjust(window -> window.throttledAfter(hedgedAttempts.lastFailureMillis()));
            }
            // A caller's short deadline says nothing about the store.
            if (failure.kind() != Kind.TIMED_OUT || !callers.hasPassed()) {
                note(failure);
            }
            throw failure;
        } finally {
            if (hedged) {
                gate.leave();
            }
        }
    }

    /** A commit waits for the slowest of its objects. A write without a body may begin an upload, and is sent once. */
    private @Nullable Hedging hedgingOf(Request<?> request, Priority priority) {
        long sizeBytes = request.sizeBytes();
        if (request.mode() == Mode.READ) {
            return sizeBytes <= SMALL_BYTES ? smallReads : largeReads;
        }
        if (request.mode().isRetriedWrite()
                && priority == Priority.URGENT
                && pace.expectedMillis(sizeBytes) < STALL_MILLIS
                && sizeBytes > 0
                && sizeBytes <= MAX_HEDGED_WRITE_BYTES) {
            return sizeBytes <= SMALL_BYTES ? smallWrites : largeWrites;
        }
        return null;
    }

    private void send(HedgedAttempts<?> hedgedAttempts) {
        attempts.increment();
        hedgedAttempts.send();
    }

    /**
     * If refusals take seconds, then the unluckiest of a commit's requests takes a minute to get through one attempt after another.
     * So its attempts overlap, as far as the window has room.
     */
    private <T> Future<T> awaitAnswer(
            Request<T> request, Priority priority, HedgedAttempts<T> hedgedAttempts, AttemptTimer patience)
            throws InterruptedException {
        boolean read = request.mode() == Mode.READ;
        boolean mayOverlap = priority == Priority.URGENT
                && request.sizeBytes() <= TINY_BYTES
                && !pace.isNarrow()
                && (read || (request.mode() == Mode.WRITE && request.sizeBytes() > 0));
        int ownSlots = hedgedAttempts.count();
        int moreSlots = 0;
        try {
            while (true) {
                Future<T> answered = hedgedAttempts.await(patience.deadline().atMostMillis(STALL_MILLIS));
                if (answered != null) {
                    return answered;
                }
                health.stalled();
                if (patience.deadline().hasPassed() || (read && health.isDown())) {
                    throw timedOut();
                }
                if (mayOverlap
                        && hedgedAttempts.count() < MAX_COPIES
                        && !health.isDown()
                        && gate.refusalMillis() >= STALL_MILLIS) {
                    if (hedgedAttempts.count() >= ownSlots + moreSlots) {
                        if (!gate.tryEnter(priority)) {
                            continue;
                        }
                        moreSlots++;
                    }
                    (read ? hedgedReads : hedgedWrites).increment();
                    send(hedgedAttempts);
                    patience.restart();
                }
            }
        } finally {
            IntStream.range(0, moreSlots).forEach(_ -> gate.leave());
        }
    }

    /**
     * An upload that is overdue is kept, unless an outage explains its silence. In case its connection is dead, a copy is tried beside
     * it, ever more rarely. A copy that is slow too only takes the link from it, and is cancelled.
     */
    private <T> Future<T> awaitUpload(
            Request<T> request, HedgedAttempts<T> hedgedAttempts, AttemptTimer patience, Deadline callers)
            throws InterruptedException {
        long sizeBytes = request.sizeBytes();
        long startMillis = Deadline.nowMillis();
        long outages = health.outages();
        Deadline offer = pace.offerDeadline(sizeBytes, OFFER_TIMEOUTS * attemptTimeoutMillis + health.delayMillis());
        Deadline nextCopy = Deadline.afterMillis(pace.patienceMillis(sizeBytes));
        Deadline trial = Deadline.afterMillis(0);
        Deadline grace = null;
        while (true) {
            Future<T> answered = hedgedAttempts.await(callers.atMostMillis(STALL_MILLIS));
            if (answered != null) {
                return answered;
            }
            health.stalled();
            if (trial.hasPassed()) {
                hedgedAttempts.keepOnlyOldest();
            }
            long spentMillis = Deadline.nowMillis() - startMillis;
            if (request.mode() == Mode.OFFER && offer.hasPassed()) {
                pace.gaveUp(sizeBytes, spentMillis);
                throw tooLarge(request);
            }
            if (!patience.deadline().hasPassed()) {
                continue;
            }
            if (callers.hasPassed() || health.isDown() || health.outages() != outages) {
                throw timedOut();
            }
            if (grace != null && grace.hasPassed()) {
                notePace(request, spentMillis);
                throw timedOut();
            }
            if (trial.hasPassed() && nextCopy.hasPassed() && spentMillis >= COPY_DELAYS * health.delayMillis()) {
                grace = Objects.requireNonNullElse(grace, Deadline.afterMillis(UploadPace.graceMillis(sizeBytes)));
                long neededMillis = Math.max(firstTimeoutMillis(sizeBytes), pace.patienceMillis(sizeBytes));
                trial = Deadline.afterMillis(Math.max(neededMillis, spentMillis / TRIAL_DIVISOR));
                nextCopy = Deadline.afterMillis(2 * spentMillis);
            }
            if (!trial.hasPassed() && hedgedAttempts.count() == 1) {
                hedgedWrites.increment();
                send(hedgedAttempts);
                patience.restart();
            }
        }
    }

    private long firstTimeoutMillis(long sizeBytes) {
        return attemptTimeoutMillis + health.delayMillis() + sizeBytes / PATIENT_BYTES_PER_MILLI;
    }

    private void notePace(Request<?> request, long millis) {
        pace.record(request.sizeBytes(), millis);
        // A late store's commits are slow as well, so its files get no more time than their latency needs.
        pace.fitTo(request.sizeBytes(), millis, Math.max(attemptTimeoutMillis, health.delayMillis() / 2));
    }

    private static TidewaterException tooLarge(Request<?> request) {
        return new TidewaterException(
                ErrorCode.TOO_LARGE,
                "The object store is too slow to %s, so smaller files are sent".formatted(request.description()));
    }

    private static AttemptFailure timedOut() {
        return new AttemptFailure(Kind.TIMED_OUT, "it did not answer in time", null);
    }

    private void note(AttemptFailure failure) {
        Objects.requireNonNull(failures.get(failure.kind())).increment();
        health.failed(failure);
        if (failure.kind() == Kind.THROTTLED || failure.kind() == Kind.TIMED_OUT) {
            gate.adjust(window -> window.pushedBack(System.nanoTime()));
        }
    }

    private static void pause(long atMostMillis, Deadline deadline) throws InterruptedException {
        long millis = ThreadLocalRandom.current().nextLong(atMostMillis / 4, atMostMillis);
        TimeUnit.MILLISECONDS.sleep(Math.min(millis, deadline.remainingMillis()));
    }

    private static TidewaterException unavailable(Request<?> request, String reason, @Nullable Throwable cause) {
        String message = "The object store could not %s: %s".formatted(request.description(), reason);
        return new TidewaterException(
                Problem.of(ErrorCode.UNAVAILABLE, message).withRetryAfterMillis(RETRY_HINT_MILLIS), cause);
    }
}
