package io.tidewater.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.apache.commons.compress.utils.SeekableInMemoryByteChannel;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;

class ParquetPagesTest {
    @Test
    void checksOfTwoFilesAtOnceShareNoBuffer() throws IOException {
        byte[] first = pageOf((byte) 1);
        byte[] second = pageOf((byte) 2);
        SeekableByteChannel overtakenAtEachRead = new SeekableInMemoryByteChannel(first) {
            @Override
            public int read(ByteBuffer into) throws IOException {
                int count = super.read(into);
                assertThat(ParquetPages.areWhole(new SeekableInMemoryByteChannel(second), 0, second.length))
                        .isTrue();
                return count;
            }
        };

        assertThat(ParquetPages.areWhole(overtakenAtEachRead, 0, first.length)).isTrue();
    }

    private static byte[] pageOf(byte value) throws IOException {
        byte[] content = new byte[100_000];
        Arrays.fill(content, value);
        CRC32 checksum = new CRC32();
        checksum.update(content);
        ByteArrayOutputStream page = new ByteArrayOutputStream();
        Util.writePageHeader(
                new PageHeader(PageType.DATA_PAGE, content.length, content.length).setCrc((int) checksum.getValue()),
                page);
        page.write(content);
        return page.toByteArray();
    }
}
