package io.tidewater.log.protocol;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.log.protocol.Leadership.Writer;
import io.tidewater.log.replica.LogRecord;
import io.tidewater.log.replica.LogRecord.Origin;
import io.tidewater.log.replica.ProducerStateEntry;
import io.tidewater.spi.log.ProducerState;
import io.tidewater.spi.log.ReceiptNames;
import java.util.List;

/**
 * Keeps the proof of which statement took a sequence. A pending edit needs that however far its producer has gone on. So before a record
 * without rows leaves the producer's state, the leader copies it to the statement's {@linkplain ReceiptNames receipt}, unless that already
 * says what became of it. The copy comes first in the log, so every prefix has one of the two.
 */
record StatementArchive(Leadership leadership, String name, ProducerStateEntry producer) {
    private static final ColumnBatch NO_ROWS = new BatchBuilder(List.of(Column.POSITION)).build();

    /** To call before the producer's next sequence is appended. False if the disk is full. */
    boolean makeRoom(long incarnation) {
        long oldest = producer.nextSequence() - ProducerState.REMEMBERED_BATCHES;
        if (!producer.remembers(oldest) || producer.original(oldest).rows() > 0) {
            return true;
        }
        Origin copy = new Origin(
                ReceiptNames.of(name, oldest), 0, 0, producer.original(oldest).checksum());
        Writer receipt = leadership.writer(copy.producer());
        long position = leadership.partition.replica.last().position();
        boolean isKept = receipt.producer.generation() > 0 || receipt.producer.nextSequence() > 0;
        if (!isKept && leadership.append(LogRecord.Kind.ROWS, position, copy, NO_ROWS.bytes())) {
            receipt.producer.wrote(copy, incarnation, position, 0);
            receipt.lastRecord = leadership.partition.replica.lastNumber();
            isKept = true;
        }
        leadership.forgetIfIdle(copy.producer(), receipt);
        return isKept;
    }
}
