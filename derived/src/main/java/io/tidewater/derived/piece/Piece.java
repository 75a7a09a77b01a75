package io.tidewater.derived.piece;

import io.tidewater.core.PositionRanges;
import io.tidewater.core.Since;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.objects.CheckedFile;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a view or index made of exactly the rows in some position ranges: immutable, in memory or in a {@link PieceFile}.
 * Any thread may read it while it holds a reference, which it takes with {@link #retain} and gives up with {@link #close}.
 */
public final class Piece implements AutoCloseable {
    /**
     * Some of a piece's rows. Rows are numbered through the piece, from 0.
     *
     * @param checksums CRC32C of each of the batch's {@link ColumnBatch#part parts}, in a file
     */
    public record Block(long offset, int sizeBytes, int firstRow, int rowCount, RowBounds bounds, int[] checksums) {}

    record Section(long offset, long sizeBytes, int checksum) {}

    /**
     * @param floorMicros rows below this retention floor may be missing
     * @param lastFieldId of the table when the piece was made: a column up to it that the blocks lack had been dropped
     * @param uncomputed see {@link Piece#uncomputed}; null if there are none
     */
    record Footer(
            PositionRanges ranges,
            long floorMicros,
            int lastFieldId,
            RowBounds bounds,
            List<Block> blocks,
            Map<String, Section> sections,
            @Since(7) @Nullable PositionRanges uncomputed) {}

    /** Where a piece's blocks are. */
    interface Body {
        long sizeBytes();

        /** The caller must not look at the values of other fields, which are not checked. */
        ColumnBatch read(int block, IntPredicate fields);

        boolean isDamaged();

        void free();
    }

    private record InMemory(List<ColumnBatch> blocks, long sizeBytes, Runnable release) implements Body {
        @Override
        public ColumnBatch read(int block, IntPredicate fields) {
            return blocks.get(block);
        }

        @Override
        public boolean isDamaged() {
            return false;
        }

        @Override
        public void free() {
            release.run();
        }
    }

    private final Footer footer;
    private final Body body;
    private final BlockBounds blockBounds;
    private final int rowCount;
    private final AtomicInteger references = new AtomicInteger(1);
    private volatile boolean hasUnwritten;
    private @Nullable Closeable attachment;

    Piece(Footer footer, Body body) {
        this.footer = footer;
        this.body = body;
        this.blockBounds = new BlockBounds(footer.blocks());
        this.rowCount = footer.blocks().stream().mapToInt(Block::rowCount).sum();
    }

    /** @param release runs once the blocks are no longer used */
    static Piece inMemory(Footer footer, List<ColumnBatch> blocks, Runnable release) {
        long sizeBytes = blocks.stream().mapToLong(ColumnBatch::sizeBytes).sum();
        return new Piece(footer, new InMemory(blocks, sizeBytes, release));
    }

    public boolean isDamaged() {
        return body.isDamaged();
    }

    public PositionRanges ranges() {
        return footer.ranges();
    }

    /** The parts of its ranges on which the view failed. It has nothing of their rows, so a reader computes them from the table. */
    public PositionRanges uncomputed() {
        return Objects.requireNonNullElse(footer.uncomputed(), PositionRanges.EMPTY);
    }

    /** By these, a read may skip all of its ranges. {@link #bounds} say nothing of the uncomputed ones. */
    public RowBounds boundsOfRanges() {
        return footer.uncomputed() == null ? bounds() : RowBounds.UNKNOWN;
    }

    public long floorMicros() {
        return footer.floorMicros();
    }

    public int lastFieldId() {
        return footer.lastFieldId();
    }

    /** Whether one of these had been dropped when the piece was made. */
    public boolean lacksAnyOf(List<Column> columns) {
        if (rowCount == 0) {
            return false;
        }
        ColumnBatch first = read(0, _ -> false);
        return columns.stream()
                .anyMatch(column -> column.fieldId() <= lastFieldId() && first.indexOf(column.fieldId()) < 0);
    }

    public RowBounds bounds() {
        return footer.bounds();
    }

    BlockBounds blockBounds() {
        return blockBounds;
    }

    /** The numbers of the blocks that a {@link PieceScan} with this filter may read. */
    public BitSet blocksFor(RangeFilter filter) {
        BitSet numbers = new BitSet();
        for (int block = blockBounds.next(0, filter);
                block < blocks().size();
                block = blockBounds.next(block + 1, filter)) {
            numbers.set(block);
        }
        return numbers;
    }

    public long sizeBytes() {
        return body.sizeBytes();
    }

    public int rowCount() {
        return rowCount;
    }

    public List<Block> blocks() {
        return footer.blocks();
    }

    /** Valid only while the caller holds its reference. */
    public ColumnBatch read(int block) {
        return body.read(block, _ -> true);
    }

    /** The caller must not look at the values of other fields, which are not checked. */
    ColumnBatch read(int block, IntPredicate fields) {
        return body.read(block, fields);
    }

    /** Checks all that has been read of a file once more, unless that was done within this time. Damage fails with UNAVAILABLE. */
    public void checkAgainAfter(long nanos) {
        if (body instanceof PieceFile file) {
            file.checkAgainAfter(nanos);
        }
    }

    /** Each call checks them all. They are valid only while the caller holds its reference. */
    public Map<String, MemorySegment> sections() {
        return body instanceof PieceFile file ? file.sections() : Map.of();
    }

    /** Where the first of its sections starts, if it has any. Only the footer follows them. */
    public OptionalLong sectionsOffset() {
        return footer.sections().values().stream().mapToLong(Section::offset).min();
    }

    /** Something costly that is opened once over the piece's bytes, and closed with it. */
    public synchronized <T extends Closeable> T attachment(Class<T> type, Function<Piece, T> open) {
        if (attachment == null) {
            attachment = open.apply(this);
        }
        return type.cast(attachment);
    }

    synchronized void attachUnwritten(Closeable onHeap) {
        attachment = onHeap;
        hasUnwritten = true;
    }

    /** Whether it is a file, and that is all there is to it. If not, it is saved only by way of a merge. */
    public boolean isStorable() {
        return body instanceof PieceFile && !hasUnwritten;
    }

    /** The piece must be storable. */
    public CheckedFile copyTo(Path target) throws IOException {
        return file().linkTo(target);
    }

    /** A storable piece's copy did not hold what was written. */
    public void markDamaged() {
        file().markDamaged();
    }

    PieceFile file() {
        return (PieceFile) body;
    }

    /** The caller must know that someone still holds a reference. */
    public Piece retain() {
        if (references.getAndIncrement() <= 0) {
            throw new IllegalStateException("A piece was used after it was freed");
        }
        return this;
    }

    @Override
    public void close() {
        if (references.decrementAndGet() == 0) {
            try {
                closeAttachment();
            } finally {
                body.free();
            }
        }
    }

    private synchronized void closeAttachment() {
        try {
            if (attachment != null) {
                attachment.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
