package io.tidewater.core.schema;

/** Users' names in SQL. */
public final class Identifiers {
    private Identifiers() {}

    /** A name as SQL text that can only be read as that name. */
    public static String quote(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }
}
