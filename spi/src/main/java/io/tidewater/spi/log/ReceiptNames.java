package io.tidewater.spi.log;

import io.tidewater.core.ProducerNames;

/**
 * A statement with a producer leaves a <em>receipt</em> in the producer's partition, which outlasts the last 32 sequences. It is stored as a
 * producer that no client can name, so it is replicated, spilled and sealed as any other. See docs/internals/edits.md.
 */
public final class ReceiptNames {
    private ReceiptNames() {}

    /** No principal begins with this mark. The ID stays, since that decides the partition. */
    public static String of(String producer, long sequence) {
        String id = ProducerNames.idOf(producer);
        String principal = producer.substring(0, Math.max(0, producer.indexOf(ProducerNames.SEPARATOR)));
        return ProducerNames.of("#" + sequence + "#" + principal, id);
    }
}
