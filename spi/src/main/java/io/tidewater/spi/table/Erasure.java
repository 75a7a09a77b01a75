package io.tidewater.spi.table;

import io.tidewater.core.PositionRanges;

/**
 * One ERASE whose rows may still be in files. Its condition can hold personal data, so that lies in an object of its own,
 * and never in the controller's log or the table's metadata.
 *
 * @param checksum the CRC32C of that object
 */
public record Erasure(String conditionKey, int conditionBytes, int checksum, Footprint footprint) {
    /**
     * Roughly where an ERASE's rows were. It is all that is kept of them, to tell which reads of earlier cuts would differ.
     *
     * @param schemaVersion the one that the ERASE made
     * @param rows in each partition, from the first of them to the last
     * @param firstTime the start of the first one's day, in the unit of the time column. Likewise {@code lastTime} ends a day.
     *     If none of the rows has a time, the first is after the last
     */
    public record Footprint(int schemaVersion, PositionRanges rows, long firstTime, long lastTime) {
        /** One that covers both. */
        Footprint plus(Footprint later) {
            PositionRanges both = rows.plus(later.rows.minus(rows));
            PositionRanges.Builder hull = new PositionRanges.Builder();
            for (int range = 0; range < both.size(); range++) {
                boolean follows = range > 0 && both.partition(range - 1) == both.partition(range);
                hull.add(
                        both.partition(range),
                        follows ? both.through(range - 1) : both.after(range),
                        both.through(range));
            }
            return new Footprint(
                    later.schemaVersion,
                    hull.build(),
                    Math.min(firstTime, later.firstTime),
                    Math.max(lastTime, later.lastTime));
        }
    }

    public StoredObject object() {
        return new StoredObject(conditionKey, conditionBytes, checksum);
    }

    public int schemaVersion() {
        return footprint.schemaVersion();
    }
}
