package io.tidewater.derived.piece;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.Segments;
import io.tidewater.core.wire.Records;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A piece's bytes in a mapped file. They are checked against their checksums when they are first read, a column at a time,
 * so that a search does not pay for the texts that it leaves alone.
 *
 * <pre>
 * blocks: column batches, each at a multiple of 8
 * sections: named bytes, such as Lucene's files
 * footer: {@link Piece.Footer} in Smile
 * i32 footer length | i32 CRC32C of the footer | i32 format version (1) | "TWPC"
 * </pre>
 */
public final class PieceFile implements Piece.Body {
    static final int FORMAT_VERSION = 1;
    static final int MAGIC = 'T' | 'W' << 8 | 'P' << 16 | 'C' << 24;
    static final int TRAILER_BYTES = 16;

    private final MemorySegment bytes;
    private final Path file;
    private final Runnable free;
    private final Runnable onDamage;
    private final Piece.Footer footer;

    /** By block, the columns that have passed their check, with the header first. A lost update only repeats one. */
    private final boolean[][] verified;

    private volatile boolean damaged;

    private PieceFile(MemorySegment bytes, Path file, Piece.@Nullable Footer known, Runnable free, Runnable onDamage) {
        this.bytes = bytes;
        this.file = file;
        this.free = free;
        this.onDamage = onDamage;
        this.footer = known == null ? readFooter() : known;
        this.verified = footer.blocks().stream()
                .map(block -> new boolean[block.checksums().length])
                .toArray(boolean[][]::new);
    }

    /**
     * @param onDamage runs when some bytes fail their check, before the read fails with UNAVAILABLE
     * @param known the footer, if the caller has just written it
     * @param release runs once the file is no longer used, or cannot be read
     */
    @SuppressWarnings("MustBeClosedChecker") // The last reference closes the arena.
    public static Piece map(Path file, Piece.@Nullable Footer known, Runnable release, Runnable onDamage) {
        Arena arena = Arena.ofShared();
        Runnable free = () -> {
            arena.close();
            release.run();
        };
        try (FileChannel channel = FileChannel.open(file)) {
            MemorySegment bytes = Segments.plain(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena));
            PieceFile body = new PieceFile(bytes, file, known, free, onDamage);
            return new Piece(body.footer, body);
        } catch (IOException | RuntimeException e) {
            free.run();
            throw e instanceof IOException failure ? new UncheckedIOException(failure) : TidewaterException.from(e);
        }
    }

    private Piece.Footer readFooter() {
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
        return Records.fromBytes(encoded.toArray(ValueLayout.JAVA_BYTE), Piece.Footer.class);
    }

    private TidewaterException damaged() {
        damaged = true;
        onDamage.run();
        return new TidewaterException(ErrorCode.UNAVAILABLE, "A piece of a view or index is damaged");
    }

    @Override
    public boolean isDamaged() {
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

    @Override
    public long sizeBytes() {
        return bytes.byteSize();
    }

    @Override
    public ColumnBatch read(int number, IntPredicate fields) {
        Piece.Block block = footer.blocks().get(number);
        ColumnBatch batch = new ColumnBatch(bytes.asSlice(block.offset(), block.sizeBytes()));
        int[] checksums = block.checksums();
        boolean[] done = verified[number];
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

    Map<String, MemorySegment> sections() {
        Map<String, MemorySegment> slices = new HashMap<>();
        footer.sections().forEach((name, section) -> {
            MemorySegment slice = bytes.asSlice(section.offset(), section.sizeBytes());
            verify(slice, section.checksum());
            slices.put(name, slice);
        });
        return slices;
    }

    /** Gives the bytes a second name, on the same disk, which outlives the piece. */
    void linkTo(Path target) throws IOException {
        Files.deleteIfExists(target);
        Files.createLink(target, file);
    }

    @Override
    public void free() {
        free.run();
    }
}
