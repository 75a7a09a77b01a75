package io.tidewater.objects.s3;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.objects.policy.StorePolicy;
import io.tidewater.objects.policy.StorePolicy.Mode;
import io.tidewater.objects.policy.StorePolicy.Request;
import io.tidewater.spi.objects.ObjectStore.Priority;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/** Streams one file to the store: in one PUT, or in parts that are sent side by side and retried one by one. */
record FileUpload(
        S3Calls calls,
        StorePolicy policy,
        Priority priority,
        String key,
        Path file,
        long sizeBytes,
        Deadline deadline) {
    private static final Logger LOG = LoggerFactory.getLogger(FileUpload.class);
    private static final long MAX_SINGLE_PUT_BYTES = 32 << 20;
    private static final long PART_BYTES = 16 << 20;
    private static final int MAX_PARTS = 10_000;
    private static final int PARTS_AT_ONCE = 4;
    private static final int READ_BYTES = 128 << 10;
    private static final long ABORT_MILLIS = 60_000;

    void run() {
        if (sizeBytes <= MAX_SINGLE_PUT_BYTES) {
            writeSlice(0, sizeBytes, body -> calls.put(key, body));
            return;
        }
        boolean stored = false;
        while (!stored) {
            String uploadId = write(0, () -> calls.beginUpload(key));
            try {
                // An upload is unknown after it was dropped, and also after a completion whose reply was lost.
                stored = sendParts(uploadId) || write(0, this::exists);
            } catch (RuntimeException e) {
                Thread.startVirtualThread(() -> abort(uploadId));
                throw e;
            }
        }
    }

    private boolean sendParts(String uploadId) {
        long partBytes = Math.max(PART_BYTES, Math.ceilDiv(sizeBytes, MAX_PARTS));
        int count = (int) Math.ceilDiv(sizeBytes, partBytes);
        List<CompletedPart> parts = IntStream.range(0, count)
                .boxed()
                .gather(Gatherers.mapConcurrent(PARTS_AT_ONCE, index -> {
                    long offset = index * partBytes;
                    long length = Math.min(partBytes, sizeBytes - offset);
                    return writeSlice(offset, length, body -> calls.uploadPart(key, uploadId, index + 1, body));
                }))
                .flatMap(Optional::stream)
                .toList();
        return parts.size() == count
                && write(sizeBytes, () -> calls.completeUpload(key, uploadId, parts))
                        .isPresent();
    }

    private boolean exists() {
        return calls.list(key, "").stream()
                .anyMatch(entry -> entry.key().equals(key) && entry.sizeBytes() == sizeBytes);
    }

    private void abort(String uploadId) {
        try {
            policy.perform(
                    new Request<>(Mode.WRITE, "abort the upload of " + key, 0, () -> calls.abortUpload(key, uploadId)),
                    Priority.BACKGROUND,
                    Deadline.afterMillis(ABORT_MILLIS));
        } catch (TidewaterException e) {
            LOG.info("Parts are left for the bucket's lifecycle rule. {}", e.getMessage());
        }
    }

    private <T> T write(long bytes, Supplier<T> attempt) {
        return policy.perform(new Request<>(Mode.WRITE, "write " + key, bytes, attempt), priority, deadline);
    }

    private <T> T writeSlice(long offset, long length, Function<RequestBody, T> send) {
        AtomicLong sentBytes = new AtomicLong();
        Supplier<T> attempt = () -> withSlice(offset, length, sentBytes, send);
        return policy.perform(
                new Request<>(Mode.WRITE, "write " + key, length, attempt, sentBytes::get), priority, deadline);
    }

    /** The SDK may open a body more than once. Each attempt owns one channel, which its cancellation closes. */
    private <T> T withSlice(long offset, long length, AtomicLong sentBytes, Function<RequestBody, T> send) {
        try (FileChannel channel = FileChannel.open(file)) {
            return send.apply(RequestBody.fromContentProvider(
                    () -> new BufferedInputStream(new Slice(channel, offset, offset + length, sentBytes), READ_BYTES),
                    length,
                    "application/octet-stream"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static final class Slice extends InputStream {
        private final FileChannel channel;
        private final long end;
        private final AtomicLong sentBytes;
        private long position;

        Slice(FileChannel channel, long start, long end, AtomicLong sentBytes) {
            this.channel = channel;
            this.position = start;
            this.end = end;
            this.sentBytes = sentBytes;
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
        }

        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
            if (position == end) {
                return -1;
            }
            int read = channel.read(ByteBuffer.wrap(into, offset, (int) Math.min(length, end - position)), position);
            if (read < 0) {
                throw new EOFException("The file shrank while it was being uploaded");
            }
            position += read;
            sentBytes.addAndGet(read);
            return read;
        }
    }
}
