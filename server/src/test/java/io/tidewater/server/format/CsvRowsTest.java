package io.tidewater.server.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

class CsvRowsTest {
    private static final Schema SCHEMA = new Schema(1, List.of(new Column(3, "n", ColumnType.INTEGER, true)), 3);

    @Test
    void aSmallBodyTakesLittleHeap() throws IOException {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        byte[] body = "n\n1\n".getBytes(UTF_8);
        read(body);
        long before = threads.getCurrentThreadAllocatedBytes();
        read(body);
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(200_000);
    }

    @Test
    void badBytesAreReportedNearTheirRow() {
        byte[] body = ("n\n" + ("0".repeat(499) + "\n").repeat(1_000)).getBytes(UTF_8);
        body[body.length - 2] = (byte) 0xFF;
        assertThatThrownBy(() -> read(body))
                .hasMessageMatching("Row (9[6-9]\\d|1000), or soon after it: the text is not UTF-8");
    }

    private static void read(byte[] body) throws IOException {
        RowFormat.CSV.read(new ByteArrayInputStream(body), SCHEMA, _ -> {});
    }
}
