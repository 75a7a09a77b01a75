package io.tidewater.bench.workload;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks and arithmetic that the parts of a workload share. */
final class Rules {
    private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9_]{0,62}");

    private Rules() {}

    static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }

    /** Names go into SQL, so they are kept plain. */
    static void requireName(@Nullable String name) {
        require(
                name != null && NAME.matcher(name).matches(),
                "'%s' is not a name of lower-case letters, digits and underscores".formatted(name));
    }

    static void requireShare(String field, double value) {
        require(value >= 0 && value < 1, field + " must be at least 0 and below 1");
    }

    static int scale(int count, double factor) {
        return Math.clamp(Math.round(count * factor), 1, Integer.MAX_VALUE);
    }
}
