package io.tidewater.columns.parquet;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/** Checks the CRC that a writer may have put in each page's header, which DuckDB ignores. */
final class PageChecksums {
    private static final int BUFFER_BYTES = 8 << 10;

    private PageChecksums() {}

    /** Whether all the pages of a chunk can be found, and have the CRC that they claim, if any. */
    static boolean hold(FileChannel file, long start, long valueCount) throws IOException {
        InputStream pages = new BufferedInputStream(Channels.newInputStream(file.position(start)), BUFFER_BYTES);
        byte[] buffer = new byte[BUFFER_BYTES];
        for (long left = valueCount; left > 0; ) {
            PageHeader header;
            try {
                header = Util.readPageHeader(pages);
            } catch (IOException | RuntimeException _) {
                return false;
            }
            int size = header.compressed_page_size;
            if (size < 0 || !(header.isSetCrc() ? matches(pages, size, header.crc, buffer) : skip(pages, size))) {
                return false;
            }
            left -= header.isSetData_page_header()
                    ? header.data_page_header.num_values
                    : header.isSetData_page_header_v2() ? header.data_page_header_v2.num_values : 0;
        }
        return true;
    }

    private static boolean matches(InputStream pages, int size, int expected, byte[] buffer) throws IOException {
        CRC32 crc = new CRC32();
        for (int left = size; left > 0; ) {
            int count = pages.read(buffer, 0, Math.min(left, buffer.length));
            if (count < 0) {
                return false;
            }
            crc.update(buffer, 0, count);
            left -= count;
        }
        return (int) crc.getValue() == expected;
    }

    private static boolean skip(InputStream pages, int size) throws IOException {
        try {
            pages.skipNBytes(size);
            return true;
        } catch (EOFException _) {
            return false;
        }
    }
}
