package io.tidewater.server.format;

/** DuckDB keeps a JSON value as it was spelled, and takes more than the standard does. */
public final class StrictJson {
    private StrictJson() {}

    /** The value on one line, without commas that end a list or an object, and with words such as {@code nan} quoted. */
    static String of(String lenient) {
        return of(lenient, true);
    }

    /** The same, but a value that is valid keeps its spaces. */
    public static String keepingValid(String lenient) {
        String strict = of(lenient, true);
        return strict.equals(of(lenient, false)) ? lenient : strict;
    }

    private static String of(String lenient, boolean mends) {
        StringBuilder strict = new StringBuilder(lenient.length());
        int start = 0;
        while (start < lenient.length()) {
            char first = lenient.charAt(start);
            int end = endOfToken(lenient, start);
            if (mends
                    && (first == ']' || first == '}')
                    && !strict.isEmpty()
                    && strict.charAt(strict.length() - 1) == ',') {
                strict.setLength(strict.length() - 1);
            }
            if (mends && isNotFinite(lenient, first == '-' ? start + 1 : start)) {
                strict.append('"').append(lenient, start, end).append('"');
            } else if (first > ' ') {
                strict.append(lenient, start, end);
            }
            start = end;
        }
        return strict.toString();
    }

    private static int endOfToken(String text, int start) {
        int end = start + 1;
        if (text.charAt(start) == '"') {
            while (end < text.length() && text.charAt(end) != '"') {
                end += text.charAt(end) == '\\' ? 2 : 1;
            }
            return Math.min(end + 1, text.length());
        }
        while (isOfWord(text.charAt(start)) && end < text.length() && isOfWord(text.charAt(end))) {
            end++;
        }
        return end;
    }

    private static boolean isOfWord(char next) {
        return next == '-' || Character.isLetter(next);
    }

    private static boolean isNotFinite(String text, int start) {
        return text.regionMatches(true, start, "nan", 0, 3) || text.regionMatches(true, start, "inf", 0, 3);
    }
}
