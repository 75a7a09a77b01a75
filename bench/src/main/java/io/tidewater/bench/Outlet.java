package io.tidewater.bench;

import io.tidewater.client.Producer;
import io.tidewater.client.ProducerOptions;
import io.tidewater.client.Table;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.WriteAck;
import java.util.NavigableSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** One producer ID. A producer stops when a batch fails, so this can open it again. One thread at a time sends. */
final class Outlet {
    /** As many as a producer keeps in flight. */
    private static final int MAX_OUTSTANDING = 32;

    private final Table table;
    private final ProducerOptions options;
    private final AtomicInteger outstanding = new AtomicInteger();
    private final AtomicBoolean reopening = new AtomicBoolean();
    /** When the producer was seen to ask for a pause, since the oldest outstanding batch was sent. */
    private final NavigableSet<Long> hintNanos = new ConcurrentSkipListSet<>();

    private volatile Producer producer;
    private volatile boolean stopped;

    Outlet(Table table, ProducerOptions options) {
        this.table = table;
        this.options = options;
        producer = table.producer(options);
    }

    int partition() {
        return producer.partition();
    }

    CompletableFuture<WriteAck> send(ColumnBatch batch) {
        outstanding.incrementAndGet();
        CompletableFuture<WriteAck> written;
        try {
            written = producer.send(batch);
        } catch (TidewaterException e) {
            written = CompletableFuture.failedFuture(e);
        }
        return written.whenComplete((_, failure) -> {
            if (failure != null) {
                stopped = true;
            }
            outstanding.decrementAndGet();
        });
    }

    boolean isWaiting() {
        return outstanding.get() > 0;
    }

    /** Looks for a retry hint, as a source that can pause would. This one never pauses. Any thread may call. */
    void noteHint() {
        if (isWaiting() && producer.retryAfter().isPositive()) {
            hintNanos.add(Timeline.now());
        }
    }

    /** When the sender of a batch that has just ended first had a hint, or else now. Batches end in order. */
    long toldNanos(long sentNanos) {
        Long hinted = hintNanos.isEmpty() ? null : hintNanos.ceiling(sentNanos);
        while (!hintNanos.isEmpty() && hintNanos.lower(sentNanos) != null) {
            hintNanos.pollFirst();
        }
        return hinted == null ? Timeline.now() : hinted;
    }

    /**
     * Whether a batch would be sent without queueing. A producer that has stopped is opened again in the background.
     */
    boolean makeReady() {
        if (outstanding.get() == 0 && stopped && reopening.compareAndSet(false, true)) {
            Thread.startVirtualThread(this::reopen);
        }
        return !reopening.get() && !stopped && outstanding.get() < MAX_OUTSTANDING;
    }

    private void reopen() {
        try {
            closeStopped();
            producer = table.producer(options);
            stopped = false;
        } catch (TidewaterException _) {
            // The next batch that is due tries again, and those in between count as unsent.
        } finally {
            reopening.set(false);
        }
    }

    private void closeStopped() {
        try {
            producer.close();
        } catch (TidewaterException _) {
            // It repeats the failure of its last batch, which has been counted.
        }
    }
}
