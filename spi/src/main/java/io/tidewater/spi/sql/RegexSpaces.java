package io.tidewater.spi.sql;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What {@code \s} matches in one of PostgreSQL's regular expressions. RE2's own class has only some of ASCII's spaces. */
public enum RegexSpaces {
    /** As under the C library's locales, which most databases have. */
    BREAKING(
            "\\x0B\u1680\u2000-\u2006\u2008-\u200A\u2028\u2029\u205F\u3000",
            "!-\u167F\u1681-\u1FFF\u2007\u200B-\u2027\u202A-\u205E"),

    /** With the no-break spaces, as under PostgreSQL's built-in locale. Statements below feature level 7 have these. */
    UNICODE(
            "\\x0B\\x85\\xA0\u1680\u2000-\u200A\u2028\u2029\u202F\u205F\u3000",
            "!-\\x84\\x86-\\x9F\\xA1-\u167F\u1681-\u1FFF\u200B-\u2027\u202A-\u202E\u2030-\u205E");

    private static final Pattern MEMBER = Pattern.compile("(?s)\\[:space:]|\\\\.");

    /** Each ends in a class, which no hyphen behind it makes a range of. */
    private final String spaces;

    private final String others;

    RegexSpaces(String beyondRe2, String othersBetween) {
        spaces = beyondRe2 + "\\s";
        others = "\\x00-\\x08\\x0E-\\x1F" + othersBetween + "\u2060-\u2FFF\u3001-\uDBFF\uDFFF\\d";
    }

    /** One of {@link RegexTree#partsOf}, with its classes of spaces spelled out. */
    String spellOut(String part) {
        if (!part.startsWith("[")) {
            return part.equals("\\s") ? "[" + spaces + "]" : part.equals("\\S") ? "[^" + spaces + "]" : part;
        }
        return part.equals("[:space:]")
                ? part
                : MEMBER.matcher(part)
                        .replaceAll(member -> Matcher.quoteReplacement(
                                switch (member.group()) {
                                    case "\\s", "[:space:]" -> spaces;
                                    case "\\S" -> others;
                                    default -> member.group();
                                }));
    }
}
