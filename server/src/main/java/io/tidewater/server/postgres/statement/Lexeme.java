package io.tidewater.server.postgres.statement;

/**
 * A piece of SQL text.
 *
 * @param value a word in lower case, a name or string without its quotes and escapes, or else the text itself
 */
public record Lexeme(Kind kind, String value, int start, int end) {
    public enum Kind {
        WORD,
        QUOTED_NAME,
        STRING,
        NUMBER,
        PARAMETER,
        SYMBOL,
        END
    }

    /** Whether it is this keyword or symbol. */
    public boolean is(String text) {
        return (kind == Kind.WORD || kind == Kind.SYMBOL) && value.equals(text);
    }

    public boolean isName() {
        return kind == Kind.WORD || kind == Kind.QUOTED_NAME;
    }

    /** The 1 of {@code $1}. */
    public int parameterNumber() {
        return Integer.parseInt(value, 1, value.length(), 10);
    }
}
