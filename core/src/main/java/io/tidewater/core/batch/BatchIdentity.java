package io.tidewater.core.batch;

import io.tidewater.core.Checksums;

/**
 * What tells a retry from other rows under the same sequence. It is taken from a batch as its writer made it, and travels
 * beside the batch from then on. Never take it from a batch that was read from a log, which may store the rows otherwise.
 *
 * @param checksum CRC32C of all the bytes, with the stamp and any trailer
 */
public record BatchIdentity(int rows, int checksum) {
    /** For a write without a producer, which is never compared. */
    public static final BatchIdentity NONE = new BatchIdentity(0, 0);

    public static BatchIdentity of(ColumnBatch sent) {
        if (sent.isPacked()) {
            throw new IllegalArgumentException("A packed batch is not what its writer sent");
        }
        return new BatchIdentity(sent.rowCount(), Checksums.crc32c(sent.bytes().asByteBuffer()));
    }

    /** That of a batch which has just arrived. One that its client has packed states it, and a false one misleads only that client. */
    public static BatchIdentity ofArrived(ColumnBatch batch) {
        return batch.isPacked()
                ? new BatchIdentity(
                        batch.rowCount(), batch.bytes().get(ColumnBatch.INT, batch.sizeBytes() - Integer.BYTES))
                : of(batch);
    }

    /** That of a batch, which must have no trailer, with another stamp. It leaves that stamp set. */
    public static BatchIdentity withStamp(ColumnBatch sent, int stamp) {
        sent.stamp(stamp);
        return of(sent);
    }
}
