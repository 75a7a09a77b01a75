package io.tidewater.spi.node;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.util.stream.Stream;

/** Tells the failures that call for {@link Halving}, also after they have come from another node. */
public final class LackOfRoom {
    private LackOfRoom() {}

    /** Whether the work was refused as too large, or has filled a disk. */
    public static boolean explains(TidewaterException failure) {
        return failure.code() == ErrorCode.TOO_LARGE
                || Stream.of("No space left on device", "Disk quota exceeded")
                        .anyMatch(failure.problem().message()::contains);
    }
}
