package io.tidewater.columns.parquet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.tidewater.columns.vector.Bytes;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.columns.vector.ValueRange;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Encodes column chunks, one at a time. It keeps its buffers for the next. */
final class ChunkEncoder implements AutoCloseable {
    /** A chunk is compressed only if its first page shrinks below this share, since zstd costs more than all else. */
    private static final double WORTH_COMPRESSING = 0.7;

    /** What a page or a chunk takes besides its bytes, until it is in its file. */
    static final int PAGE_HEAP_BYTES = 128;

    private static final int PART_BYTES = 256 << 10;

    /** After a column has overflowed a dictionary, this many of its chunks do not try one. */
    private static final int CHUNKS_BETWEEN_TRIES = 7;

    /**
     * A data page.
     *
     * @param offset from the start of the chunk
     */
    record Page(int offset, int firstRow, int nullCount, ValueRange extent) {}

    /** A dictionary page, if there is one, and the data pages. Their bytes are those of {@code parts}, in order. */
    record Chunk(
            List<ByteBuffer> parts,
            int length,
            long uncompressedBytes,
            CompressionCodec codec,
            Encoding encoding,
            List<Page> pages) {
        long heapBytes() {
            return length + (1L + pages.size()) * PAGE_HEAP_BYTES;
        }

        ValueRange extent() {
            return pages.stream().map(Page::extent).reduce(ValueRange.Special.EMPTY, ValueRange::union);
        }

        long nullCount() {
            return pages.stream().mapToLong(Page::nullCount).sum();
        }
    }

    private record Rows(Column column, ColumnRows source, int[] breaks) {
        int pageCount() {
            return breaks.length - 1;
        }

        ColumnValues values() {
            return source.values();
        }

        boolean hasValue() {
            return source.hasValue(breaks[0], breaks[pageCount()]);
        }
    }

    /** A page's place among the dictionary's values, and among the levels. */
    private record Numbered(int first, int count, int levelsStart, int levelsEnd) {}

    private record Content(int valueCount, ValueRange extent) {}

    private final ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(1);
    private final BitPacking packing = new BitPacking();
    private final Dictionary dictionary = new Dictionary();
    private final Bytes page = new Bytes();
    private final Bytes entries = new Bytes();
    private final Bytes compressed = new Bytes();
    private final Bytes out = new Bytes();
    /** Those of all pages, while the chunk's dictionary is being built. */
    private final Bytes levels = new Bytes();

    private final PageValues gathered = new PageValues();

    /** By field ID. */
    private final Map<Integer, Integer> plainChunksLeft = new HashMap<>();

    // Of the chunk that is being encoded.
    private final List<ByteBuffer> parts = new ArrayList<>();
    private int length;
    private long savedBytes;

    /**
     * Encodes the rows of {@code order} from the first break to the last, with a page between each two.
     *
     * @return null as soon as the chunk would take more than {@code maxBytes}
     */
    @Nullable
    Chunk encode(Column column, ColumnValues values, int[] order, int[] breaks, long maxBytes) throws IOException {
        return encode(new Rows(column, new ColumnRows.Ordered(values, order), breaks), maxBytes);
    }

    /** The same for rows whose size the caller has bounded. */
    Chunk encode(Column column, ColumnRows source, int[] breaks) throws IOException {
        return Objects.requireNonNull(encode(new Rows(column, source, breaks), Long.MAX_VALUE));
    }

    private @Nullable Chunk encode(Rows rows, long maxBytes) throws IOException {
        ColumnValues values = rows.values();
        int[] breaks = rows.breaks();
        List<Numbered> numbered = numberValues(rows);
        Encoding encoding = !numbered.isEmpty()
                ? Encoding.RLE_DICTIONARY
                : ColumnValues.isWhole(values.type) && rows.hasValue() ? Encoding.DELTA_BINARY_PACKED : Encoding.PLAIN;
        parts.clear();
        out.at = 0;
        length = 0;
        savedBytes = 0;
        boolean compress = false;
        List<Page> pages = new ArrayList<>();
        for (int number = 0; number < rows.pageCount(); number++) {
            int size = breaks[number + 1] - breaks[number];
            Content content =
                    numbered.isEmpty() ? fillPage(rows, number, encoding) : fillPage(values, numbered.get(number));
            compress = number == 0 ? compress(page) < WORTH_COMPRESSING * page.at : compress;
            if (number == 0 && !numbered.isEmpty()) {
                writeDictionary(values, compress);
            }
            pages.add(new Page(length, breaks[number] - breaks[0], size - content.valueCount(), content.extent()));
            writePage(
                    new PageHeader()
                            .setType(PageType.DATA_PAGE)
                            .setData_page_header(new DataPageHeader(size, encoding, Encoding.RLE, Encoding.RLE)),
                    page,
                    compress);
            if (length + (1L + pages.size()) * PAGE_HEAP_BYTES > maxBytes) {
                parts.clear();
                return null;
            }
        }
        endPart();
        CompressionCodec codec = compress ? CompressionCodec.ZSTD : CompressionCodec.UNCOMPRESSED;
        Chunk chunk = new Chunk(List.copyOf(parts), length, length + savedBytes, codec, encoding, pages);
        parts.clear();
        return chunk;
    }

    @Override
    public void close() {
        zstd.close();
    }

    /** Builds the chunk's dictionary and returns its pages, or none if it gets no dictionary. */
    private List<Numbered> numberValues(Rows rows) {
        int fieldId = rows.column().fieldId();
        ColumnType type = rows.values().type;
        if ((ColumnValues.isWhole(type) && !rows.source().isOnGrid())
                || type.equals(ColumnType.BOOLEAN)
                || plainChunksLeft.merge(fieldId, -1, Integer::sum) >= 0) {
            return List.of();
        }
        List<Numbered> pages = new ArrayList<>();
        dictionary.reset(
                rows.breaks()[rows.pageCount()] - rows.breaks()[0],
                rows.source().codeBits());
        levels.at = 0;
        for (int number = 0; number < rows.pageCount(); number++) {
            int levelsStart = levels.at;
            gather(rows, number, levels);
            pages.add(new Numbered(dictionary.valueCount, gathered.count, levelsStart, levels.at));
            if (!dictionary.add(rows.values(), gathered.words, gathered.count)) {
                plainChunksLeft.put(fieldId, dictionary.size == Dictionary.MAX_ENTRIES ? CHUNKS_BETWEEN_TRIES : 0);
                return List.of();
            }
        }
        rows.source().widen(dictionary.entries, dictionary.size);
        return dictionary.size > 0 && dictionary.size <= dictionary.valueCount / 4 ? pages : List.of();
    }

    /** Gathers a page, and writes its definition levels if it needs any. */
    private void gather(Rows rows, int number, Bytes levelsOut) {
        rows.source().gather(rows.breaks()[number], rows.breaks()[number + 1], gathered);
        if (rows.column().nullable()) {
            gathered.writeLevels(levelsOut);
        } else if (gathered.count < gathered.rows) {
            throw new IllegalStateException("Column %s is NOT NULL and has a null"
                    .formatted(rows.column().name()));
        }
    }

    private Content fillPage(Rows rows, int number, Encoding encoding) {
        gather(rows, number, page);
        rows.source().widen(gathered.words, gathered.count);
        ColumnValues values = rows.values();
        if (encoding == Encoding.DELTA_BINARY_PACKED) {
            packing.writeDeltas(
                    gathered.words, 0, gathered.count, PhysicalType.physical(values.type) == Type.INT32, page);
        } else {
            PlainEncoding.write(values, gathered.words, 0, gathered.count, page);
        }
        return new Content(gathered.count, ValueRange.of(values, gathered.words, 0, gathered.count));
    }

    private Content fillPage(ColumnValues values, Numbered numbered) {
        page.write(levels.array, numbered.levelsStart(), numbered.levelsEnd() - numbered.levelsStart());
        int width = Math.max(1, BitPacking.bitsOf(dictionary.size - 1));
        page.write(width);
        dictionary.numbersOf(numbered.first(), numbered.count(), gathered.words);
        BitPacking.writeRun(gathered.words, 0, numbered.count(), width, page);
        return new Content(numbered.count(), dictionary.extentOf(values, numbered.first(), numbered.count()));
    }

    private void writeDictionary(ColumnValues values, boolean compress) throws IOException {
        PlainEncoding.write(values, dictionary.entries, 0, dictionary.size, entries);
        writePage(
                new PageHeader()
                        .setType(PageType.DICTIONARY_PAGE)
                        .setDictionary_page_header(new DictionaryPageHeader(dictionary.size, Encoding.PLAIN)),
                entries,
                compress);
    }

    private int compress(Bytes plain) {
        int bound = Math.toIntExact(Zstd.compressBound(plain.at));
        compressed.at = 0;
        compressed.reserve(bound);
        compressed.at = zstd.compressByteArray(compressed.array, 0, bound, plain.array, 0, plain.at);
        return compressed.at;
    }

    private void writePage(PageHeader header, Bytes plain, boolean compress) throws IOException {
        Bytes body = compress ? compressed : plain;
        savedBytes += compress ? plain.at - compress(plain) : 0;
        header.setUncompressed_page_size(plain.at)
                .setCompressed_page_size(body.at)
                .setCrc(Bytes.checksum(body.array, 0, body.at));
        int start = out.at;
        Util.writePageHeader(header, out);
        length += out.at - start + body.at;
        // One value may be a good part of the heap, so it is never held more than twice here.
        (compress ? plain : compressed).clear();
        if (body.isLarge()) {
            endPart();
            boolean isSlack = body.at < body.array.length - body.array.length / 8;
            parts.add(ByteBuffer.wrap(isSlack ? Arrays.copyOf(body.array, body.at) : body.array, 0, body.at));
        } else {
            out.write(body.array, 0, body.at);
        }
        body.clear();
        if (out.at >= PART_BYTES) {
            endPart();
        }
    }

    private void endPart() {
        parts.add(ByteBuffer.wrap(Arrays.copyOf(out.array, out.at)));
        out.clear();
    }
}
