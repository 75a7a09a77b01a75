package io.tidewater.log.protocol;

import io.tidewater.log.replica.LogBacklog;
import io.tidewater.log.wal.Wal;
import io.tidewater.spi.cluster.History;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** What every part of one node's protocol shares. */
record LogContext(
        String nodeId,
        long runId,
        LongSupplier stateVersion,
        Supplier<History> history,
        Supplier<LogLimits> currentLimits,
        LogEnvironment world,
        RandomGenerator random,
        Wal wal,
        LogBacklog backlog,
        FairShares shares) {
    LogLimits limits() {
        return currentLimits.get();
    }

    long now() {
        return world.nowMillis();
    }

    void send(String to, Message message) {
        world.send(to, new Envelope(wal.incarnation(), runId, stateVersion.getAsLong(), message));
    }
}
