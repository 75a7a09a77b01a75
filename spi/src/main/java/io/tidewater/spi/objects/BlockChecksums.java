package io.tidewater.spi.objects;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/** Takes a CRC32C of each block of a file while it is written. The upload and the cache then need no pass of their own. */
public final class BlockChecksums implements Checksum {
    /** The cache's files of checksums are in blocks of this size too. */
    public static final int BLOCK_BYTES = 16 << 10;

    private final List<Integer> ofFullBlocks = new ArrayList<>();
    private final CRC32C last = new CRC32C();
    private int lastBytes;

    public static int[] of(byte[] bytes) {
        BlockChecksums checksums = new BlockChecksums();
        checksums.update(bytes);
        return checksums.toArray();
    }

    @Override
    public void update(int value) {
        update(new byte[] {(byte) value});
    }

    @Override
    public void update(byte[] bytes, int offset, int length) {
        for (int done = 0; done < length; ) {
            int step = Math.min(length - done, BLOCK_BYTES - lastBytes);
            last.update(bytes, offset + done, step);
            done += step;
            lastBytes += step;
            if (lastBytes == BLOCK_BYTES) {
                ofFullBlocks.add((int) last.getValue());
                last.reset();
                lastBytes = 0;
            }
        }
    }

    /** That of the block which is not yet full. */
    @Override
    public long getValue() {
        return last.getValue();
    }

    @Override
    public void reset() {
        ofFullBlocks.clear();
        last.reset();
        lastBytes = 0;
    }

    /** One for each block so far. The last block may be short, but is never empty. */
    public int[] toArray() {
        return IntStream.concat(
                        ofFullBlocks.stream().mapToInt(Integer::intValue),
                        lastBytes == 0 ? IntStream.empty() : IntStream.of((int) getValue()))
                .toArray();
    }
}
