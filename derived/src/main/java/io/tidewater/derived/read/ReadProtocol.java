package io.tidewater.derived.read;

import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.derived.build.Handoff;
import io.tidewater.derived.piece.PieceSelection;
import io.tidewater.derived.piece.RowBounds;
import io.tidewater.derived.store.Manifest;
import io.tidewater.derived.store.StageId;
import io.tidewater.spi.node.Codecs;
import io.tidewater.spi.node.GroupMethod;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a query's coordinator reads pieces on the nodes that hold them. */
final class ReadProtocol {
    /**
     * What all nodes are told of a read.
     *
     * @param manifestVersion of the manifest that the coordinator planned with, or {@link #FINAL_PLAN}
     * @param cut the cut's positions if a saved piece may pass them, or a share's tail may end before them
     */
    record Plan(
            StageId stage,
            long manifestVersion,
            long @Nullable [] cut,
            long floorMicros,
            PieceSelection selection,
            int timeoutMillis) {}

    /**
     * One node's part.
     *
     * @param tail ranges after the manifest's boundary, to read from unsaved pieces and the hot tier
     * @param saved the saved pieces to read after that, in order
     * @param firstBlock where to start in the first of them
     */
    record Share(PositionRanges tail, List<Manifest.Entry> saved, int firstBlock) {
        Share after(Progress progress) {
            return new Share(progress.left, saved.subList(progress.savedDone, saved.size()), progress.nextBlock);
        }
    }

    /**
     * @param manifestVersion of the node's own manifest if that has changed its share, and otherwise 0
     * @param first null if that manifest has made the share stale
     * @param loans those that the node has given or taken
     */
    record Opened(long manifestVersion, @Nullable Page first, List<Handoff> loans) {}

    /**
     * How much of a share the pages so far stand for, so that others can do the rest.
     *
     * @param left the ranges that neither those pages nor the remaining saved pieces cover
     * @param nextBlock of the first saved piece that is not done
     */
    record Progress(PositionRanges left, int savedDone, int nextBlock) {}

    /**
     * @param progress null if the page ends inside an unsaved piece, where no other node could go on
     * @param cursor names what is left, or is {@link #NO_MORE}
     */
    record Page(List<ColumnBatch> rows, @Nullable Progress progress, long cursor) {}

    record Cursor(long id) {}

    static final long NO_MORE = 0;

    /** Newer than any manifest: the node reads what it can, however old the plan. */
    static final long FINAL_PLAN = Long.MAX_VALUE;

    static final Codec<List<Manifest.Entry>> ENTRIES = Codecs.listOf(Codecs.of(
            (entry, out) -> {
                Codecs.TEXT.encode(entry.key(), out);
                Codecs.TEXT.encode(entry.writer(), out.writeLong(entry.sizeBytes()));
                RowBounds.CODEC.encode(entry.bounds(), out);
            },
            in -> new Manifest.Entry(
                    Codecs.TEXT.decode(in), in.readLong(), Codecs.TEXT.decode(in), RowBounds.CODEC.decode(in))));

    private static final Codec<Share> SHARE = Codecs.of(
            (share, out) -> {
                Codecs.RANGES.encode(share.tail, out);
                ENTRIES.encode(share.saved, out);
                out.writeInt(share.firstBlock);
            },
            in -> new Share(Codecs.RANGES.decode(in), ENTRIES.decode(in), in.readInt()));

    private static final Codec<Page> PAGE = Codecs.of(
            (page, out) -> {
                Codecs.BATCHES.encode(page.rows, out);
                out.writeBoolean(page.progress != null);
                if (page.progress != null) {
                    Codecs.RANGES.encode(page.progress.left, out);
                    out.writeInt(page.progress.savedDone).writeInt(page.progress.nextBlock);
                }
                out.writeLong(page.cursor);
            },
            in -> new Page(
                    Codecs.BATCHES.decode(in),
                    in.readBoolean() ? new Progress(Codecs.RANGES.decode(in), in.readInt(), in.readInt()) : null,
                    in.readLong()));

    private static final Codec<List<Handoff>> HANDOFFS = Codecs.listOf(Codecs.of(
            (handoff, out) -> {
                Codecs.TEXT.encode(handoff.holder(), out);
                Codecs.RANGES.encode(handoff.ranges(), out);
            },
            in -> new Handoff(Codecs.TEXT.decode(in), Codecs.RANGES.decode(in))));

    private static final Codec<Opened> OPENED = Codecs.of(
            (opened, out) -> {
                out.writeLong(opened.manifestVersion).writeBoolean(opened.first != null);
                if (opened.first != null) {
                    PAGE.encode(opened.first, out);
                }
                HANDOFFS.encode(opened.loans, out);
            },
            in -> new Opened(in.readLong(), in.readBoolean() ? PAGE.decode(in) : null, HANDOFFS.decode(in)));

    static final GroupMethod<Plan, Share, Opened> OPEN =
            new GroupMethod<>(610, "read pieces", Codec.of(Plan.class), SHARE, OPENED);
    static final Method<Cursor, Page> NEXT =
            new Method<>(611, "read on", Method.Lane.BULK, Codec.of(Cursor.class), PAGE).withDetours();
    static final Method<Cursor, Empty> CLOSE = Method.of(612, "end read", Method.Lane.BULK, Cursor.class, Empty.class);

    private ReadProtocol() {}
}
