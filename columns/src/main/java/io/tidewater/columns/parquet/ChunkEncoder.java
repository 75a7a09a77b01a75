package io.tidewater.columns.parquet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.tidewater.columns.vector.Bytes;
import io.tidewater.columns.vector.Extent;
import io.tidewater.columns.vector.Values;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;

/** Encodes column chunks, one at a time. It keeps its buffers for the next. */
final class ChunkEncoder implements AutoCloseable {
    /** A chunk is compressed only if its first page shrinks below this share, since zstd costs more than all else. */
    private static final double WORTH_COMPRESSING = 0.7;

    /** After a column has overflowed a dictionary, this many of its chunks do not try one. */
    private static final int CHUNKS_BETWEEN_TRIES = 7;

    /**
     * A data page.
     *
     * @param offset from the start of the chunk
     */
    record Page(int offset, int firstRow, int nullCount, Extent extent) {}

    /** A dictionary page, if there is one, and the data pages. They lie at {@code start} in the encoder's output. */
    record Chunk(
            int start,
            int length,
            long uncompressedBytes,
            CompressionCodec codec,
            Encoding encoding,
            List<Page> pages) {
        Extent extent() {
            return pages.stream().map(Page::extent).reduce(Extent.Special.EMPTY, Extent::union);
        }

        long nullCount() {
            return pages.stream().mapToLong(Page::nullCount).sum();
        }
    }

    private record Rows(Column column, Values values, int[] order, int from, int to, int pageRows) {
        boolean hasValue() {
            return IntStream.range(from, to).anyMatch(index -> !values.nulls[order[index]]);
        }
    }

    /** A page's place among the dictionary's values, and among the levels. */
    private record Numbered(int first, int count, int levelsStart, int levelsEnd) {}

    private record Content(int valueCount, Extent extent) {}

    private final ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(1);
    private final Packing packing = new Packing();
    private final Dictionary dictionary = new Dictionary();
    private final Bytes page = new Bytes();
    private final Bytes entries = new Bytes();
    private final Bytes compressed = new Bytes();
    private final Bytes out;
    /** Those of all pages, while the chunk's dictionary is being built. */
    private final Bytes levels = new Bytes();

    private final PageValues gathered = new PageValues();

    /** By field ID. */
    private final Map<Integer, Integer> plainChunksLeft = new HashMap<>();

    private long savedBytes;

    /** Each chunk is added to {@code out}. */
    ChunkEncoder(Bytes out) {
        this.out = out;
    }

    /** Encodes the rows {@code order[from..to)}. */
    Chunk encode(Column column, Values values, int[] order, int from, int to, int pageRows) throws IOException {
        Rows rows = new Rows(column, values, order, from, to, pageRows);
        List<Numbered> numbered = numberValues(rows);
        Encoding encoding = !numbered.isEmpty()
                ? Encoding.RLE_DICTIONARY
                : Values.isWhole(values.type) && rows.hasValue() ? Encoding.DELTA_BINARY_PACKED : Encoding.PLAIN;
        int start = out.at;
        savedBytes = 0;
        boolean compress = false;
        List<Page> pages = new ArrayList<>();
        for (int row = 0; row < to - from; row += pageRows) {
            int size = Math.min(pageRows, to - from - row);
            page.at = 0;
            Content content =
                    numbered.isEmpty() ? fillPage(rows, row, encoding) : fillPage(values, numbered.get(pages.size()));
            compress = row == 0 ? compress(page) < WORTH_COMPRESSING * page.at : compress;
            if (row == 0 && !numbered.isEmpty()) {
                writeDictionary(values, compress);
            }
            pages.add(new Page(out.at - start, row, size - content.valueCount(), content.extent()));
            writePage(
                    new PageHeader()
                            .setType(PageType.DATA_PAGE)
                            .setData_page_header(new DataPageHeader(size, encoding, Encoding.RLE, Encoding.RLE)),
                    page,
                    compress);
        }
        CompressionCodec codec = compress ? CompressionCodec.ZSTD : CompressionCodec.UNCOMPRESSED;
        return new Chunk(start, out.at - start, out.at - start + savedBytes, codec, encoding, pages);
    }

    @Override
    public void close() {
        zstd.close();
    }

    /** Builds the chunk's dictionary and returns its pages, or none if it gets no dictionary. */
    private List<Numbered> numberValues(Rows rows) {
        int fieldId = rows.column().fieldId();
        ColumnType type = rows.values().type;
        if (Values.isWhole(type)
                || type.equals(ColumnType.BOOLEAN)
                || plainChunksLeft.merge(fieldId, -1, Integer::sum) >= 0) {
            return List.of();
        }
        List<Numbered> pages = new ArrayList<>();
        dictionary.reset(rows.to() - rows.from());
        levels.at = 0;
        for (int row = 0; row < rows.to() - rows.from(); row += rows.pageRows()) {
            int levelsStart = levels.at;
            gather(rows, row, levels);
            pages.add(new Numbered(dictionary.valueCount, gathered.count, levelsStart, levels.at));
            if (!dictionary.add(rows.values(), gathered.words, gathered.count)) {
                plainChunksLeft.put(fieldId, dictionary.size == Dictionary.MAX_ENTRIES ? CHUNKS_BETWEEN_TRIES : 0);
                return List.of();
            }
        }
        return dictionary.size > 0 && dictionary.size <= dictionary.valueCount / 4 ? pages : List.of();
    }

    /** Gathers the page that starts at this row, and writes its definition levels if it needs any. */
    private void gather(Rows rows, int row, Bytes levelsOut) {
        int first = rows.from() + row;
        gathered.gather(rows.values(), rows.order(), first, Math.min(rows.to(), first + rows.pageRows()));
        if (rows.column().nullable()) {
            gathered.writeLevels(levelsOut);
        } else if (gathered.count < gathered.rows) {
            throw new IllegalStateException("Column %s is NOT NULL and has a null"
                    .formatted(rows.column().name()));
        }
    }

    private Content fillPage(Rows rows, int row, Encoding encoding) {
        gather(rows, row, page);
        Values values = rows.values();
        if (encoding == Encoding.DELTA_BINARY_PACKED) {
            packing.writeDeltas(gathered.words, 0, gathered.count, Storage.physical(values.type) == Type.INT32, page);
        } else {
            Plain.write(values, gathered.words, 0, gathered.count, page);
        }
        return new Content(gathered.count, Extent.of(values, gathered.words, 0, gathered.count));
    }

    private Content fillPage(Values values, Numbered numbered) {
        page.write(levels.array, numbered.levelsStart(), numbered.levelsEnd() - numbered.levelsStart());
        int width = Math.max(1, Packing.bitsOf(dictionary.size - 1));
        page.write(width);
        dictionary.numbersOf(numbered.first(), numbered.count(), gathered.words);
        Packing.writeRun(gathered.words, 0, numbered.count(), width, page);
        return new Content(numbered.count(), dictionary.extentOf(values, numbered.first(), numbered.count()));
    }

    private void writeDictionary(Values values, boolean compress) throws IOException {
        entries.at = 0;
        Plain.write(values, dictionary.entries, 0, dictionary.size, entries);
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
        Util.writePageHeader(header, out);
        out.write(body.array, 0, body.at);
    }
}
