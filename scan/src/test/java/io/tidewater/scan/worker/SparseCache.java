package io.tidewater.scan.worker;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.objects.CheckedFile;
import io.tidewater.spi.objects.FileCache;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;

/** Holds exactly the bytes that were asked for, and rubbish everywhere else, so that reading a hole cannot go unnoticed. */
final class SparseCache implements FileCache {
    final AtomicInteger leases = new AtomicInteger();
    volatile long capacityBytes = Long.MAX_VALUE;
    volatile boolean storeDown;
    volatile boolean admitsWholeness;
    volatile boolean announcesWaits;
    volatile Set<String> collected = Set.of();
    volatile Runnable beforeOpen = () -> {};

    private final Path store;
    private final Path directory;
    private final Map<String, BitSet> present = new HashMap<>();

    SparseCache(Path store, Path directory) {
        this.store = store;
        this.directory = directory;
    }

    /** It runs the action for every task, as if each had to fetch. */
    @Override
    public FileCache beforeWaiting(Runnable action) {
        if (announcesWaits) {
            action.run();
        }
        return this;
    }

    @Override
    public Lease open(String key, long sizeBytes, Deadline deadline) {
        return open(key, sizeBytes, List.of(new Piece(0, sizeBytes)), deadline);
    }

    @Override
    public synchronized Lease open(String key, long sizeBytes, List<Piece> pieces, Deadline deadline) {
        beforeOpen.run();
        if (collected.contains(key)) {
            throw new TidewaterException(ErrorCode.NOT_FOUND, "There is no object " + key);
        }
        BitSet missing = new BitSet();
        pieces.forEach(piece -> missing.set((int) piece.offset(), (int) (piece.offset() + piece.length())));
        missing.andNot(present.getOrDefault(key, new BitSet()));
        if (!missing.isEmpty()) {
            if (storeDown) {
                throw new TidewaterException(ErrorCode.UNAVAILABLE, "The store is down");
            }
            fetch(key, missing);
        }
        leases.incrementAndGet();
        return new Lease() {
            @Override
            public Path path() {
                return directory.resolve(key);
            }

            @Override
            public boolean isWhole() {
                return admitsWholeness && present.get(key).cardinality() == sizeBytes;
            }

            @Override
            public long fetchedBytes() {
                return missing.cardinality();
            }

            @Override
            public void close() {
                leases.decrementAndGet();
            }
        };
    }

    @Override
    public long capacityBytes() {
        return capacityBytes;
    }

    private void fetch(String key, BitSet missing) {
        try (RandomAccessFile copy = new RandomAccessFile(directory.resolve(key).toFile(), "rw")) {
            byte[] object = Files.readAllBytes(store.resolve(key));
            if (!present.containsKey(key)) {
                byte[] rubbish = new byte[object.length];
                Arrays.fill(rubbish, (byte) 0xA5);
                copy.write(rubbish);
            }
            for (int from = missing.nextSetBit(0); from >= 0; from = missing.nextSetBit(missing.nextClearBit(from))) {
                copy.seek(from);
                copy.write(object, from, missing.nextClearBit(from) - from);
            }
            present.computeIfAbsent(key, _ -> new BitSet()).or(missing);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public synchronized void forget(String key, long sizeBytes) {
        present.remove(key);
    }

    /** Flips a bit somewhere in each cached file. */
    synchronized void damage(Random random) throws IOException {
        for (String key : present.keySet()) {
            byte[] bytes = Files.readAllBytes(directory.resolve(key));
            bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
            Files.write(directory.resolve(key), bytes);
        }
    }

    @Override
    public Path scratchFile() {
        return directory.resolve(UUID.randomUUID() + ".scratch");
    }

    @Override
    public void adopt(String key, CheckedFile file) {
        throw new UnsupportedOperationException();
    }
}
