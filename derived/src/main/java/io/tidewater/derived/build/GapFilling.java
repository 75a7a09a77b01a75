package io.tidewater.derived.build;

import io.tidewater.core.Deadline;
import org.jspecify.annotations.Nullable;

/** Who waits while a stage's {@link CatchUp} fills gaps, and for how long. Any thread may call, and nothing takes a lock. */
final class GapFilling {
    /** To fill a gap from the hot tier costs about what one read's scan of it would, so reads of a view wait for that. */
    private static final long VIEW_MILLIS = 4_000;

    /** A gap that must come from files gets no longer, since one read of a view scans it sooner. */
    private static final long VIEW_FILES_MILLIS = 500;

    /** Only a table's heavy writers are refused at this fill. */
    private static final double HEAVY_WRITERS = 0.85;

    private final long hungMillis;

    /** Null while there are no gaps. */
    private volatile @Nullable Deadline viewsWaitUntil;

    private volatile Deadline hungAt = Deadline.afterMillis(0);
    private volatile boolean isWorking;
    private volatile boolean holdsWrites;

    /** @param hungMillis after this long without a piece, nothing waits for the catch-up */
    GapFilling(long hungMillis) {
        this.hungMillis = hungMillis;
    }

    boolean hasBegun() {
        return viewsWaitUntil != null;
    }

    /** There are gaps, which may be known already. */
    void begin() {
        if (viewsWaitUntil == null) {
            notePiece();
            viewsWaitUntil = Deadline.afterMillis(VIEW_MILLIS);
        }
    }

    void end() {
        viewsWaitUntil = null;
    }

    void notePiece() {
        hungAt = Deadline.afterMillis(hungMillis);
    }

    void noteFiles() {
        Deadline limit = viewsWaitUntil;
        if (limit != null) {
            viewsWaitUntil = limit.atMostMillis(VIEW_FILES_MILLIS);
        }
    }

    /** False while the catch-up sleeps, has failed, or waits for something. */
    void setWorking(boolean working) {
        isWorking = working;
    }

    /** How much longer a read waits. To test a text costs about as much as to index it, so a search waits while there is progress. */
    long patienceMillis(boolean isSearch) {
        Deadline limit = viewsWaitUntil;
        Deadline own = isSearch ? hungAt : limit;
        return limit == null || own == null || own.hasPassed() ? 0 : own.remainingMillis();
    }

    /**
     * The stage's fill, from that of its new rows. Gaps alone refuse no write. But once new rows have filled the stage too, the flood
     * is held until the gaps are filled, since no read can do without them.
     */
    double fill(double ofNewRows) {
        boolean holds = isWorking && hasBegun() && !hungAt.hasPassed() && (holdsWrites || ofNewRows > 0);
        holdsWrites = holds;
        return holds ? Math.max(ofNewRows, HEAVY_WRITERS) : ofNewRows;
    }
}
