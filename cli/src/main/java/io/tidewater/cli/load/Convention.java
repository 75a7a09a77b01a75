package io.tidewater.cli.load;

import io.tidewater.core.schema.ColumnType;
import java.util.List;

/** One of two ways to read the same characters. */
public enum Convention {
    POINT("--decimal point"),
    COMMA("--decimal comma"),
    DAY_FIRST("--dates day-first"),
    MONTH_FIRST("--dates month-first"),
    /** A time that ends in {@code 10:00-11:00} has an offset, and is no range. */
    OFFSETS("--offsets"),
    /** For types that have only one spelling. */
    PLAIN("");

    final String option;

    Convention(String option) {
        this.option = option;
    }

    static List<Convention> of(ColumnType type) {
        return switch (type.kind()) {
            case INTEGER, BIGINT, REAL, DOUBLE, DECIMAL -> List.of(POINT, COMMA);
            case DATE, TIMESTAMP, TIMESTAMPTZ -> List.of(DAY_FIRST, MONTH_FIRST);
            case BOOLEAN, TEXT, BLOB, UUID -> List.of(PLAIN);
        };
    }
}
