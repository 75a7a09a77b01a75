package io.tidewater.sql.plan;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.sql.TimeText;
import io.tidewater.spi.sql.WordedText;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Expr.Cast;
import io.tidewater.sql.tree.Expr.Literal;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.SqlErrors;
import io.tidewater.sql.tree.SqlPrinter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The values of one statement's parameters, and its one reading of the clock. A value acts as its literal would. */
public final class Arguments {
    private static final int MAX_DECIMAL_DIGITS = 38;
    private static final int INTEGER_DIGITS = 10;
    private static final int BIGINT_DIGITS = 19;

    /** These have literals, which a short read is spared the making of. */
    private static final Set<Class<?>> COMMON = Set.of(
            Long.class, Integer.class, String.class, LocalDate.class, LocalDateTime.class, Instant.class, UUID.class);

    private final List<@Nullable Object> values = new ArrayList<>();

    public Arguments(List<@Nullable Object> given, int expectedCount, Instant now) {
        if (given.size() != expectedCount) {
            throw SqlErrors.invalid(
                    "The statement has %s parameters, but %s values were given", expectedCount, given.size());
        }
        for (Object value : given) {
            values.add(
                    switch (value) {
                        case Long whole when whole == whole.intValue() -> (Object) whole.intValue();
                        case TimeText time -> time.given();
                        case WordedText time -> time.given();
                        case null, default -> value;
                    });
            // Making its literal refuses a value that has none.
            if (value != null && !COMMON.contains(value.getClass())) {
                literal(new Expr.Parameter(values.size()));
            }
        }
        values.add(now.truncatedTo(ChronoUnit.MICROS));
    }

    /** For the engine, with the clock last. */
    public List<@Nullable Object> values() {
        return Collections.unmodifiableList(values);
    }

    public @Nullable Object value(Expr.Parameter parameter) {
        return parameter.equals(Expr.Parameter.NOW) ? values.getLast() : values.get(parameter.number() - 1);
    }

    /** SQL that takes {@link #values} as its parameters. */
    public String print(Query query) {
        return print(query, values.size() - 1);
    }

    static String print(Query query, int parameterCount) {
        Expr clock = Cast.of(new Expr.Parameter(parameterCount + 1), "TIMESTAMPTZ");
        return SqlPrinter.print(query.rewriteExpressions(node -> node.equals(Expr.Parameter.NOW) ? clock : node));
    }

    Expr literal(Expr.Parameter parameter) {
        Object value = value(parameter);
        return switch (value) {
            case null -> Literal.NULL;
            case Boolean flag -> Literal.of(flag);
            case Integer _, Long _, Short _, Byte _, BigInteger _ ->
                new Literal(Literal.Kind.INTEGER, value.toString());
            // Digits without a point would be an integer.
            case BigDecimal whole
            when whole.scale() <= 0 && (long) whole.precision() - whole.scale() <= MAX_DECIMAL_DIGITS ->
                wholeDecimal(whole);
            case BigDecimal number
            when Math.abs(number.scale()) <= MAX_DECIMAL_DIGITS ->
                new Literal(Literal.Kind.NUMERIC, number.toPlainString());
            case Float _ -> typed(value, "REAL");
            case Number _ -> typed(value, "DOUBLE");
            case String text -> Literal.of(text);
            case byte[] bytes ->
                Expr.Call.of("from_hex", Literal.of(HexFormat.of().formatHex(bytes)));
            case LocalDate _ -> typed(value, "DATE");
            case LocalDateTime _ -> typed(value, "TIMESTAMP");
            case Instant _ -> typed(value, "TIMESTAMPTZ");
            case OffsetDateTime time -> typed(time.toInstant(), "TIMESTAMPTZ");
            case UUID _ -> typed(value, "UUID");
            default ->
                throw new TidewaterException(
                        ErrorCode.INVALID_REQUEST,
                        "Parameter $%s must be null, a boolean, a number, a string or bytes"
                                .formatted(parameter.number()));
        };
    }

    /** DuckDB keeps a product within 18 digits unless a factor has more. So a number of a BIGINT's size is as wide as one. */
    private static Expr wholeDecimal(BigDecimal whole) {
        int digits = whole.precision() - whole.scale();
        int width = digits < INTEGER_DIGITS ? digits : Math.max(digits, BIGINT_DIGITS);
        return Cast.of(new Literal(Literal.Kind.INTEGER, whole.toPlainString()), "DECIMAL(" + width + ",0)");
    }

    private static Expr typed(Object value, String type) {
        return Cast.of(Literal.of(value.toString()), type);
    }
}
