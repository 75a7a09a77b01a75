package io.tidewater.spi.task;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks whether one piece of background work is failing, and decides when to report that. A bug is logged at once. A
 * failure that an outage or a failover can explain is reported when it has lasted: once in the log, and in
 * {@link Background#failing} until the work succeeds. Any thread may call.
 */
public final class FailureTracker implements AutoCloseable {
    static final long LASTING_MILLIS = 3_000;

    private static final Logger LOG = LoggerFactory.getLogger(FailureTracker.class);

    private final Background background;
    private final String work;
    private final long tableId;
    private volatile String error = "";

    // Guarded by this.
    private long sinceMillis;
    private boolean loggedBug;
    private boolean closed;

    FailureTracker(Background background, String work, long tableId) {
        this.background = background;
        this.work = work;
        this.tableId = tableId;
    }

    /** For a failure that nothing retries and nothing waits for. It logs a bug loudly, and anything else quietly. */
    public static void report(String what, Throwable failure) {
        TidewaterException known = TidewaterException.from(failure);
        if (known.code() == ErrorCode.INTERNAL) {
            LOG.error("{} failed", what, known);
        } else {
            LOG.debug("{} failed: {}", what, known.getMessage());
        }
    }

    /** Why the last attempt failed, or empty. */
    public String error() {
        return error;
    }

    public void failed(Throwable failure) {
        failed(failure, LASTING_MILLIS);
    }

    /** For a failure that no outage explains, and whose next try may be far off. It is reported at once. */
    public void failedLastingly(Throwable failure) {
        failed(failure, 0);
    }

    private synchronized void failed(Throwable failure, long lastingMillis) {
        if (closed) {
            return;
        }
        TidewaterException known = TidewaterException.from(failure);
        long nowMillis = background.clockMillis.getAsLong();
        background.failures.increment();
        sinceMillis = error.isEmpty() ? nowMillis : sinceMillis;
        error = String.valueOf(known.getMessage());
        if (!loggedBug) {
            loggedBug = known.code() == ErrorCode.INTERNAL;
            report(name(), known);
        }
        if (nowMillis - sinceMillis >= lastingMillis && background.lasting.add(this)) {
            LOG.warn("{} keeps failing, and will be tried until it works: {}", name(), error);
        }
    }

    public synchronized void succeeded() {
        if (!error.isEmpty() && background.lasting.remove(this)) {
            LOG.info("{} works again", name());
        }
        error = "";
        loggedBug = false;
    }

    synchronized Background.Failing describe() {
        return new Background.Failing(work, tableId, background.clockMillis.getAsLong() - sinceMillis, error);
    }

    private String name() {
        return tableId == Background.NO_TABLE
                ? work
                : "%s (table %s)".formatted(work, background.tableNames.apply(tableId));
    }

    /** The work is no longer this node's, so its failures count no more. */
    @Override
    public synchronized void close() {
        closed = true;
        background.lasting.remove(this);
    }
}
