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

    /** The statement without any semicolon or white space that a script has after the comment that names its dialect. */
    public static String trimmed(String sql) {
        int end = sql.length();
        while (end > 0 && (sql.charAt(end - 1) == ';' || Character.isWhitespace(sql.charAt(end - 1)))) {
            end--;
        }
        return sql.startsWith(POSTGRES.mark, end - POSTGRES.mark.length()) ? sql.substring(0, end) : sql;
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
