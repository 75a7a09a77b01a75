package io.tidewater.lake.commit;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.task.FailureTracker;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Names and uploads the data files that this node writes, and fetches those that its cache cannot hold. */
public final class Uploader {
    private static final long BASE_TIMEOUT_MILLIS = 30_000;

    /** The slowest upload that is waited for. */
    private static final long MIN_BYTES_PER_MILLI = 100;

    private static final int RANGE_BYTES = 4 << 20;

    private final String nodeId;
    private final ObjectStore store;
    private final FileCache cache;

    public Uploader(String nodeId, ObjectStore store, FileCache cache) {
        this.nodeId = nodeId;
        this.store = store;
        this.cache = cache;
    }

    public static long timeoutMillis(long sizeBytes) {
        return BASE_TIMEOUT_MILLIS + sizeBytes / MIN_BYTES_PER_MILLI;
    }

    /** See {@link ObjectStore#fittingFileBytes}. */
    public long fittingFileBytes() {
        return store.fittingFileBytes();
    }

    /** Deletes a local file, unless the cache has taken it. */
    public static void discard(ParquetFiles.Written written) {
        delete(written.path());
    }

    private static void delete(Path path) {
        try {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            FailureTracker.report("Deleting " + path, e);
        }
    }

    /** A copy beside the cache, which closing deletes. */
    public FileCache.Lease download(DataFile file, Deadline deadline) {
        Copy copy = new Copy(cache.scratchFile(), file.sizeBytes());
        try (OutputStream out = Files.newOutputStream(copy.path())) {
            for (long offset = 0; offset < file.sizeBytes(); offset += RANGE_BYTES) {
                int length = (int) Math.min(RANGE_BYTES, file.sizeBytes() - offset);
                out.write(store.at(ObjectStore.Priority.BACKGROUND).getRange(file.key(), offset, length, deadline));
            }
            return copy;
        } catch (IOException | RuntimeException e) {
            copy.close();
            throw e instanceof IOException
                    ? new TidewaterException(ErrorCode.UNAVAILABLE, "Cannot copy %s: %s".formatted(file.key(), e), e)
                    : TidewaterException.from(e);
        }
    }

    private record Copy(Path path, long fetchedBytes) implements FileCache.Lease {
        @Override
        public void close() {
            delete(path);
        }
    }

    /**
     * Gives each attempt a new name, so an object that a failed one leaves behind is an ordinary orphan.
     *
     * @param isOffer whether it is only {@linkplain ObjectStore#offerFile offered}
     * @param onStart is told beforehand what this returns if it succeeds
     * @param limit if given, it waits no longer, whatever the file's size
     */
    public DataFile upload(
            long tableId,
            long basis,
            int level,
            ParquetFiles.Written written,
            ObjectStore.Priority priority,
            boolean isOffer,
            Consumer<DataFile> onStart,
            @Nullable Deadline limit) {
        String key = ObjectKeys.dataFile(
                tableId,
                basis,
                ThreadLocalRandom.current().nextLong(),
                level,
                written.isFull(),
                written.sortedRanks(),
                nodeId);
        DataFile file = ObjectKeys.describe(key, written.sizeBytes(), written.rowCount(), written.bounds());
        onStart.accept(file);
        long millis = timeoutMillis(written.sizeBytes());
        Deadline deadline = limit == null ? Deadline.afterMillis(millis) : limit.atMostMillis(millis);
        if (isOffer) {
            store.at(priority).offerFile(key, written.file(), deadline);
        } else {
            store.at(priority).putFile(key, written.file(), deadline);
        }
        try {
            cache.adopt(key, written.file());
        } catch (RuntimeException e) {
            // The store has the file, so a full cache costs only a later download.
            FailureTracker.report("Caching " + key, e);
        }
        return file;
    }
}
