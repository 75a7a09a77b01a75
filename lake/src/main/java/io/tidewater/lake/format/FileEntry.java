package io.tidewater.lake.format;

import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.table.TableDefinition;

/**
 * A data file in a manifest.
 *
 * @param day since 1970, of all its rows, or {@link #UNSPLIT} or {@link #NULL_DAY}
 * @param sourceVersion the file holds no row beyond this version's boundary. It is Iceberg's data sequence number
 * @param addedVersion Iceberg's file sequence number
 */
public record FileEntry(DataFile file, int day, long sourceVersion, long addedVersion) {
    /** The file may hold any times, and is unpartitioned in Iceberg. */
    public static final int UNSPLIT = Integer.MIN_VALUE;

    /** The file is in the partition of rows without a time. */
    public static final int NULL_DAY = Integer.MIN_VALUE + 1;

    public String key() {
        return file.key();
    }

    public boolean hasDay() {
        return day > NULL_DAY;
    }

    /** Whether compaction has finished with this file. */
    public boolean isSettled(TableDefinition table, long settledBytes) {
        return file.level() > 0
                && file.sizeBytes() >= settledBytes
                && (day != UNSPLIT || table.timeColumn().isEmpty());
    }
}
