package io.tidewater.objects.policy;

import io.tidewater.core.Deadline;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drives {@link StoreHealth}, and probes the store while it is in doubt. A healthy store gets no probes. */
final class HealthMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(HealthMonitor.class);
    private static final long PROBE_INTERVAL_MILLIS = 150;
    /** A slow probe is left running, since its answer still shows that the store is up, but is joined by another. */
    private static final long PROBE_PATIENCE_MILLIS = 1_000;

    /** Beyond this many the oldest is given up, since a socket has no timeout of its own. */
    private static final int MAX_PROBES = 60;

    private final StoreHealth health = new StoreHealth();
    private final Runnable probe;
    private final Runnable onOutage;
    private final ExecutorService executor;
    private long failedAttempts;
    private long stalls;
    private long outages;
    private volatile boolean down;
    private volatile String lastFailure = "";

    HealthMonitor(Runnable probe, Runnable onOutage, ExecutorService executor) {
        this.probe = probe;
        this.onOutage = onOutage;
        this.executor = executor;
    }

    boolean isDown() {
        return down;
    }

    synchronized long outages() {
        return outages;
    }

    synchronized void timed(long millis) {
        health.timed(millis);
    }

    synchronized long delayMillis() {
        return health.delayMillis();
    }

    synchronized boolean isSlow() {
        return health.isSlow(System.nanoTime());
    }

    String lastFailure() {
        return lastFailure;
    }

    synchronized void answered() {
        health.answered();
        publish();
    }

    /** Wakes those who wait for the store, without telling an operator that it is back. */
    synchronized void release() {
        health.answered();
        down = false;
        notifyAll();
    }

    synchronized long setbacks() {
        return failedAttempts + stalls;
    }

    synchronized void stalled() {
        stalls++;
        if (!health.isInDoubt()) {
            lastFailure = "it does not answer";
        }
        health.stalled(System.nanoTime());
        notifyAll();
    }

    synchronized void failed(AttemptFailure failure) {
        lastFailure = String.valueOf(failure.getMessage());
        failedAttempts++;
        if (failure.kind() == AttemptFailure.Kind.THROTTLED) {
            health.throttled(System.nanoTime());
        } else {
            health.failed(System.nanoTime());
        }
        publish();
        notifyAll();
    }

    /** Returns whether the store is up. */
    synchronized boolean awaitUp(Deadline deadline) throws InterruptedException {
        while (down && !deadline.hasPassed()) {
            wait(Math.max(1, deadline.remainingMillis()));
        }
        return !down;
    }

    /** The same, but it gives up as soon as one more probe has failed. */
    synchronized boolean awaitNews(Deadline deadline) throws InterruptedException {
        long failedBefore = failedAttempts;
        while (down && failedAttempts == failedBefore && !deadline.hasPassed()) {
            wait(Math.max(1, deadline.remainingMillis()));
        }
        return !down;
    }

    /** Runs until it is interrupted. */
    Void probeWhileInDoubt() throws InterruptedException {
        Deque<Future<?>> probes = new ArrayDeque<>();
        while (true) {
            awaitDoubt();
            probes.removeIf(Future::isDone);
            if (probes.size() == MAX_PROBES) {
                probes.removeFirst().cancel(true);
            }
            Future<?> attempt = executor.submit(this::probeOnce);
            probes.add(attempt);
            Deadline patience = Deadline.afterMillis(PROBE_PATIENCE_MILLIS);
            do {
                TimeUnit.MILLISECONDS.sleep(PROBE_INTERVAL_MILLIS);
            } while (!attempt.isDone() && !patience.hasPassed());
        }
    }

    private synchronized void awaitDoubt() throws InterruptedException {
        publish();
        while (!health.isInDoubt()) {
            wait();
        }
    }

    private void probeOnce() {
        try {
            long beganMillis = Deadline.nowMillis();
            probe.run();
            probed(Deadline.nowMillis() - beganMillis);
        } catch (AttemptFailure failure) {
            failed(failure);
        }
    }

    private synchronized void probed(long millis) {
        health.probed(millis);
        publish();
    }

    private synchronized void publish() {
        if (down == health.isDown(System.nanoTime())) {
            return;
        }
        down = !down;
        if (down) {
            LOG.warn("The object store is down: {}", lastFailure);
            outages++;
            onOutage.run();
        } else {
            LOG.info("The object store is back");
        }
        notifyAll();
    }
}
