package io.tidewater.sql.statement;

import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Refuses nesting that would exhaust the memory of DuckDB's parser, and so end other statements with it. The parser takes
 * kilobytes for each open parenthesis, and copies the x of {@code CASE x WHEN ...} for each WHEN.
 */
final class NestingLimit {
    private static final long MAX_COPIED_TOKENS = 100_000;
    private static final int MAX_OPEN_PARENTHESES = 2_000;

    /** An unfinished CASE. Its subject's size is unknown until its first WHEN. */
    private record Open(long start, long subjectTokens) {}

    private NestingLimit() {}

    static void check(String sql) {
        Deque<Open> open = new ArrayDeque<>();
        long written = 0;
        long copied = 0;
        int depth = 0;
        for (SqlTokenizer tokens = new SqlTokenizer(sql);
                tokens.peek().kind() != SqlTokenizer.Kind.END;
                tokens.take()) {
            long position = written++ + copied;
            switch (open.isEmpty() && !tokens.keyword().equals("CASE") ? "" : tokens.keyword()) {
                case "CASE" -> open.push(new Open(position + 1, -1));
                case "END" -> open.pop();
                case "WHEN" -> {
                    Open innermost = open.pop();
                    boolean first = innermost.subjectTokens() < 0;
                    open.push(first ? new Open(innermost.start(), position - innermost.start()) : innermost);
                    copied += first ? 0 : innermost.subjectTokens();
                }
                default -> {}
            }
            SqlTokenizer.Token token = tokens.peek();
            if (token.kind() == SqlTokenizer.Kind.SYMBOL) {
                depth += token.text().equals("(") ? 1 : token.text().equals(")") ? -1 : 0;
            }
            if (copied > MAX_COPIED_TOKENS || depth > MAX_OPEN_PARENTHESES) {
                throw SqlErrors.tooDeep();
            }
        }
    }
}
