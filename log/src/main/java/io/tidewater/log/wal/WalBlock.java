package io.tidewater.log.wal;

import static io.tidewater.core.batch.ColumnBatch.INT;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Adjacent records of a leader's log, of any partitions, exactly as they lie in its {@link Segment}. Followers get the bytes that
 * the disk gets.
 *
 * @param mask what that segment mixes into each checksum
 */
public record WalBlock(int mask, MemorySegment entries) {
    /** Takes a record and its CRC32C, or returns false to end the walk. */
    public interface Visitor {
        boolean visit(MemorySegment record, int crc);
    }

    /** False if the visitor has ended the walk, or a record fails its checksum. */
    public boolean forEach(Visitor visitor) {
        ByteBuffer bytes = entries.asByteBuffer();
        CRC32C crc = new CRC32C();
        for (int offset = 0; offset < entries.byteSize(); ) {
            int descriptor = entries.get(INT, offset + 4L);
            int start = offset + Segment.ENTRY_HEADER_BYTES;
            int payloadBytes = descriptor & Segment.MAX_PAYLOAD_BYTES;
            if (payloadBytes > entries.byteSize() - start) {
                return false;
            }
            crc.reset();
            crc.update(bytes.limit(start + payloadBytes).position(start));
            int ofPayload = (int) crc.getValue();
            if (entries.get(INT, offset) != Segment.checksum(ofPayload, descriptor, mask)
                    || !visitor.visit(entries.asSlice(start, payloadBytes), ofPayload)) {
                return false;
            }
            offset += Segment.entryBytes(payloadBytes);
        }
        return true;
    }
}
