package io.tidewater.lake.seal;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Lets uploads run side by side while the store keeps up, and one at a time, in order, while it does not. Sharing a
 * slow link would make them all late, and socket buffers then hide their progress for so long that they time out.
 */
final class UploadLimiter {
    private static final long BASE_MILLIS = 5_000;
    private static final long EXPECTED_BYTES_PER_MILLI = 2_000;

    private final LongSupplier clockMillis;

    /** For each running upload, when it becomes late. */
    private final List<Long> dueMillis = new ArrayList<>();

    private long tickets;
    private long nextTicket;
    private boolean lastWasLate;

    UploadLimiter(LongSupplier clockMillis) {
        this.clockMillis = clockMillis;
    }

    <T> T run(long sizeBytes, Supplier<T> upload) {
        Long due = awaitTurn(sizeBytes);
        try {
            return upload.get();
        } finally {
            synchronized (this) {
                dueMillis.remove(due);
                lastWasLate = clockMillis.getAsLong() > due;
                notifyAll();
            }
        }
    }

    /** An interrupted caller keeps its place, since those before it are being interrupted too. */
    private synchronized long awaitTurn(long sizeBytes) {
        long ticket = tickets++;
        boolean interrupted = false;
        while (ticket != nextTicket || isNarrow()) {
            try {
                wait();
            } catch (InterruptedException _) {
                interrupted = true;
            }
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
        nextTicket++;
        notifyAll();
        dueMillis.add(clockMillis.getAsLong() + BASE_MILLIS + sizeBytes / EXPECTED_BYTES_PER_MILLI);
        return dueMillis.getLast();
    }

    /** Whether an upload is running that is late, or follows a late one. */
    synchronized boolean isNarrow() {
        return dueMillis.stream().anyMatch(due -> lastWasLate || clockMillis.getAsLong() > due);
    }
}
