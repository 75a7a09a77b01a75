package io.tidewater.cli.load;

import io.tidewater.core.schema.ColumnType;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * A spelling that fits a type and may yet be something else. A column that has one is read as that type only if another of its
 * fields, or the user, settles the matter.
 *
 * @param settling the conventions with which the user does
 */
record Lookalike(Predicate<String> fits, Predicate<String> settles, Set<Convention> settling, String advice) {
    private static final String OCTET = "(25[0-5]|2[0-4]\\d|1?\\d?\\d)";
    private static final Predicate<String> GROUPED_FRACTION = whole(".*\\d(,\\d+|\\.(\\d{1,2}|\\d{4,}))");

    private static final Lookalike ADDRESS = number(whole(OCTET + "(\\." + OCTET + "){3}"));
    private static final Lookalike DIGIT_GROUPS = number(whole("\\+?\\d{1,3}((\\.\\d{3}){2,}|( \\d{3})+)"));

    private static final Lookalike PART_NUMBER = code("\\d+[eE]\\d+", ".*[.,]\\d.*|.*[eE][-+]\\d+");
    private static final Lookalike DIALLING_CODE = code("\\+\\d+", ".*[.,]\\d.*|[-\u2212]\\d.*");

    /** Footnotes and grades, such as {@code (1)} and {@code 2-}, have no fractions. */
    private static final Lookalike FOOTNOTE =
            new Lookalike(Spellings::isAccountingNegative, whole(".*[.,]\\d.*"), Set.of(), "could be a code");

    /** Standard errors are in brackets too, and open ranges end with a dash. Accounts have plain numbers as well. */
    private static final Lookalike ACCOUNTING = new Lookalike(
            Spellings::isAccountingNegative,
            field -> field.chars().anyMatch(Character::isDigit) && !Spellings.isAccountingNegative(field),
            Set.of(),
            "could be a code");

    private static final Lookalike TIME_RANGE = new Lookalike(
            whole("(?i).* \\d?\\d:\\d\\d[ \u202F]?([AP]M)? ?-\\d\\d(:\\d\\d)?"),
            whole(".*(Z|\\+[\\d:]+|:\\d\\d:\\d\\d(\\.\\d+)? ?-[\\d:]+)"),
            Set.of(Convention.OFFSETS),
            "could be a range of times; if it ends in an offset from UTC, say --offsets");

    private static final Lookalike COUNTRY =
            new Lookalike("NO"::equals, field -> !field.equals("NO"), Set.of(), "could be a country");

    /** A new column can stay TEXT and lose nothing, so more is doubted while {@code guessing} its type. */
    static List<Lookalike> of(ColumnType type, boolean guessing) {
        return switch (type.kind()) {
            case INTEGER, BIGINT, REAL, DOUBLE, DECIMAL ->
                guessing ? List.of(DIGIT_GROUPS, PART_NUMBER, DIALLING_CODE, FOOTNOTE, ACCOUNTING) : List.of(ADDRESS);
            case TIMESTAMP, TIMESTAMPTZ -> List.of(TIME_RANGE);
            case BOOLEAN -> guessing ? List.of(COUNTRY) : List.of();
            case DATE, TEXT, BLOB, UUID -> List.of();
        };
    }

    private static Lookalike number(Predicate<String> fits) {
        return new Lookalike(
                fits,
                GROUPED_FRACTION,
                Set.of(Convention.POINT, Convention.COMMA),
                "could be an address; if it is a number, say --decimal comma");
    }

    private static Lookalike code(String fits, String settles) {
        return new Lookalike(whole(fits), whole(settles), Set.of(), "could be a code");
    }

    private static Predicate<String> whole(String pattern) {
        return Pattern.compile(pattern).asMatchPredicate();
    }
}
