package io.tidewater.sql.plan;

/**
 * One thing that a bound statement does with a text.
 *
 * @param type what it becomes or meets, which is never a list or a struct
 * @param isOrdered whether it was first chosen among others by the order of texts, as by {@code greatest}
 */
record TextConversion(How how, String type, boolean isOrdered) {
    static final TextConversion TEXT = new TextConversion(How.READ, "TEXT", false);
    static final TextConversion SHOWN = new TextConversion(How.SHOWN, "TEXT", false);

    enum How {
        /** DuckDB converts it unasked. */
        CONVERTED,
        /** The statement casts it, or inserts it into a column. */
        CAST,
        /** It is compared with a value that DuckDB has made text for that, as it does in rows. */
        MET,
        /** Its characters count. */
        READ,
        /** It is part of the result. */
        SHOWN
    }

    boolean isTimestamp() {
        return type.startsWith("TIMESTAMP");
    }

    /** Whether it has a time of day, with a date or without. */
    boolean hasClock() {
        return type.startsWith("TIME");
    }

    boolean isWholeNumber() {
        return type.matches("U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER");
    }

    boolean isFloating() {
        return type.matches("REAL|FLOAT|DOUBLE");
    }

    boolean isDecimal() {
        return type.startsWith("DECIMAL");
    }

    /** How many places of a fraction it keeps. */
    int scale() {
        if (isDecimal()) {
            return Integer.parseInt(type.replaceAll(".*,|\\D", ""));
        }
        return isWholeNumber() ? 0 : Integer.MAX_VALUE;
    }
}
