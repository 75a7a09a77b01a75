package io.tidewater.scan.engine;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.spi.node.Metrics;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one engine process running, from when it is first wanted. Nothing waits for it to start but the statements. */
final class EngineSupervisor implements AutoCloseable {
    /** A thread touches about 20 MB of new memory in this time, which is how far it can overshoot the limit. */
    static final int TICK_MILLIS = 10;

    private static final Logger LOG = LoggerFactory.getLogger(EngineSupervisor.class);
    private static final long FAILED_START_PAUSE_MILLIS = 1_000;
    private static final long YIELD_MILLIS = 50;
    private static final long MAX_TURN_WAIT_MILLIS = 2_000;

    private final Semaphore turn = new Semaphore(1, true);
    private final CrashQuarantine quarantine = new CrashQuarantine(Deadline::nowMillis);
    private final EngineLauncher launcher;
    private final LongAdder restarts;
    private final CompletableFuture<Boolean> wanted = new CompletableFuture<>();
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
    private final CompletableFuture<Void> stopped;
    private volatile CompletableFuture<EngineProcess> ready = new CompletableFuture<>();
    private volatile @Nullable EngineProcess newest;

    interface Turn extends AutoCloseable {
        @Override
        void close();
    }

    EngineSupervisor(EngineLauncher launcher, Metrics metrics) {
        this.launcher = launcher;
        restarts = metrics.counter("engine_restarts_total", "Times that the SQL engine's process has ended");
        metrics.gauge("engine_resident_bytes", "Memory of the SQL engine's process", () -> {
            EngineProcess process = newest;
            return process == null ? 0 : process.residentBytes();
        });
        stopped = wanted.thenRunAsync(
                this::supervise, Thread.ofPlatform().name("engine-supervisor").daemon()::start);
    }

    CrashQuarantine quarantine() {
        return quarantine;
    }

    void start() {
        wanted.complete(true);
    }

    EngineProcess process(Deadline deadline) {
        start();
        return deadline.await(ready);
    }

    /**
     * Statements that were lost in a crash run again one at a time, the light ones first, so that the one which crashes the
     * engine is seen to do it and takes no other along. The wait is bounded, since one may be feeding another.
     */
    Turn turnAfter(EngineFailure loss, Deadline deadline) {
        process(deadline);
        try {
            Thread.sleep(loss.isHeavy() || loss.isForMemory() ? YIELD_MILLIS : 0);
            return loss.cause() == EngineFailure.Cause.CRASH
                            && turn.tryAcquire(
                                    deadline.atMostMillis(MAX_TURN_WAIT_MILLIS).remainingMillis(),
                                    TimeUnit.MILLISECONDS)
                    ? turn::release
                    : () -> {};
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw QueryErrors.cancelled();
        }
    }

    /** Call it every {@link #TICK_MILLIS} while statements run. */
    void tick() {
        EngineProcess process = newest;
        if (process != null) {
            process.tick();
        }
    }

    /** A new process begins without any. */
    void retireSpillFiles() {
        EngineProcess process = newest;
        if (process != null) {
            process.retireSpillFiles();
        }
    }

    /** The process is gone once this returns. */
    @Override
    public void close() {
        closed.complete(true);
        start();
        stopIfClosed();
        stopped.join();
    }

    private void supervise() {
        while (!closed.isDone()) {
            CompletableFuture<EngineProcess> started = ready;
            try {
                live(started);
            } catch (IOException | RuntimeException e) {
                LOG.error("Cannot start the SQL engine", e);
                ready = new CompletableFuture<>();
            }
            if (started.completeExceptionally(
                    QueryErrors.of(ErrorCode.UNAVAILABLE, "The SQL engine did not start; the node's log says why"))) {
                closed.copy()
                        .completeOnTimeout(false, FAILED_START_PAUSE_MILLIS, TimeUnit.MILLISECONDS)
                        .join();
            }
        }
        ready.completeExceptionally(QueryErrors.stopping());
    }

    private void live(CompletableFuture<EngineProcess> started) throws IOException {
        EngineProcess process = launcher.launch();
        newest = process;
        stopIfClosed();
        EngineFailure.Cause cause = process.follow(() -> started.complete(process));
        ready = new CompletableFuture<>();
        newest = null;
        if (!closed.isDone()) {
            restarts.increment();
            LOG.warn("The SQL engine's process {} has ended ({}). Starting another", process.pid(), cause);
        }
        process.announceEnd(cause);
    }

    private void stopIfClosed() {
        EngineProcess process = newest;
        if (process != null && closed.isDone()) {
            process.kill(EngineFailure.Cause.STOPPED);
        }
    }
}
