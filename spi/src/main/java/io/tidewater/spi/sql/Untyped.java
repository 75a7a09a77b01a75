package io.tidewater.spi.sql;

import org.jspecify.annotations.Nullable;

/**
 * A string or a parameter that takes its type from where it stands, as in PostgreSQL.
 *
 * @param text null if the statement is only described
 * @param ownType the type that the text suggests, for a function that takes no text, or empty
 * @param isText whether the client has said that it is text, so that only DuckDB's own conversions of it count
 */
public record Untyped(@Nullable String text, String ownType, boolean isText) {
    /** What begins the string that stands for one in a statement. Its index follows. */
    public static final String MARK = "\1untyped ";

    /**
     * A list after IN that ends in {@code CASE WHEN 'this' IS NOT NULL THEN first_item END} stands for an array, whose numbers keep their
     * own type. To a node that does not know the mark, it only repeats an item.
     */
    public static final String ARRAY_MARK = "\1array";
}
