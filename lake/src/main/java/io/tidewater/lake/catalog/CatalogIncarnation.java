package io.tidewater.lake.catalog;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.format.Pointer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Keeps a catalog from adopting versions that a later incarnation of the cluster has committed, after a restore. That
 * one's epochs are above all of this one's, so its boundary would satisfy every wait here, for rows that it does not
 * hold.
 *
 * @param onReplaced hears of a later incarnation that the store has shown
 */
public record CatalogIncarnation(LongSupplier own, LongConsumer onReplaced) {
    public static CatalogIncarnation fixed(long number) {
        return new CatalogIncarnation(() -> number, _ -> {});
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
                    "Table %s has been restored into incarnation %s, so incarnation %s may not use it"
                            .formatted(tableId, pointer.incarnation(), number));
        }
    }
}
