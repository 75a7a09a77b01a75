package io.tidewater.sql.statement;

import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayDeque;
import java.util.Deque;

/** DuckDB's parser copies the x of {@code CASE x WHEN ...} for each WHEN, so nesting those can exhaust memory at once. */
final class CaseCopies {
    private static final long MAX_COPIED_TOKENS = 100_000;

    /** An unfinished CASE. Its subject's size is unknown until its first WHEN. */
    private record Open(long start, long subjectTokens) {}

    private CaseCopies() {}

    static void check(String sql) {
        Deque<Open> open = new ArrayDeque<>();
        long written = 0;
        long copied = 0;
        for (Tokens tokens = new Tokens(sql); tokens.peek().kind() != Tokens.Kind.END; tokens.take()) {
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
            if (copied > MAX_COPIED_TOKENS) {
                throw SqlErrors.tooDeep();
            }
        }
    }
}
