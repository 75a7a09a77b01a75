package io.tidewater.lake.catalog;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.format.Pointer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * The incarnation whose versions a catalog takes. A later one's epochs are above all of this one's, so its boundary
 * would pass every wait here, for rows that it does not hold.
 *
 * @param onReplaced hears of a later incarnation that the store has shown
 */
public record Incarnation(LongSupplier own, LongConsumer onReplaced) {
    public static Incarnation fixed(long number) {
        return new Incarnation(() -> number, _ -> {});
    }

    public long number() {
        return own.getAsLong();
    }

    /** Fails if a restore has taken the table. A pointer of an earlier incarnation names a version of this one's past. */
    public void require(long tableId, Pointer pointer) {
        long number = number();
        if (pointer.incarnation() > number) {
            onReplaced.accept(pointer.incarnation());
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE,
                    "Table %d has been restored into incarnation %d, so incarnation %d may not use it"
                            .formatted(tableId, pointer.incarnation(), number));
        }
    }
}
