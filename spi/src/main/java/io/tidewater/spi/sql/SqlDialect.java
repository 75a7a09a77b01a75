package io.tidewater.spi.sql;

/**
 * Whose meanings a statement's expressions have. PostgreSQL's is named by a comment that ends the statement. So whatever is kept by
 * its text, such as a plan or a view, is kept with its dialect.
 */
public enum SqlDialect {
    DUCKDB(""),
    POSTGRES("\n/* dialect: postgres */");

    private final String mark;

    SqlDialect(String mark) {
        this.mark = mark;
    }

    public static SqlDialect of(String sql) {
        return sql.endsWith(POSTGRES.mark) ? POSTGRES : DUCKDB;
    }

    /** The statement with a last comment that names its dialect laid out as {@link #of} expects, whatever a script has around it. */
    public static String trimmed(String sql) {
        String comment = POSTGRES.mark.strip();
        int start = endOfText(sql, sql.length()) - comment.length();
        return sql.startsWith(comment, start) ? sql.substring(0, endOfText(sql, start)) + POSTGRES.mark : sql;
    }

    /** Goes back over semicolons and white space. */
    private static int endOfText(String sql, int from) {
        int end = from;
        while (end > 0 && (sql.charAt(end - 1) == ';' || Character.isWhitespace(sql.charAt(end - 1)))) {
            end--;
        }
        return end;
    }

    /** The statement without the comment that names its dialect. */
    public static String unmarked(String sql) {
        return sql.substring(0, sql.length() - of(sql).mark.length());
    }

    /** The statement in this dialect, unless it names its own. */
    public String mark(String sql) {
        return of(sql) == DUCKDB ? sql + mark : sql;
    }
}
