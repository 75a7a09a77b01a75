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

    private record Running(long sizeBytes, long dueMillis) {}

    private final LongSupplier clockMillis;
    private final LongSupplier fittingBytes;

    private final List<Running> running = new ArrayList<>();

    private long tickets;
    private long nextTicket;
    private boolean lastWasLate;

    /** @param fittingBytes how much the link carries in good time */
    UploadLimiter(LongSupplier clockMillis, LongSupplier fittingBytes) {
        this.fittingBytes = fittingBytes;
        this.clockMillis = clockMillis;
    }

    <T> T run(long sizeBytes, Supplier<T> upload) {
        Running own = awaitTurn(sizeBytes);
        try {
            return upload.get();
        } finally {
            synchronized (this) {
                running.remove(own);
                lastWasLate = clockMillis.getAsLong() > own.dueMillis();
                notifyAll();
            }
        }
    }

    /** An interrupted caller keeps its place, since those before it are being interrupted too. */
    private synchronized Running awaitTurn(long sizeBytes) {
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
        running.add(
                new Running(sizeBytes, clockMillis.getAsLong() + BASE_MILLIS + sizeBytes / EXPECTED_BYTES_PER_MILLI));
        return running.getLast();
    }

    /** Whether an upload is running that is late or follows a late one, or those that run take most of the link. */
    synchronized boolean isNarrow() {
        return running.stream().anyMatch(upload -> lastWasLate || clockMillis.getAsLong() > upload.dueMillis())
                || running.stream().mapToLong(Running::sizeBytes).sum() > fittingBytes.getAsLong() / 2;
    }
}
