package io.tidewater.spi.sql;

import java.util.List;

/**
 * What a statement makes of an {@link Untyped} value.
 *
 * @param index the value's
 * @param types those that it becomes, the first one first. None is a list or a struct
 */
public record MetType(int index, List<String> types, How how) {
    public enum How {
        /** The statement casts it, or inserts it. */
        CAST,
        /** The statement casts it to text, and that text to the type. */
        CAST_AS_TEXT,
        /** DuckDB converts it for a function. */
        ARGUMENT,
        /** It is compared with a value of the type, or is an alternative to one. */
        OPERAND,
        /** It is a value of a column that has its type from others, as in a UNION. */
        COLUMN,
        /** It is a subquery's column that is read as text too. */
        ALSO_TEXT
    }
}
