package io.tidewater.log.sim;

import io.tidewater.core.batch.ColumnBatch;

/** A batch that a client means to write. Its first value is its ID, so it can be told wherever it turns up. */
public final class Write {
    public final int partition;
    public final String producer;
    public final long sequence;
    public final ColumnBatch batch;

    /** Of its last row, once it has been seen replicated; 0 until then. */
    long position;

    /** Why it must never turn up, if a client has been told so. */
    String ruledOutBy;

    Write(int partition, String producer, long sequence, ColumnBatch batch) {
        this.partition = partition;
        this.producer = producer;
        this.sequence = sequence;
        this.batch = batch;
    }

    @Override
    public String toString() {
        return "'%s'#%d in partition %d".formatted(producer, sequence, partition);
    }
}
