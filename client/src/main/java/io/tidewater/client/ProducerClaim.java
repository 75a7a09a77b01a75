package io.tidewater.client;

import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteStatus;
import java.util.random.RandomGenerator;

/**
 * A producer's claim to its ID, which all its requests carry.
 *
 * @param holder drawn once. By it the producer knows its own fences, however often a call was repeated
 */
record ProducerClaim(int holder, int generation, long incarnation) {
    /** Before the ID is opened. */
    static ProducerClaim draw(RandomGenerator random) {
        return new ProducerClaim(random.nextInt(1, Integer.MAX_VALUE), 0, 0);
    }

    ProducerClaim after(WriteStatus status) {
        return new ProducerClaim(holder, status.generation(), status.incarnation());
    }

    /** As if a status call had told of that claim's generation, which may have been raised since. */
    ProducerClaim after(ProducerClaim earlier) {
        return new ProducerClaim(holder, earlier.generation, earlier.incarnation);
    }

    StatusRequest ask(long tableId, String producerId, long sequence, int timeoutMillis) {
        return new StatusRequest(tableId, producerId, sequence, generation, holder, incarnation, null, timeoutMillis);
    }
}
