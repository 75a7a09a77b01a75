package io.tidewater.derived.piece;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.wire.Records;
import io.tidewater.spi.objects.BlockChecksums;
import io.tidewater.spi.objects.CheckedFile;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one {@link Piece}: rows first, then sections. One that is not for the store stays in memory while it is small, has
 * no sections and the node has room. One thread uses it.
 */
public final class PieceWriter implements AutoCloseable {
    /** DuckDB's vector size, and few enough rows that scanning a whole block for one group takes microseconds. */
    static final int BLOCK_ROWS = 2_048;

    private static final int BLOCK_BYTES = 4 << 20;
    private static final int MAX_HEAP_BYTES = 256 << 10;
    private static final int MAX_MEMORY_BYTES = 32 << 20;

    /** The kernel's work for each write would otherwise be a good part of the whole. */
    private static final int BUFFER_BYTES = 256 << 10;

    /** Writes a section's bytes, and leaves the stream open. */
    public interface Content {
        void writeTo(OutputStream out) throws IOException;
    }

    private final List<Column> columns;
    private final Supplier<Path> scratch;
    private final @Nullable SlabAllocator slabs;
    private final BatchBuilder block;
    private final ColumnValues bounded = new ColumnValues(false);
    private final List<Piece.Block> blocks = new ArrayList<>();
    private final Map<String, Piece.Section> sections = new LinkedHashMap<>();
    private final List<ColumnBatch> inMemory = new ArrayList<>();
    private final List<SlabAllocator.Slab> taken = new ArrayList<>();
    private long slabBytesUsed = SlabAllocator.SLAB_BYTES;
    private @Nullable Output output;
    private @Nullable Closeable attachment;
    private long sizeBytes;
    private int writtenRows;

    /**
     * @param scratch gives a new path on a local disk for each call
     * @param slabs null for a piece that is for the store
     */
    public PieceWriter(List<Column> columns, Supplier<Path> scratch, @Nullable SlabAllocator slabs) {
        this.columns = columns;
        this.scratch = scratch;
        this.slabs = slabs;
        this.block = new BatchBuilder(columns);
    }

    /** Whether the piece must be {@link Piece#isStorable storable}. */
    public boolean isForStore() {
        return slabs == null;
    }

    public long sizeBytes() {
        return sizeBytes + block.sizeBytes();
    }

    /** Gives the piece an {@link Piece#attachment attachment} that its bytes do not hold. */
    public void attach(Closeable onHeap) {
        attachment = onHeap;
    }

    /** A writer of another piece with the same columns, for a part of the work. */
    public PieceWriter another() {
        return new PieceWriter(columns, scratch, slabs);
    }

    public Path scratchPath() {
        return scratch.get();
    }

    /** Adds a statement's result, whose columns stand in the piece's order. */
    public void addInOrder(ColumnBatch rows) {
        // A batch that is at least half a block stays as it is, which spares a copy of each value.
        boolean isLarge = rows.rowCount() >= BLOCK_ROWS / 2 || rows.sizeBytes() >= BLOCK_BYTES / 2;
        if (isLarge && rows.rowCount() <= BLOCK_ROWS && hasOwnColumns(rows)) {
            endBlock();
            writeBlock(rows);
            return;
        }
        for (int from = 0; from < rows.rowCount(); ) {
            int to = Math.min(rows.rowCount(), from + BLOCK_ROWS - block.rowCount());
            for (int index = 0; index < columns.size(); index++) {
                block.column(index).addRows(rows.column(index), from, to);
            }
            from = to;
            if (block.rowCount() == BLOCK_ROWS || block.sizeBytes() >= BLOCK_BYTES) {
                endBlock();
            }
        }
    }

    /** Adds every row of another piece, which may have been made under an older schema. */
    public void addAll(Piece source) {
        if (source.rowCount() > 0) {
            PieceKind.requireKnownTypes(source.read(0), columns);
        }
        if (source.rowCount() > 0 && source.read(0).columnCount() == columns.size() && hasOwnColumns(source.read(0))) {
            IntStream.range(0, source.blocks().size()).mapToObj(source::read).forEach(this::addInOrder);
            return;
        }
        RowCopier everything = new RowCopier(new PieceSelection(columns, List.of(), List.of(), PieceExpiry.NONE, null));
        PieceScan scan = new PieceScan(source, 0, null, everything, PieceFinder.ALL);
        BatchBuilder rows = new BatchBuilder(columns);
        while (scan.addNextBlockTo(rows)) {
            addInOrder(rows.build());
        }
    }

    public void addSection(String name, Content content) throws IOException {
        endBlock();
        Output out = output();
        long offset = out.position;
        CRC32C crc = new CRC32C();
        content.writeTo(new CheckedOutputStream(out, crc));
        sections.put(name, new Piece.Section(offset, out.position - offset, (int) crc.getValue()));
    }

    /** See {@link Piece.Footer}. The caller owns the piece. */
    public Piece finish(PositionRanges ranges, long floorMicros, int lastFieldId) throws IOException {
        return finish(ranges, PositionRanges.EMPTY, floorMicros, lastFieldId);
    }

    /** The same for a piece that lacks the rows of {@linkplain Piece#uncomputed some of its ranges}. */
    public Piece finish(PositionRanges ranges, PositionRanges uncomputed, long floorMicros, int lastFieldId)
            throws IOException {
        endBlock();
        RowBounds bounds = blocks.stream()
                .map(Piece.Block::bounds)
                .reduce(RowBounds::union)
                .orElse(RowBounds.UNKNOWN);
        Piece.Footer footer = new Piece.Footer(
                ranges, floorMicros, lastFieldId, bounds, blocks, sections, uncomputed.isEmpty() ? null : uncomputed);
        Piece piece = slabs == null || output != null ? finishFile(footer) : finishInMemory(footer, slabs);
        if (attachment != null) {
            piece.attachUnwritten(attachment);
        }
        return piece;
    }

    private Piece finishInMemory(Piece.Footer footer, SlabAllocator from) {
        List<SlabAllocator.Slab> own = List.copyOf(taken);
        taken.clear();
        return Piece.inMemory(footer, inMemory, () -> from.giveBack(own));
    }

    private Piece finishFile(Piece.Footer footer) throws IOException {
        Output out = output();
        byte[] encoded = Records.toBytes(footer);
        out.write(encoded);
        out.write(ByteBuffer.allocate(PieceFile.TRAILER_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(encoded.length)
                .putInt(PieceFile.checksum(MemorySegment.ofArray(encoded)))
                .putInt(PieceFile.FORMAT_VERSION)
                .putInt(PieceFile.MAGIC)
                .array());
        out.close();
        output = null;
        Path file = out.file;
        return PieceFile.map(new CheckedFile(file, out.position, out.checksums.toArray()), footer, () -> delete(file));
    }

    public void endBlock() {
        if (block.rowCount() > 0) {
            writeBlock(block.build());
        }
    }

    private boolean hasOwnColumns(ColumnBatch rows) {
        return IntStream.range(0, columns.size())
                .allMatch(index -> rows.fieldId(index) == columns.get(index).fieldId()
                        && rows.column(index).type().equals(columns.get(index).type()));
    }

    private void writeBlock(ColumnBatch rows) {
        int[] checksums = new int[columns.size() + 1];
        blocks.add(new Piece.Block(
                sizeBytes, rows.sizeBytes(), writtenRows, rows.rowCount(), RowBounds.of(rows, bounded), checksums));
        writtenRows = Math.addExact(writtenRows, rows.rowCount());
        sizeBytes += padded(rows);
        ColumnBatch kept = output == null ? keep(rows) : null;
        if (kept != null) {
            inMemory.add(kept);
            return;
        }
        try {
            write(rows, checksums, output());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static int padded(ColumnBatch rows) {
        return (rows.sizeBytes() + 7) & -8;
    }

    /** A copy in memory, or null if the piece must go to a file. */
    private @Nullable ColumnBatch keep(ColumnBatch rows) {
        if (slabs == null || sizeBytes > MAX_MEMORY_BYTES || rows.sizeBytes() > SlabAllocator.SLAB_BYTES) {
            return null;
        }
        if (sizeBytes <= MAX_HEAP_BYTES) {
            return ColumnBatch.of(rows.bytes().toArray(ValueLayout.JAVA_BYTE));
        }
        if (taken.isEmpty()) {
            // The first blocks move too, or a long chain of large pieces would fill the old generation with theirs.
            inMemory.replaceAll(earlier -> Objects.requireNonNullElse(keepIn(slabs, earlier), earlier));
        }
        return keepIn(slabs, rows);
    }

    private @Nullable ColumnBatch keepIn(SlabAllocator free, ColumnBatch rows) {
        if (slabBytesUsed + rows.sizeBytes() > SlabAllocator.SLAB_BYTES) {
            SlabAllocator.Slab slab = free.take();
            if (slab == null) {
                return null;
            }
            taken.add(slab);
            slabBytesUsed = 0;
        }
        MemorySegment copy = taken.getLast().bytes().asSlice(slabBytesUsed, rows.sizeBytes());
        slabBytesUsed += padded(rows);
        return new ColumnBatch(copy.copyFrom(rows.bytes()));
    }

    /** The first call starts the file with the blocks so far. */
    private Output output() throws IOException {
        if (output == null) {
            output = new Output(scratch.get());
            for (int number = 0; number < inMemory.size(); number++) {
                write(inMemory.get(number), blocks.get(number).checksums(), output);
            }
        }
        return output;
    }

    private void write(ColumnBatch rows, int[] checksums, Output out) throws IOException {
        Arrays.setAll(checksums, part -> PieceFile.checksum(rows.part(columns.size(), part)));
        out.write(rows.bytes());
        out.write(new byte[padded(rows) - rows.sizeBytes()]);
    }

    /** Removes what an unfinished piece has left on disk. */
    @Override
    public void close() throws IOException {
        if (slabs != null) {
            slabs.giveBack(taken);
            taken.clear();
        }
        if (output != null) {
            try {
                output.channel.close();
            } finally {
                delete(output.file);
            }
        }
    }

    private static void delete(Path file) {
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static final class Output extends OutputStream {
        final Path file;
        final FileChannel channel;
        final BlockChecksums checksums = new BlockChecksums();
        private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
        long position;

        Output(Path file) throws IOException {
            this.file = file;
            this.channel = FileChannel.open(
                    file, StandardOpenOption.CREATE, StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.WRITE);
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            write(MemorySegment.ofArray(bytes).asSlice(offset, length));
        }

        void write(MemorySegment bytes) throws IOException {
            for (long done = 0; done < bytes.byteSize(); ) {
                int length = (int) Math.min(buffer.remaining(), bytes.byteSize() - done);
                MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, done, buffer.array(), buffer.position(), length);
                buffer.position(buffer.position() + length);
                done += length;
                if (!buffer.hasRemaining()) {
                    drain();
                }
            }
            position += bytes.byteSize();
        }

        private void drain() throws IOException {
            checksums.update(buffer.array(), buffer.arrayOffset(), buffer.position());
            for (buffer.flip(); buffer.hasRemaining(); ) {
                channel.write(buffer);
            }
            buffer.clear();
        }

        @Override
        public void close() throws IOException {
            try (channel) {
                drain();
            }
        }
    }
}
