package io.tidewater.columns.parquet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.tidewater.columns.vector.Bytes;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.objects.FileCache.Piece;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Decodes the pages that {@link ChunkEncoder} writes, and checks each one's CRC. It keeps its buffers for the next. */
final class PageDecoder implements AutoCloseable {
    private static final int MAX_IDLE_BYTES = 1 << 20;
    private static final int MAX_HEAD_BYTES = 64;

    /** Making zstd's context costs more than a lookup's pages do. */
    private static final Queue<PageDecoder> IDLE = new ArrayBlockingQueue<>(8);

    private final Bytes stored = new Bytes();
    private final Bytes inflated = new Bytes();
    /** For a reader's own use, until it closes this. */
    final ColumnValues searched = new ColumnValues(true);

    private @Nullable ZstdDecompressCtx zstd;
    private long[] dictionary = new long[0];

    private PageDecoder() {}

    /** One for the caller alone, until it is closed. */
    static PageDecoder take() {
        PageDecoder idle = IDLE.poll();
        return idle == null ? new PageDecoder() : idle;
    }

    /** Adds the field's values in these pages. A field that the file lacks is null. */
    void read(PageRun run, int fieldId, ColumnValues out) throws IOException {
        read(run, fieldId, out, () -> {});
    }

    /** The same for some of their rows, which must start where {@link PageRun#startAtOrBefore} says. */
    void read(PageRun run, int fromRow, int toRow, int fieldId, ColumnValues out) throws IOException {
        int[] firstRows = run.pages().firstRows();
        int base = firstRows[run.from()];
        PageRun part = run.withPages(run.pageOf(fromRow), run.pageOf(toRow - 1) + 1);
        read(part, base + fromRow, base + toRow, fieldId, out, () -> {});
    }

    /** {@code afterPage} may take the values that have been added, but must leave their heap. */
    void read(PageRun run, int fieldId, ColumnValues out, Runnable afterPage) throws IOException {
        int[] firstRows = run.pages().firstRows();
        read(run, firstRows[run.from()], firstRows[run.to()], fieldId, out, afterPage);
    }

    /** The rows count from the start of the row group. */
    private void read(PageRun run, int fromRow, int toRow, int fieldId, ColumnValues out, Runnable afterPage)
            throws IOException {
        int index = run.footer().indexOf(fieldId);
        if (index < 0) {
            out.addNulls(toRow - fromRow);
            return;
        }
        Column column = run.footer().columns.get(index);
        Footer.Chunk chunk = run.group().chunks.get(index);
        boolean compressed = chunk.compressed();
        if (run.dictionaryOf(index).length() > 0) {
            run.file().read(run.dictionaryOf(index), stored);
            PageHead header = PageHead.read(stored);
            int count = header.valueCount();
            verify(header.isDictionary() && count >= 0 && count <= Dictionary.MAX_ENTRIES);
            dictionary = dictionary.length < count ? new long[count] : dictionary;
            Bytes entries = body(header, compressed);
            int end = entries.at + header.plainBytes();
            PlainEncoding.read(entries, column.type(), 0, out.heap, dictionary, 0, count);
            verify(entries.at == end);
        }
        run.file().read(run.dataOf(index), stored);
        for (int page = run.from(); page < run.to(); page++) {
            PageHead header = PageHead.read(stored);
            int next = stored.at + header.storedBytes();
            int rows = run.pages().rows(page);
            verify(!header.isDictionary()
                    && header.valueCount() == rows
                    && header.encoding() == chunk.encoding().getValue());
            int first = out.size;
            int start = run.pages().firstRows()[page];
            int skipped = Math.max(0, fromRow - start);
            decode(body(header, compressed), chunk.encoding(), column, skipped, Math.min(rows, toRow - start), out);
            out.convert(column.type(), first);
            stored.at = next;
            afterPage.run();
        }
        stored.clear();
        inflated.clear();
    }

    /** What these bytes of a chunk, which are one page, take once inflated. It reads only the page's header. */
    long plainBytes(PageRun run, int column, Piece page) throws IOException {
        if (page.length() == 0 || !run.group().chunks.get(column).compressed()) {
            return page.length();
        }
        Piece head = new Piece(page.offset(), Math.min(page.length(), MAX_HEAD_BYTES));
        return Math.max(
                page.length(), PageHead.read(run.file().read(head, stored)).plainBytes());
    }

    @Override
    public void close() {
        boolean isKept = stored.array.length + inflated.array.length + searched.heap.array.length <= MAX_IDLE_BYTES
                && IDLE.offer(this);
        if (!isKept && zstd != null) {
            zstd.close();
        }
    }

    static void verify(boolean intact) throws IOException {
        if (!intact) {
            throw new IOException("The file is damaged: a checksum or a page's header does not match");
        }
    }

    private Bytes body(PageHead header, boolean compressed) throws IOException {
        verify(header.checksum() == Bytes.checksum(stored.array, stored.at, header.storedBytes()));
        if (!compressed) {
            return stored;
        }
        if (zstd == null) {
            zstd = new ZstdDecompressCtx();
        }
        int length = header.plainBytes();
        verify(length == Zstd.getFrameContentSize(stored.array, stored.at, header.storedBytes()));
        inflated.at = 0;
        inflated.reserve(length);
        zstd.decompressByteArray(inflated.array, 0, length, stored.array, stored.at, header.storedBytes());
        return inflated;
    }

    private void decode(Bytes in, Encoding encoding, Column column, int fromRow, int toRow, ColumnValues out) {
        int rows = toRow - fromRow;
        int first = out.grow(rows);
        int skipped = fromRow;
        int count = rows;
        int levels = 0;
        if (column.nullable()) {
            int length = in.readInt();
            int end = in.at + length;
            if ((in.readVarint() & 1) == 1) {
                skipped = countBits(in.array, in.at, fromRow);
                levels = in.at + fromRow / Byte.SIZE;
                count = countBits(in.array, levels, rows);
            }
            in.at = end;
        }
        long[] words = out.words;
        switch (encoding) {
            case DELTA_BINARY_PACKED ->
                BitPacking.readDeltas(
                        in, PhysicalType.physical(column.type()) == Type.INT32, skipped, words, first, first + count);
            case RLE_DICTIONARY -> {
                BitPacking.readRun(in, in.array[in.at++], skipped, words, first, first + count);
                for (int row = first; row < first + count; row++) {
                    words[row] = dictionary[(int) words[row]];
                }
            }
            default -> PlainEncoding.read(in, column.type(), skipped, out.heap, words, first, first + count);
        }
        if (count < rows) {
            spread(in.array, levels, first, count, out);
        }
    }

    private static int countBits(byte[] bytes, int at, int bitCount) {
        int count = 0;
        for (int done = 0; done < bitCount; done += Long.SIZE) {
            long word = (long) Bytes.LONG.get(bytes, at + done / Byte.SIZE);
            count += Long.bitCount(word << Math.max(0, Long.SIZE - (bitCount - done)));
        }
        return count;
    }

    /** Moves the values apart, from the last one back, to make room for the nulls. */
    private static void spread(byte[] bytes, int levels, int first, int count, ColumnValues out) {
        out.hasNulls = true;
        long[] words = out.words;
        // Each run of values moves at once. Nulls are found a word of levels at a time.
        int end = out.size - first;
        for (int left = count, start = (end - 1) & -64; end > left; start -= 64) {
            long nulls =
                    ~(long) Bytes.LONG.get(bytes, levels + (start >>> 3)) & -1L >>> (64 - Math.min(64, end - start));
            for (; nulls != 0; nulls &= ~Long.highestOneBit(nulls)) {
                int row = start + 63 - Long.numberOfLeadingZeros(nulls);
                left -= end - row - 1;
                System.arraycopy(words, first + left, words, first + row + 1, end - row - 1);
                words[first + row] = 0;
                out.nulls[first + row] = true;
                end = row;
            }
        }
    }
}
