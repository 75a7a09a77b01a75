package io.tidewater.core.schema;

/** Users' names in SQL. */
public final class Identifiers {
    private static final String WIDE_SPACES = "\u00A0\u202F\u205F\u2060\u3000\uFEFF";

    private Identifiers() {}

    /** The form in which DuckDB compares a name. It ignores the case of ASCII letters alone. */
    public static String fold(String name) {
        char[] folded = name.toCharArray();
        for (int at = 0; at < folded.length; at++) {
            folded[at] = folded[at] < 0x80 ? Character.toLowerCase(folded[at]) : folded[at];
        }
        return new String(folded);
    }

    /** Whether DuckDB takes the two for one name. */
    public static boolean same(String left, String right) {
        return left.equalsIgnoreCase(right) && fold(left).equals(fold(right));
    }

    /** Whether DuckDB takes the character for a space between words. All else beyond ASCII can be part of a name. */
    public static boolean isSpace(char c) {
        return c <= ' ' || (c >= 0x2000 && c <= 0x200B) || (c > 0x7F && WIDE_SPACES.indexOf(c) >= 0);
    }

    /** A name as SQL text that can only be read as that name. */
    public static String quote(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }
}
