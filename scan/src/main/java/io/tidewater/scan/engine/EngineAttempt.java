package io.tidewater.scan.engine;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.scan.engine.wire.EngineSocket;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One try of a statement in one engine process, and how long the engine has worked on it. That is counted in the
 * supervisor's ticks and not by a clock, so a pause of the node is not counted.
 */
final class EngineAttempt {
    /** It takes about this long to fill a part of the engine's memory that matters. */
    private static final int HEAVY_TICKS = 50 / EngineSupervisor.TICK_MILLIS;

    private static final int STUCK_TICKS = 3_000 / EngineSupervisor.TICK_MILLIS;

    /** The engine has several copies of the rows that come and go. */
    private static final long HEAVY_BYTES = 8 << 20;

    private final StatementOrigin origin;
    private final boolean isSuspect;
    private final AtomicLong movedBytes = new AtomicLong();
    private final AtomicInteger busyTicks = new AtomicInteger();
    private final AtomicInteger ticksSinceCancel = new AtomicInteger();
    private volatile @Nullable EngineSocket socket;
    private volatile boolean waitsForEngine;
    private volatile boolean waitsForInput;
    private volatile boolean cancelled;
    private volatile boolean metLeftovers;

    interface Wait<T> {
        T run() throws IOException;
    }

    EngineAttempt(StatementOrigin origin, boolean isSuspect) {
        this.origin = origin;
        this.isSuspect = isSuspect;
    }

    /** Whether they may have filled much memory between them. */
    static boolean areHeavy(List<EngineAttempt> attempts) {
        return attempts.stream().anyMatch(each -> each.isHeavy() && !each.awaitsFirstRows())
                || attempts.stream().mapToLong(each -> each.movedBytes.get()).sum() >= HEAVY_BYTES;
    }

    boolean goesWith(EngineAttempt other) {
        return origin.goesWith(other.origin);
    }

    boolean isSuspect() {
        return isSuspect;
    }

    /** These rows have gone to the engine or come from it. */
    void count(ColumnBatch rows) {
        movedBytes.addAndGet(rows.sizeBytes());
    }

    void connected(EngineSocket value, boolean meetsLeftovers) {
        metLeftovers = meetsLeftovers;
        socket = value;
    }

    boolean metLeftovers() {
        return metLeftovers;
    }

    /** The time spent in here is the engine's. Waiting for an input or for the result's reader is not. */
    <T> T await(Wait<T> wait) throws IOException {
        waitsForEngine = true;
        try {
            return wait.run();
        } finally {
            waitsForEngine = false;
        }
    }

    <T> T awaitInput(Supplier<T> input) {
        waitsForInput = true;
        try {
            return input.get();
        } finally {
            waitsForInput = false;
        }
    }

    /** Its time so far went into planning. A query's last statement waits so for the query's own scans, and is not their rival. */
    private boolean awaitsFirstRows() {
        return waitsForInput && movedBytes.get() == 0;
    }

    void cancel() {
        cancelled = true;
        EngineSocket open = socket;
        if (open != null) {
            open.endOutput();
        }
    }

    void awaitStop() {
        cancel();
        waitsForEngine = true;
        EngineSocket open = socket;
        if (open != null) {
            open.awaitEnd();
        }
        waitsForEngine = false;
    }

    void tick() {
        if (waitsForEngine) {
            busyTicks.incrementAndGet();
            ticksSinceCancel.addAndGet(cancelled ? 1 : 0);
        }
    }

    boolean isCancelled() {
        return cancelled;
    }

    boolean isHeavy() {
        return busyTicks.get() >= HEAVY_TICKS;
    }

    boolean isStuck() {
        return ticksSinceCancel.get() >= STUCK_TICKS;
    }
}
