package io.tidewater.spi.lake;

import io.tidewater.core.PositionRanges;
import io.tidewater.core.schema.Column;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One Parquet file of a table. It has field IDs, and the columns {@code _partition} and {@code _position}.
 *
 * @param level 0 for a freshly sealed file, and higher after each compaction
 * @param writer the node that wrote it, which is likely to have it cached; empty if unknown
 * @param bounds may be left out of a scan's files once they have been used to prune
 */
public record DataFile(String key, long sizeBytes, long rowCount, int level, String writer, List<ColumnBounds> bounds) {
    /** False if its bounds show that it has none of these positions. */
    public boolean mayHold(PositionRanges ranges) {
        Extent partitions = extentOf(Column.PARTITION);
        Extent positions = extentOf(Column.POSITION);
        return IntStream.range(0, ranges.size())
                .anyMatch(at -> partitions.meets(ranges.partition(at), ranges.partition(at))
                        && positions.meets(ranges.after(at) + 1, ranges.through(at)));
    }

    private record Extent(long lower, long upper) {
        boolean meets(long first, long last) {
            return first <= upper && lower <= last;
        }
    }

    private Extent extentOf(Column column) {
        return bounds.stream()
                .filter(own -> own.fieldId() == column.fieldId())
                .map(own -> new Extent(
                        ColumnBounds.number(own.lower(), Long.MIN_VALUE),
                        ColumnBounds.number(own.upper(), Long.MAX_VALUE)))
                .findFirst()
                .orElse(new Extent(Long.MIN_VALUE, Long.MAX_VALUE));
    }
}
