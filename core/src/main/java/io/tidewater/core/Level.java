package io.tidewater.core;

import java.util.Locale;

/** How safe an acknowledged row is, in rising order. */
public enum Level {
    /** The leader has sequenced it. */
    ACCEPTED,
    /** It is fsynced on two of three replicas. */
    REPLICATED,
    /** It is in a committed Iceberg snapshot. */
    DURABLE;

    public static Level parse(String text) {
        for (Level level : values()) {
            if (level.name().equalsIgnoreCase(text)) {
                return level;
            }
        }
        throw new TidewaterException(
                ErrorCode.INVALID_REQUEST, "Unknown level '%s'; use accepted, replicated or durable".formatted(text));
    }

    public boolean reaches(Level wanted) {
        return compareTo(wanted) >= 0;
    }

    /** The name in requests and answers. It is also the name of the level's stage. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
