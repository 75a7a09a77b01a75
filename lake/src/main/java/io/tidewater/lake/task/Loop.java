package io.tidewater.lake.task;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats one step on a virtual thread until it is closed. After a failure it backs off and goes on. */
public final class Loop implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Loop.class);
    private static final long FIRST_BACKOFF_MILLIS = 50;
    private static final long MAX_BACKOFF_MILLIS = 1_000;

    public interface Step {
        /** Returns how many milliseconds to rest, unless the loop is woken. */
        long run();
    }

    private final String name;
    private final Semaphore wakeups = new Semaphore(0);
    private volatile boolean closed;

    public Loop(String name) {
        this.name = name;
    }

    /** Logs a bug loudly, and quietly a failure that an outage explains. */
    public static void report(String what, Throwable failure) {
        TidewaterException known = TidewaterException.from(failure);
        if (known.code() == ErrorCode.INTERNAL) {
            LOG.error("{} failed", what, known);
        } else {
            LOG.debug("{} failed: {}", what, known.getMessage());
        }
    }

    public void start(Tasks tasks, Step step) {
        tasks.execute(() -> {
            long backoffMillis = FIRST_BACKOFF_MILLIS;
            while (!closed && !tasks.isClosed()) {
                try {
                    try {
                        wakeups.tryAcquire(step.run(), TimeUnit.MILLISECONDS);
                        wakeups.drainPermits();
                        backoffMillis = FIRST_BACKOFF_MILLIS;
                    } catch (RuntimeException e) {
                        if (!closed && !tasks.isClosed()) {
                            report(name, e);
                        }
                        Thread.sleep(backoffMillis + ThreadLocalRandom.current().nextLong(backoffMillis));
                        backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
                    }
                } catch (InterruptedException e) {
                    return;
                }
            }
        });
    }

    /** Makes the step run again soon. It does not cut a backoff short. */
    public void wake() {
        wakeups.release();
    }

    /** A step that is running finishes. */
    @Override
    public void close() {
        closed = true;
        wake();
    }
}
