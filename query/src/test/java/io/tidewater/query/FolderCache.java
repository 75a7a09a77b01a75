package io.tidewater.query;

import io.tidewater.core.Deadline;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.objects.CheckedFile;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.objects.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** A file cache that never evicts. */
record FolderCache(Path folder, ObjectStore store, Map<String, Path> files, AtomicBoolean isFull) implements FileCache {
    FolderCache(Path folder, ObjectStore store) {
        this(folder, store, new ConcurrentHashMap<>(), new AtomicBoolean());
    }

    private record Copy(Path path, long fetchedBytes) implements Lease {
        @Override
        public void close() {}
    }

    @Override
    public Lease open(String key, long sizeBytes, Deadline deadline) {
        if (isFull.get()) {
            throw QueryErrors.overloaded("The file cache has no room");
        }
        long fetchedBytes = files.containsKey(key) ? 0 : sizeBytes;
        Path path = files.computeIfAbsent(key, _ -> {
            try {
                return Files.write(scratchFile(), store.getRange(key, 0, (int) sizeBytes, deadline));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        return new Copy(path, fetchedBytes);
    }

    @Override
    public Lease open(String key, long sizeBytes, List<Piece> pieces, Deadline deadline) {
        return open(key, sizeBytes, deadline);
    }

    @Override
    public Path scratchFile() {
        try {
            return Files.createDirectories(folder).resolve(UUID.randomUUID().toString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void adopt(String key, CheckedFile file) {
        try {
            files.put(key, Files.move(file.path(), scratchFile()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void forget(String key, long sizeBytes) {
        files.remove(key);
    }
}
