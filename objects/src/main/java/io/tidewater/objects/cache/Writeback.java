package io.tidewater.objects.cache;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the cache's large files to the disk in small steps, and as late as it can, since many are deleted before that. It only
 * keeps ahead of the kernel, which would write gigabytes at once, with the log's syncs waiting behind them. Nothing relies on
 * these syncs. See journal/disk-spells.md. Any thread may call.
 */
final class Writeback {
    /** Smaller files are left to the kernel. */
    static final int MIN_BYTES = 1 << 20;

    private static final int MAX_FILES = 4_096;
    private static final long STEP_BYTES = 1 << 20;

    /** At this share of the kernel's limit on dirty pages, or on their age, files are written out. */
    private static final double DUE_SHARE = 0.7;

    /** @param steps the parts of it that were written to */
    private record Dirty(Path path, long sinceMillis, BitSet steps) {}

    private final DirtyPages kernel;
    private final LongConsumer rest;

    /** The oldest comes first. Some have been deleted since. Guarded by this. */
    private final SequencedMap<Path, Dirty> files = new LinkedHashMap<>();

    /** @param rest is called after each step, with the nanoseconds that it took */
    Writeback(DirtyPages kernel, LongConsumer rest) {
        this.kernel = kernel;
        this.rest = rest;
    }

    synchronized void add(Path path, long offset, long length, long nowMillis) {
        files.computeIfAbsent(path, _ -> new Dirty(path, nowMillis, new BitSet()))
                .steps()
                .set((int) (offset / STEP_BYTES), (int) Math.ceilDiv(offset + length, STEP_BYTES));
        if (files.size() > MAX_FILES) {
            files.pollFirstEntry();
        }
    }

    /** Writes out one file if any is due, and returns whether one was. It blocks. */
    boolean writeNext(long nowMillis) {
        Dirty file = takeDue(nowMillis);
        if (file == null) {
            return false;
        }
        try (FileChannel channel = FileChannel.open(file.path(), READ, WRITE);
                Arena arena = Arena.ofConfined()) {
            // Java can sync a part of a file only through a mapping, whose pages are never touched.
            MemorySegment mapped = channel.map(FileChannel.MapMode.READ_WRITE, 0, channel.size(), arena);
            for (int step : file.steps().stream().toArray()) {
                long length = Math.clamp(mapped.byteSize() - step * STEP_BYTES, 0, STEP_BYTES);
                if (length == 0
                        || !file.path().toFile().exists()
                        || Thread.currentThread().isInterrupted()) {
                    break;
                }
                long startNanos = System.nanoTime();
                mapped.asSlice(step * STEP_BYTES, length).force();
                rest.accept(System.nanoTime() - startNanos);
            }
        } catch (NoSuchFileException _) {
            // It has been deleted in time.
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write out " + file.path(), e);
        }
        return true;
    }

    /** Room is made with the newest file. The oldest is the likeliest to go soon, so taking those would write every file. */
    private synchronized @Nullable Dirty takeDue(long nowMillis) {
        if (files.isEmpty()) {
            return null;
        }
        if (nowMillis - files.firstEntry().getValue().sinceMillis() >= DUE_SHARE * kernel.expiryMillis()) {
            return files.pollFirstEntry().getValue();
        }
        return kernel.share() < DUE_SHARE ? null : files.pollLastEntry().getValue();
    }
}
