package io.tidewater.query.parquet;

import com.github.luben.zstd.ZstdDecompressCtx;
import io.tidewater.core.schema.Column;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.zip.CRC32;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Decodes the pages that {@link ChunkEncoder} writes, and checks each one's CRC. It keeps its buffers for the next. */
final class PageDecoder implements AutoCloseable {
    private final Bytes stored = new Bytes();
    private final Bytes inflated = new Bytes();
    private @Nullable ZstdDecompressCtx zstd;
    private long[] dictionary = new long[0];

    /** Adds the field's values in these pages. A field that the file lacks is null. */
    void read(PageRun run, int fieldId, Values out) throws IOException {
        int index = run.footer().indexOf(fieldId);
        if (index < 0) {
            out.addNulls(run.rowCount());
            return;
        }
        Column column = run.footer().columns.get(index);
        boolean compressed = run.group().chunks.get(index).compressed();
        if (run.dictionaryOf(index).length() > 0) {
            run.file().read(run.dictionaryOf(index), stored);
            PageHeader header = readHeader();
            int count = header.getDictionary_page_header().getNum_values();
            dictionary = dictionary.length < count ? new long[count] : dictionary;
            Plain.read(body(header, compressed), column.type(), out.heap, dictionary, 0, count);
        }
        int first = out.size;
        run.file().read(run.dataOf(index), stored);
        for (int page = run.from(); page < run.to(); page++) {
            PageHeader header = readHeader();
            int next = stored.at + header.getCompressed_page_size();
            if (header.getData_page_header().getNum_values() != run.pages().rows(page)) {
                throw new IOException("A page of column %s disagrees with its index".formatted(column.name()));
            }
            decode(body(header, compressed), header.getData_page_header(), column, out);
            stored.at = next;
        }
        out.convert(column.type(), first);
    }

    @Override
    public void close() {
        if (zstd != null) {
            zstd.close();
            zstd = null;
        }
    }

    private PageHeader readHeader() throws IOException {
        ByteArrayInputStream in = new ByteArrayInputStream(stored.array, stored.at, stored.array.length - stored.at);
        PageHeader header = Util.readPageHeader(in);
        stored.at = stored.array.length - in.available();
        return header;
    }

    private Bytes body(PageHeader header, boolean compressed) throws IOException {
        CRC32 crc = new CRC32();
        crc.update(stored.array, stored.at, header.getCompressed_page_size());
        if (header.getCrc() != (int) crc.getValue()) {
            throw new IOException("A page is damaged: its checksum does not match");
        }
        if (!compressed) {
            return stored;
        }
        if (zstd == null) {
            zstd = new ZstdDecompressCtx();
        }
        int length = header.getUncompressed_page_size();
        inflated.at = 0;
        inflated.reserve(length);
        zstd.decompressByteArray(inflated.array, 0, length, stored.array, stored.at, header.getCompressed_page_size());
        return inflated;
    }

    private void decode(Bytes in, DataPageHeader header, Column column, Values out) {
        int rows = header.getNum_values();
        int first = out.grow(rows);
        int count = rows;
        int levels = 0;
        if (column.nullable()) {
            int length = in.readInt();
            int end = in.at + length;
            if ((in.readVarint() & 1) == 1) {
                levels = in.at;
                count = 0;
                for (int at = levels; at < end; at++) {
                    count += Integer.bitCount(in.array[at] & 0xFF);
                }
            }
            in.at = end;
        }
        long[] words = out.words;
        switch (header.getEncoding()) {
            case DELTA_BINARY_PACKED ->
                Packing.readDeltas(in, Storage.physical(column.type()) == Type.INT32, words, first);
            case RLE_DICTIONARY -> {
                Packing.readRun(in, in.array[in.at++], words, first, first + count);
                for (int row = first; row < first + count; row++) {
                    words[row] = dictionary[(int) words[row]];
                }
            }
            default -> Plain.read(in, column.type(), out.heap, words, first, first + count);
        }
        if (count < rows) {
            spread(in.array, levels, first, count, out);
        }
    }

    /** Moves the values apart, from the last one back, to make room for the nulls. */
    private static void spread(byte[] bytes, int levels, int first, int count, Values out) {
        out.hasNulls = true;
        long[] words = out.words;
        for (int row = out.size - first - 1, left = count; row >= left; row--) {
            if ((bytes[levels + (row >>> 3)] >>> (row & 7) & 1) == 1) {
                words[first + row] = words[first + --left];
            } else {
                words[first + row] = 0;
                out.nulls[first + row] = true;
            }
        }
    }
}
