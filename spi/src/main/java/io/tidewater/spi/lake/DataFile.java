package io.tidewater.spi.lake;

import java.util.List;

/**
 * One Parquet file of a table. It has field IDs, and the columns {@code _partition} and {@code _position}.
 *
 * @param level 0 for a freshly sealed file, and higher after each compaction
 * @param writer the node that wrote it, which is likely to have it cached; empty if unknown
 * @param bounds may be left out of a scan's files once they have been used to prune
 */
public record DataFile(
        String key, long sizeBytes, long rowCount, int level, String writer, List<ColumnBounds> bounds) {}
