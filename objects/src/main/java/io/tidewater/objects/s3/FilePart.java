package io.tidewater.objects.s3;

import io.tidewater.spi.objects.CheckedFile;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import software.amazon.awssdk.core.sync.RequestBody;

/**
 * The bytes of a file that one request carries. The disk may change them at any time, and a request may wait out an outage, so
 * each attempt checks what it reads and holds back the last bytes if they differ. No store keeps a body that is cut short.
 */
record FilePart(CheckedFile file, long offset, long length, int checksum) {
    private static final int READ_BYTES = 128 << 10;

    static FilePart whole(CheckedFile file) {
        return new FilePart(file, 0, file.sizeBytes(), file.checksum());
    }

    /** The parts' checksums come from one pass over the file, which must give the writer's checksum for the whole. */
    static List<FilePart> of(CheckedFile file, long partBytes) {
        List<FilePart> parts = new ArrayList<>();
        try (CheckedInputStream in = new CheckedInputStream(Files.newInputStream(file.path()), new CRC32C())) {
            byte[] buffer = new byte[READ_BYTES];
            for (long offset = 0; offset < file.sizeBytes(); offset += partBytes) {
                long length = Math.min(partBytes, file.sizeBytes() - offset);
                CRC32C crc = new CRC32C();
                for (long done = 0; done < length; done += READ_BYTES) {
                    crc.update(buffer, 0, in.readNBytes(buffer, 0, (int) Math.min(READ_BYTES, length - done)));
                }
                parts.add(new FilePart(file, offset, length, (int) crc.getValue()));
            }
            if ((int) in.getChecksum().getValue() != file.checksum()) {
                throw file.damaged(null);
            }
            return parts;
        } catch (IOException e) {
            throw file.damaged(e);
        }
    }

    /** The SDK may open a body more than once. Each attempt owns one channel, which its cancellation closes. */
    <T> T send(AtomicLong sentBytes, Function<RequestBody, T> request) {
        AtomicReference<IOException> damage = new AtomicReference<>();
        try (FileChannel channel = FileChannel.open(file.path())) {
            return request.apply(RequestBody.fromContentProvider(
                    () -> new BufferedInputStream(new Body(this, channel, sentBytes, damage), READ_BYTES),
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
        private final FilePart part;
        private final FileChannel channel;
        private final AtomicLong sentBytes;
        private final AtomicReference<IOException> damage;
        private final CRC32C crc = new CRC32C();
        private long done;

        Body(FilePart part, FileChannel channel, AtomicLong sentBytes, AtomicReference<IOException> damage) {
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
                return done == part.length ? -1 : readChecked(into, offset, (int) Math.min(length, part.length - done));
            } catch (ClosedChannelException cancelled) {
                throw cancelled;
            } catch (IOException e) {
                damage.set(e);
                throw e;
            }
        }

        private int readChecked(byte[] into, int offset, int length) throws IOException {
            int read = channel.read(ByteBuffer.wrap(into, offset, length), part.offset + done);
            if (read < 0) {
                throw new EOFException("It shrank while it was being uploaded");
            }
            crc.update(into, offset, read);
            if (done + read == part.length && (int) crc.getValue() != part.checksum) {
                throw new IOException("It changed while it was being uploaded");
            }
            done += read;
            sentBytes.addAndGet(read);
            return read;
        }
    }
}
