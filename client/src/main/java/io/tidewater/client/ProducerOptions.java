package io.tidewater.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.Level;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.Utf8;
import io.tidewater.core.protocol.WriteRequest;
import java.time.Duration;
import java.util.Locale;

/**
 * How a {@link Producer} writes. Start from {@link #named}.
 *
 * @param id names the producer's sequence of batches, and chooses its partition
 * @param level when a write is acknowledged
 * @param batchBytes rows that are added one by one are sent when they take this much...
 * @param linger ...or when the first of them has waited this long
 * @param deliveryTimeout how long a batch is retried, and how long a caller waits for buffer space
 * @param ownConnection whether it has a connection to itself, instead of sharing the client's
 */
public record ProducerOptions(
        String id, Level level, int batchBytes, Duration linger, Duration deliveryTimeout, boolean ownConnection) {

    public ProducerOptions {
        if (id.isEmpty() || id.getBytes(UTF_8).length > WriteRequest.MAX_PRODUCER_BYTES) {
            throw new IllegalArgumentException(
                    "A producer ID takes 1 to %s bytes".formatted(WriteRequest.MAX_PRODUCER_BYTES));
        }
        if (!Utf8.canEncode(id)) {
            throw new IllegalArgumentException("A producer ID has half of a surrogate pair");
        }
        if (batchBytes < 1 || batchBytes > ColumnBatch.MAX_WRITE_BYTES / 2) {
            throw new IllegalArgumentException(
                    String.format(Locale.ROOT, "batchBytes must be from 1 to %,d", ColumnBatch.MAX_WRITE_BYTES / 2));
        }
        if (linger.isNegative() || !deliveryTimeout.isPositive()) {
            throw new IllegalArgumentException("linger cannot be negative, and deliveryTimeout must be positive");
        }
    }

    /** Replicated writes in batches of up to 256 KiB or 5 ms, retried for 2 minutes. */
    public static ProducerOptions named(String id) {
        return new ProducerOptions(id, Level.REPLICATED, 256 << 10, Duration.ofMillis(5), Duration.ofMinutes(2), false);
    }

    ProducerOptions withId(String value) {
        return new ProducerOptions(value, level, batchBytes, linger, deliveryTimeout, ownConnection);
    }

    public ProducerOptions level(Level value) {
        return new ProducerOptions(id, value, batchBytes, linger, deliveryTimeout, ownConnection);
    }

    public ProducerOptions batchBytes(int value) {
        return new ProducerOptions(id, level, value, linger, deliveryTimeout, ownConnection);
    }

    public ProducerOptions linger(Duration value) {
        return new ProducerOptions(id, level, batchBytes, value, deliveryTimeout, ownConnection);
    }

    public ProducerOptions deliveryTimeout(Duration value) {
        return new ProducerOptions(id, level, batchBytes, linger, value, ownConnection);
    }

    public ProducerOptions ownConnection(boolean value) {
        return new ProducerOptions(id, level, batchBytes, linger, deliveryTimeout, value);
    }
}
