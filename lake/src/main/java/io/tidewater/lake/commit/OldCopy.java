package io.tidewater.lake.commit;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;

/** A committer's refusal to build on a store that has gone back. Other nodes get only its words. */
public final class OldCopy {
    private static final String WORDS = "lacks rows that were durable in this table, so no later one can be";

    private OldCopy() {}

    static TidewaterException at(String storeAddress) {
        return new TidewaterException(
                ErrorCode.UNAVAILABLE, "%s %s. Is it an old copy?".formatted(storeAddress, WORDS));
    }

    public static boolean isShownBy(Throwable failure) {
        return TidewaterException.from(failure).problem().message().contains(WORDS);
    }
}
