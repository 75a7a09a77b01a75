package io.tidewater.query.stage;

import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.wire.Records;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/** Writes one {@link Piece}: rows first, then sections. A small one stays on the heap. One thread uses it. */
public final class PieceWriter implements AutoCloseable {
    /** DuckDB's vector size, and few enough rows that scanning a whole block for one group takes microseconds. */
    static final int BLOCK_ROWS = 2_048;

    private static final int BLOCK_BYTES = 4 << 20;
    private static final int MAX_HEAP_BYTES = 256 << 10;

    /** Writes a section's bytes, and leaves the stream open. */
    public interface Content {
        void writeTo(OutputStream out) throws IOException;
    }

    private final List<Column> columns;
    private final Supplier<Path> scratch;
    private final BatchBuilder block;
    private final List<Piece.Block> blocks = new ArrayList<>();
    private final Map<String, Piece.Section> sections = new LinkedHashMap<>();
    private final Output output = new Output();
    private final boolean isForStore;
    private @Nullable Closeable attachment;
    private int writtenRows;

    /** @param scratch gives a new path on a local disk for each call */
    public PieceWriter(List<Column> columns, Supplier<Path> scratch, boolean isForStore) {
        this.isForStore = isForStore;
        this.columns = columns;
        this.scratch = scratch;
        this.block = new BatchBuilder(columns);
    }

    /** Whether the piece must be {@link Piece#isStorable storable}. */
    public boolean isForStore() {
        return isForStore;
    }

    public long sizeBytes() {
        return output.position + block.sizeBytes();
    }

    /** Gives the piece an {@link Piece#attachment attachment} that its bytes do not hold. */
    public void attach(Closeable onHeap) {
        attachment = onHeap;
    }

    public Path scratchPath() {
        return scratch.get();
    }

    /** Adds a statement's result, whose columns stand in the piece's order. */
    public void addInOrder(ColumnBatch rows) {
        if (block.rowCount() == 0 && rows.rowCount() == BLOCK_ROWS && hasOwnColumns(rows)) {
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
        Picker everything = new Picker(new Selection(columns, List.of(), List.of(), Expiry.NONE, null));
        PieceScan scan = new PieceScan(source, 0, null, everything, Finder.ALL);
        BatchBuilder rows = new BatchBuilder(columns);
        while (scan.addNextBlockTo(rows)) {
            addInOrder(rows.build());
        }
    }

    public void addSection(String name, Content content) throws IOException {
        endBlock();
        long offset = output.position;
        CRC32C crc = new CRC32C();
        content.writeTo(new CheckedOutputStream(output, crc));
        sections.put(name, new Piece.Section(offset, output.position - offset, (int) crc.getValue()));
    }

    /** See {@link Piece.Footer}. The caller owns the piece. */
    public Piece finish(PositionRanges ranges, long floorMicros, int lastFieldId) throws IOException {
        endBlock();
        Bounds bounds =
                blocks.stream().map(Piece.Block::bounds).reduce(Bounds::union).orElse(Bounds.UNKNOWN);
        Piece.Footer footer = new Piece.Footer(ranges, floorMicros, lastFieldId, bounds, blocks, sections);
        byte[] encoded = Records.toBytes(footer);
        output.write(encoded);
        output.write(ByteBuffer.allocate(Piece.TRAILER_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(encoded.length)
                .putInt(Piece.checksum(MemorySegment.ofArray(encoded)))
                .putInt(Piece.FORMAT_VERSION)
                .putInt(Piece.MAGIC)
                .array());
        Piece piece = open(footer);
        if (attachment != null) {
            piece.attachUnwritten(attachment);
        }
        return piece;
    }

    private Piece open(Piece.Footer footer) throws IOException {
        Path file = output.file;
        if (file == null) {
            return Piece.onHeap(output.heap.toByteArray(), footer);
        }
        output.target.close();
        output.file = null;
        return Piece.map(file, footer, () -> delete(file), () -> {});
    }

    private void endBlock() {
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
        int[] checksums = IntStream.rangeClosed(0, columns.size())
                .map(part -> Piece.checksum(Piece.part(rows, columns.size(), part)))
                .toArray();
        blocks.add(new Piece.Block(
                output.position, rows.sizeBytes(), writtenRows, rows.rowCount(), Bounds.of(rows), checksums));
        writtenRows = Math.addExact(writtenRows, rows.rowCount());
        try {
            output.write(rows.bytes().toArray(ValueLayout.JAVA_BYTE));
            if (output.position % 8 != 0) {
                output.write(new byte[(int) (-output.position & 7)]);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Removes what an unfinished piece has left on disk. */
    @Override
    public void close() throws IOException {
        if (output.file != null) {
            try {
                output.target.close();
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

    private final class Output extends OutputStream {
        final ByteArrayOutputStream heap = new ByteArrayOutputStream();
        OutputStream target = heap;
        long position;

        @Nullable
        Path file;

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            if (file == null && position + length > MAX_HEAP_BYTES) {
                file = scratch.get();
                target = Files.newOutputStream(file);
                heap.writeTo(target);
            }
            target.write(bytes, offset, length);
            position += length;
        }
    }
}
