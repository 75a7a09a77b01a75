package io.tidewater.query;

import io.tidewater.core.Deadline;
import io.tidewater.derived.piece.Piece;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.objects.CheckedFile;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.objects.ObjectStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** A file cache that never evicts. A copy has holes where nobody has asked for its bytes. */
record FolderCache(
        Path folder, ObjectStore store, Map<String, Path> files, Map<Path, BitSet> holes, AtomicBoolean isFull)
        implements FileCache {
    FolderCache(Path folder, ObjectStore store) {
        this(folder, store, new ConcurrentHashMap<>(), new ConcurrentHashMap<>(), new AtomicBoolean());
    }

    private record Copy(Path path, long fetchedBytes, boolean isWhole) implements Lease {
        @Override
        public void close() {}
    }

    @Override
    public Lease open(String key, long sizeBytes, List<Piece> pieces, Deadline deadline) {
        if (isFull.get()) {
            throw QueryErrors.overloaded("The file cache has no room");
        }

        Path path = files.computeIfAbsent(key, _ -> {
            try {
                Path empty = Files.write(scratchFile(), new byte[(int) sizeBytes]);
                BitSet all = new BitSet();
                all.set(0, (int) sizeBytes);
                holes.put(empty, all);
                return empty;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        BitSet lacking = holes.getOrDefault(path, new BitSet());
        long fetchedBytes = 0;
        synchronized (lacking) {
            for (Piece piece : pieces) {
                int end = (int) (piece.offset() + piece.length());
                for (int from = lacking.nextSetBit((int) piece.offset());
                        from >= 0 && from < end;
                        from = lacking.nextSetBit(from)) {
                    int to = Math.min(end, lacking.nextClearBit(from));
                    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                        file.seek(from);
                        file.write(store.getRange(key, from, to - from, deadline));
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                    lacking.clear(from, to);
                    fetchedBytes += to - from;
                }
            }
            return new Copy(path, fetchedBytes, lacking.isEmpty());
        }
    }

    @Override
    public Lease open(String key, long sizeBytes, Deadline deadline) {
        return open(key, sizeBytes, List.of(new Piece(0, sizeBytes)), deadline);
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
