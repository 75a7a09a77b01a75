package io.tidewater.check.history;

import java.util.Locale;

/** The levels of an acknowledgment, weakest first. Each is also the name of a stage. */
public enum AckLevel {
    ACCEPTED,
    REPLICATED,
    DURABLE;

    public static AckLevel parse(String text) {
        return valueOf(text.toUpperCase(Locale.ROOT));
    }

    public String text() {
        return name().toLowerCase(Locale.ROOT);
    }

    public boolean atLeast(AckLevel other) {
        return compareTo(other) >= 0;
    }
}
