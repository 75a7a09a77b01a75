package io.tidewater.scan.worker;

import com.github.benmanes.caffeine.cache.Cache;
import io.tidewater.columns.parquet.FileSource;
import io.tidewater.columns.parquet.Footer;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.scan.cache.Caches;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.task.ScanProtocol.StoredFile;
import io.tidewater.spi.node.Halving;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.objects.FileCache;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Some of a task's files, leased from the cache until this is closed. It holds their footers, and counts them. */
final class OpenFiles implements AutoCloseable {
    /** Each may have a thread. */
    private static final int MAX_FILES = 256;

    /** What a node's tasks share. */
    record Shared(FileCache cache, Cache<String, Footer> footers, OpenFileCache held, FooterMemory memory) {
        static Shared of(FileCache cache, long footerBytes, MemoryPool pool) {
            return new Shared(
                    cache,
                    Caches.ofBytes(footerBytes, Duration.ofMinutes(5), (_, footer) -> footer.weightBytes()),
                    new OpenFileCache(),
                    new FooterMemory(pool));
        }
    }

    /** Fetches what is needed of one file. */
    interface Preparation<T> {
        T prepare(FileSource file, Footer footer) throws IOException;
    }

    /** Where the files' bytes come from. */
    interface Origin {
        FileSource open(StoredFile file);

        /** Makes sure that a retry does not meet the same bytes. */
        void discard(StoredFile file);
    }

    private record Cached(FileCache cache, OpenFileCache held, boolean isLookup, Deadline deadline) implements Origin {
        @Override
        public FileSource open(StoredFile file) {
            return isLookup
                    ? held.open(cache, file, deadline)
                    : new FileSource(cache, file.key(), file.sizeBytes(), deadline);
        }

        @Override
        public void discard(StoredFile file) {
            held.letGo(file.key());
            cache.forget(file.key(), file.sizeBytes());
        }
    }

    private final Shared shared;
    private final Origin origin;
    private final List<StoredFile> files;
    private final List<FileSource> sources;
    private final Deadline deadline;
    private final FooterMemory.Holding holding;
    private final @Nullable Footer[] footers;
    private volatile boolean lacksRoom;
    private boolean areLeasesKept;

    private OpenFiles(Shared shared, List<StoredFile> files, Origin origin, Deadline deadline) {
        this.deadline = deadline;
        this.holding = shared.memory().new Holding();
        this.footers = new Footer[files.size()];
        this.shared = shared;
        this.origin = origin;
        this.files = files;
        this.sources = files.stream().map(origin::open).toList();
    }

    /**
     * Gives the reader the files in order, as many at a time as there is room for their footers. It must begin by preparing them, and do
     * nothing meanwhile that cannot be repeated: if the footers do not fit, it is stopped there and given half of the files.
     *
     * @return the bytes that were fetched
     */
    static long inRounds(
            Shared shared, List<StoredFile> all, Origin origin, Deadline deadline, Consumer<OpenFiles> reader) {
        Halving count = new Halving(1, MAX_FILES);
        long fetchedBytes = 0;
        int from = 0;
        do {
            List<StoredFile> some = all.subList(from, (int) Math.min(all.size(), from + count.size()));
            try (OpenFiles files = new OpenFiles(shared, some, origin, deadline)) {
                try {
                    reader.accept(files);
                    from += some.size();
                } catch (RuntimeException e) {
                    if (!files.lacksRoom || !count.halve(some.size())) {
                        throw e;
                    }
                }
                fetchedBytes += files.sources.stream()
                        .mapToLong(FileSource::fetchedBytes)
                        .sum();
            }
        } while (from < all.size());
        return fetchedBytes;
    }

    static Origin inStore(Shared shared, boolean isLookup, Deadline deadline, Runnable beforeWaiting) {
        return new Cached(shared.cache().beforeWaiting(beforeWaiting), shared.held(), isLookup, deadline);
    }

    /**
     * The error for a file that could not be decoded. Its cached copy may be damaged, so that is dropped, and the
     * coordinator's retry fetches it afresh.
     */
    TidewaterException unreadable(int index, Exception cause) {
        StoredFile file = files.get(index);
        if (!(cause instanceof FileSystemException)) {
            shared.footers().invalidate(file.key());
            origin.discard(file);
        }
        return QueryErrors.of(ErrorCode.UNAVAILABLE, "Cannot read %s: %s".formatted(file.key(), cause));
    }

    /** Cached files are quickest one after another. Once one has had to be fetched, the rest go in parallel. */
    <T> List<T> prepare(Preparation<T> preparation) {
        List<T> prepared = new ArrayList<>();
        boolean fetched = false;
        while (prepared.size() < files.size() && !fetched) {
            int index = prepared.size();
            // A footer that is not known may well be far away too, and waiting for it alone would add a round trip.
            if (index + 1 < files.size() && !isKnown(index) && !isKnown(index + 1)) {
                break;
            }
            prepared.add(prepare(index, preparation));
            fetched = sources.get(index).fetchedBytes() > 0;
        }
        return finishInParallel(prepared, preparation);
    }

    /** For a preparation that is real work even on a cached file. */
    <T> List<T> prepareInParallel(Preparation<T> preparation) {
        return finishInParallel(new ArrayList<>(), preparation);
    }

    private <T> List<T> finishInParallel(List<T> prepared, Preparation<T> preparation) {
        if (prepared.size() < files.size()) {
            List<CompletableFuture<T>> rest = new ArrayList<>();
            try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
                for (int next = prepared.size(); next < files.size(); next++) {
                    int index = next;
                    rest.add(CompletableFuture.supplyAsync(() -> prepare(index, preparation), threads));
                }
            }
            rest.forEach(future -> prepared.add(future.join()));
        }
        return prepared;
    }

    List<StoredFile> stored() {
        return files;
    }

    /** The files then stay leased until the caller closes these. */
    List<FileSource> keepLeases() {
        areLeasesKept = true;
        return sources;
    }

    @Override
    public void close() {
        holding.close();
        if (!areLeasesKept) {
            sources.forEach(FileSource::close);
        }
    }

    private Footer footerOf(int index) throws IOException {
        Footer footer = footers[index];
        if (footer != null) {
            return footer;
        }
        requireRoom();
        String key = files.get(index).key();
        footer = shared.footers().getIfPresent(key);
        if (footer != null) {
            return hold(index, footer);
        }
        long parsingBytes = Footer.fetch(sources.get(index));
        sources.get(index).release();
        try (FooterMemory.Turn _ = shared.memory().toParse(parsingBytes, deadline)) {
            requireRoom();
            // Another task may have parsed it meanwhile.
            footer = shared.footers().getIfPresent(key);
            if (footer == null) {
                footer = Footer.parse(sources.get(index));
                shared.footers().put(key, footer);
            }
            return hold(index, footer);
        }
    }

    private Footer hold(int index, Footer footer) {
        if (!holding.tryAdd(footer.weightBytes())) {
            lacksRoom = true;
        }
        requireRoom();
        footers[index] = footer;
        return footer;
    }

    private void requireRoom() {
        if (lacksRoom) {
            throw QueryErrors.overloaded("This node has no room for the footers of so many files");
        }
    }

    private boolean isKnown(int index) {
        return footers[index] != null
                || shared.footers().asMap().containsKey(files.get(index).key());
    }

    private <T> T prepare(int index, Preparation<T> preparation) {
        FileSource source = sources.get(index);
        try {
            Footer footer = footerOf(index);
            return preparation.prepare(
                    source,
                    footer.within(files.get(index).fromByte(), files.get(index).toByte()));
        } catch (IOException | IndexOutOfBoundsException e) {
            throw unreadable(index, e);
        } catch (TidewaterException e) {
            // NOT_FOUND would blame the request, and end the scan before it has tried a newer version.
            throw e.code() == ErrorCode.NOT_FOUND
                    ? new TidewaterException(ErrorCode.UNAVAILABLE, e.problem().message(), e)
                    : e;
        } finally {
            source.release();
        }
    }
}
