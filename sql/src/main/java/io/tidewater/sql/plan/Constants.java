package io.tidewater.sql.plan;

import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.StoredTypes;
import io.tidewater.sql.tree.Expr;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Works out the commonest constants of a filter, such as {@code now() - INTERVAL 5 MINUTE}, without a call to DuckDB.
 * It gives nothing wherever DuckDB's reading could differ. The time zone is UTC, so a day is always 24 hours.
 */
public final class Constants {
    private static final long MICROS_PER_DAY = 86_400_000_000L;
    private static final Pattern ISO_TIME =
            Pattern.compile("\\d{4}-\\d\\d-\\d\\d(?:[T ]\\d\\d:\\d\\d(:\\d\\d(\\.\\d{1,9})?)?(?:Z|\\+00(?::00)?)?)?");
    private static final Pattern UUID_TEXT = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
    private static final Pattern WHOLE_NUMBER = Pattern.compile("-?\\d{1,18}");
    private static final Pattern INTERVAL = Pattern.compile("(\\d{1,6}) (millisecond|second|minute|hour|day)s?");
    private static final Map<String, ChronoUnit> UNITS = Map.of(
            "to_milliseconds", ChronoUnit.MILLIS,
            "to_seconds", ChronoUnit.SECONDS,
            "to_minutes", ChronoUnit.MINUTES,
            "to_hours", ChronoUnit.HOURS,
            "to_days", ChronoUnit.DAYS);

    private Constants() {}

    /** The value, if this class can tell it. */
    public static Optional<Object> evaluate(Expr expr, Arguments arguments) {
        return switch (expr) {
            case Expr.Parameter parameter -> Optional.ofNullable(arguments.value(parameter));
            case Expr.Literal(Expr.Literal.Kind kind, String text)
            when kind == Expr.Literal.Kind.STRING -> Optional.of(text);
            case Expr.Literal(Expr.Literal.Kind kind, String text)
            when kind == Expr.Literal.Kind.INTEGER && WHOLE_NUMBER.matcher(text).matches() ->
                Optional.of(Long.parseLong(text));
            case Expr.Cast cast
            when !cast.orNull() -> evaluate(cast.value(), arguments).flatMap(value -> cast(value, cast.type()));
            case Expr.Call call
            when call.arguments().size() == 2
                    && (call.name().equals("+") || call.name().equals("-")) -> shift(call, arguments);
            default -> Optional.empty();
        };
    }

    /** The value as a {@code ColumnFilter} has it for a column of this type. A time is rounded down to a DATE. */
    public static Optional<Object> asFilterValue(Object value, ColumnType type) {
        try {
            return switch (type.kind()) {
                case TEXT -> Optional.of(value).filter(String.class::isInstance);
                case UUID ->
                    Optional.of(value.toString())
                            .filter(UUID_TEXT.asMatchPredicate())
                            .map(Object.class::cast);
                case INTEGER, BIGINT -> whole(value).map(Object.class::cast);
                case DATE -> instant(value).map(time -> Math.floorDiv(micros(time), MICROS_PER_DAY));
                case TIMESTAMP, TIMESTAMPTZ -> instant(value).map(Constants::micros);
                case BOOLEAN, REAL, DOUBLE, DECIMAL, BLOB -> Optional.empty();
            };
        } catch (ArithmeticException _) {
            return Optional.empty();
        }
    }

    /** Whether {@link #asFilterValue} rounds this value. */
    public static boolean isRounded(Object value, ColumnType type) {
        return type.equals(ColumnType.DATE)
                && instant(value)
                        .filter(time -> micros(time) % MICROS_PER_DAY != 0)
                        .isPresent();
    }

    private static Optional<Object> cast(Object value, String sqlType) {
        return StoredTypes.named(sqlType)
                .flatMap(type -> switch (type.kind()) {
                    case TIMESTAMP, TIMESTAMPTZ -> instant(value);
                    case DATE -> instant(value).map(time -> time.truncatedTo(ChronoUnit.DAYS));
                    case INTEGER, BIGINT ->
                        value instanceof Integer || value instanceof Long ? whole(value) : Optional.empty();
                    case TEXT ->
                        Optional.of(value).filter(_ -> value instanceof String && sqlType.matches("(?i)text|varchar"));
                    case BOOLEAN, REAL, DOUBLE, DECIMAL, BLOB, UUID -> Optional.empty();
                })
                .map(Object.class::cast);
    }

    private static Optional<Object> shift(Expr.Call call, Arguments arguments) {
        int sign = call.name().equals("-") ? -1 : 1;
        return evaluate(call.argument(0), arguments)
                .filter(time -> !(time instanceof String))
                .flatMap(Constants::instant)
                .flatMap(time -> interval(call.argument(1)).map(length -> time.plus(length.multipliedBy(sign))));
    }

    /** The parser writes {@code INTERVAL 5 MINUTE} as {@code to_minutes} of a 5 under casts and {@code trunc}. */
    static Optional<Duration> interval(Expr expr) {
        if (expr instanceof Expr.Cast(Expr.Literal literal, String type, boolean _)
                && type.equalsIgnoreCase("interval")) {
            Matcher parts = INTERVAL.matcher(literal.text());
            return parts.matches() ? length(parts.group(1), "to_" + parts.group(2) + "s") : Optional.empty();
        }
        if (!(expr instanceof Expr.Call call) || call.arguments().size() != 1) {
            return Optional.empty();
        }
        Expr count = call.argument(0);
        while (keepsSmallNumber(count)) {
            count = count.children().getFirst();
        }
        return count instanceof Expr.Literal literal
                        && (literal.kind() == Expr.Literal.Kind.INTEGER || literal.kind() == Expr.Literal.Kind.STRING)
                        && literal.text().matches("\\d{1,6}")
                ? length(literal.text(), call.name())
                : Optional.empty();
    }

    private static boolean keepsSmallNumber(Expr expr) {
        return (expr instanceof Expr.Cast cast && cast.type().matches("DOUBLE|BIGINT|INTEGER"))
                || (expr instanceof Expr.Call call
                        && call.name().equals("trunc")
                        && call.arguments().size() == 1);
    }

    private static Optional<Duration> length(String count, String function) {
        return Optional.ofNullable(UNITS.get(function)).map(unit -> Duration.of(Long.parseLong(count), unit));
    }

    private static Optional<Long> whole(Object value) {
        return switch (value) {
            case Integer _, Long _ -> Optional.of(((Number) value).longValue());
            case String text when WHOLE_NUMBER.matcher(text).matches() -> Optional.of(Long.parseLong(text));
            case BigDecimal number when number.scale() == 0 -> Optional.of(number.longValueExact());
            default -> Optional.empty();
        };
    }

    /** DuckDB's infinities lie far outside the years that this lets through. */
    private static Optional<Instant> instant(Object value) {
        Optional<Instant> time = switch (value) {
            case Instant instant -> Optional.of(instant.truncatedTo(ChronoUnit.MICROS));
            case LocalDateTime local -> instant(local.toInstant(ZoneOffset.UTC));
            case LocalDate date -> instant(date.atStartOfDay());
            case String text -> parse(text);
            default -> Optional.empty();
        };
        return time.filter(instant -> Math.abs(instant.getEpochSecond()) < 1L << 38);
    }

    private static Optional<Instant> parse(String text) {
        Matcher parts = ISO_TIME.matcher(text);
        if (!parts.matches()) {
            return Optional.empty();
        }
        try {
            // By place, since a formatter takes longer than the rest of a short read does.
            LocalTime time = text.length() == 10
                    ? LocalTime.MIDNIGHT
                    : LocalTime.of(
                            digits(text, 11, 13),
                            digits(text, 14, 16),
                            parts.start(1) < 0 ? 0 : digits(text, 17, 19),
                            parts.start(2) < 0
                                    ? 0
                                    : digits(text, 20, parts.end(2)) * Math.powExact(10, 29 - parts.end(2)));
            return Optional.of(LocalDate.of(digits(text, 0, 4), digits(text, 5, 7), digits(text, 8, 10))
                    .atTime(time)
                    .toInstant(ZoneOffset.UTC));
        } catch (DateTimeException _) {
            return Optional.empty();
        }
    }

    private static int digits(String text, int start, int end) {
        return Integer.parseInt(text, start, end, 10);
    }

    private static long micros(Instant time) {
        return time.getEpochSecond() * 1_000_000 + time.getNano() / 1_000;
    }
}
