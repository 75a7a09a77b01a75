package io.tidewater.sql.plan;

import io.tidewater.spi.sql.TimeText;
import io.tidewater.spi.sql.WordedText;
import io.tidewater.sql.plan.TextConversion.How;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Operator;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Says which parameters that came as text DuckDB could misread. It reads text as whatever type stands beside it, which drops a time's
 * offset, cuts a time to its date and rounds a fraction. {@link TextUses} keeps their values.
 */
public final class TextParameters {
    /** What a text spells. */
    enum Kind {
        FRACTION,
        /** A time after midnight, in UTC or in no zone. */
        TIME,
        /** A date or its midnight, which only a row can make DuckDB misread. */
        DAY,
        TIME_WITH_OFFSET,
        /** Beside a date, this is how drivers spell that date. */
        MIDNIGHT_WITH_OFFSET,
        /** A time with a word such as PM. */
        WORDED,
        /** A time whose zone DuckDB reads rightly, and which counts only beside an instant. */
        ZONED,
        /** A constant that is {@link ScaledText}. It means what DuckDB means by it, so it never becomes a value. */
        SCALED
    }

    /** What stands in the place of a use. */
    enum Reading {
        AS_GIVEN,
        /** The same number, spelled without its exponent. */
        PLAIN,
        /** The same time, spelled so that it needs no offset. */
        IN_UTC,
        /** The same time, spelled without its word. */
        UNWORDED,
        /** That spelling as the type which it meets. */
        AS_TIME,
        AS_TIMESTAMP,
        AS_TIMESTAMPTZ,
        /** A value of the type that keeps all of it. */
        TYPED,
        /** The same, as a TIMESTAMP, where the type that the text would have become is not known. */
        TYPED_IN_UTC,
        /** The text as it is, while what functions compute from it becomes a value of that type. */
        COMPUTED_TYPED,
        /** For the empty string that such a value is compared with, and which is less than any other text. */
        LEAST_NUMBER,
        LEAST_TIME;

        private static final Set<Reading> VALUES = Set.of(AS_TIME, AS_TIMESTAMP, AS_TIMESTAMPTZ, TYPED, TYPED_IN_UTC);

        static boolean isValue(@Nullable Reading reading) {
            return reading != null && VALUES.contains(reading);
        }
    }

    private static final int MAX_NUMBER_CHARS = 1_000;
    private static final Pattern FRACTION =
            Pattern.compile("\\s*+[-+]?(?=\\.?\\d)[\\d_]*+(\\.[\\d_]*+([eE][-+]?\\d{1,3})?|[eE][-+]?\\d{1,3})\\s*+");
    private static final Pattern PAST_MIDNIGHT = Pattern.compile(
            "\\s*+\\d{4,6}[-/ ]\\d\\d?[-/ ]\\d\\d?(T|\\s++)(?=\\d\\d?:)[0:.]*+[1-9][\\d:.]*+ ?([-+][\\d:]++|[A-Za-z]\\S*+)?\\s*+");

    private static final Pattern DAY = Pattern.compile("\\s*+\\d{4,6}[-/]\\d\\d?[-/]\\d\\d?([T\\s][0:.+\\sZ]*+)?");

    private static final Pattern WITH_ZONE = Pattern.compile(":[\\d.]++[-+ ]");

    private static final Pattern TEXT_FUNCTION = Pattern.compile(
            "split_part|left|right|substr(ing)?|replace|translate|regexp_replace|concat(_ws)?|\\|\\||lower|upper|[lr]?trim|[lr]pad");

    private TextParameters() {}

    /** Whether any value is such a text, in a statement that {@linkplain #hasDates has dates} or not. */
    static boolean areIn(List<@Nullable Object> given, boolean hasDates) {
        return given.stream().anyMatch(value -> kindOf(value, hasDates) != null || ScaledText.is(value));
    }

    /** False if no value in the statement can be a DATE, which spares most times a look at their uses. */
    public static boolean hasDates(ParsedSelect statement, Collection<Source> sources) {
        return statement.makesDates()
                || sources.stream()
                        .flatMap(source -> source.columns().stream())
                        .anyMatch(column -> column.sqlType().equals("DATE"));
    }

    static boolean makesDate(Expr node) {
        return (node instanceof Expr.Cast cast && cast.type().matches("(?is).*\\bdate\\b.*"))
                || Exprs.isCall(node, "make_date")
                || Exprs.isCall(node, "last_day");
    }

    /** A list of columns is compared as a row is. */
    static boolean makesRow(Expr node) {
        boolean isList = Exprs.isCall(node, "list_value") || Exprs.isOperation(node, Operator.ARRAY);
        return Exprs.isCall(node, "row")
                || Exprs.isCall(node, "struct_pack")
                || (isList && node.contains(Expr.Name.class::isInstance));
    }

    /** Null for a value that DuckDB cannot misread. */
    static @Nullable Kind kindOf(@Nullable Object value, boolean hasDates) {
        return switch (value) {
            case WordedText(String given, String meant) -> given.equals(meant) ? Kind.ZONED : Kind.WORDED;
            case TimeText time ->
                PAST_MIDNIGHT.matcher(time.given()).matches() ? Kind.TIME_WITH_OFFSET : Kind.MIDNIGHT_WITH_OFFSET;
            case String text
            when text.length() <= MAX_NUMBER_CHARS && FRACTION.matcher(text).matches() -> Kind.FRACTION;
            case String text when hasDates && PAST_MIDNIGHT.matcher(text).matches() -> Kind.TIME;
            case null, default -> null;
        };
    }

    /** For a statement that builds rows. DuckDB compares a field with a text by making text of the field, so every spelling counts. */
    static @Nullable Kind kindBesideRows(@Nullable Object value) {
        Kind kind = kindOf(value, true);
        return kind == null && value instanceof String text && DAY.matcher(text).matches() ? Kind.DAY : kind;
    }

    /** Empty if the text is needed both as it is and as a value. */
    static Optional<Reading> read(Object value, Kind kind, Set<TextConversion> destinations) {
        if (kind == Kind.WORDED || kind == Kind.ZONED) {
            return readWorded(kind, destinations);
        }
        if (kind == Kind.SCALED) {
            return readScaled(((Expr.Literal) value).text(), destinations);
        }
        Reading wanted = Reading.AS_GIVEN;
        boolean loses = false;
        boolean isRead = false;
        for (TextConversion to : destinations) {
            Reading reading = readingFor(kind, to);
            wanted = reading.compareTo(wanted) > 0 ? reading : wanted;
            loses |= reading != Reading.AS_GIVEN && loses(value, kind, to);
            isRead |= reading == Reading.AS_GIVEN && needsText(kind, to);
        }
        if (isRead) {
            return loses ? Optional.empty() : Optional.of(Reading.AS_GIVEN);
        }
        if (destinations.contains(TextConversion.SHOWN)) {
            return Optional.of(loses ? Reading.TYPED : Reading.AS_GIVEN);
        }
        return Optional.of(wanted);
    }

    /** A cast of the text on its way has a guard of its own. */
    private static Optional<Reading> readScaled(String text, Set<TextConversion> destinations) {
        if (destinations.stream().noneMatch(to -> to.type().equals("TEXT"))) {
            return Optional.of(
                    destinations.stream().anyMatch(TextConversion::isDecimal) ? Reading.PLAIN : Reading.AS_GIVEN);
        }
        boolean loses = destinations.stream()
                .anyMatch(to -> to.isDecimal()
                        && to.how() == How.CONVERTED
                        && ScaledText.widthIn(to.type()) < ScaledText.digitsIn(text));
        return loses ? Optional.empty() : Optional.of(Reading.AS_GIVEN);
    }

    private static Optional<Reading> readWorded(Kind kind, Set<TextConversion> destinations) {
        Reading wanted = destinations.stream()
                .map(TextParameters::readingOfWorded)
                .filter(reading -> kind != Kind.ZONED || reading != Reading.UNWORDED)
                .reduce(Reading.AS_GIVEN, (one, other) -> one.compareTo(other) > 0 ? one : other);
        boolean isText = destinations.stream().anyMatch(to -> to.type().equals("TEXT"));
        return isText && wanted != Reading.AS_GIVEN ? Optional.empty() : Optional.of(wanted);
    }

    private static Reading readingOfWorded(TextConversion to) {
        if (to.type().equals("DATE")) {
            return to.how() != How.CAST ? Reading.AS_TIMESTAMP : Reading.UNWORDED;
        }
        if (!to.hasClock() || !(to.how() == How.MET || to.isOrdered())) {
            return to.hasClock() ? Reading.UNWORDED : Reading.AS_GIVEN;
        }
        if (to.type().equals("TIMESTAMPTZ")) {
            return Reading.AS_TIMESTAMPTZ;
        }
        return to.isTimestamp() ? Reading.AS_TIMESTAMP : Reading.AS_TIME;
    }

    /** What is computed from a text can have all that the text had, and any number of places. */
    static boolean mayLoseWhenComputed(Kind kind, Set<TextConversion> destinations) {
        if (kind == Kind.WORDED) {
            return destinations.stream().anyMatch(TextConversion::hasClock);
        }
        return kind != Kind.ZONED
                && kind != Kind.SCALED
                && destinations.stream()
                        .anyMatch(to -> readingFor(kind, to) != Reading.AS_GIVEN
                                && (to.how() == How.MET
                                        || to.isOrdered()
                                        || !to.type().equals("TIMESTAMPTZ")));
    }

    /** Whether the expression is text, and converts none of its operands to any other type. */
    static boolean computesText(Expr node) {
        return node instanceof Expr.Call call
                && TEXT_FUNCTION.matcher(call.name()).matches();
    }

    /** DuckDB does not read such a word as it is meant. */
    static boolean hasOwnWord(Object value) {
        if (value instanceof WordedText) {
            return true;
        }
        return value instanceof TimeText(String given, String inUtc)
                && inUtc != null
                && Character.isLetter(given.strip().charAt(given.strip().length() - 1));
    }

    /** The type that keeps all of a text that is computed from one of this kind. */
    static String widestType(Kind kind) {
        return switch (kind) {
            case FRACTION, SCALED -> "DECIMAL(38,18)";
            case TIME, DAY, WORDED -> "TIMESTAMP";
            case TIME_WITH_OFFSET, MIDNIGHT_WITH_OFFSET, ZONED -> "TIMESTAMPTZ";
        };
    }

    static String partAtRisk(Kind kind) {
        return switch (kind) {
            case FRACTION, SCALED -> "fraction";
            case TIME, DAY, WORDED -> "time of day";
            case TIME_WITH_OFFSET, MIDNIGHT_WITH_OFFSET, ZONED -> "offset";
        };
    }

    static String typeToAskFor(Kind kind) {
        return kind == Kind.FRACTION ? "DOUBLE" : widestType(kind);
    }

    private static Reading readingFor(Kind kind, TextConversion to) {
        boolean isUnasked = to.how() == How.CONVERTED || to.how() == How.MET;
        boolean needsValue = to.how() == How.MET || to.isOrdered();
        if (kind == Kind.FRACTION) {
            return isUnasked && (to.isWholeNumber() || to.isDecimal() || (needsValue && to.isFloating()))
                    ? Reading.TYPED
                    : Reading.AS_GIVEN;
        }
        if (kind == Kind.DAY) {
            return to.how() == How.MET && (to.isTimestamp() || to.type().equals("DATE"))
                    ? Reading.TYPED
                    : Reading.AS_GIVEN;
        }
        if (to.isTimestamp()) {
            if (kind == Kind.TIME) {
                return to.how() == How.MET ? Reading.TYPED : Reading.AS_GIVEN;
            }
            return needsValue ? Reading.TYPED : Reading.IN_UTC;
        }
        return isUnasked && to.type().equals("DATE") && kind != Kind.MIDNIGHT_WITH_OFFSET
                ? Reading.TYPED
                : Reading.AS_GIVEN;
    }

    /** Of a destination that calls for another reading, whether the text as it is would give a wrong value there. */
    private static boolean loses(Object value, Kind kind, TextConversion to) {
        if (to.how() == How.MET || to.isOrdered()) {
            return true;
        }
        return kind == Kind.FRACTION
                ? numberOf(value).stripTrailingZeros().scale() > to.scale()
                : !to.type().equals("TIMESTAMPTZ");
    }

    /** The date or the time of day of a time with an offset is the one that its text shows. */
    private static boolean needsText(Kind kind, TextConversion to) {
        return to.how() != How.SHOWN
                && (to.type().equals("TEXT") || kind == Kind.TIME_WITH_OFFSET || kind == Kind.MIDNIGHT_WITH_OFFSET);
    }

    static BigDecimal numberOf(Object fraction) {
        return new BigDecimal(fraction.toString().strip().replace("_", ""));
    }

    static Expr inUtc(Object time) {
        String text = ((TimeText) time).inUtc();
        return text == null ? Expr.Cast.of(typed(time, Kind.TIME_WITH_OFFSET), "TIMESTAMP") : Expr.Literal.of(text);
    }

    static String typeOf(WordedText time) {
        return WITH_ZONE.matcher(time.meant()).find() ? "TIMESTAMPTZ" : "TIMESTAMP";
    }

    static Expr unworded(Object time) {
        return Expr.Literal.of(((WordedText) time).meant());
    }

    /** The text as a value of the type that keeps all of it. */
    static Expr typed(Object value, Kind kind) {
        if (value instanceof WordedText worded) {
            return Expr.Cast.of(unworded(value), typeOf(worded));
        }
        if (value instanceof Expr.Literal scaled) {
            return Expr.Cast.of(scaled, "DOUBLE");
        }
        if (value instanceof TimeText(String given, String inUtc)) {
            return Expr.Cast.of(Expr.Literal.of(inUtc == null ? given : inUtc), "TIMESTAMPTZ");
        }
        return kind == Kind.FRACTION
                ? new Expr.Literal(Expr.Literal.Kind.NUMERIC, numberOf(value).toPlainString())
                : Expr.Cast.of(Expr.Literal.of(value.toString()), "TIMESTAMP");
    }
}
