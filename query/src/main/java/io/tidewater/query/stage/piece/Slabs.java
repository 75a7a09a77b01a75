package io.tidewater.query.stage.piece;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Memory for a node's unsaved pieces, which live for some seconds. In files, each of their pages would be allocated, faulted
 * in and freed by the kernel, and on the heap the collector would copy them again and again. Any thread may call.
 */
public final class Slabs {
    static final int SLAB_BYTES = 512 << 10;

    private final Deque<MemorySegment> free = new ArrayDeque<>();
    private final long maxSlabs;
    private long slabCount;

    /** The fewest that were free at any time since the last {@link #trim}. */
    private int unused;

    public Slabs(long maxBytes) {
        this.maxSlabs = maxBytes / SLAB_BYTES;
    }

    /** Null if the budget is spent. */
    synchronized @Nullable MemorySegment take() {
        MemorySegment slab = free.pollLast();
        unused = Math.min(unused, free.size());
        if (slab == null && slabCount < maxSlabs) {
            slabCount++;
            return Arena.ofAuto().allocate(SLAB_BYTES, Long.BYTES);
        }
        return slab;
    }

    synchronized void giveBack(List<MemorySegment> slabs) {
        free.addAll(slabs);
    }

    /** Lets go of those that were not needed since the last call, and returns whether any are left. */
    public synchronized boolean trim() {
        for (; unused > 0; unused--) {
            free.removeFirst();
            slabCount--;
        }
        unused = free.size();
        return slabCount > 0;
    }
}
