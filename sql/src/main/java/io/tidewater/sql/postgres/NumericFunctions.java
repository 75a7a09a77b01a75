package io.tidewater.sql.postgres;

import static io.tidewater.core.schema.ColumnType.TEXT;
import static java.math.RoundingMode.HALF_UP;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.sql.ScalarFunction;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * PostgreSQL's {@code numeric} arithmetic, as {@code pg_numeric(operation, left, right)}. Numbers come and go as text, which unlike
 * a DECIMAL gives each value its own scale. The rules for scales are those of PostgreSQL 18's numeric.c.
 *
 * <p>A number that passed through a DECIMAL has lost its scale, and ends in {@code e0}. PostgreSQL could round its quotient at any place
 * from the 16th digit on, so that is a range, {@code low:high}. A range fails unless rounding or a comparison makes one value of it.
 * A number that ends in {@code e+0} has at most the scale that it shows, which is enough for most quotients.
 */
public final class NumericFunctions implements ScalarFunction.Library {
    private static final int MIN_SIGNIFICANT_DIGITS = 16;
    private static final int MAX_SCALE = 1_000;
    private static final int MAX_DIGITS = 4_000;
    private static final int DECIMAL_DIGITS = 38;

    /** PostgreSQL counts in groups of four digits. */
    private static final int GROUP = 4;

    private static final String NO_SCALE = "e0";
    private static final String SCALE_AT_MOST = "e+0";
    private static final Set<String> ROUNDS_BY_SCALE = Set.of("/", "variance", "sqrt", "^", "pow", "power");
    private static final Set<String> SETS_SCALE =
            Set.of("round", "trunc", "floor", "ceil", "ceiling", "sign", "compare", "fit", "shown", "steps");
    private static final Set<String> MONOTONE =
            Set.of("+", "-", "*", "/", "sqrt", "abs", "round", "trunc", "floor", "ceil", "ceiling", "sign", "compare");

    @Override
    public List<ScalarFunction> functions() {
        return List.of(new ScalarFunction("pg_numeric", List.of(TEXT, TEXT, TEXT), TEXT, (all, results) -> {
            for (int row = 0; row < all.rowCount(); row++) {
                boolean hasNull = all.column(0).isNull(row)
                        || all.column(1).isNull(row)
                        || all.column(2).isNull(row);
                results.add(
                        hasNull
                                ? null
                                : apply(
                                        all.column(0).textAt(row),
                                        all.column(1).textAt(row),
                                        all.column(2).textAt(row)));
            }
        }));
    }

    private static String apply(String operation, String left, String right) {
        if (left.endsWith(SCALE_AT_MOST) || right.endsWith(SCALE_AT_MOST)) {
            return applyAtAnyScale(operation, left, right);
        }
        boolean isSure = isSure(left) && isSure(right);
        if (!isSure
                && (operation.equals("text")
                        || operation.equals("stddev")
                        || ((left + right).contains(":") && !MONOTONE.contains(operation)))) {
            throw unsure();
        }
        return switch (operation) {
            case "sort key" -> sortKey(parse(left));
            case "error" -> throw invalid(left);
            case "unpad" -> withoutScale(parse(left));
            case "at most" -> left + SCALE_AT_MOST;
            case "scale" -> Integer.toString(isSure ? parse(left).scale() : MAX_DIGITS);
            case "rescale" -> apply(places(parse(right)) == MAX_DIGITS ? "unpad" : "round", left, right);
            default ->
                isSure ? compute(operation, parse(left), parse(right)).toPlainString() : range(operation, left, right);
        };
    }

    /** What is the same at the least and the greatest scale is the same between them. */
    private static String applyAtAnyScale(String operation, String left, String right) {
        Function<UnaryOperator<String>, String> with = reading -> apply(
                operation,
                left.endsWith(SCALE_AT_MOST) ? reading.apply(left) : left,
                right.endsWith(SCALE_AT_MOST) ? reading.apply(right) : right);
        String longest = with.apply(number -> parse(number).toPlainString());
        String shortest =
                with.apply(number -> parse(number).stripTrailingZeros().toPlainString());
        if (longest.equals(shortest) || operation.equals("shown")) {
            return longest;
        }
        return !operation.equals("text") && isSure(longest) && parse(longest).compareTo(parse(shortest)) == 0
                ? longest + SCALE_AT_MOST
                : with.apply(number -> withoutScale(parse(number)));
    }

    private static boolean isSure(String number) {
        return !number.endsWith(NO_SCALE);
    }

    private static String withoutScale(BigDecimal number) {
        return number.stripTrailingZeros().toPlainString() + NO_SCALE;
    }

    private static String range(String operation, String lefts, String rights) {
        List<BigDecimal> results = new ArrayList<>();
        for (BigDecimal left : ends(lefts)) {
            for (BigDecimal right : ends(rights)) {
                BigDecimal result = compute(operation, left, right);
                boolean isRounded = ROUNDS_BY_SCALE.contains(operation)
                        && ((lefts + rights).contains(":")
                                || result.compareTo(compute(
                                                operation,
                                                left.setScale(result.scale() + 2 * DECIMAL_DIGITS, HALF_UP),
                                                right))
                                        != 0);
                BigDecimal slack = isRounded ? result.movePointLeft(MIN_SIGNIFICANT_DIGITS - 1) : BigDecimal.ZERO;
                results.addAll(List.of(result.subtract(slack), result.add(slack)));
            }
        }
        BigDecimal low = Collections.min(results);
        BigDecimal high = Collections.max(results);
        if (low.compareTo(high) != 0) {
            return withoutScale(low) + ":" + withoutScale(high);
        }
        return SETS_SCALE.contains(operation) ? low.toPlainString() : withoutScale(low);
    }

    private static List<BigDecimal> ends(String range) {
        List<BigDecimal> ends =
                Stream.of(range.split(":", 2)).map(NumericFunctions::parse).toList();
        if (ends.getFirst().signum() != ends.getLast().signum()) {
            throw unsure();
        }
        return ends;
    }

    private static TidewaterException unsure() {
        return invalid(
                "the last digits depend on the scale of a numeric that a subquery, a view, a UNION or GROUP BY computed;"
                        + " round that numeric or the result, or cast that numeric to float8");
    }

    private static BigDecimal compute(String operation, BigDecimal left, BigDecimal right) {
        return switch (operation) {
            case "+" -> left.add(right);
            case "-" -> left.subtract(right);
            case "*" -> left.multiply(right);
            case "/" -> left.divide(divisor(right), quotientScale(left, right), HALF_UP);
            case "%", "mod" -> left.remainder(divisor(right)).setScale(Math.max(left.scale(), right.scale()), HALF_UP);
            case "^", "pow", "power" -> power(left, right);
            case "steps" -> left.divide(divisor(right), 0, RoundingMode.FLOOR);
            case "gcd" -> commonDivisor(left, right);
            case "lcm" -> {
                BigDecimal common = commonDivisor(left, right);
                yield common.signum() == 0
                        ? common
                        : left.multiply(right).abs().divide(common, common.scale(), HALF_UP);
            }
            case "sqrt" -> root(left, scale(MIN_SIGNIFICANT_DIGITS - 2 * weight(left) - 1, left, left));
            case "variance" -> left.signum() == 0 ? BigDecimal.ZERO : compute("/", left, right);
            case "stddev" -> root(left, left.scale());
            case "round" -> left.setScale(places(right), HALF_UP);
            case "trunc" -> left.setScale(places(right), RoundingMode.DOWN);
            case "floor" -> left.setScale(0, RoundingMode.FLOOR);
            case "ceil", "ceiling" -> left.setScale(0, RoundingMode.CEILING);
            case "abs", "@" -> left.abs();
            case "sign", "compare" -> BigDecimal.valueOf(left.compareTo(right));
            case "trim_scale" -> left.stripTrailingZeros();
            case "shown", "text" -> left;
            case "fit" -> fitted(left, places(right));
            case "midway" ->
                left.setScale(places(right), RoundingMode.FLOOR)
                        .add(left.setScale(places(right), RoundingMode.CEILING))
                        .divide(BigDecimal.TWO);
            case "beyond" ->
                left.subtract(left.setScale(places(right), RoundingMode.DOWN)).movePointRight(places(right));
            default -> throw invalid("numeric has no operation " + operation);
        };
    }

    private static BigDecimal commonDivisor(BigDecimal left, BigDecimal right) {
        int scale = Math.max(left.scale(), right.scale());
        return new BigDecimal(
                left.movePointRight(scale)
                        .toBigInteger()
                        .gcd(right.movePointRight(scale).toBigInteger()),
                scale);
    }

    private static BigDecimal parse(String text) {
        try {
            BigDecimal number = text.length() > MAX_DIGITS ? null : new BigDecimal(text.strip());
            if (number == null || Math.abs((long) number.scale()) > MAX_DIGITS) {
                throw outOfRange("a numeric has too many digits");
            }
            return number.scale() < 0 ? number.setScale(0, HALF_UP) : number;
        } catch (NumberFormatException e) {
            throw new TidewaterException(
                    ErrorCode.INVALID_SQL, "Conversion Error: '%s' is not a finite number".formatted(text), e);
        }
    }

    private static BigDecimal divisor(BigDecimal number) {
        if (number.signum() == 0) {
            throw invalid("Division by zero");
        }
        return number;
    }

    private static int places(BigDecimal number) {
        return Math.clamp(number.longValue(), -MAX_DIGITS, MAX_DIGITS);
    }

    /** The power of 10,000 of the first group that is not zero. */
    private static int weight(BigDecimal number) {
        return number.signum() == 0 ? 0 : Math.floorDiv(number.precision() - number.scale() - 1, GROUP);
    }

    private static int firstGroup(BigDecimal number) {
        return number.abs().scaleByPowerOfTen(-GROUP * weight(number)).intValue();
    }

    private static int quotientScale(BigDecimal left, BigDecimal right) {
        int weight = weight(left) - weight(right) - (firstGroup(left) <= firstGroup(right) ? 1 : 0);
        return scale(MIN_SIGNIFICANT_DIGITS - GROUP * weight, left, right);
    }

    private static int scale(int wanted, BigDecimal left, BigDecimal right) {
        return Math.min(MAX_SCALE, Math.max(wanted, Math.max(left.scale(), right.scale())));
    }

    private static BigDecimal root(BigDecimal number, int scale) {
        if (number.signum() < 0) {
            throw outOfRange("cannot take square root of a negative number");
        }
        return new BigDecimal(
                        number.movePointRight(2 * (scale + 1)).toBigInteger().sqrt(), scale + 1)
                .setScale(scale, HALF_UP);
    }

    private static BigDecimal power(BigDecimal base, BigDecimal exponent) {
        if (exponent.stripTrailingZeros().scale() > 0 || Math.abs(exponent.doubleValue()) > 1e6) {
            throw invalid("a numeric's exponent must be a whole number up to a million; cast the base to float8");
        }
        int times = exponent.intValue();
        double digits = base.signum() == 0 ? 0 : times * Math.log10(Math.abs(base.doubleValue()));
        if (Math.abs(digits) > MAX_SCALE) {
            throw outOfRange("a numeric power has too many digits; cast the base to float8");
        }
        int scale = scale(MIN_SIGNIFICANT_DIGITS - (int) digits, base, exponent);
        MathContext precision = new MathContext(scale + (int) digits + DECIMAL_DIGITS);
        return (times < 0 ? divisor(base) : base).pow(times, precision).setScale(scale, HALF_UP);
    }

    private static BigDecimal fitted(BigDecimal number, int scale) {
        if ((number.scale() > scale && number.stripTrailingZeros().scale() > scale)
                || number.precision() - number.scale() > DECIMAL_DIGITS - scale) {
            throw outOfRange(
                    "a numeric here holds %s digits before the point and %s after it, and %s has more; round it, or cast it to float8"
                            .formatted(DECIMAL_DIGITS - scale, scale, number.toPlainString()));
        }
        return number;
    }

    /** Text that sorts as the numbers do, and is the same for equal ones. */
    private static String sortKey(BigDecimal number) {
        if (number.signum() == 0) {
            return "0";
        }
        int length = number.precision() - number.scale();
        BigDecimal fraction = number.scaleByPowerOfTen(-length);
        // The offset gives every length five digits.
        return (number.signum() < 0 ? "-" : "1")
                + (50_000 + number.signum() * length)
                + fraction.add(BigDecimal.ONE).stripTrailingZeros().toPlainString();
    }

    private static TidewaterException invalid(String message) {
        return new TidewaterException(ErrorCode.INVALID_SQL, "Invalid Input Error: " + message);
    }

    private static TidewaterException outOfRange(String message) {
        return new TidewaterException(ErrorCode.INVALID_SQL, "Out of Range Error: " + message);
    }
}
