package io.tidewater.cli.load;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/** Verifies the checksums that a Parquet writer may give its pages, which DuckDB ignores. */
final class ParquetPages {
    private ParquetPages() {}

    /** Whether a column chunk's pages match their checksums. A writer gives one to all of them or to none. */
    static boolean areWhole(SeekableByteChannel file, long start, long sizeBytes) throws IOException {
        BoundedInputStream chunk = BoundedInputStream.builder()
                .setInputStream(new BufferedInputStream(Channels.newInputStream(file.position(start))))
                .get();
        while (chunk.getCount() < sizeBytes) {
            PageHeader page = Util.readPageHeader(chunk);
            if (!page.isSetCrc()) {
                return true;
            }
            if (checksum(chunk, page.getCompressed_page_size()) != page.getCrc()) {
                return false;
            }
        }
        return true;
    }

    private static int checksum(InputStream bytes, int count) throws IOException {
        CRC32 checksum = new CRC32();
        byte[] buffer = IOUtils.byteArray();
        // The library's own buffer for skipped bytes is shared by all threads.
        IOUtils.skipFully(new CheckedInputStream(bytes, checksum), count, () -> buffer);
        return (int) checksum.getValue();
    }
}
