package io.tidewater.spi.objects;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.task.Threads;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * One bucket and prefix. Calls block, so make them from virtual threads or a pool. They retry by the store policy until
 * the deadline, then fail with UNAVAILABLE. A put or delete that failed may still be applied later.
 */
public interface ObjectStore {
    /** Which requests go first when the store is slow. */
    enum Priority {
        /** Someone waits for it: commits and queries. */
        URGENT,
        /** Sealed files. */
        BACKLOG,
        /** Compaction, collection, and pieces of views and indexes. */
        BACKGROUND
    }

    record Versioned(byte[] bytes, String etag) {}

    record Entry(String key, long sizeBytes, Instant modified, String etag) {
        public Entry(String key, long sizeBytes, Instant modified) {
            this(key, sizeBytes, modified, "");
        }
    }

    /** @param next the token of the following page, or null after the last */
    record Page(List<Entry> entries, @Nullable String next) {}

    /** The same store, at another priority. It starts at URGENT. */
    ObjectStore at(Priority priority);

    /** Empty only if the store said definitely that there is no such key. */
    Optional<Versioned> get(String key, Deadline deadline);

    /** Fails with NOT_FOUND if there is no such key. */
    byte[] getRange(String key, long offset, int length, Deadline deadline);

    /** At least one byte of an object that may change, with the ETag that it had then. Empty if there is no such key. */
    default Optional<Versioned> getVersionedRange(String key, long offset, int length, Deadline deadline) {
        throw new UnsupportedOperationException();
    }

    /** Those of the keys that the store says it does not have. Each takes a request, which has this much time. */
    default List<String> absent(Collection<String> keys, long timeoutMillis) {
        return Threads.inParallel(keys, key -> has(key, timeoutMillis) ? Stream.<String>empty() : Stream.of(key))
                .stream()
                .flatMap(Function.identity())
                .toList();
    }

    private boolean has(String key, long timeoutMillis) {
        try {
            getRange(key, 0, 0, Deadline.afterMillis(timeoutMillis));
            return true;
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            return false;
        }
    }

    /** For keys that are only ever given one content. */
    void put(String key, byte[] bytes, Deadline deadline);

    /**
     * Checks the bytes as it sends them. If they are not the writer's, it stores nothing and fails with {@link CheckedFile#damaged}.
     * Except in the background, it goes on past the deadline while a slow link may still be carrying the file.
     */
    void putFile(String key, CheckedFile file, Deadline deadline);

    /**
     * Has the store itself copy an object of up to 5 GiB, from any of its buckets, to a key that is only ever given that content. It fails with
     * NOT_FOUND if there is none.
     */
    default void copy(StoreAddress from, String key, long sizeBytes, Deadline deadline) {
        throw new UnsupportedOperationException();
    }

    /** As {@link #putFile}, for a caller that can make smaller files. It fails with TOO_LARGE if this one is far above {@link #fittingFileBytes}. */
    default void offerFile(String key, CheckedFile file, Deadline deadline) {
        putFile(key, file, deadline);
    }

    /** The size of a file that would now arrive in good time. It is unlimited until an upload has been slow. */
    default long fittingFileBytes() {
        return Long.MAX_VALUE;
    }

    /**
     * Makes one attempt at a conditional PUT. With a null {@code etag} the key must be absent. If the store answers with an
     * error, it pauses before it returns, longer each time for the same key. If the error is a refusal or has lasted for seconds, it
     * fails with the store's reason, and the outcome is unknown then too.
     *
     * @return the new ETag, or empty if the outcome is unknown, as after a timeout, 409 or 412: read back
     */
    Optional<String> putIf(String key, byte[] bytes, @Nullable String etag, Deadline deadline);

    /** The first few keys with this prefix that sort after {@code startAfter}, if there are any. {@link #pages} gives all. */
    List<Entry> list(String prefix, String startAfter, Deadline deadline);

    /** One request of {@link #pages}, whose first has no token. A store without tokens of its own goes on from the last key. */
    default Page page(String prefix, String startAfter, @Nullable String token, Deadline deadline) {
        List<Entry> entries = list(prefix, token == null ? startAfter : token, deadline);
        return new Page(entries, entries.isEmpty() ? null : entries.getLast().key());
    }

    /**
     * All the keys with this prefix that sort after {@code startAfter}, unless that is empty. No page is empty.
     *
     * @param deadlines is asked before each request, and may fail
     */
    default Stream<List<Entry>> pages(String prefix, String startAfter, Supplier<Deadline> deadlines) {
        return StreamSupport.stream(new Listing(this, prefix, startAfter, deadlines), false);
    }

    /** The keys of {@link #pages}, one by one. */
    default Stream<Entry> listAll(String prefix, String startAfter, Supplier<Deadline> deadlines) {
        return pages(prefix, startAfter, deadlines).flatMap(List::stream);
    }

    /** Deletes all the keys but those that the store refuses one by one, which it returns. */
    FailedDeletes delete(Collection<String> keys, Deadline deadline);

    /** The {@code s3://} location of a key, for Iceberg's metadata. */
    String locationOf(String key);

    /** The endpoint, bucket and prefix, as the settings give them. */
    default String address() {
        return locationOf("");
    }

    /** Whether recent requests have all failed. It clears by itself when the store is back. */
    boolean isKnownDown();

    /** How often a request has failed or stalled so far. */
    default long setbacks() {
        return 0;
    }

    /** Whether it is down, or its last few answers each took over a second. */
    default boolean isSlow() {
        return isKnownDown();
    }
}
