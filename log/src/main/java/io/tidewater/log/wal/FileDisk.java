package io.tidewater.log.wal;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidewater.core.batch.Segments;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A folder of segment files. Their names mean nothing, so recycling one needs no rename. */
public final class FileDisk implements Disk, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FileDisk.class);

    private final Path folder;
    private final Executor logThread;
    private final LongSupplier freeBytes;
    private final ExecutorService syncs = singleThread("log-sync");
    private final ExecutorService chores = singleThread("log-chores");
    private final Set<MappedFile> files = ConcurrentHashMap.newKeySet();
    private final SyncDelay syncDelay = new SyncDelay(System.nanoTime());
    private final DiskClaim claim = new DiskClaim(System.nanoTime());
    private final HangWatch hangs = new HangWatch();
    private final LongAdder unsyncedBytes = new LongAdder();
    private @Nullable UnnamedFile scratch;
    private CompletableFuture<Void> measuring = CompletableFuture.completedFuture(null);
    private volatile LongConsumer onSync = _ -> {};
    private volatile boolean full;
    private volatile long roomBytes;
    private volatile long measuredAvailableBytes;

    /** {@code logThread} hears of finished work, and is handed a task that throws if the work failed. */
    public FileDisk(Path folder, Executor logThread) {
        this(folder, logThread, folder.toFile()::getUsableSpace);
    }

    public FileDisk(Path folder, Executor logThread, LongSupplier freeBytes) {
        this.freeBytes = freeBytes;
        this.folder = folder;
        this.logThread = logThread;
        uncheck(() -> {
            Files.createDirectories(folder);
            forceFolder(folder.toAbsolutePath().resolve(".."));
        });
        roomBytes = freeBytes.getAsLong();
    }

    /** The space that the log could use: what is free, and what it has already. */
    public long availableBytes() {
        try {
            long bytes = freeBytes.getAsLong();
            for (Path path : paths()) {
                bytes += Files.size(path);
            }
            return bytes;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot measure " + folder, e);
        }
    }

    @Override
    public List<SegmentFile> existing() {
        List<SegmentFile> found = new ArrayList<>();
        uncheck(() -> {
            for (Path path : paths()) {
                found.add(map(path, FileChannel.open(path, READ, WRITE)));
            }
        });
        return found;
    }

    /** One at a time, or the log's thread and a chore would both count on the same free bytes. */
    @Override
    public synchronized @Nullable SegmentFile allocate(int sizeBytes) {
        SegmentFile file = create(sizeBytes, Math.max(sizeBytes, sealBytes()));
        full = file == null;
        return file;
    }

    @Override
    public synchronized @Nullable SegmentFile allocateRemnant(int sizeBytes, boolean makesRoom) {
        return create(sizeBytes, makesRoom ? 0 : Math.max(sizeBytes, sealBytes()));
    }

    private @Nullable SegmentFile create(int sizeBytes, long keptBytes) {
        Path path = folder.resolve(UUID.randomUUID() + ".wal");
        try (HangWatch.Wait _ = hangs.begin()) {
            if (freeBytes.getAsLong() < sizeBytes + keptBytes) {
                throw new IOException("What is left of the disk is kept for sealing");
            }
            try (FileChannel channel = FileChannel.open(path, CREATE, WRITE)) {
                Preallocator.reserve(path, channel, sizeBytes);
            }
            return map(path, FileChannel.open(path, READ, WRITE));
        } catch (IOException e) {
            if (!full) {
                LOG.warn(
                        "Cannot add a log file in {}; writes are refused until there is room: {}",
                        folder,
                        e.toString());
            }
            uncheck(() -> Files.deleteIfExists(path));
            return null;
        }
    }

    @Override
    public ScratchFile scratch() {
        closeScratch();
        scratch = new UnnamedFile(folder, this::roomBytes, hangs);
        return scratch;
    }

    private void closeScratch() {
        if (scratch != null) {
            uncheck(scratch::close);
        }
    }

    @Override
    public long roomBytes() {
        return roomBytes;
    }

    /** Only a seal frees the log, and it needs room on this disk. One whose files are larger than this goes to the store in parts. */
    private long sealBytes() {
        return files.stream().mapToLong(file -> file.bytes.byteSize()).max().orElse(0);
    }

    @Override
    public boolean lacksRoomToSeal() {
        return roomBytes < 0;
    }

    /** Looks at the free space, on another thread since the disk may hang. A quiet log asks for no file that would show it. One thread calls. */
    public CompletableFuture<Void> measure() {
        if (measuring.isDone()) {
            measuring = CompletableFuture.runAsync(
                    () -> {
                        long ownBytes = files.stream()
                                .mapToLong(file -> file.bytes.byteSize())
                                .sum();
                        long free = freeBytes.getAsLong();
                        roomBytes = free - sealBytes();
                        measuredAvailableBytes = free + ownBytes;
                    },
                    Thread::startVirtualThread);
        }
        return measuring;
    }

    /** {@link #availableBytes} as {@link #measure} last saw it, or 0. It does not block. */
    public long measuredAvailableBytes() {
        return measuredAvailableBytes;
    }

    /** Whether the last attempt to add a file failed, a seal may not fit, or a write, a sync or a new file hangs. */
    public boolean isFullOrHung() {
        return full || lacksRoomToSeal() || hangs.isOverdue();
    }

    /** The listener hears how many nanoseconds each sync took. */
    public void onSync(LongConsumer listener) {
        onSync = listener;
    }

    /** See {@link DiskClaim}. */
    public boolean isClaimed() {
        return claim.holdsAt(System.nanoTime());
    }

    /** See {@link SyncDelay}. */
    public long syncDelayNanos() {
        return syncDelay.nanos();
    }

    @Override
    public void sync(Runnable work, Runnable done) {
        long bytes = unsyncedBytes.sumThenReset();
        syncs.execute(() -> {
            long startNanos = System.nanoTime();
            perform(
                    () -> {
                        try (HangWatch.Wait _ = hangs.begin()) {
                            work.run();
                        }
                        long endNanos = System.nanoTime();
                        syncDelay.record(bytes, startNanos, endNanos);
                        claim.record(bytes, startNanos, endNanos, syncDelay.nanos());
                        onSync.accept(endNanos - startNanos);
                    },
                    done);
        });
    }

    @Override
    public void runSlowWork(Runnable work, Runnable done) {
        chores.execute(() -> perform(work, done));
    }

    /** Mappings outlive this, so a query that still holds rows is safe. */
    @Override
    public void close() {
        syncs.close();
        chores.close();
        closeScratch();
        files.forEach(file -> uncheck(file.channel::close));
    }

    private void perform(Runnable work, Runnable done) {
        try {
            work.run();
            logThread.execute(done);
        } catch (RuntimeException e) {
            logThread.execute(() -> {
                throw e;
            });
        }
    }

    private List<Path> paths() throws IOException {
        List<Path> paths = new ArrayList<>();
        try (DirectoryStream<Path> listing = Files.newDirectoryStream(folder, "*.wal")) {
            listing.forEach(paths::add);
        }
        return paths;
    }

    private MappedFile map(Path path, FileChannel channel) throws IOException {
        MemorySegment mapped = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
        MappedFile file = new MappedFile(path, channel, mapped);
        files.add(file);
        return file;
    }

    private static void forceFolder(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, READ)) {
            channel.force(true);
        }
    }

    private static ExecutorService singleThread(String name) {
        return Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name(name).daemon().factory());
    }

    private interface FileWork {
        void run() throws IOException;
    }

    private void uncheck(FileWork work) {
        try {
            work.run();
        } catch (IOException e) {
            throw new UncheckedIOException("The log's disk failed in " + folder, e);
        }
    }

    private final class MappedFile implements SegmentFile {
        private final Path path;
        private final FileChannel channel;
        private final MemorySegment mapped;
        private volatile MemorySegment bytes;
        private volatile boolean nameSynced;

        MappedFile(Path path, FileChannel channel, MemorySegment mapped) {
            this.path = path;
            this.channel = channel;
            this.mapped = mapped;
            this.bytes = Segments.plain(mapped);
        }

        @Override
        public MemorySegment bytes() {
            return bytes;
        }

        @Override
        public void write(int offset, ByteBuffer source) {
            unsyncedBytes.add(source.remaining());
            uncheck(() -> {
                try (HangWatch.Wait _ = hangs.begin()) {
                    for (long at = offset; source.hasRemaining(); ) {
                        at += channel.write(source, at);
                    }
                }
            });
        }

        @Override
        public void force() {
            uncheck(() -> {
                channel.force(false);
                if (!nameSynced) {
                    forceFolder(folder);
                    nameSynced = true;
                }
            });
        }

        @Override
        public void unload() {
            mapped.unload();
        }

        @Override
        public void shrink(int sizeBytes) {
            bytes = bytes.asSlice(0, sizeBytes);
            uncheck(() -> channel.truncate(sizeBytes));
        }

        @Override
        public void delete() {
            files.remove(this);
            uncheck(() -> {
                // The mapping would hold on to the blocks until it is collected.
                channel.truncate(0).close();
                Files.delete(path);
            });
        }
    }
}
