package io.tidewater.cli.shell;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * SQL text, split at the semicolons that stand outside strings, quoted names and comments.
 *
 * @param statements those that a semicolon ends, without it
 * @param rest what follows the last semicolon, or empty if that is only space and whole comments
 */
public record Script(List<String> statements, String rest) {
    private static final Pattern PIECE = Pattern.compile(
            String.join(
                    "|",
                    "(?<blank>\\s+|--[^\\r\\n]*)",
                    "(?<comment>/\\*)",
                    "[eE]'(?:[^'\\\\]++|\\\\.|'')*+'?",
                    "'[^']*'?",
                    "\"[^\"]*\"?",
                    "(?<tag>\\$(?:[A-Za-z_[^\\p{ASCII}\\p{Z}]][\\w[^\\p{ASCII}\\p{Z}]]*)?\\$).*?(?:\\k<tag>|\\z)",
                    "[\\w[^\\p{ASCII}\\p{Z}]][\\w[^\\p{ASCII}\\p{Z}]$]*",
                    "."),
            Pattern.DOTALL);

    public static Script split(String text) {
        List<String> statements = new ArrayList<>();
        Matcher piece = PIECE.matcher(text);
        int start = -1;
        int at = 0;
        while (piece.find(at)) {
            int commentEnd = piece.group("comment") == null ? 0 : endOfComment(text, at);
            if (commentEnd < 0) {
                return new Script(statements, text.substring(start < 0 ? at : start));
            }
            if (text.charAt(at) == ';') {
                if (start >= 0) {
                    statements.add(text.substring(start, at));
                }
                start = -1;
            } else if (start < 0 && commentEnd == 0 && piece.group("blank") == null) {
                start = at;
            }
            at = Math.max(commentEnd, piece.end());
        }
        return new Script(statements, start < 0 ? "" : text.substring(start));
    }

    /** All statements, when no more text will come. */
    public List<String> all() {
        List<String> all = new ArrayList<>(statements);
        if (!rest.isEmpty()) {
            all.add(rest);
        }
        return all;
    }

    /** Comments nest. It returns -1 for one that is not closed. */
    private static int endOfComment(String text, int start) {
        int depth = 0;
        int at = start;
        while (at < text.length()) {
            int change = text.startsWith("/*", at) ? 1 : text.startsWith("*/", at) ? -1 : 0;
            depth += change;
            at += change == 0 ? 1 : 2;
            if (depth == 0) {
                return at;
            }
        }
        return -1;
    }
}
