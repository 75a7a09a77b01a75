package io.tidewater.spi.stage;

import io.tidewater.core.batch.ColumnVector;
import io.tidewater.spi.table.PrimaryKey;
import io.tidewater.spi.table.TableDefinition;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Passes every row that could lose to one of some rows, and few others. It takes rows as the columns that {@link #fieldIdsOf} names.
 *
 * @param timeIndex which of those columns is the time, or -1
 * @param hashes those of the keys, in order. If the rows are too many it is empty, and any key passes
 */
@SuppressWarnings("ArrayRecordComponent")
public record HeldKeys(long highestVersion, int timeIndex, long lastTime, long[] hashes) {
    /** For a table in which no later row can lose. */
    public static final HeldKeys NONE = new HeldKeys(Long.MIN_VALUE, -1, Long.MIN_VALUE, new long[0]);

    private static final int MAX_ROWS = 1 << 17;
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    /** Those of the primary key, and then the version. */
    public static List<Integer> fieldIdsOf(TableDefinition table) {
        PrimaryKey key = Objects.requireNonNull(table.primaryKey());
        return Stream.concat(key.fieldIds().stream(), Stream.of(key.versionFieldId()))
                .toList();
    }

    /** Without a version column, a later row always wins. */
    public static boolean canLoseToEarlierRows(TableDefinition table) {
        PrimaryKey key = table.primaryKey();
        return key != null && key.versionFieldId() != TableDefinition.NO_FIELD;
    }

    public boolean passesAny(List<ColumnVector> rows) {
        return IntStream.range(0, rows.getLast().rowCount())
                .anyMatch(row -> numberAt(rows.getLast(), row) <= highestVersion
                        && (timeIndex < 0 || numberAt(rows.get(timeIndex), row) <= lastTime)
                        && (hashes.length == 0 || Arrays.binarySearch(hashes, hashOf(rows, row)) >= 0));
    }

    public HeldKeys withAnyKey() {
        return new HeldKeys(highestVersion, timeIndex, lastTime, new long[0]);
    }

    private static long numberAt(ColumnVector column, int row) {
        return column.type().widthBytes() == Integer.BYTES ? column.intAt(row) : column.longAt(row);
    }

    /** A batch may be from before a column was widened, so a number's type does not count. */
    private static long hashOf(List<ColumnVector> rows, int row) {
        long hash = 0;
        for (ColumnVector column : rows.subList(0, rows.size() - 1)) {
            Object value = column.valueAt(row);
            if (value instanceof Number number) {
                hash = mix(mix(hash, number.longValue()), Double.doubleToLongBits(number.doubleValue()));
            } else {
                for (byte each : value instanceof byte[] bytes
                        ? bytes
                        : String.valueOf(value).getBytes(StandardCharsets.UTF_8)) {
                    hash = mix(hash, each);
                }
            }
        }
        return hash;
    }

    private static long mix(long hash, long word) {
        return Long.rotateLeft((hash ^ word) * GOLDEN_RATIO, 31) + 1;
    }

    /** One thread uses it. */
    public static final class Builder {
        private final int timeIndex;
        private final LongStream.Builder hashes = LongStream.builder();
        private long highestVersion = Long.MIN_VALUE;
        private long lastTime = Long.MIN_VALUE;
        private long count;

        public Builder(TableDefinition table) {
            timeIndex = fieldIdsOf(table).indexOf(table.timeFieldId());
        }

        public void add(List<ColumnVector> rows) {
            for (int row = 0; row < rows.getLast().rowCount(); row++) {
                highestVersion = Math.max(highestVersion, numberAt(rows.getLast(), row));
                lastTime = timeIndex < 0 ? lastTime : Math.max(lastTime, numberAt(rows.get(timeIndex), row));
                if (++count <= MAX_ROWS) {
                    hashes.add(hashOf(rows, row));
                }
            }
        }

        /** Call it once. */
        public HeldKeys build() {
            HeldKeys keys = new HeldKeys(
                    highestVersion, timeIndex, lastTime, hashes.build().sorted().toArray());
            return count > MAX_ROWS ? keys.withAnyKey() : keys;
        }
    }
}
