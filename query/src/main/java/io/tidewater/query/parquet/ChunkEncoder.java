package io.tidewater.query.parquet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.tidewater.core.schema.Column;
import io.tidewater.query.column.Bytes;
import io.tidewater.query.column.Extent;
import io.tidewater.query.column.Values;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    private final ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(1);
    private final Packing packing = new Packing();
    private final Dictionary dictionary = new Dictionary();
    private final Bytes page = new Bytes();
    private final Bytes compressed = new Bytes();
    private final Bytes out;
    /** The chunk's values in order, without its nulls. */
    private long[] present = new long[0];
    /** A bit for each row of the chunk that has a value. */
    private long[] defined = new long[0];

    /** By field ID. */
    private final Map<Integer, Integer> plainChunksLeft = new HashMap<>();

    private long savedBytes;

    /** Each chunk is added to {@code out}. */
    ChunkEncoder(Bytes out) {
        this.out = out;
    }

    /**
     * Encodes the rows {@code order[from..to)}.
     *
     * @param pageRows a multiple of 64
     */
    Chunk encode(Column column, Values values, int[] order, int from, int to, int pageRows) throws IOException {
        int rows = to - from;
        int count = gather(values, order, from, rows);
        if (count < rows && !column.nullable()) {
            throw new IllegalStateException("Column %s is NOT NULL and has a null".formatted(column.name()));
        }
        Encoding encoding = chooseEncoding(column, values, count);
        int start = out.at;
        savedBytes = 0;
        boolean compress = false;
        List<Page> pages = new ArrayList<>();
        for (int row = 0, first = 0; row < rows; row += pageRows) {
            int size = Math.min(pageRows, rows - row);
            int end = first + (count == rows ? size : countDefined(row, size));
            fillPage(column, values, encoding, row, size, first, end);
            if (row == 0) {
                compress = compressPage() < WORTH_COMPRESSING * page.at;
                if (encoding == Encoding.RLE_DICTIONARY) {
                    writeDictionary(values, compress);
                    fillPage(column, values, encoding, row, size, first, end);
                }
            }
            pages.add(new Page(out.at - start, row, size - (end - first), Extent.of(values, present, first, end)));
            writePage(
                    new PageHeader()
                            .setType(PageType.DATA_PAGE)
                            .setData_page_header(new DataPageHeader(size, encoding, Encoding.RLE, Encoding.RLE)),
                    compress);
            first = end;
        }
        CompressionCodec codec = compress ? CompressionCodec.ZSTD : CompressionCodec.UNCOMPRESSED;
        return new Chunk(start, out.at - start, out.at - start + savedBytes, codec, encoding, pages);
    }

    @Override
    public void close() {
        zstd.close();
    }

    private int gather(Values values, int[] order, int from, int rows) {
        if (present.length < rows) {
            present = new long[rows];
            defined = new long[Math.ceilDiv(rows, 64)];
        }
        long[] words = values.words;
        long[] gathered = present;
        for (int row = 0; row < rows; row++) {
            gathered[row] = words[order[from + row]];
        }
        return values.hasNulls ? dropNulls(values.nulls, order, from, rows) : rows;
    }

    private int dropNulls(boolean[] nulls, int[] order, int from, int rows) {
        Arrays.fill(defined, -1);
        defined[(rows - 1) >>> 6] = -1L >>> -rows;
        long[] words = present;
        int count = 0;
        for (int start = 0, end = 0; start < rows; start = ++end) {
            // A null's word is 0, which spares most rows a second random read.
            while (end < rows && (words[end] != 0 || !nulls[order[from + end]])) {
                end++;
            }
            System.arraycopy(words, start, words, count, end - start);
            count += end - start;
            if (end < rows) {
                defined[end >>> 6] &= ~(1L << end);
            }
        }
        return count;
    }

    private int countDefined(int firstRow, int rows) {
        int count = 0;
        for (int row = firstRow; row < firstRow + rows; row += 64) {
            count += Long.bitCount(defined[row >>> 6]);
        }
        return count;
    }

    private Encoding chooseEncoding(Column column, Values values, int count) {
        if (Values.isWhole(values.type) && count > 0) {
            return Encoding.DELTA_BINARY_PACKED;
        }
        if (Storage.physical(values.type) == Type.BOOLEAN
                || plainChunksLeft.merge(column.fieldId(), -1, Integer::sum) >= 0) {
            return Encoding.PLAIN;
        }
        if (dictionary.build(values, present, count)) {
            return Encoding.RLE_DICTIONARY;
        }
        plainChunksLeft.put(column.fieldId(), dictionary.size == Dictionary.MAX_ENTRIES ? CHUNKS_BETWEEN_TRIES : 0);
        return Encoding.PLAIN;
    }

    private void fillPage(Column column, Values values, Encoding encoding, int row, int rows, int first, int end) {
        page.at = 0;
        if (column.nullable()) {
            writeLevels(row, rows, end - first == rows);
        }
        switch (encoding) {
            case DELTA_BINARY_PACKED ->
                packing.writeDeltas(present, first, end, Storage.physical(values.type) == Type.INT32, page);
            case RLE_DICTIONARY -> {
                int width = Math.max(1, Packing.bitsOf(dictionary.size - 1));
                page.write(width);
                Packing.writeRun(dictionary.numbers, first, end, width, page);
            }
            default -> Plain.write(values, present, first, end, page);
        }
    }

    /** Definition levels are one repeated run or one bit-packed run, after their length. */
    private void writeLevels(int firstRow, int rows, boolean allDefined) {
        page.writeInt(0);
        if (allDefined) {
            page.writeVarint((long) rows << 1);
            page.write(1);
        } else {
            int groups = Math.ceilDiv(rows, 8);
            page.writeVarint(groups << 1 | 1);
            int end = page.at + groups;
            Packing.pack(defined, firstRow >>> 6, Math.ceilDiv(rows, 64), 0, 64, page);
            page.at = end;
        }
        Bytes.INT.set(page.array, 0, page.at - 4);
    }

    private void writeDictionary(Values values, boolean compress) throws IOException {
        page.at = 0;
        Plain.write(values, dictionary.entries, 0, dictionary.size, page);
        writePage(
                new PageHeader()
                        .setType(PageType.DICTIONARY_PAGE)
                        .setDictionary_page_header(new DictionaryPageHeader(dictionary.size, Encoding.PLAIN)),
                compress);
    }

    private int compressPage() {
        int bound = Math.toIntExact(Zstd.compressBound(page.at));
        compressed.at = 0;
        compressed.reserve(bound);
        compressed.at = zstd.compressByteArray(compressed.array, 0, bound, page.array, 0, page.at);
        return compressed.at;
    }

    private void writePage(PageHeader header, boolean compress) throws IOException {
        Bytes body = compress ? compressed : page;
        savedBytes += compress ? page.at - compressPage() : 0;
        header.setUncompressed_page_size(page.at)
                .setCompressed_page_size(body.at)
                .setCrc(Bytes.checksum(body.array, 0, body.at));
        Util.writePageHeader(header, out);
        out.write(body.array, 0, body.at);
    }
}
