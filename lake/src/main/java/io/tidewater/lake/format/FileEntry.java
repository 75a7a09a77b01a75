package io.tidewater.lake.format;

import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.ParquetFiles;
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
    public static final int UNSPLIT = ParquetFiles.OTHER_DAYS;

    /** The file is in the partition of rows without a time. */
    public static final int NULL_DAY = UNSPLIT + 1;

    /**
     * A sealed file of one day stays as it is from this share of the settled size. Only its first merge would cost a fast stream as
     * much again as its seals do. See journal/sealing-once.md.
     */
    private static final int FINAL_DIVISOR = 4;

    private static final long MIN_FINAL_BYTES = 8 << 20;

    public String key() {
        return file.key();
    }

    public boolean hasDay() {
        return day > NULL_DAY;
    }

    public boolean isLarge(long settledBytes) {
        return file.sizeBytes() >= settledBytes || ObjectKeys.isFull(file);
    }

    /** Whether compaction has finished with this file. A merged one that is still spread over too many days stays so. */
    public boolean isSettled(TableDefinition table, long settledBytes) {
        boolean hasEnough = file.level() > 0
                ? isLarge(settledBytes)
                : file.sizeBytes() >= Math.max(MIN_FINAL_BYTES, settledBytes / FINAL_DIVISOR)
                        && (day != UNSPLIT || table.timeColumn().isEmpty());
        return hasEnough
                && (day != UNSPLIT
                        || table.timeColumn()
                                .map(time -> FileBounds.times(file, time).dayCount() > ParquetFiles.MAX_DAYS)
                                .orElse(true));
    }
}
