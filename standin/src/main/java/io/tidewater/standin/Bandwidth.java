package io.tidewater.standin;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.concurrent.TimeUnit;

/** The store's one simulated network link: all bodies share its speed, and it can be cut. */
final class Bandwidth {
    /** A body gives way to the others after this share of a second's bytes, so small requests pass large ones. */
    private static final int TURNS_PER_SECOND = 200;

    /** Sleeps run long. Up to this much of the excess is made good, so that the rate comes out as set. */
    private static final long CATCH_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Thrown out of a handler, it makes the server close the connection. */
    static final class Dropped extends IOException {
        private static final long serialVersionUID = 1;

        Dropped() {
            super("A fault dropped the connection");
        }
    }

    private volatile Faults faults = Faults.NONE;
    private long freeAtNanos = System.nanoTime();

    Faults faults() {
        return faults;
    }

    synchronized void setFaults(Faults value) {
        faults = value;
        freeAtNanos = System.nanoTime();
    }

    void requireUp() throws Dropped {
        if (faults.down()) {
            throw new Dropped();
        }
    }

    InputStream carry(InputStream body) {
        return new FilterInputStream(body) {
            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                requireUp();
                long rate = faults.bytesPerSecond();
                if (rate == 0) {
                    return in.read(into, offset, length);
                }
                int read = in.read(into, offset, (int) Math.min(length, Math.ceilDiv(rate, TURNS_PER_SECOND)));
                if (read > 0) {
                    pauseMillis(reserveNanos(read * 1_000_000_000L / rate) / 1e6);
                }
                return read;
            }
        };
    }

    static void pauseMillis(double millis) throws InterruptedIOException {
        try {
            TimeUnit.NANOSECONDS.sleep((long) (millis * 1e6));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The store is stopping");
        }
    }

    /** Books the link for a time, and returns how long it is until that time ends. */
    private synchronized long reserveNanos(long durationNanos) {
        long nowNanos = System.nanoTime();
        freeAtNanos = nowNanos + Math.max(freeAtNanos - nowNanos, -CATCH_UP_NANOS) + durationNanos;
        return freeAtNanos - nowNanos;
    }
}
