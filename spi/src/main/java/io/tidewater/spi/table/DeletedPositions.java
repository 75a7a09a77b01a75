package io.tidewater.spi.table;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The rows that a DELETE found, as the bytes of a {@code PositionSet}. They lie here if they are few, and else in the object. */
@SuppressWarnings("ArrayRecordComponent")
public record DeletedPositions(
        byte @Nullable [] bytes, @Nullable StoredObject object) {
    /** So that 200 DELETEs take a tenth of a definition's room. */
    public static final int MAX_INLINE_BYTES = 512;

    public int sizeBytes() {
        return object != null ? object.sizeBytes() : Objects.requireNonNull(bytes).length;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof DeletedPositions positions
                && Arrays.equals(bytes, positions.bytes)
                && Objects.equals(object, positions.object);
    }

    @Override
    public int hashCode() {
        return Objects.hash(Arrays.hashCode(bytes), object);
    }
}
