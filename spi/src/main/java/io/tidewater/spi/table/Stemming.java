package io.tidewater.spi.table;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.util.Arrays;
import java.util.Locale;

/** Whose rules cut the endings off words before a search compares them. */
public enum Stemming {
    NONE,
    ENGLISH;

    /** Fails with INVALID_SQL if there is none of this name. */
    public static Stemming named(String name) {
        return Arrays.stream(values())
                .filter(stemming -> stemming.label().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> new TidewaterException(ErrorCode.INVALID_SQL, "Stemming is 'english' or 'none'"));
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
