package io.tidewater.sql.run;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.sql.statement.SqlTokenizer;
import io.tidewater.sql.tree.SqlErrors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** DuckDB's errors point into rewritten SQL that the user has never seen. This points them into the user's own. */
final class ErrorPositions {
    private static final Pattern ENGINE_ERROR =
            Pattern.compile("(?s)(\\w[\\w ]{0,30} Error: .*?)\\s*\\n(LINE \\d+: [^\\n]*)\\n( *)\\^+\\s*");

    /** The first name or string from the caret on, past any casts that planning has added. */
    private static final Pattern POINTED_AT = Pattern.compile("\"((?:[^\"]++|\"\")++)\"(?!\\.)|'((?:[^']++|'')++)'");

    private ErrorPositions() {}

    static TidewaterException relocate(TidewaterException error, String sql) {
        Matcher parts = ENGINE_ERROR.matcher(String.valueOf(error.getMessage()));
        if (error.code() != ErrorCode.INVALID_SQL || !parts.matches()) {
            return error;
        }
        String line = parts.group(2);
        String rest =
                line.substring(Math.min(parts.group(3).length(), line.length())).replaceFirst("^(\"[^\"]*\"\\.)+", "");
        Matcher word = POINTED_AT.matcher(rest);
        int index = word.find() ? SqlTokenizer.indexOf(sql, word.group(1) == null ? word.group(2) : word.group(1)) : -1;
        String message = index < 0
                ? parts.group(1)
                : SqlErrors.at(sql, index, parts.group(1)).getMessage();
        return new TidewaterException(error.problem().withCode(error.code(), String.valueOf(message)), error);
    }
}
