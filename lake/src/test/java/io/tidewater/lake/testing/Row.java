package io.tidewater.lake.testing;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/** All that the fakes keep of a row. */
public record Row(int partition, long position, long key, long timeMicros) {
    public static final int BYTES = 28;

    public static byte[] toBytes(List<Row> rows) {
        ByteBuffer out = ByteBuffer.allocate(rows.size() * BYTES);
        rows.forEach(row ->
                out.putInt(row.partition).putLong(row.position).putLong(row.key).putLong(row.timeMicros));
        return out.array();
    }

    public static List<Row> fromBytes(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        return Stream.generate(() -> new Row(in.getInt(), in.getLong(), in.getLong(), in.getLong()))
                .limit(bytes.length / BYTES)
                .toList();
    }
}
