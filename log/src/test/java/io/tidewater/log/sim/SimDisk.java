package io.tidewater.log.sim;

import io.tidewater.log.wal.Disk;
import io.tidewater.log.wal.ScratchFile;
import io.tidewater.log.wal.SegmentFile;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** A disk with a page cache, which a loss of power tears at any sector. */
public final class SimDisk implements Disk {
    /** What a failed fsync throws. */
    static final class Failure extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private static final int SECTOR_BYTES = 128;

    public boolean full;

    /** While this is set, the scratch file takes nothing, and nor does the heap in its place. */
    public boolean refusesScratch;

    /** What other files leave of the disk. As on a real one, the log leaves a part of it for sealing. */
    public long capacityBytes = Long.MAX_VALUE;

    public boolean failNextSync;
    public int maxSyncMillis = 2;
    long syncs;

    private final Scheduler scheduler;
    private List<SimFile> files = new ArrayList<>();
    private List<byte[]> backup = List.of();
    private Consumer<Runnable> process = _ -> {};
    private long choresDoneMillis;
    private boolean failing;

    public SimDisk(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Background work runs as a step of this process, and is lost with it. */
    public void attach(Consumer<Runnable> steps) {
        process = steps;
    }

    @Override
    public ScratchFile scratch() {
        return new ScratchFile() {
            private byte[] bytes = {};

            @Override
            public boolean write(long offset, ByteBuffer source) {
                if (!full && !refusesScratch) {
                    truncate(Math.max(bytes.length, offset + source.remaining()));
                    source.get(bytes, (int) offset, source.remaining());
                }
                return !full && !refusesScratch;
            }

            @Override
            public long spareHeapBytes() {
                return refusesScratch ? 0 : ScratchFile.super.spareHeapBytes();
            }

            @Override
            public void read(long offset, ByteBuffer target) {
                target.put(bytes, (int) offset, target.remaining());
            }

            @Override
            public void truncate(long sizeBytes) {
                bytes = Arrays.copyOf(bytes, (int) sizeBytes);
            }
        };
    }

    public long sizeBytes() {
        return files.stream().mapToLong(file -> file.cached.length).sum();
    }

    public void losePower() {
        double survival = scheduler.oneOf(List.of(0.0, 0.0, 0.5, 0.95));
        files.removeIf(file -> !file.named && scheduler.chance(0.5));
        for (SimFile file : files) {
            for (int at = 0; at < file.cached.length; at += SECTOR_BYTES) {
                if (survival > 0 && scheduler.chance(survival)) {
                    System.arraycopy(file.cached, at, file.stored, at, Math.min(SECTOR_BYTES, file.cached.length - at));
                }
            }
        }
        replaceWith(images());
    }

    public void takeBackup() {
        backup = images();
    }

    public void restoreBackup() {
        replaceWith(backup);
    }

    public void wipe() {
        replaceWith(List.of());
    }

    /** Flips a few bits, and may lose a whole file. */
    public void corrupt() {
        List<byte[]> images = new ArrayList<>(images());
        for (int flips = scheduler.between(1, 3); flips > 0 && !images.isEmpty(); flips--) {
            byte[] image = scheduler.oneOf(images);
            image[scheduler.between(0, scheduler.chance(0.2) ? 31 : image.length - 1)] ^= 4;
            if (scheduler.chance(0.1)) {
                images.remove(image);
            }
        }
        replaceWith(images);
    }

    @Override
    public List<SegmentFile> existing() {
        return List.copyOf(files);
    }

    @Override
    public SegmentFile allocate(int sizeBytes) {
        return allocate(sizeBytes, Math.max(sizeBytes, sealBytes()));
    }

    @Override
    public SegmentFile allocateRemnant(int sizeBytes, boolean makesRoom) {
        return makesRoom ? allocate(sizeBytes, 0) : allocate(sizeBytes);
    }

    @Override
    public long roomBytes() {
        return freeBytes() - sealBytes();
    }

    private long freeBytes() {
        return full ? 0 : capacityBytes - sizeBytes();
    }

    private int sealBytes() {
        return files.stream().mapToInt(file -> file.cached.length).max().orElse(0);
    }

    private SegmentFile allocate(int sizeBytes, int leftBytes) {
        if (freeBytes() < sizeBytes + leftBytes) {
            return null;
        }
        files.add(new SimFile(new byte[sizeBytes], false));
        return files.getLast();
    }

    @Override
    public void sync(Runnable work, Runnable done) {
        syncs++;
        Consumer<Runnable> owner = process;
        scheduler.after(
                scheduler.between(0, maxSyncMillis),
                () -> owner.accept(() -> {
                    failing = failNextSync;
                    failNextSync = false;
                    work.run();
                    scheduler.after(scheduler.between(0, 1), () -> owner.accept(done));
                }));
    }

    @Override
    public void runSlowWork(Runnable work, Runnable done) {
        Consumer<Runnable> owner = process;
        choresDoneMillis = Math.max(
                choresDoneMillis, scheduler.now() + scheduler.between(0, scheduler.chance(0.2) ? maxSyncMillis : 2));
        scheduler.after(
                choresDoneMillis - scheduler.now(),
                () -> owner.accept(() -> {
                    work.run();
                    done.run();
                }));
    }

    private List<byte[]> images() {
        return files.stream().map(file -> file.stored.clone()).toList();
    }

    private void replaceWith(List<byte[]> images) {
        files = new ArrayList<>();
        images.forEach(image -> files.add(new SimFile(image.clone(), true)));
    }

    private final class SimFile implements SegmentFile {
        byte[] stored;
        byte[] cached;
        MemorySegment view;
        boolean named;
        int dirtyFrom = Integer.MAX_VALUE;
        int dirtyTo;

        SimFile(byte[] stored, boolean named) {
            this.stored = stored;
            this.cached = stored.clone();
            this.view = MemorySegment.ofArray(cached);
            this.named = named;
        }

        @Override
        public MemorySegment bytes() {
            return view;
        }

        @Override
        public void write(int offset, ByteBuffer source) {
            dirtyFrom = Math.min(dirtyFrom, offset);
            dirtyTo = Math.max(dirtyTo, offset + source.remaining());
            source.get(cached, offset, source.remaining());
        }

        /** As on Linux, a failure leaves the pages clean and unwritten. */
        @Override
        public void force() {
            if (dirtyFrom < dirtyTo && !failing) {
                System.arraycopy(cached, dirtyFrom, stored, dirtyFrom, dirtyTo - dirtyFrom);
            }
            dirtyFrom = Integer.MAX_VALUE;
            dirtyTo = 0;
            if (failing) {
                failing = false;
                throw new Failure();
            }
            named = true;
        }

        @Override
        public void unload() {}

        @Override
        public void shrink(int sizeBytes) {
            stored = Arrays.copyOf(stored, sizeBytes);
            cached = Arrays.copyOf(cached, sizeBytes);
            view = MemorySegment.ofArray(cached);
        }

        @Override
        public void delete() {
            Arrays.fill(cached, (byte) -1);
            files.remove(this);
        }
    }
}
