package io.tidewater.check.history;

/** Where a listing of the table found a batch. */
public record Placed(Batch batch, int partition, long first, Digest digest) {
    public long last() {
        return digest.last();
    }
}
