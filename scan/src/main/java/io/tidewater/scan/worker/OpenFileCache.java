package io.tidewater.scan.worker;

import io.tidewater.columns.parquet.FileSource;
import io.tidewater.core.Deadline;
import io.tidewater.scan.task.ScanProtocol.StoredFile;
import io.tidewater.spi.objects.FileCache;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps wholly cached files open from one lookup to the next, since finding, checking and opening a file costs nearly as much as
 * reading its few pages. Pages have checksums of their own. Any thread may call.
 */
final class OpenFileCache {
    /** How often all are let go, so that the cache can drop or verify them. */
    static final long HOLD_MILLIS = 10_000;

    private static final int MAX_FILES = 512;
    private static final Logger LOG = LoggerFactory.getLogger(OpenFileCache.class);

    /** @param users its readers, and one for as long as it is listed */
    private record Held(FileCache.Lease lease, FileChannel channel, AtomicInteger users) {
        boolean retain() {
            return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
        }

        void release() {
            if (users.decrementAndGet() == 0) {
                try (lease) {
                    channel.close();
                } catch (IOException e) {
                    LOG.debug("Cannot close {}", lease.path(), e);
                }
            }
        }
    }

    private final Map<String, Held> files = new ConcurrentHashMap<>();

    FileSource open(FileCache cache, StoredFile file, Deadline deadline) {
        Held held = files.get(file.key());
        if (held != null && held.retain()) {
            return new FileSource(held.lease().path(), file.sizeBytes(), held.channel(), held::release);
        }
        return new FileSource(file.sizeBytes(), pieces -> {
            FileCache.Lease lease = cache.open(file.key(), file.sizeBytes(), pieces, deadline);
            if (lease.isWhole() && files.size() < MAX_FILES && !files.containsKey(file.key())) {
                hold(cache, file, deadline);
            }
            return lease;
        });
    }

    void letGo(String key) {
        Held held = files.remove(key);
        if (held != null) {
            held.release();
        }
    }

    void letGoOfAll() {
        files.keySet().forEach(this::letGo);
    }

    /** A file that cannot be held is still read in the usual way. */
    private void hold(FileCache cache, StoredFile file, Deadline deadline) {
        FileCache.Lease lease = null;
        try {
            lease = cache.open(file.key(), file.sizeBytes(), List.of(), deadline);
            Held held = new Held(lease, FileChannel.open(lease.path()), new AtomicInteger(1));
            if (!lease.isWhole() || files.putIfAbsent(file.key(), held) != null) {
                held.release();
            }
        } catch (IOException | RuntimeException e) {
            LOG.debug("Cannot hold {} open", file.key(), e);
            if (lease != null) {
                lease.close();
            }
        }
    }
}
