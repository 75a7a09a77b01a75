package io.tidewater.scan.engine;

import java.nio.file.Path;
import java.util.regex.Pattern;

/** Pieces of a statement's text, and changes to it that keep its meaning. */
public final class SqlText {
    /** What is changed, or else whatever can hold such text without meaning it. */
    private static final Pattern TOKEN = Pattern.compile(
            String.join(
                    "|",
                    "[eE]'(?:[^'\\\\]++|\\\\.|'')*+'",
                    "'[^']*+'",
                    "\"[^\"]*+\"",
                    "--[^\\n]*+",
                    "/\\*.*?\\*/",
                    "(?<tag>\\$(?:[A-Za-z_]\\w*+)?\\$).*?\\k<tag>",
                    "(?<limit>(?i:LIMIT)\\s++)(?=[\\d$(])",
                    "[A-Za-z_\\P{ASCII}][\\w$\\P{ASCII}]*+",
                    "\\$(?<number>\\d++)"),
            Pattern.DOTALL);

    private SqlText() {}

    /** A file's path for {@code read_parquet}, which would take some characters for wildcards. */
    public static String pathLiteral(Path path) {
        return "'" + path.toString().replaceAll("[\\[*?]", "[$0]").replace("'", "''") + "'";
    }

    /** {@code $3} becomes {@code $p3}. */
    public static String withNamedParameters(String sql) {
        return TOKEN.matcher(sql).replaceAll(token -> token.group("number") == null ? "$0" : "\\$p${number}");
    }

    /**
     * For an order with a constant limit, DuckDB keeps the best rows in memory, with room for over 10,000 in each column. For any
     * other limit it sorts them all, which can spill. Its optimizer cannot be set for one statement.
     */
    static String withSpillingLimits(String sql) {
        return TOKEN.matcher(sql)
                .replaceAll(token -> token.group("limit") == null ? "$0" : "$0(0 * random())::BIGINT + ");
    }
}
