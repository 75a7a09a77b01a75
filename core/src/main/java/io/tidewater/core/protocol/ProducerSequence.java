package io.tidewater.core.protocol;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.ProducerNames;
import io.tidewater.core.TidewaterException;

/**
 * What makes a statement safe to send again: it takes effect once under this sequence, which a status call can settle.
 *
 * @param generation the producer's latest, as for a batch
 * @param incarnation if it is not 0, no other incarnation of the cluster carries the statement out
 * @param tableId if it is not 0, the statement reaches no other table, whichever has the name by then
 */
public record ProducerSequence(String producer, long sequence, int generation, long incarnation, long tableId) {
    public ProducerSequence {
        if (producer.isEmpty()) {
            throw new TidewaterException(ErrorCode.INVALID_REQUEST, "A sequence needs a producer");
        }
        ProducerNames.verify(producer, sequence, generation);
    }

    public ProducerSequence inTable(long id) {
        return new ProducerSequence(producer, sequence, generation, incarnation, id);
    }
}
