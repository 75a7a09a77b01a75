package io.tidewater.check.history;

/** Where an acknowledgment said that a batch is. The position is that of its last row. */
public record Receipt(Batch batch, int partition, long position, String token) {
    public long first() {
        return position - batch.rows() + 1;
    }
}
