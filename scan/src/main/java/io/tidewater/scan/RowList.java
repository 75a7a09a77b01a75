package io.tidewater.scan;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.columns.vector.ValueRange;
import java.security.SecureRandom;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A {@link PositionSet} as it travels: by itself, or as the name of an object in the store that holds it.
 *
 * @param id drawn at random. Nodes know by it what they have worked out from the list before
 * @param firstTime no listed row has a lower value in the table's time column, and likewise {@code lastTime}
 * @param key null if it is not in the store
 * @param bytes null if they must be read from there
 */
public record RowList(
        long id, long firstTime, long lastTime, @Nullable String key, long sizeBytes, byte @Nullable [] bytes) {
    private static final SecureRandom IDS = new SecureRandom();

    public static RowList of(PositionSet rows, long firstTime, long lastTime) {
        return new RowList(IDS.nextLong(), firstTime, lastTime, null, rows.toBytes().length, rows.toBytes());
    }

    /** One whose ID follows from its rows, for a set that each read makes anew. */
    public static RowList ofContent(PositionSet rows, long firstTime, long lastTime) {
        byte[] bytes = new byte[rows.bytes().remaining()];
        rows.bytes().get(bytes);
        UUID digest = UUID.nameUUIDFromBytes(bytes);
        return new RowList(
                digest.getMostSignificantBits() ^ digest.getLeastSignificantBits(),
                firstTime,
                lastTime,
                null,
                bytes.length,
                bytes);
    }

    public RowList storedAs(String storeKey, boolean keepsBytes) {
        return new RowList(id, firstTime, lastTime, storeKey, sizeBytes, keepsBytes ? bytes : null);
    }

    /** Whether it may list one of some rows, given their times. */
    boolean mayList(ValueRange times) {
        return !(times instanceof ValueRange.Numbers(long lower, long upper))
                || (lower <= lastTime && firstTime <= upper);
    }
}
