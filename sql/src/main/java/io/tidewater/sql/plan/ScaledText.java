package io.tidewater.sql.plan;

import io.tidewater.sql.plan.TextParameters.Kind;
import io.tidewater.sql.plan.TextParameters.Reading;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Expr.Call;
import io.tidewater.sql.tree.Expr.Literal;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Select;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Text with an exponent, such as {@code 0.0001e4}. DuckDB drops the digits that a DECIMAL has no room for before the exponent has moved
 * them, so such text is spelled without one first. See journal/duckdb-wrong-answers.md.
 */
public final class ScaledText {
    /** What comes before the number, its digits before and after the point, its exponent, and what follows. */
    private static final String FORM = "^([^\\d.]*)(\\d*)\\.?(\\d*)[eE]([-+]?\\d{1,9})(\\D*)$";

    private static final Pattern PARTS = Pattern.compile(FORM);

    /** DuckDB reads a whole number with a positive exponent rightly, and many codes and hashes look like one. */
    private static final String SCALED = "[\\s\"]*[-+]?((DIGITS)?\\.DIGITS[eE][-+]?|DIGITS\\.?[eE]-)\\d{1,9}[\\s\"]*";

    private static final String IN_SQL = SCALED.replace("DIGITS", "\\d+(_\\d+)*");
    private static final Pattern IN_JAVA = Pattern.compile(SCALED.replace("DIGITS", "\\d++(_\\d++)*+"));

    /** A digit that moves beyond these overflows every DECIMAL, or counts in none. */
    private static final String MARGIN = "0".repeat(40);

    private static final Pattern WIDTH =
            Pattern.compile("(?i)(?:decimal|numeric)(?:\\s*\\(\\s*(\\d\\d?)(?:\\s*,\\s*(\\d\\d?))?)?");
    private static final int DEFAULT_WIDTH = 18;
    private static final int DEFAULT_SCALE = 3;

    private static final String MAY_LOSE =
            "Text with an exponent could lose digits here. Cast each such value to DECIMAL by itself";

    private ScaledText() {}

    /** Whether it is a constant that only {@link #plain(Expr)} and {@link #checked} have. */
    static boolean marksGuard(String constant) {
        return constant.equals(IN_SQL) || constant.equals(MAY_LOSE);
    }

    /** Whether a parameter's value or a node of a statement is such text. */
    static boolean is(@Nullable Object value) {
        return value instanceof Literal(Literal.Kind kind, String text)
                ? kind == Literal.Kind.STRING && is(text)
                : value instanceof String given && IN_JAVA.matcher(given).matches();
    }

    /** The query with plain digits wherever such a constant or parameter becomes a DECIMAL. */
    static Query settle(
            Query query, List<@Nullable Object> given, Arguments arguments, BoundTypes types, List<String> targets) {
        // All become literals, since text would give its own type to a parameter beside it.
        boolean isGiven = given.stream().anyMatch(ScaledText::is);
        Query filled = query.rewrite(ScaledText::withNames)
                .rewriteExpressions(node ->
                        isGiven && VariantBinder.useOf(node) >= 0 ? arguments.literal((Expr.Parameter) node) : node);
        TextUses uses = new TextUses(
                filled, given, arguments, value -> value instanceof Literal && is(value) ? Kind.SCALED : null);
        Map<Integer, Reading> readings = uses.settle(types, targets);
        return readings.isEmpty() && !isGiven ? query : uses.apply(readings);
    }

    private static Query withNames(Query block) {
        return block.body() instanceof Select select
                ? block.withBody(select.withItems(select.items().stream()
                        .map(item -> item.namedBefore(value -> value.rewrite(node -> is(node) ? Literal.NULL : node)))
                        .toList()))
                : block;
    }

    /** How many digits such text has before its exponent. A DECIMAL of that width loses none. */
    static int digitsIn(String text) {
        Matcher parts = partsOf(text);
        return parts.group(2).length() + parts.group(3).length();
    }

    /** The least width of the DECIMALs that a type names, or 0 if it names none. */
    static int widthIn(String type) {
        return leastIn(type, ScaledText::widthOf);
    }

    private static int leastIn(String type, ToIntFunction<MatchResult> digits) {
        return WIDTH.matcher(type).results().mapToInt(digits).min().orElse(0);
    }

    private static int widthOf(MatchResult decimal) {
        return decimal.group(1) == null ? DEFAULT_WIDTH : Integer.parseInt(decimal.group(1));
    }

    private static int wholeDigitsOf(MatchResult decimal) {
        int scale = decimal.group(2) != null
                ? Integer.parseInt(decimal.group(2))
                : decimal.group(1) == null ? DEFAULT_SCALE : 0;
        return Math.max(0, widthOf(decimal) - scale);
    }

    /** What {@link #plain(Expr)} computes. */
    static String plain(String text) {
        Matcher parts = partsOf(text);
        String digits = MARGIN + parts.group(2) + parts.group(3) + MARGIN;
        int point = Math.clamp(
                MARGIN.length() + parts.group(2).length() + Long.parseLong(parts.group(4)), 0, digits.length());
        String whole = digits.substring(0, point).replaceFirst("^0+", "");
        String places = digits.substring(point, Math.min(digits.length(), point + MARGIN.length()))
                .replaceFirst("0+$", "");
        return parts.group(1)
                + (whole.isEmpty() ? "0" : whole)
                + (places.isEmpty() ? "" : "." + places)
                + parts.group(5);
    }

    private static Matcher partsOf(String text) {
        Matcher parts = PARTS.matcher(text.replace("_", ""));
        if (!parts.matches()) {
            throw new IllegalArgumentException("The text has no exponent");
        }
        return parts;
    }

    /** The same value, of any type, but such text is spelled without its exponent.  */
    static Expr plainIfText(Expr value) {
        return Operator.CASE.of(isText(value), plain(value), value);
    }

    /** The same for a result's column, in SQL that is not planned. It may be a bare NULL, to whose type nothing can be cast. */
    public static Expr plainInResult(Expr column) {
        return Operator.CASE.of(isText(column), plain(column, Operator.COALESCE.of(column, Literal.of(""))), column);
    }

    /** For TEXT or JSON, whose type it keeps. */
    static Expr plain(Expr value) {
        return plain(value, value);
    }

    private static Expr plain(Expr value, Expr model) {
        Expr text = Expr.Cast.of(value, "TEXT");
        Expr bare = Call.of("replace", text, Literal.of("_"), Literal.of(""));
        Expr digits = part(bare, MARGIN + "\\2\\3" + MARGIN);
        Expr moved =
                Call.of("+", Call.of("length", part(bare, MARGIN + "\\2")), Expr.Cast.of(part(bare, "\\4"), "BIGINT"));
        Expr point = Call.of("greatest", moved, Literal.of(0));
        Expr number = Call.of(
                "concat",
                Literal.of("0"),
                Call.of("left", digits, point),
                Literal.of("."),
                Call.of("substr", digits, Call.of("+", point, Literal.of(1))),
                Literal.of("0"));
        Expr trimmed = Call.of("regexp_replace", number, Literal.of("^0*(\\d+\\.\\d+?)0*$"), Literal.of("\\1"));
        Expr whole = Call.of("concat", part(bare, "\\1"), trimmed, part(bare, "\\5"));
        return Operator.CASE.of(
                Call.of("regexp_full_match", text, Literal.of(IN_SQL)), Call.of("cast_to_type", whole, model), value);
    }

    private static Expr part(Expr text, String groups) {
        return Call.of("regexp_replace", text, Literal.of(FORM), Literal.of(groups));
    }

    /**
     * For a value whose parts become DECIMALs if the condition holds. It fails if one could lose digits. It sees the whole value's text, so
     * it must pass the hashes and UUIDs of other fields.
     *
     * @param type names those DECIMALs. If it names none, they may be the narrowest
     */
    static Expr checked(Expr value, Expr condition, String type) {
        Expr tooLong = Operator.AND.of(
                has(value, "[\\d_.]{%s}[eE]\\+?\\d".formatted(Math.max(1, widthIn(type)) + 2)),
                has(value, "\\.[\\d_]*[eE]\\+?\\d"));
        // The digits before the point must fit before a negative exponent moves them.
        Expr tooLarge = has(
                value,
                "(^|[^\\d_.])[\\d_]{%s,}(\\.[\\d_]*)?[eE]-\\d{1,9}($|[^\\w-])"
                        .formatted(leastIn(type, ScaledText::wholeDigitsOf) + 1));
        // Zeros after the point count against the DECIMAL's digits too, although a positive exponent takes them away.
        Expr tooSmall = has(value, "(^|[^\\d_.])[0_]*\\.0[0_]*[1-9][\\d_]*[eE]\\+?\\d");
        Expr mayLose = Operator.OR.of(tooLong, Operator.OR.of(tooLarge, tooSmall));
        return RareFaults.failingIf(Operator.AND.of(condition, isText(value), mayLose), MAY_LOSE, value);
    }

    private static Expr has(Expr value, String pattern) {
        return Call.of("regexp_matches", Expr.Cast.of(value, "TEXT"), Literal.of(pattern));
    }

    private static Expr isText(Expr value) {
        return Call.of("regexp_matches", Call.of("typeof", value), Literal.of("VARCHAR|JSON"));
    }
}
