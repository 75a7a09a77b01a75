package io.tidewater.query.stage;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.wire.Records;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What a view or index made of exactly the rows in some position ranges: immutable, on the heap or in a mapped file.
 * Any thread may read it while it holds a reference, which it takes with {@link #retain} and gives up with {@link #close}.
 *
 * <pre>
 * blocks: column batches, each at a multiple of 8
 * sections: named bytes, such as Lucene's files
 * footer: {@link Footer} in Smile
 * i32 footer length | i32 CRC32C of the footer | i32 format version (1) | "TWPC"
 * </pre>
 */
public final class Piece implements AutoCloseable {
    static final int FORMAT_VERSION = 1;
    static final int MAGIC = 'T' | 'W' << 8 | 'P' << 16 | 'C' << 24;
    static final int TRAILER_BYTES = 16;

    /** Some of a piece's rows. Rows are numbered through the piece, from 0. */
    public record Block(long offset, int sizeBytes, int firstRow, int rowCount, Bounds bounds) {}

    record Section(long offset, long sizeBytes) {}

    /**
     * @param floorMicros rows below this retention floor may be missing
     * @param lastFieldId of the table when the piece was made: a column up to it that the blocks lack had been dropped
     */
    record Footer(
            PositionRanges ranges,
            long floorMicros,
            int lastFieldId,
            Bounds bounds,
            List<Block> blocks,
            Map<String, Section> sections) {}

    private final MemorySegment bytes;
    private final @Nullable Path file;
    private final Runnable free;
    private final Footer footer;
    private final AtomicInteger references = new AtomicInteger(1);
    private @Nullable Closeable attachment;

    private Piece(MemorySegment bytes, @Nullable Path file, @Nullable Footer known, Runnable free) {
        this.bytes = bytes;
        this.file = file;
        this.footer = known == null ? readFooter(bytes) : known;
        this.free = free;
    }

    static Piece onHeap(byte[] bytes, Footer footer) {
        return new Piece(MemorySegment.ofArray(bytes), null, footer, () -> {});
    }

    /**
     * @param known the footer, if the caller has just written it
     * @param release runs once the file is no longer used, or cannot be read
     */
    @SuppressWarnings("MustBeClosedChecker") // The last reference closes the arena.
    static Piece map(Path file, @Nullable Footer known, Runnable release) {
        Arena arena = Arena.ofShared();
        Runnable free = () -> {
            arena.close();
            release.run();
        };
        try (FileChannel channel = FileChannel.open(file)) {
            return new Piece(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena), file, known, free);
        } catch (IOException | RuntimeException e) {
            free.run();
            throw e instanceof IOException failure ? new UncheckedIOException(failure) : TidewaterException.from(e);
        }
    }

    private static Footer readFooter(MemorySegment bytes) {
        long trailer = bytes.byteSize() - TRAILER_BYTES;
        if (trailer < 0 || bytes.get(ColumnBatch.INT, trailer + 12) != MAGIC) {
            throw damaged();
        }
        if (bytes.get(ColumnBatch.INT, trailer + 8) != FORMAT_VERSION) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "A piece was written by a newer release");
        }
        int length = bytes.get(ColumnBatch.INT, trailer);
        if (length < 0 || length > trailer) {
            throw damaged();
        }
        byte[] footer = bytes.asSlice(trailer - length, length).toArray(ValueLayout.JAVA_BYTE);
        if (checksum(footer) != bytes.get(ColumnBatch.INT, trailer + 4)) {
            throw damaged();
        }
        return Records.fromBytes(footer, Footer.class);
    }

    /** A damaged piece is as good as a missing one, and is replaced in the same way. */
    private static TidewaterException damaged() {
        return new TidewaterException(ErrorCode.NOT_FOUND, "A piece is damaged");
    }

    static int checksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }

    public PositionRanges ranges() {
        return footer.ranges();
    }

    long floorMicros() {
        return footer.floorMicros();
    }

    int lastFieldId() {
        return footer.lastFieldId();
    }

    Bounds bounds() {
        return footer.bounds();
    }

    long sizeBytes() {
        return bytes.byteSize();
    }

    public int rowCount() {
        List<Block> blocks = blocks();
        return blocks.isEmpty()
                ? 0
                : blocks.getLast().firstRow() + blocks.getLast().rowCount();
    }

    public List<Block> blocks() {
        return footer.blocks();
    }

    /** Valid only while the caller holds its reference. */
    public ColumnBatch read(Block block) {
        return new ColumnBatch(bytes.asSlice(block.offset(), block.sizeBytes()));
    }

    /** Valid only while the caller holds its reference. */
    public Map<String, MemorySegment> sections() {
        Map<String, MemorySegment> slices = new HashMap<>();
        footer.sections()
                .forEach((name, section) -> slices.put(name, bytes.asSlice(section.offset(), section.sizeBytes())));
        return slices;
    }

    /** Something costly that is opened once over the piece's bytes, and closed with it. */
    public synchronized <T extends Closeable> T attachment(Class<T> type, Function<Piece, T> open) {
        if (attachment == null) {
            attachment = open.apply(this);
        }
        return type.cast(attachment);
    }

    /** Gives the piece's bytes a second name, on the same disk, which outlives it. */
    void copyTo(Path target) throws IOException {
        if (file == null) {
            Files.write(target, bytes.toArray(ValueLayout.JAVA_BYTE));
        } else {
            Files.deleteIfExists(target);
            Files.createLink(target, file);
        }
    }

    /** The caller must know that someone still holds a reference. */
    Piece retain() {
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
                free.run();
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
