package io.tidewater.lake.format;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.lake.ColumnBounds;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.table.TableDefinition;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads a file's column bounds. */
public final class FileBounds {
    public static final long MICROS_PER_DAY = 86_400_000_000L;

    /** Bounds on the times in a file, in microseconds. Unknown ones are the extremes. */
    public record Times(long lower, long upper, boolean mayHaveNulls) {
        public long firstDay() {
            return Math.floorDiv(lower, MICROS_PER_DAY);
        }

        public long lastDay() {
            return Math.floorDiv(upper, MICROS_PER_DAY);
        }

        public long dayCount() {
            return lastDay() - firstDay() + 1;
        }

        public Times with(Times other) {
            return new Times(
                    Math.min(lower, other.lower), Math.max(upper, other.upper), mayHaveNulls || other.mayHaveNulls);
        }
    }

    /** Both are inclusive. */
    public record UuidRanks(byte[] lower, byte[] upper) {}

    private FileBounds() {}

    public static @Nullable ColumnBounds of(DataFile file, int fieldId) {
        for (ColumnBounds bounds : file.bounds()) {
            if (bounds.fieldId() == fieldId) {
                return bounds;
            }
        }
        return null;
    }

    /**
     * Which bounds are kept in memory. Earlier releases listed all. Of the others, those stay that make a file or its manifest outdated:
     * a UUID's, and a decimal's that some readers misread.
     */
    static Predicate<ColumnBounds> keptOf(TableDefinition table) {
        BitSet uuids = fieldsOf(table, ColumnType.Kind.UUID);
        BitSet decimals = fieldsOf(table, ColumnType.Kind.DECIMAL);
        return bounds -> ColumnBounds.isListed(table, bounds.fieldId())
                || uuids.get(bounds.fieldId())
                || (decimals.get(bounds.fieldId())
                        && (bounds.lower() == null
                                || ManifestCodec.isPaddedNegative(bounds.lower())
                                || ManifestCodec.isPaddedNegative(bounds.upper())));
    }

    private static BitSet fieldsOf(TableDefinition table, ColumnType.Kind kind) {
        BitSet fields = new BitSet();
        table.schema()
                .columns()
                .forEach(column -> fields.set(column.fieldId(), column.type().kind() == kind));
        return fields;
    }

    /** The ranks between which a file's values lie in the UUID that begins its table's order. Null if it is not sorted, or has only nulls there. */
    public static @Nullable UuidRanks uuidRanks(DataFile file) {
        byte[] both = ObjectKeys.sortedRanks(file);
        int half = both.length / 2;
        return half == 0 ? null : new UuidRanks(Arrays.copyOf(both, half), Arrays.copyOfRange(both, half, both.length));
    }

    public static Times times(DataFile file, Column time) {
        ColumnBounds bounds = of(file, time.fieldId());
        if (bounds == null) {
            return new Times(Long.MIN_VALUE, Long.MAX_VALUE, true);
        }
        return new Times(
                micros(time, ColumnBounds.number(bounds.lower(), Long.MIN_VALUE)),
                micros(time, ColumnBounds.number(bounds.upper(), Long.MAX_VALUE)),
                bounds.nullCount() != 0);
    }

    /** A value of the time column in microseconds. Dates beyond their range become the extremes. */
    public static long micros(Column time, long value) {
        if (time.type().kind() != ColumnType.Kind.DATE) {
            return value;
        }
        long limit = Long.MAX_VALUE / MICROS_PER_DAY;
        if (value < -limit) {
            return Long.MIN_VALUE;
        }
        return value > limit ? Long.MAX_VALUE : value * MICROS_PER_DAY;
    }
}
