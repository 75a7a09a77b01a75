package io.tidewater.derived.store;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.node.StageSettings;
import io.tidewater.derived.node.StageThreads;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.RangeFilter;
import io.tidewater.spi.objects.CheckedFile;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.task.Task;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Moves pieces to the store and back through the file cache, and keeps those in use open. Any thread may call. */
public final class SavedPieces implements AutoCloseable {
    private static final long IDLE_MILLIS = 300_000;
    private static final int MAX_OPEN = 1_024;
    private static final long UPLOAD_MILLIS = 120_000;

    private static final int MAX_PREFETCHES = 64;
    private static final long MAX_PREFETCH_BYTES = 4 << 20;

    private record Open(PieceCopy copy, long usedNanos) {
        Piece piece() {
            return copy.piece;
        }
    }

    private final String nodeId;
    private final ObjectStore store;
    private final FileCache cache;
    private final long maxOpenBytes;
    private final StageThreads workers;
    private final long retireNanos;
    private final Task closingIdle;
    private final Set<String> retiring = ConcurrentHashMap.newKeySet();

    /** By key, least recently used first. */
    private final Map<String, Open> open = new LinkedHashMap<>();

    private final Set<String> damagedInStore = ConcurrentHashMap.newKeySet();
    private final Semaphore prefetches = new Semaphore(MAX_PREFETCHES);
    private long openBytes;

    public SavedPieces(StageDependencies parts, StageThreads workers) {
        this.nodeId = parts.node().nodeId();
        this.store = parts.store().at(ObjectStore.Priority.BACKGROUND);
        this.cache = parts.cache();
        this.maxOpenBytes = Math.min(parts.node().settings().get(StageSettings.OPEN_BYTES), cache.capacityBytes() / 2);
        this.workers = workers;
        this.retireNanos = TimeUnit.MILLISECONDS.toNanos(parts.node().settings().get(StageSettings.DELETE_AFTER) / 3);
        this.closingIdle = parts.node()
                .background()
                .task(
                        "Closing idle pieces",
                        Background.NO_TABLE,
                        workers.shortening,
                        () -> trim(IDLE_MILLIS) ? IDLE_MILLIS : Task.SLEEP);
        cache.whenFull(() -> trim(0));
    }

    public Manifest.Entry upload(Piece piece, String key) throws IOException {
        Path file = cache.scratchFile();
        try {
            CheckedFile copy = piece.copyTo(file);
            store.putFile(key, copy, Deadline.afterMillis(UPLOAD_MILLIS));
            cache.adopt(key, copy);
        } catch (TidewaterException e) {
            if (CheckedFile.isDamage(e)) {
                // It is then made again from its rows.
                piece.markDamaged();
            }
            throw e;
        } finally {
            Files.deleteIfExists(file);
        }
        return new Manifest.Entry(key, piece.sizeBytes(), nodeId, piece.boundsOfRanges());
    }

    /** The caller closes the piece. It fails with NOT_FOUND if the object is gone, or a fresh copy of it proved damaged. */
    public Piece open(Manifest.Entry entry, Deadline deadline) {
        return open(entry, null, deadline, () -> {});
    }

    /**
     * @param blocks if given, the caller reads only those that it names, and the sections
     * @param beforeWaiting runs if the piece is being fetched, and may throw. The fetch then goes on
     */
    public Piece open(
            Manifest.Entry entry, @Nullable Function<Piece, BitSet> blocks, Deadline deadline, Runnable beforeWaiting) {
        FileCache source = cache.beforeWaiting(beforeWaiting);
        PieceCopy copy = copyOf(entry, blocks == null, source, deadline);
        try (Piece piece = copy.piece) {
            copy.fetch(blocks, source, deadline);
            return piece.retain();
        }
    }

    /** Begins to fetch what a read is about to want of a piece, if that is little. A failure is left for the read to meet. */
    public void prefetch(Manifest.Entry entry, RangeFilter filter, Deadline deadline) {
        if (prefetches.tryAcquire()) {
            workers.waiting
                    .supply(() -> {
                        PieceCopy copy = copyOf(entry, false, cache, deadline);
                        try (Piece _ = copy.piece) {
                            if (copy.bytesFor(filter) <= MAX_PREFETCH_BYTES) {
                                copy.fetch(piece -> piece.blocksFor(filter), cache, deadline);
                            }
                            return entry;
                        }
                    })
                    .whenComplete((_, _) -> prefetches.release());
        }
    }

    /** The caller closes its piece. */
    private PieceCopy copyOf(Manifest.Entry entry, boolean wantsAll, FileCache source, Deadline deadline) {
        PieceCopy known = use(entry.key(), null);
        if (known != null) {
            return known;
        }
        if (damagedInStore.remove(entry.key())) {
            throw new TidewaterException(
                    ErrorCode.NOT_FOUND, "The store's copy of %s is damaged".formatted(entry.key()));
        }
        PieceCopy copy = new PieceCopy(entry, wantsAll, source, deadline, isInStore -> {
            if (isInStore) {
                damagedInStore.add(entry.key());
            }
            forget(entry);
        });
        PieceCopy raced = use(entry.key(), copy);
        trim(IDLE_MILLIS);
        closingIdle.wakeAfter(IDLE_MILLIS);
        if (raced == null) {
            return copy;
        }
        copy.piece.close();
        return raced;
    }

    /** Keeps a piece that has been replaced at hand a little longer, for coordinators that have not yet heard. */
    public void retire(Manifest.Entry entry) {
        retiring.add(entry.key());
        workers.runAfter(retireNanos, () -> {
            retiring.remove(entry.key());
            forget(entry);
        });
    }

    public boolean isRetiring(Manifest.Entry entry) {
        return retiring.contains(entry.key());
    }

    /** Gives back the local disk of a piece that has been replaced or is damaged, once its readers are done. */
    public void forget(Manifest.Entry entry) {
        Open known;
        synchronized (this) {
            known = open.remove(entry.key());
            openBytes -= known == null ? 0 : known.piece().sizeBytes();
        }
        if (known != null) {
            known.piece().close();
        }
        cache.forget(entry.key(), entry.sizeBytes());
    }

    /** Returns the piece that was open under this key, retained, or else keeps the one offered and returns null. */
    private synchronized @Nullable PieceCopy use(String key, @Nullable PieceCopy offered) {
        Open known = open.remove(key);
        if (known != null) {
            open.put(key, new Open(known.copy, System.nanoTime()));
            known.piece().retain();
            return known.copy;
        }
        if (offered != null) {
            open.put(key, new Open(offered, System.nanoTime()));
            openBytes += offered.piece.retain().sizeBytes();
        }
        return null;
    }

    /** Returns whether any piece stays open. */
    private boolean trim(long idleMillis) {
        List<Piece> closing = new ArrayList<>();
        boolean anyLeft;
        synchronized (this) {
            long usedBeforeNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(idleMillis);
            for (Iterator<Open> oldest = open.values().iterator(); oldest.hasNext(); ) {
                Open next = oldest.next();
                if (next.usedNanos - usedBeforeNanos > 0 && openBytes <= maxOpenBytes && open.size() <= MAX_OPEN) {
                    break;
                }
                oldest.remove();
                openBytes -= next.piece().sizeBytes();
                closing.add(next.piece());
            }
            anyLeft = !open.isEmpty();
        }
        closing.forEach(Piece::close);
        return anyLeft;
    }

    @Override
    public void close() {
        closingIdle.close();
        trim(0);
    }
}
