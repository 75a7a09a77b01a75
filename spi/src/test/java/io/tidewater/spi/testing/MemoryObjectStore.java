package io.tidewater.spi.testing;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.objects.BlockChecksums;
import io.tidewater.spi.objects.CheckedFile;
import io.tidewater.spi.objects.FailedDeletes;
import io.tidewater.spi.objects.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An {@link ObjectStore} in memory. Subclass it to inject faults. */
public class MemoryObjectStore implements ObjectStore {
    private final TreeMap<String, Versioned> objects = new TreeMap<>();
    private long lastEtag;
    private volatile boolean down;

    public void setDown(boolean value) {
        down = value;
    }

    /** It has the same ETags, as a copy of a real store has. */
    public synchronized MemoryObjectStore copy() {
        MemoryObjectStore copy = new MemoryObjectStore();
        copy.objects.putAll(objects);
        copy.lastEtag = lastEtag + (1L << 32);
        return copy;
    }

    @Override
    public ObjectStore at(Priority priority) {
        return this;
    }

    @Override
    public synchronized Optional<Versioned> get(String key, Deadline deadline) {
        requireUp();
        return Optional.ofNullable(objects.get(key));
    }

    @Override
    public byte[] getRange(String key, long offset, int length, Deadline deadline) {
        byte[] bytes = get(key, deadline)
                .orElseThrow(() -> new TidewaterException(ErrorCode.NOT_FOUND, "No object " + key))
                .bytes();
        return Arrays.copyOfRange(bytes, (int) offset, (int) Math.min(offset + length, bytes.length));
    }

    @Override
    public void put(String key, byte[] bytes, Deadline deadline) {
        requireUp();
        store(key, bytes);
    }

    @Override
    public void putFile(String key, CheckedFile file, Deadline deadline) {
        try {
            byte[] bytes = Files.readAllBytes(file.path());
            if (bytes.length != file.sizeBytes() || !Arrays.equals(BlockChecksums.of(bytes), file.checksums())) {
                throw file.damaged(null);
            }
            put(key, bytes, deadline);
        } catch (IOException e) {
            throw file.damaged(e);
        }
    }

    @Override
    public synchronized Optional<String> putIf(String key, byte[] bytes, @Nullable String etag, Deadline deadline) {
        Versioned current = objects.get(key);
        if (down || !Objects.equals(etag, current == null ? null : current.etag())) {
            return Optional.empty();
        }
        return Optional.of(store(key, bytes));
    }

    @Override
    public synchronized List<Entry> list(String prefix, String startAfter, Deadline deadline) {
        requireUp();
        return objects.tailMap(startAfter, false).entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(prefix))
                .limit(1_000)
                .map(entry -> new Entry(entry.getKey(), entry.getValue().bytes().length, Instant.EPOCH))
                .toList();
    }

    @Override
    public synchronized FailedDeletes delete(Collection<String> keys, Deadline deadline) {
        requireUp();
        keys.forEach(objects::remove);
        return FailedDeletes.NONE;
    }

    @Override
    public String locationOf(String key) {
        return "s3://memory/" + key;
    }

    @Override
    public boolean isKnownDown() {
        return down;
    }

    private synchronized String store(String key, byte[] bytes) {
        String etag = Long.toString(++lastEtag);
        objects.put(key, new Versioned(bytes.clone(), etag));
        return etag;
    }

    private void requireUp() {
        if (down) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The object store is down");
        }
    }
}
