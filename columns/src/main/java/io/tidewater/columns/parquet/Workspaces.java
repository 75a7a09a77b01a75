package io.tidewater.columns.parquet;

import io.tidewater.columns.parquet.SortingWriter.Workspace;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Keeps a few workspaces between slices, until the collector needs the room. Any thread may call. */
final class Workspaces {
    private static final long SPARE_ROWS = (1 << 20) / Slice.ROW_BYTES;

    /** The length is kept outside, since a look at a soft reference would keep one that is never used alive. */
    private record Idle(int rows, SoftReference<Workspace> space) {}

    private final int maxIdle;

    /** The last one used comes first. Guarded by this. */
    private final List<Idle> idle = new ArrayList<>();

    Workspaces(int maxIdle) {
        this.maxIdle = maxIdle;
    }

    /** Arrays that a much longer slice has left would come on top of what this one has reserved, so they wait for another. */
    synchronized Workspace take(int rows) {
        Idle best = idle.stream()
                .filter(kept -> kept.rows() <= 2L * rows + SPARE_ROWS)
                .max(Comparator.comparingInt(Idle::rows))
                .orElse(null);
        idle.remove(best);
        Workspace space = best == null ? null : best.space().get();
        return space == null ? new Workspace() : space;
    }

    /** If there are too many, the one that has been idle for longest goes. One that costs next to nothing displaces none. */
    synchronized void giveBack(Workspace space) {
        idle.removeIf(kept -> kept.space().refersTo(null));
        if (idle.size() == maxIdle && space.rows() <= SPARE_ROWS) {
            return;
        }
        idle.addFirst(new Idle(space.rows(), new SoftReference<>(space)));
        if (idle.size() > maxIdle) {
            idle.removeLast();
        }
    }
}
