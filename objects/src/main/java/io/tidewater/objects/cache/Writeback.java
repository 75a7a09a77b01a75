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
 * Sends the cache's large files to the disk as late as it can, since most are merged and deleted within a minute. It only
 * keeps ahead of the kernel, which would write gigabytes at once, with the log's syncs waiting behind them. Nothing relies on
 * these syncs. See journal/disk-traffic.md. Any thread may call.
 */
final class Writeback {
    /** Smaller files are left to the kernel. */
    static final int MIN_BYTES = CachedObject.MAX_RUN_BYTES;

    private static final int MAX_FILES = 4_096;
    private static final long STEP_BYTES = 2 << 20;

    /** At this share of the kernel's limit on dirty pages, or on their age, files are written out. */
    private static final double DUE_SHARE = 0.8;

    /** At this share that has not kept up, so writers have to wait for their own bytes. */
    private static final double OVERDUE_SHARE = 0.92;

    /** @param steps the parts of it that were written to */
    private record Dirty(Path path, long sinceMillis, boolean isBrief, BitSet steps) {}

    private final DirtyPages kernel;
    private final LongConsumer pace;

    /** The oldest comes first. Some have been deleted since. Guarded by this. */
    private final SequencedMap<Path, Dirty> files = new LinkedHashMap<>();

    /** @param pace waits for the turn of so many bytes */
    Writeback(DirtyPages kernel, LongConsumer pace) {
        this.kernel = kernel;
        this.pace = pace;
    }

    /** @param isBrief whether it is only fetched for a merge, and so goes within seconds */
    synchronized void add(Path path, long offset, long length, boolean isBrief, long nowMillis) {
        files.computeIfAbsent(path, _ -> new Dirty(path, nowMillis, isBrief, new BitSet()))
                .steps()
                .set((int) (offset / STEP_BYTES), (int) Math.ceilDiv(offset + length, STEP_BYTES));
        if (files.size() > MAX_FILES) {
            files.pollFirstEntry();
        }
    }

    synchronized boolean isOverdue(long nowMillis) {
        return !files.isEmpty() && (hasAged(OVERDUE_SHARE, nowMillis) || kernel.share() >= OVERDUE_SHARE);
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
                if (length == 0 || !file.path().toFile().exists()) {
                    break;
                }
                pace.accept(length);
                mapped.asSlice(step * STEP_BYTES, length).force();
            }
        } catch (NoSuchFileException _) {
            // It has been deleted in time.
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write out " + file.path(), e);
        }
        return true;
    }

    /** Room is made with the file that will last longest. The oldest is about to go, so taking those would write every file. */
    private synchronized @Nullable Dirty takeDue(long nowMillis) {
        if (files.isEmpty()) {
            return null;
        }
        if (hasAged(DUE_SHARE, nowMillis)) {
            return files.pollFirstEntry().getValue();
        }
        if (kernel.share() < DUE_SHARE) {
            return null;
        }
        return files.remove(files.sequencedValues().reversed().stream()
                .filter(file -> !file.isBrief())
                .findFirst()
                .orElse(files.lastEntry().getValue())
                .path());
    }

    private boolean hasAged(double share, long nowMillis) {
        return nowMillis - files.firstEntry().getValue().sinceMillis() >= share * kernel.expiryMillis();
    }
}
