package io.tidewater.log.replica;

import io.tidewater.core.PartitionId;
import io.tidewater.log.wal.KeyIndex;
import io.tidewater.log.wal.Wal;
import io.tidewater.spi.log.LogMark;
import java.util.OptionalLong;

/** Finds a producer's batch by its sequence, and its fence by its generation, in the log's {@link KeyIndex}. */
final class ProducerRecords {
    private ProducerRecords() {}

    /** Every record that is appended to the log, moved in it or replayed must come here. Its head is enough. */
    static void add(Wal wal, LogRecord record, long location) {
        if (record.hasKey()) {
            wal.keys().add(record.key(), record.number(), location);
        }
    }

    /** The number of the record with this kind and origin, if the replica still holds it. */
    static OptionalLong find(Wal wal, Replica replica, LogRecord.Kind kind, LogRecord.Origin origin) {
        PartitionId id = replica.id();
        LogRecord wanted = LogRecord.head(kind, id, LogMark.START, 0, 0, origin);
        return wal.keys()
                .find(
                        wanted.key(),
                        replica.lastNumber(),
                        number -> number > replica.baseNumber()
                                && replica.read(number).hasKeyOf(wanted));
    }
}
