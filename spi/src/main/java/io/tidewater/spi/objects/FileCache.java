package io.tidewater.spi.objects;

import io.tidewater.core.Deadline;
import java.nio.file.Path;
import java.util.List;

/**
 * Local, bounded, checksummed copies of immutable objects. The second folder in a key is its table's ID in hexadecimal, and copies
 * last only as long as that table. Calls block.
 */
public interface FileCache {
    /** A local file that stays in place until this is closed. */
    interface Lease extends AutoCloseable {
        Path path();

        /** What this call had to fetch from the store. */
        long fetchedBytes();

        /** Whether the file has no holes, whichever pieces were asked for. */
        default boolean isWhole() {
            return false;
        }

        @Override
        void close();
    }

    record Piece(long offset, long length) {}

    /** The whole object. */
    Lease open(String key, long sizeBytes, Deadline deadline);

    /** A file of the object's size in which these pieces are whole. Other parts may be holes, and must not be read. */
    Lease open(String key, long sizeBytes, List<Piece> pieces, Deadline deadline);

    /** A new path on the cache's disk, to write a file that will be uploaded. What is left there goes at the next start. */
    Path scratchFile();

    /** Moves a file that has just been uploaded into the cache. */
    void adopt(String key, CheckedFile file);

    /** The same cache, fetching at another priority. It starts at URGENT. */
    default FileCache at(ObjectStore.Priority priority) {
        return this;
    }

    /** The same cache, whose callers run an action before they wait for bytes that are not on this node. It may throw. */
    default FileCache beforeWaiting(Runnable action) {
        return this;
    }

    /** Says that an object is unlikely to be read again, so its copy can go once no lease holds it. */
    default void forget(String key, long sizeBytes) {}

    /**
     * For a seal that has failed: gives up the copies that the cache keeps although its disk is short of room, unless they are in
     * use. Returns whether there were any.
     */
    default boolean giveWay() {
        return false;
    }

    /** For those who keep leases between reads: {@code letGo} must close the idle ones. It runs when leases fill the cache. */
    default void whenFull(Runnable letGo) {}

    /** For those who keep leases between reads: how long bytes may be used before they are checked again. */
    default long verifyIntervalNanos() {
        return 0;
    }

    /** The most that it holds, leased files included. */
    default long capacityBytes() {
        return Long.MAX_VALUE;
    }
}
