package io.tidewater.lake.testing;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.format.FileBounds;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.format.StateCodec;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.spi.lake.ColumnBounds;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.table.TableDefinition;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The table that the tests use, and made-up files for it. */
public final class Tables {
    public static final long ID = 0x7ab1e;
    public static final Column KEY = new Column(3, "meter_id", ColumnType.BIGINT, false);
    public static final Column TIME = new Column(4, "ts", ColumnType.TIMESTAMP, true);
    public static final long DAY = FileBounds.MICROS_PER_DAY;

    private Tables() {}

    public static TableDefinition readings(int partitions) {
        return readings(partitions, 0);
    }

    public static TableDefinition readings(int partitions, long retentionMillis) {
        Schema schema = new Schema(1, List.of(KEY, TIME), 4);
        return new TableDefinition(
                ID, "readings", 1, partitions, List.of(schema), 4, 3, retentionMillis, List.of(), List.of());
    }

    public static TableDefinition withColumns(TableDefinition table, List<Column> columns) {
        int lastFieldId = Math.max(
                table.schema().lastFieldId(),
                columns.stream().mapToInt(Column::fieldId).max().orElseThrow());
        List<Schema> schemas = new ArrayList<>(table.schemas());
        schemas.add(new Schema(schemas.size() + 1, columns, lastFieldId));
        return new TableDefinition(
                ID,
                table.name(),
                table.revision() + 1,
                table.partitionCount(),
                schemas,
                4,
                3,
                table.retentionMillis(),
                List.of(),
                List.of());
    }

    /** Takes keys and values in turn. */
    public static Map<String, String> pairs(String... pairs) {
        Map<String, String> values = new HashMap<>();
        for (int at = 0; at < pairs.length; at += 2) {
            values.put(pairs[at], pairs[at + 1]);
        }
        return values;
    }

    public static LakeSettings settings(String... pairs) {
        return LakeSettings.of(new Settings(pairs(pairs)), Long.MAX_VALUE, Long.MAX_VALUE);
    }

    public static ColumnBounds bounds(int fieldId, long lower, long upper) {
        return new ColumnBounds(fieldId, 0, littleEndian(lower), littleEndian(upper));
    }

    /** A file of 8 bytes a row that exists only by name. */
    public static DataFile file(long basis, int level, long rows, long firstMicros, long lastMicros) {
        String key = ObjectKeys.dataFile(ID, basis, ThreadLocalRandom.current().nextLong(), level, "n1");
        return ObjectKeys.describe(key, 8 * rows, rows, List.of(bounds(TIME.fieldId(), firstMicros, lastMicros)));
    }

    /** One record that follows a version's end in partition 0. */
    public static TableUpdate.Append append(Root root, DataFile file) {
        LogMark from = root.end(0);
        LogMark to = new LogMark(from.recordNumber() + 1, from.position() + file.rowCount());
        return append(List.of(new PartitionState(0, from, to, new long[0], List.of())), file);
    }

    public static TableUpdate.Append append(List<PartitionState> deltas, @Nullable DataFile file) {
        return new TableUpdate.Append(
                TableUpdate.Span.of(deltas),
                StateCodec.encode(deltas),
                file == null ? List.of() : List.of(new FileEntry(file, FileEntry.UNSPLIT, 0, 0)));
    }

    private static byte[] littleEndian(long value) {
        return ByteBuffer.allocate(8)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(value)
                .array();
    }
}
