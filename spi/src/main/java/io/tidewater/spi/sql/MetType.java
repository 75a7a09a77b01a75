package io.tidewater.spi.sql;

import java.util.List;

/**
 * What a statement makes of an {@link Untyped} value.
 *
 * @param index the value's
 * @param types those that it becomes, the first one first. None is a list or a struct
 * @param isDirect whether it gets its type where it stands. Else it is text first, and there is no telling what else reads that
 */
public record MetType(int index, List<String> types, How how, boolean isDirect) {
    public enum How {
        /** The statement casts it, or inserts it. */
        CAST,
        /** The statement casts it to text, and that text to the type. */
        CAST_AS_TEXT,
        /** DuckDB converts it for a function. */
        ARGUMENT,
        /** It is compared with a value of the type. */
        OPERAND,
        /** It is an alternative to a value of the type, as in a UNION or {@code coalesce}. */
        ALTERNATIVE,
        /** It is read as text too. */
        ALSO_TEXT
    }
}
