package io.tidewater.derived.piece;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.Segments;
import io.tidewater.core.wire.Records;
import io.tidewater.spi.objects.CheckedFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A piece's bytes in a mapped file. They are checked against their checksums when they are first read, a column at a time,
 * so that a search does not pay for the texts that it leaves alone. The disk may give other bytes later, so readers also
 * {@linkplain #checkAgainAfter check them again}.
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

    /** Hears of bytes that fail their check, before the read fails with UNAVAILABLE. */
    public interface DamageListener {
        /** @param wereWhole whether they had passed it before */
        void found(boolean wereWhole);
    }

    private final MemorySegment bytes;
    private final Path file;
    private final Runnable free;
    private final DamageListener onDamage;
    private final Piece.Footer footer;

    /** By block, the columns that have passed their check, with the header first. A lost update only repeats one. */
    private final boolean[][] verified;

    /** Null unless this node has just written it. */
    private @Nullable CheckedFile written;

    private volatile boolean hasGivenSections;
    private volatile boolean damaged;
    private long checkedNanos = System.nanoTime();

    private PieceFile(
            MemorySegment bytes, Path file, Piece.@Nullable Footer known, Runnable free, DamageListener onDamage) {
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
     * @param known the footer, if the caller has just written it
     * @param release runs once the file is no longer used, or cannot be read
     */
    @SuppressWarnings("MustBeClosedChecker") // The last reference closes the arena.
    public static Piece map(Path file, Piece.@Nullable Footer known, Runnable release, DamageListener onDamage) {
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

    /** How many of a file's last bytes {@link #map} reads, going by its trailer, which is not checked here. */
    public static long footerBytes(Path file) {
        try (FileChannel channel = FileChannel.open(file)) {
            ByteBuffer length = ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
            channel.read(length, Math.max(0, channel.size() - TRAILER_BYTES));
            return Integer.toUnsignedLong(length.getInt(0)) + TRAILER_BYTES;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A file that the caller has just written. */
    static Piece map(CheckedFile file, Piece.Footer footer, Runnable release) {
        Piece piece = map(file.path(), footer, release, _ -> {});
        piece.file().written = file;
        return piece;
    }

    private Piece.Footer readFooter() {
        long trailer = bytes.byteSize() - TRAILER_BYTES;
        if (trailer < 0 || bytes.get(ColumnBatch.INT, trailer + 12) != MAGIC) {
            throw damaged(false);
        }
        if (bytes.get(ColumnBatch.INT, trailer + 8) != FORMAT_VERSION) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "A piece was written by a newer release");
        }
        int length = bytes.get(ColumnBatch.INT, trailer);
        if (length < 0 || length > trailer) {
            throw damaged(false);
        }
        MemorySegment encoded = bytes.asSlice(trailer - length, length);
        verify(encoded, bytes.get(ColumnBatch.INT, trailer + 4));
        return Records.fromBytes(encoded.toArray(ValueLayout.JAVA_BYTE), Piece.Footer.class);
    }

    private TidewaterException damaged(boolean wereWhole) {
        damaged = true;
        onDamage.found(wereWhole);
        return failure();
    }

    private static TidewaterException failure() {
        return new TidewaterException(ErrorCode.UNAVAILABLE, "A piece of a view or index is damaged");
    }

    @Override
    public boolean isDamaged() {
        return damaged;
    }

    private void verify(MemorySegment part, int expected) {
        if (checksum(part) != expected) {
            throw damaged(false);
        }
    }

    static int checksum(MemorySegment part) {
        CRC32C crc = new CRC32C();
        crc.update(part.asByteBuffer());
        return (int) crc.getValue();
    }

    @Override
    public long sizeBytes() {
        return bytes.byteSize();
    }

    @Override
    public ColumnBatch read(int number, IntPredicate fields) {
        Piece.Block block = footer.blocks().get(number);
        ColumnBatch batch = batchOf(block);
        int[] checksums = block.checksums();
        boolean[] done = verified[number];
        for (int part = 0; part < checksums.length; part++) {
            if (!done[part] && (part == 0 || fields.test(batch.fieldId(part - 1)))) {
                if (!isWhole(batch, checksums, part)) {
                    throw damaged(false);
                }
                done[part] = true;
            }
        }
        return batch;
    }

    private static boolean isWhole(ColumnBatch batch, int[] checksums, int part) {
        try {
            return checksum(batch.part(checksums.length - 1, part)) == checksums[part];
        } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
            return false;
        }
    }

    /** It does not wait for the next read of each part, since what was made of it may be kept with the piece. */
    synchronized void checkAgainAfter(long nanos) {
        long now = System.nanoTime();
        if (damaged) {
            throw failure();
        }
        if (now - checkedNanos >= nanos) {
            if (!areReadPartsWhole()) {
                throw damaged(true);
            }
            checkedNanos = now;
        }
    }

    private boolean areReadPartsWhole() {
        for (int number = 0; number < verified.length; number++) {
            Piece.Block block = footer.blocks().get(number);
            for (int part = 0; part < verified[number].length; part++) {
                if (verified[number][part] && !isWhole(batchOf(block), block.checksums(), part)) {
                    return false;
                }
            }
        }
        return !hasGivenSections
                || footer.sections().values().stream()
                        .allMatch(section -> checksum(bytesOf(section)) == section.checksum());
    }

    private ColumnBatch batchOf(Piece.Block block) {
        return new ColumnBatch(bytes.asSlice(block.offset(), block.sizeBytes()));
    }

    private MemorySegment bytesOf(Piece.Section section) {
        return bytes.asSlice(section.offset(), section.sizeBytes());
    }

    Map<String, MemorySegment> sections() {
        Map<String, MemorySegment> slices = new HashMap<>();
        footer.sections().forEach((name, section) -> {
            MemorySegment slice = bytesOf(section);
            verify(slice, section.checksum());
            slices.put(name, slice);
        });
        hasGivenSections = true;
        return slices;
    }

    /** Gives the bytes a second name, on the same disk, which outlives the piece. */
    CheckedFile linkTo(Path target) throws IOException {
        CheckedFile source = Objects.requireNonNull(written, "Only a new piece is saved");
        Files.deleteIfExists(target);
        return new CheckedFile(Files.createLink(target, file), source.sizeBytes(), source.checksums());
    }

    void markDamaged() {
        damaged = true;
    }

    @Override
    public void free() {
        free.run();
    }
}
