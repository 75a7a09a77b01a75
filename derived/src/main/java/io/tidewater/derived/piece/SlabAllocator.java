package io.tidewater.derived.piece;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Memory for a node's unsaved pieces, which live for some seconds. In files, each of their pages would be allocated, faulted
 * in and freed by the kernel, and on the heap the collector would copy them again and again. Any thread may call.
 */
public final class SlabAllocator implements AutoCloseable {
    static final int SLAB_BYTES = 512 << 10;

    /** An arena of its own is freed at once. An automatic one would wait for the collector, and ask for full collections. */
    record Slab(Arena arena, MemorySegment bytes) {}

    private final Deque<Slab> free = new ArrayDeque<>();
    private long maxSlabs;
    private long slabCount;

    /** The fewest that were free at any time since the last {@link #trim}. */
    private int unused;

    public SlabAllocator(long maxBytes) {
        this.maxSlabs = maxBytes / SLAB_BYTES;
    }

    /** Null if the budget is spent. */
    @SuppressWarnings("MustBeClosedChecker") // Trimming closes the arena.
    @Nullable
    Slab take() {
        synchronized (this) {
            Slab slab = free.pollLast();
            unused = Math.min(unused, free.size());
            if (slab != null || slabCount >= maxSlabs) {
                return slab;
            }
            slabCount++;
        }
        Arena arena = Arena.ofShared();
        return new Slab(arena, arena.allocate(SLAB_BYTES, Long.BYTES));
    }

    void giveBack(List<Slab> slabs) {
        synchronized (this) {
            if (maxSlabs > 0) {
                free.addAll(slabs);
                return;
            }
        }
        slabs.forEach(slab -> slab.arena.close());
    }

    /** Frees those that were not needed since the last call, and returns whether any are left. */
    public boolean trim() {
        List<Slab> spare = new ArrayList<>();
        boolean anyLeft;
        synchronized (this) {
            while (spare.size() < unused) {
                spare.add(free.removeFirst());
            }
            slabCount -= spare.size();
            unused = free.size();
            anyLeft = slabCount > 0;
        }
        spare.forEach(slab -> slab.arena.close());
        return anyLeft;
    }

    /** Those that are still in use are freed when they come back. */
    @Override
    public void close() {
        synchronized (this) {
            maxSlabs = 0;
            unused = free.size();
        }
        trim();
    }
}
