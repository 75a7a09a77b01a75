package io.tidewater.kafka;

import io.tidewater.core.KafkaBookmark;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.kafka.Destination.Writer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * One partition's rows, from their records until they are replicated. A batch leaves once all that its bookmark passes is
 * accounted for: the brokers have vouched for it, and bad records are in the dead-letter queue.
 */
final class Outbox {
    private static final int BATCH_BYTES = 256 << 10;

    private record Full(ColumnBatch rows, long nextOffset, Witness witness) {}

    private record Sent(long sizeBytes, long nextOffset, Witness witness, CompletableFuture<?> replicated) {}

    private record Report(long offset, Future<?> stored) {}

    private final Writer writer;
    private final PartitionOffsets offsets;
    private final String connector;
    private final RowBatch open;
    private final Deque<Full> full = new ArrayDeque<>();
    private final Deque<Sent> sent = new ArrayDeque<>();
    private final Deque<Report> reports = new ArrayDeque<>();
    private long heldBytes;

    Outbox(Writer writer, PartitionOffsets offsets, SinkConfig config) {
        this.writer = writer;
        this.offsets = offsets;
        this.connector = config.connectorChecksum();
        this.open = new RowBatch(writer.shape().schema(), config);
    }

    Writer writer() {
        return writer;
    }

    /** @throws org.apache.kafka.connect.errors.DataException if the record is bad; it is not taken then */
    void add(SinkRecord record, RawRecord original) {
        open.add(record);
        offsets.take(original);
        if (open.sizeBytes() >= BATCH_BYTES) {
            seal();
        }
    }

    void addReport(RawRecord original, Future<?> stored) {
        reports.add(new Report(original.offset(), stored));
        offsets.take(original);
    }

    /** Rows wait for company only while a batch is under way, so batches grow with the load and need no timer. */
    void advance() {
        while (!sent.isEmpty() && sent.element().replicated().isDone()) {
            Sent batch = sent.remove();
            batch.replicated().join();
            heldBytes -= batch.sizeBytes();
            offsets.onReplicated(batch.nextOffset(), batch.witness());
        }
        if (sent.isEmpty() && full.isEmpty()) {
            seal();
        }
        send();
    }

    /** Sends what may be sent now. */
    void flush() {
        seal();
        send();
    }

    long sizeBytes() {
        return heldBytes + open.sizeBytes();
    }

    boolean hasUnsent() {
        return open.sizeBytes() > 0 || !full.isEmpty();
    }

    boolean isEmpty() {
        return sizeBytes() == 0 && reports.isEmpty();
    }

    private void seal() {
        if (open.sizeBytes() > 0) {
            full.add(new Full(open.take(), offsets.next(), offsets.witness()));
            heldBytes += full.getLast().rows().sizeBytes();
        }
    }

    private void send() {
        while (!reports.isEmpty() && reports.element().stored().isDone()) {
            requireStored(reports.element().offset(), reports.element().stored());
            reports.remove();
        }
        long limit = Math.min(
                offsets.trusted(),
                reports.isEmpty() ? Long.MAX_VALUE : reports.element().offset());
        while (!full.isEmpty() && full.element().nextOffset() <= limit) {
            Full batch = full.remove();
            var bookmark = new KafkaBookmark(
                    batch.nextOffset(),
                    offsets.checkpoint().topicId(),
                    connector,
                    offsets.checkpoint().leaderEpoch(),
                    batch.witness().text());
            sent.add(new Sent(
                    batch.rows().sizeBytes(),
                    batch.nextOffset(),
                    batch.witness(),
                    writer.send(batch.rows(), bookmark.toString())));
        }
    }

    static void requireStored(long offset, Future<?> report) {
        try {
            report.get();
        } catch (ExecutionException | InterruptedException e) {
            throw new ConnectException("The dead-letter queue did not take the record at offset " + offset, e);
        }
    }
}
