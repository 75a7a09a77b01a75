package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.ValueRange;
import io.tidewater.core.schema.ColumnType;
import java.util.HexFormat;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.Statistics;

/**
 * A column chunk's bounds in the footer. Those of UUIDs are kept out of the statistics: Parquet orders them unsigned, but
 * Iceberg's Java reader compares them signed, and would skip row groups that match.
 */
final class ChunkBounds {
    private static final String LOWER_KEY = "tidewater.lower";
    private static final String UPPER_KEY = "tidewater.upper";
    private static final HexFormat HEX = HexFormat.of();

    private ChunkBounds() {}

    static void write(ColumnType type, ValueRange extent, ColumnMetaData chunk) {
        if (type.equals(ColumnType.UUID) && extent instanceof ValueRange.Strings(byte[] lower, byte[] upper)) {
            chunk.setKey_value_metadata(List.of(
                    new KeyValue(LOWER_KEY).setValue(HEX.formatHex(lower)),
                    new KeyValue(UPPER_KEY).setValue(HEX.formatHex(upper))));
            return;
        }
        Statistics statistics = chunk.getStatistics()
                .setMin_value(PhysicalType.boundOf(extent, type, false))
                .setMax_value(PhysicalType.boundOf(extent, type, true));
        if (extent instanceof ValueRange.Strings) {
            statistics.setIs_min_value_exact(false).setIs_max_value_exact(false);
        }
    }

    static ValueRange read(ColumnType type, ColumnMetaData chunk) {
        if (chunk.isSetKey_value_metadata()) {
            List<KeyValue> bounds = chunk.getKey_value_metadata();
            return new ValueRange.Strings(
                    HEX.parseHex(bounds.getFirst().getValue()),
                    HEX.parseHex(bounds.getLast().getValue()));
        }
        Statistics statistics = chunk.getStatistics();
        return statistics.getNull_count() == chunk.getNum_values()
                ? ValueRange.Special.EMPTY
                : ValueRange.parse(type, statistics.getMin_value(), statistics.getMax_value());
    }
}
