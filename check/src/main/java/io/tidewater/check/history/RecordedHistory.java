package io.tidewater.check.history;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import java.util.zip.GZIPOutputStream;

/**
 * Writes a run's events as gzipped JSON lines, on one monotonic clock. A run is divided into <em>eras</em> by the
 * losses of all disks, since those may take back rows that were only replicated.
 */
public final class RecordedHistory implements AutoCloseable {
    private static final int BUFFER_BYTES = 1 << 16;

    /** What a client believed belongs to an era that is over. Nothing was sent. */
    public static final class EraEnded extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final long originNanos = System.nanoTime();
    private final ReadWriteLock eraLock = new ReentrantReadWriteLock();
    private final OutputStream out;
    private final Set<String> seen = new HashSet<>();
    private volatile int era;
    private boolean closed;

    public RecordedHistory(Path file) throws IOException {
        out = new BufferedOutputStream(
                new GZIPOutputStream(Files.newOutputStream(file), BUFFER_BYTES, true), BUFFER_BYTES);
    }

    public long nowMicros() {
        return (System.nanoTime() - originNanos) / 1_000;
    }

    public int era() {
        return era;
    }

    /** Makes an exchange and records it, both within the given era. */
    public <T extends Event> T record(int expectedEra, Supplier<T> exchange) {
        return during(expectedEra, () -> {
            T event = exchange.get();
            record(event);
            return event;
        });
    }

    /** The same for a client that believes nothing which a restore could undo. */
    public <T extends Event> T recordInAnyEra(Supplier<T> exchange) {
        eraLock.readLock().lock();
        try {
            return record(era, exchange);
        } finally {
            eraLock.readLock().unlock();
        }
    }

    /** Holds the era open for exchanges that record themselves. */
    public void within(int expectedEra, Runnable exchanges) {
        during(expectedEra, () -> {
            exchanges.run();
            return exchanges;
        });
    }

    /** The same for those with a result. */
    public <T> T during(int expectedEra, Supplier<T> work) {
        eraLock.readLock().lock();
        try {
            if (era != expectedEra) {
                throw new EraEnded();
            }
            return work.get();
        } finally {
            eraLock.readLock().unlock();
        }
    }

    public synchronized void record(Event event) {
        if (closed) {
            return;
        }
        if (event instanceof Event.Exchange exchange) {
            seen.add(Labels.kindOf(exchange) + " " + Labels.outcomeOf(exchange));
        } else if (event instanceof Event.Counted counted) {
            counted.rises().entrySet().stream()
                    .filter(rise -> rise.getValue() > 0)
                    .forEach(rise -> seen.add(rise.getKey()));
        }
        try {
            out.write(Entry.JSON.writeValueAsBytes(new Entry(nowMicros(), event)));
            out.write('\n');
            // Flushing at each fault lets a run be judged while it goes on, or after it was cut short.
            if (!(event instanceof Event.Exchange)) {
                out.flush();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Whether it has an exchange of this kind and outcome, such as "http resend ok", or a rise of this counter. */
    public synchronized boolean has(String label) {
        return seen.contains(label);
    }

    /** Call it while every node is dead or paused. It waits for the exchanges that are under way. */
    public void endEra() {
        endEra(() -> {});
    }

    /** The same while some nodes serve. No exchange is made until the restore has put an end to that. */
    public void endEra(Runnable restore) {
        eraLock.writeLock().lock();
        try {
            record(new Event.AllDisksLost());
            era = era() + 1;
            restore.run();
        } finally {
            eraLock.writeLock().unlock();
        }
    }

    @Override
    public synchronized void close() throws IOException {
        closed = true;
        out.close();
    }
}
