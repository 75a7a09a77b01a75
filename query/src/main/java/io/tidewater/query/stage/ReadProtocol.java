package io.tidewater.query.stage;

import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a query's coordinator reads pieces on the nodes that hold them. */
final class ReadProtocol {
    /**
     * @param manifestVersion of the manifest that the coordinator planned with, or {@link #FINAL_PLAN}
     * @param saved the saved pieces to read
     * @param cut the cut's positions if a saved piece may pass them
     * @param tail the ranges after that manifest's boundary to read from unsaved pieces
     */
    record Open(
            StageId stage,
            long manifestVersion,
            List<Manifest.Entry> saved,
            long @Nullable [] cut,
            PositionRanges tail,
            long floorMicros,
            Selection selection,
            int timeoutMillis) {}

    /**
     * @param savedLeftOut what lies within the cut of the saved pieces that could not be used
     * @param tailCovered the part of the tail that the rows stand for
     * @param newer the node's manifest, if that has made this node's share of the plan stale. Nothing was read then
     */
    record Opened(
            PositionRanges savedLeftOut,
            PositionRanges tailCovered,
            @Nullable Manifest newer,
            Page first) {}

    /** @param cursor names what is left, or is {@link #NO_MORE} */
    record Page(@Nullable ColumnBatch rows, long cursor) {}

    record Cursor(long id) {}

    static final long NO_MORE = 0;

    /** Newer than any manifest: the node reads what it can, however old the plan. */
    static final long FINAL_PLAN = Long.MAX_VALUE;

    static final Method<Open, Opened> OPEN = Method.of(610, "read pieces", Method.Lane.BULK, Open.class, Opened.class);
    static final Method<Cursor, Page> NEXT = Method.of(611, "read on", Method.Lane.BULK, Cursor.class, Page.class);
    static final Method<Cursor, Empty> CLOSE = Method.of(612, "end read", Method.Lane.BULK, Cursor.class, Empty.class);

    private ReadProtocol() {}
}
