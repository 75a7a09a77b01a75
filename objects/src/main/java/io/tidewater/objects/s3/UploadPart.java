package io.tidewater.objects.s3;

import io.tidewater.spi.objects.BlockChecksums;
import io.tidewater.spi.objects.CheckedFile;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import software.amazon.awssdk.core.sync.RequestBody;

/**
 * The bytes of a file that one request carries. The disk may change them at any time, and a request may wait out an outage, so
 * each attempt checks what it reads and holds back the last bytes of a block that differs. No store keeps a body that is cut short.
 */
record UploadPart(CheckedFile file, long offset, long length) {
    private static final int BLOCK_BYTES = BlockChecksums.BLOCK_BYTES;
    private static final int BUFFER_BYTES = 128 << 10;

    static UploadPart whole(CheckedFile file) {
        return new UploadPart(file, 0, file.sizeBytes());
    }

    /** Parts consist of whole blocks, so they may be a little larger than asked. */
    static List<UploadPart> of(CheckedFile file, long minPartBytes) {
        long partBytes = Math.ceilDiv(minPartBytes, BLOCK_BYTES) * BLOCK_BYTES;
        return LongStream.iterate(0, offset -> offset < file.sizeBytes(), offset -> offset + partBytes)
                .mapToObj(offset -> new UploadPart(file, offset, Math.min(partBytes, file.sizeBytes() - offset)))
                .toList();
    }

    /** The SDK may open a body more than once. Each attempt owns one channel, which its cancellation closes. */
    <T> T send(AtomicLong sentBytes, Function<RequestBody, T> request) {
        AtomicReference<IOException> damage = new AtomicReference<>();
        try (FileChannel channel = FileChannel.open(file.path())) {
            return request.apply(RequestBody.fromContentProvider(
                    () -> new BufferedInputStream(new Body(this, channel, sentBytes, damage), BUFFER_BYTES),
                    length,
                    "application/octet-stream"));
        } catch (IOException e) {
            throw file.damaged(e);
        } catch (RuntimeException e) {
            // The SDK takes a body that fails for a fault of the network, which would be tried again.
            throw damage.get() == null ? e : file.damaged(damage.get());
        }
    }

    private static final class Body extends InputStream {
        private final UploadPart part;
        private final FileChannel channel;
        private final AtomicLong sentBytes;
        private final AtomicReference<IOException> damage;
        private final CRC32C crc = new CRC32C();
        private long done;

        Body(UploadPart part, FileChannel channel, AtomicLong sentBytes, AtomicReference<IOException> damage) {
            this.part = part;
            this.channel = channel;
            this.sentBytes = sentBytes;
            this.damage = damage;
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
        }

        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
            try {
                return done == part.length ? -1 : readChecked(into, offset, length);
            } catch (ClosedChannelException cancelled) {
                throw cancelled;
            } catch (IOException e) {
                damage.set(e);
                throw e;
            }
        }

        private int readChecked(byte[] into, int offset, int length) throws IOException {
            long position = part.offset + done;
            int read =
                    channel.read(ByteBuffer.wrap(into, offset, (int) Math.min(length, part.length - done)), position);
            if (read < 0) {
                throw new EOFException("It has shrunk");
            }
            for (int at = 0, step; at < read; at += step) {
                int leftInBlock = (int) Math.min(BLOCK_BYTES - (position + at) % BLOCK_BYTES, part.length - done - at);
                step = Math.min(read - at, leftInBlock);
                crc.update(into, offset + at, step);
                if (step == leftInBlock) {
                    if ((int) crc.getValue() != part.file.checksums()[(int) ((position + at) / BLOCK_BYTES)]) {
                        throw new IOException("Its bytes are not as written");
                    }
                    crc.reset();
                }
            }
            done += read;
            sentBytes.addAndGet(read);
            return read;
        }
    }
}
