package io.tidewater.reads.mirror;

import io.tidewater.core.Token;
import io.tidewater.reads.rows.KeyRows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a mirror has found for some keys, at a cut that is newer than the lookup. There may be earlier rows
 * too.
 *
 * @param since it has all their rows from this time on
 */
public record LookupResult(Token cut, long since, List<KeyRows> rows) {
    /** Reads that find more than this are counted by their bytes. */
    public static final int FEW_BYTES = 32 << 10;

    public int sizeBytes() {
        int bytes = 0;
        for (KeyRows ofKey : rows) {
            bytes += ofKey.sizeBytes();
        }
        return bytes;
    }

    /** Hears the rows, or null if the general path must read them. It runs on the mirrors' thread, and must be quick. */
    public interface Listener {
        void accept(@Nullable LookupResult found);

        /** False once the read has been answered in another way. */
        default boolean isWaiting() {
            return true;
        }
    }
}
