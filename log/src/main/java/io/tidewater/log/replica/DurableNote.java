package io.tidewater.log.replica;

import static io.tidewater.core.batch.ColumnBatch.INT;
import static io.tidewater.core.batch.ColumnBatch.LONG;

import io.tidewater.core.PartitionId;
import io.tidewater.spi.log.LogMark;
import java.lang.foreign.MemorySegment;

/**
 * Notes how far a partition is durable, so that a node which restarts while the store is down does not take its window of
 * durable records for backlog. Little-endian: {@code i64 table ID | i64 record number | i64 position | i32 partition}.
 */
record DurableNote(PartitionId partition, LogMark mark) {
    static final int BYTES = 28;

    static DurableNote decode(MemorySegment bytes) {
        return new DurableNote(
                new PartitionId(bytes.get(LONG, 0), bytes.get(INT, 24)),
                new LogMark(bytes.get(LONG, 8), bytes.get(LONG, 16)));
    }

    MemorySegment encode() {
        MemorySegment bytes = MemorySegment.ofArray(new byte[BYTES]);
        bytes.set(LONG, 0, partition.tableId());
        bytes.set(LONG, 8, mark.recordNumber());
        bytes.set(LONG, 16, mark.position());
        bytes.set(INT, 24, partition.partition());
        return bytes;
    }
}
