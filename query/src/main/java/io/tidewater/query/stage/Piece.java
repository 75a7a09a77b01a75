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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What a view or index made of exactly the rows in some position ranges: immutable, on the heap or in a mapped file.
 * Any thread may read it while it holds a reference, which it takes with {@link #retain} and gives up with {@link #close}.
 *
 * <p>Bytes are checked against their checksums when they are first read, a column at a time, so that a search does not
 * pay for the texts that it leaves alone.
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

    /**
     * Some of a piece's rows. Rows are numbered through the piece, from 0.
     *
     * @param checksums CRC32C of each of the batch's {@link #part parts}
     */
    public record Block(long offset, int sizeBytes, int firstRow, int rowCount, Bounds bounds, int[] checksums) {}

    record Section(long offset, long sizeBytes, int checksum) {}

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
    private final BlockBounds blockBounds;
    private final AtomicInteger references = new AtomicInteger(1);
    private final Runnable onDamage;

    /** By block, the columns that have passed their check, with the header first. A lost update only repeats one. */
    private final Map<Long, boolean[]> verified = new ConcurrentHashMap<>();

    private volatile boolean damaged;
    private volatile boolean isStorable = true;
    private @Nullable Closeable attachment;

    private Piece(MemorySegment bytes, @Nullable Path file, @Nullable Footer known, Runnable free, Runnable onDamage) {
        this.bytes = bytes;
        this.file = file;
        this.free = free;
        this.onDamage = onDamage;
        this.footer = known == null ? readFooter() : known;
        this.blockBounds = new BlockBounds(footer.blocks());
    }

    static Piece onHeap(byte[] bytes, Footer footer) {
        return new Piece(MemorySegment.ofArray(bytes), null, footer, () -> {}, () -> {});
    }

    /**
     * @param onDamage runs when some bytes fail their check, before the read fails with UNAVAILABLE
     * @param known the footer, if the caller has just written it
     * @param release runs once the file is no longer used, or cannot be read
     */
    @SuppressWarnings("MustBeClosedChecker") // The last reference closes the arena.
    static Piece map(Path file, @Nullable Footer known, Runnable release, Runnable onDamage) {
        Arena arena = Arena.ofShared();
        Runnable free = () -> {
            arena.close();
            release.run();
        };
        try (FileChannel channel = FileChannel.open(file)) {
            return new Piece(
                    channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena), file, known, free, onDamage);
        } catch (IOException | RuntimeException e) {
            free.run();
            throw e instanceof IOException failure ? new UncheckedIOException(failure) : TidewaterException.from(e);
        }
    }

    private Footer readFooter() {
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
        MemorySegment encoded = bytes.asSlice(trailer - length, length);
        verify(encoded, bytes.get(ColumnBatch.INT, trailer + 4));
        return Records.fromBytes(encoded.toArray(ValueLayout.JAVA_BYTE), Footer.class);
    }

    private TidewaterException damaged() {
        damaged = true;
        onDamage.run();
        return new TidewaterException(ErrorCode.UNAVAILABLE, "A piece of a view or index is damaged");
    }

    boolean isDamaged() {
        return damaged;
    }

    private void verify(MemorySegment part, int expected) {
        if (checksum(part) != expected) {
            throw damaged();
        }
    }

    static int checksum(MemorySegment part) {
        CRC32C crc = new CRC32C();
        crc.update(part.asByteBuffer());
        return (int) crc.getValue();
    }

    /** A batch's parts are its header, which is part 0, and then each column's body. */
    static MemorySegment part(ColumnBatch batch, int columnCount, int part) {
        long start = part == 0 ? 0 : batch.column(part - 1).bodyOffset();
        long end = part == columnCount ? batch.sizeBytes() : batch.column(part).bodyOffset();
        return batch.bytes().asSlice(start, end - start);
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

    BlockBounds blockBounds() {
        return blockBounds;
    }

    public long sizeBytes() {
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
        return read(block, _ -> true);
    }

    /** The caller must not look at the values of other fields, which are not checked. */
    ColumnBatch read(Block block, IntPredicate fields) {
        ColumnBatch batch = new ColumnBatch(bytes.asSlice(block.offset(), block.sizeBytes()));
        if (file == null) {
            return batch;
        }
        int[] checksums = block.checksums();
        boolean[] done = verified.computeIfAbsent(block.offset(), _ -> new boolean[checksums.length]);
        for (int part = 0; part < checksums.length; part++) {
            if (!done[part] && (part == 0 || fields.test(batch.fieldId(part - 1)))) {
                try {
                    verify(part(batch, checksums.length - 1, part), checksums[part]);
                } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
                    throw damaged();
                }
                done[part] = true;
            }
        }
        return batch;
    }

    /** Each call checks them all. They are valid only while the caller holds its reference. */
    public Map<String, MemorySegment> sections() {
        Map<String, MemorySegment> slices = new HashMap<>();
        footer.sections().forEach((name, section) -> {
            MemorySegment slice = bytes.asSlice(section.offset(), section.sizeBytes());
            verify(slice, section.checksum());
            slices.put(name, slice);
        });
        return slices;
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
        isStorable = false;
    }

    /** Whether its bytes are all that there is to it. If not, it is saved only by way of a merge. */
    public boolean isStorable() {
        return isStorable;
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
