package io.tidewater.log.protocol;

import io.tidewater.log.replica.ProducerPageCopy;
import io.tidewater.log.replica.Replica;
import java.lang.foreign.MemorySegment;
import java.util.function.ToIntBiFunction;

/**
 * Sends a replica's state to one whose log has to start again: first its pages of stored producers, over as many
 * messages as they take, and then its snapshot.
 */
final class SnapshotTransfer {
    /** Where the last producer page that was sent lies, or 0 at the start. */
    private long lastProducerPage;

    private boolean done;

    SnapshotTransfer(long lastProducerPage) {
        this.lastProducerPage = lastProducerPage;
    }

    /** Whether the receiver now needs the records after the durable one. */
    boolean isDone() {
        return done;
    }

    /** {@code add} takes an item with the bytes that it carries, and says what it counts for. This returns the sum. */
    int send(Replica replica, long roomBytes, ToIntBiFunction<PartitionMessage.Body, Long> add) {
        int bytes = 0;
        int discardBytes = lastProducerPage == 0 ? add.applyAsInt(new PartitionMessage.Discard(), 0L) : 0;
        for (ProducerPageCopy producerPage = replica.producerPageAfter(lastProducerPage);
                producerPage != null;
                producerPage = replica.producerPageAfter(lastProducerPage)) {
            if (bytes > 0 && bytes >= roomBytes) {
                return discardBytes + bytes;
            }
            bytes += add.applyAsInt(
                    new PartitionMessage.StoredProducers(producerPage),
                    producerPage.producers().byteSize());
            lastProducerPage = producerPage.location();
        }
        done = true;
        MemorySegment snapshot = replica.snapshot().encode();
        return discardBytes + bytes + add.applyAsInt(new PartitionMessage.Install(snapshot), snapshot.byteSize());
    }
}
