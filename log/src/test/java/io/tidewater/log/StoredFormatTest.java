package io.tidewater.log;

import static io.tidewater.log.LoopbackCluster.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Level;
import io.tidewater.core.Position;
import io.tidewater.core.batch.BatchIdentity;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.WriteRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads a log as docs/internals/log.md says to, without the production classes. */
class StoredFormatTest {
    private record Entry(int type, ByteBuffer payload) {}

    @Test
    void filesAreAsDocumented(@TempDir Path folder) throws IOException {
        ColumnBatch batch = Batches.counting(0, 3);
        try (LoopbackCluster cluster = new LoopbackCluster(folder, 1, Map.of("hot.max_bytes", "4MiB"), _ -> "a")) {
            cluster.log("a")
                    .logs()
                    .append(new WriteRequest(TABLE, 0, "gateway", 0, 2, Level.REPLICATED, 30_000, batch))
                    .join();
        }

        List<Entry> entries = new ArrayList<>();
        try (Stream<Path> files = Files.list(folder.resolve("a/log"))) {
            for (Path file :
                    files.filter(path -> path.toString().endsWith(".wal")).toList()) {
                read(ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN), entries);
            }
        }

        assertThat(folder.resolve("a/log/incarnation")).hasContent("1 90f599e3");
        assertThat(entries).extracting(Entry::type).containsExactly(3, 1, 1);
        assertThat(entries.get(0).payload().getLong(0)).isEqualTo(TABLE);
        assertThat(entries.get(0).payload().limit()).isEqualTo(65);
        ByteBuffer expected = ByteBuffer.allocate(72 + batch.sizeBytes()).order(ByteOrder.LITTLE_ENDIAN);
        expected.put((byte) 1).put((byte) 0).putShort((short) 7).putInt(0).putLong(TABLE);
        expected.putLong(2)
                .putLong(Position.of(1, 3))
                .putLong(Position.of(1, 0))
                .putLong(1);
        expected.putLong(0).putInt(2).putInt(BatchIdentity.of(batch).checksum());
        expected.put("gateway\0".getBytes(UTF_8)).put(batch.bytes().asByteBuffer());
        assertThat(entries.get(2).payload()).isEqualTo(expected.flip());
    }

    private static void read(ByteBuffer file, List<Entry> entries) {
        if (!file.slice(0, 4).equals(UTF_8.encode("TWAL"))) {
            return;
        }
        assertThat(file.getInt(4)).isEqualTo(5);
        assertThat(file.getInt(28)).isEqualTo(crc(file.slice(0, 28)));
        for (int offset = 32; file.getInt(offset + 4) != 0; ) {
            int descriptor = file.getInt(offset + 4);
            ByteBuffer payload =
                    file.slice(offset + 8, descriptor & 0x0FFF_FFFF).order(ByteOrder.LITTLE_ENDIAN);
            assertThat(file.getInt(offset)).isEqualTo(crc(payload) ^ descriptor ^ file.getInt(8) ^ file.getInt(12));
            entries.add(new Entry(descriptor >>> 28, payload));
            offset += (8 + payload.limit() + 7) / 8 * 8;
        }
    }

    private static int crc(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.duplicate());
        return (int) crc.getValue();
    }
}
