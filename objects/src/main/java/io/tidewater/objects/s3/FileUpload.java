package io.tidewater.objects.s3;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.objects.policy.StorePolicy;
import io.tidewater.objects.policy.StorePolicy.Mode;
import io.tidewater.objects.policy.StorePolicy.Request;
import io.tidewater.spi.objects.CheckedFile;
import io.tidewater.spi.objects.ObjectStore.Priority;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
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
        LongConsumer pace,
        Mode mode,
        Priority priority,
        String key,
        CheckedFile file,
        Supplier<Deadline> deadlines) {
    private static final Logger LOG = LoggerFactory.getLogger(FileUpload.class);
    private static final long MAX_SINGLE_PUT_BYTES = 32 << 20;
    private static final long PART_BYTES = 16 << 20;
    private static final int MAX_PARTS = 10_000;
    private static final int PARTS_AT_ONCE = 4;
    private static final long ABORT_MILLIS = 60_000;

    /** Only background work is cut off at its deadline. Otherwise each request has that long, however slow the link. */
    static FileUpload of(
            S3Calls calls,
            StorePolicy policy,
            LongConsumer pace,
            Mode mode,
            Priority priority,
            String key,
            CheckedFile file,
            Deadline deadline) {
        long millis = deadline.remainingMillis();
        return new FileUpload(
                calls,
                policy,
                priority == Priority.URGENT ? _ -> {} : pace,
                mode,
                priority,
                key,
                file,
                () -> priority == Priority.BACKGROUND ? deadline : Deadline.afterMillis(millis));
    }

    void run() {
        if (file.sizeBytes() <= MAX_SINGLE_PUT_BYTES) {
            send(UploadPart.whole(file), body -> calls.put(key, body));
            return;
        }
        List<UploadPart> parts = UploadPart.of(file, Math.max(PART_BYTES, Math.ceilDiv(file.sizeBytes(), MAX_PARTS)));
        boolean stored = false;
        while (!stored) {
            String uploadId = write(0, () -> calls.beginUpload(key));
            try {
                // An upload is unknown after it was dropped, and also after a completion whose reply was lost.
                stored = sendParts(uploadId, parts) || write(0, this::exists);
            } catch (RuntimeException e) {
                Thread.startVirtualThread(() -> abort(uploadId));
                throw e;
            }
        }
    }

    private boolean sendParts(String uploadId, List<UploadPart> parts) {
        List<CompletedPart> sent = IntStream.range(0, parts.size())
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        PARTS_AT_ONCE,
                        index -> send(parts.get(index), body -> calls.uploadPart(key, uploadId, index + 1, body))))
                .flatMap(Optional::stream)
                .toList();
        return sent.size() == parts.size()
                && write(file.sizeBytes(), () -> calls.completeUpload(key, uploadId, sent))
                        .isPresent();
    }

    private boolean exists() {
        return calls.page(key, "", null).entries().stream()
                .anyMatch(entry -> entry.key().equals(key) && entry.sizeBytes() == file.sizeBytes());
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
        return policy.perform(new Request<>(Mode.WRITE, "write " + key, bytes, attempt), priority, deadlines.get());
    }

    private <T> T send(UploadPart part, Function<RequestBody, T> request) {
        pace.accept(part.length());
        AtomicLong sentBytes = new AtomicLong();
        Supplier<T> attempt = () -> part.send(sentBytes, request);
        return policy.perform(
                new Request<>(mode, "write " + key, part.length(), attempt, sentBytes::get), priority, deadlines.get());
    }
}
