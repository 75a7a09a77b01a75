package io.tidewater.lake.format;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.io.StreamCorruptedException;

/**
 * The errors for stored objects whose content is wrong. No retry helps, and only the object's own table is affected.
 */
public final class CorruptObjects {
    private CorruptObjects() {}

    public static TidewaterException of(String message) {
        return new TidewaterException(ErrorCode.INTERNAL, message, new StreamCorruptedException(message));
    }

    /** The table's objects are whole, but from an earlier time. Putting the right ones back mends it. */
    public static TidewaterException ofOldCopy(String storeAddress) {
        String message =
                "%s lacks rows that were durable in this table, or another of its commits, so no later row can be durable. Is it an old copy?"
                        .formatted(storeAddress);
        return new TidewaterException(ErrorCode.UNAVAILABLE, message, new StreamCorruptedException(message));
    }

    public static boolean isCauseOf(Throwable failure) {
        return failure instanceof StreamCorruptedException
                || (failure.getCause() != null && isCauseOf(failure.getCause()));
    }
}
