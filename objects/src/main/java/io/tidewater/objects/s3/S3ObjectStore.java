package io.tidewater.objects.s3;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.objects.policy.AttemptFailure;
import io.tidewater.objects.policy.KeyBackoff;
import io.tidewater.objects.policy.StorePolicy;
import io.tidewater.objects.policy.StorePolicy.Mode;
import io.tidewater.objects.policy.StorePolicy.Request;
import io.tidewater.spi.objects.CheckedFile;
import io.tidewater.spi.objects.FailedDeletes;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.objects.StoreAddress;
import java.io.ByteArrayInputStream;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.sync.RequestBody;

/** One endpoint's calls under its policy, at one priority. */
record S3ObjectStore(
        S3Calls calls,
        StorePolicy policy,
        LongConsumer pace,
        KeyBackoff conditionalPuts,
        LongAdder bytesRead,
        LongAdder bytesWritten,
        Priority priority,
        boolean isExternal)
        implements ObjectStore {
    private static final Logger LOG = LoggerFactory.getLogger(S3ObjectStore.class);
    private static final int MAX_KEYS_IN_DELETE = 1_000;
    private static final int MAX_THROTTLED_PUTS = 7;

    @Override
    public ObjectStore at(Priority other) {
        return new S3ObjectStore(calls, policy, pace, conditionalPuts, bytesRead, bytesWritten, other, isExternal);
    }

    /** See {@link io.tidewater.spi.objects.ExternalStore}. */
    ObjectStore external(StoreAddress folder) {
        return new S3ObjectStore(
                calls.in(folder), policy, pace, new KeyBackoff(), bytesRead, bytesWritten, Priority.BACKGROUND, true);
    }

    @Override
    public Optional<Versioned> get(String key, Deadline deadline) {
        return read(key, null, 0, deadline);
    }

    @Override
    public byte[] getRange(String key, long offset, int length, Deadline deadline) {
        // HTTP has no empty range, and the answer must still say whether the key exists.
        byte[] bytes = getVersionedRange(key, offset, Math.max(1, length), deadline)
                .orElseThrow(() -> new TidewaterException(ErrorCode.NOT_FOUND, "There is no object " + locationOf(key)))
                .bytes();
        return length == 0 ? new byte[0] : bytes;
    }

    @Override
    public Optional<Versioned> getVersionedRange(String key, long offset, int length, Deadline deadline) {
        return read(key, "bytes=" + offset + "-" + (offset + length - 1), length, deadline);
    }

    @Override
    public void put(String key, byte[] bytes, Deadline deadline) {
        perform(Mode.WRITE, "write " + key, bytes.length, () -> calls.put(key, bodyOf(bytes)), deadline);
        bytesWritten.add(bytes.length);
    }

    @Override
    public void copy(StoreAddress from, String key, long sizeBytes, Deadline deadline) {
        if (!perform(Mode.WRITE, "copy " + from, sizeBytes, () -> calls.copy(from, key), deadline)) {
            throw new TidewaterException(ErrorCode.NOT_FOUND, "There is no object " + from);
        }
    }

    @Override
    public void putFile(String key, CheckedFile file, Deadline deadline) {
        upload(Mode.UPLOAD, key, file, deadline);
    }

    @Override
    public void offerFile(String key, CheckedFile file, Deadline deadline) {
        upload(Mode.OFFER, key, file, deadline);
    }

    @Override
    public long fittingFileBytes() {
        return policy.fittingFileBytes();
    }

    private void upload(Mode mode, String key, CheckedFile file, Deadline deadline) {
        FileUpload.of(calls, policy, pace, mode, priority, key, file, deadline).run();
        bytesWritten.add(file.sizeBytes());
    }

    @Override
    public Optional<String> putIf(String key, byte[] bytes, @Nullable String etag, Deadline deadline) {
        for (int sent = 1; ; sent++) {
            try {
                bytesWritten.add(bytes.length);
                Optional<String> taken = perform(
                        Mode.ONCE,
                        "replace " + key,
                        bytes.length,
                        () -> calls.putIf(key, bodyOf(bytes), etag),
                        deadline);
                conditionalPuts.reset(key);
                return taken;
            } catch (TidewaterException e) {
                // After silence the PUT may well have landed, so the caller reads back at once.
                if (e.getCause() instanceof AttemptFailure failure
                        && failure.getCause() instanceof AwsServiceException error) {
                    boolean hasLasted = conditionalPuts.pauseAfterError(key);
                    // Only the store itself asks for fewer requests. A bare 503 may be a gateway's, during a failover
                    // to a copy.
                    if (error.isThrottlingException() && sent < MAX_THROTTLED_PUTS && !deadline.hasPassed()) {
                        continue;
                    }
                    if (hasLasted || failure.kind() == AttemptFailure.Kind.REFUSED) {
                        throw e;
                    }
                }
                LOG.info("The outcome is unknown. {}", e.getMessage());
                return Optional.empty();
            }
        }
    }

    @Override
    public List<Entry> list(String prefix, String startAfter, Deadline deadline) {
        return pages(prefix, startAfter, () -> deadline).findFirst().orElse(List.of());
    }

    @Override
    public Page page(String prefix, String startAfter, @Nullable String token, Deadline deadline) {
        return perform(Mode.READ, "list " + prefix, 0, () -> calls.page(prefix, startAfter, token), deadline);
    }

    @Override
    public FailedDeletes delete(Collection<String> keys, Deadline deadline) {
        return keys.stream()
                .gather(Gatherers.windowFixed(MAX_KEYS_IN_DELETE))
                .map(group -> perform(
                        Mode.WRITE, "delete " + group.size() + " objects", 0, () -> calls.delete(group), deadline))
                .reduce(FailedDeletes.NONE, FailedDeletes::plus);
    }

    @Override
    public String locationOf(String key) {
        return calls.locationOf(key);
    }

    @Override
    public String address() {
        return calls.address();
    }

    @Override
    public long setbacks() {
        return policy.setbacks();
    }

    @Override
    public boolean isKnownDown() {
        return policy.isKnownDown();
    }

    @Override
    public boolean isSlow() {
        return policy.isSlow();
    }

    private Optional<Versioned> read(String key, @Nullable String range, int sizeBytes, Deadline deadline) {
        Optional<Versioned> found = perform(Mode.READ, "read " + key, sizeBytes, () -> calls.get(key, range), deadline);
        found.ifPresent(object -> bytesRead.add(object.bytes().length));
        return found;
    }

    private <T> T perform(Mode mode, String description, long sizeBytes, Supplier<T> attempt, Deadline deadline) {
        try {
            return policy.perform(new Request<>(mode, description, sizeBytes, attempt), priority, deadline);
        } catch (TidewaterException e) {
            // An operator must mend the cluster's own bucket, but here the user may just have named the wrong one.
            if (isExternal
                    && mode != Mode.ONCE
                    && e.getCause() instanceof AttemptFailure failure
                    && failure.kind() == AttemptFailure.Kind.REFUSED) {
                throw new TidewaterException(
                        ErrorCode.INVALID_REQUEST,
                        "The store refuses a request for %s: %s".formatted(locationOf(""), failure.getMessage()),
                        e);
            }
            throw e;
        }
    }

    /** Unlike {@link RequestBody#fromBytes}, it makes no copy. */
    private static RequestBody bodyOf(byte[] bytes) {
        return RequestBody.fromContentProvider(
                () -> new ByteArrayInputStream(bytes), bytes.length, "application/octet-stream");
    }
}
