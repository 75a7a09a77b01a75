package io.tidewater.sql.postgres;

import static io.tidewater.core.schema.ColumnType.DOUBLE;
import static io.tidewater.core.schema.ColumnType.TEXT;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.spi.sql.ScalarFunction;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoublePredicate;

/**
 * {@code pg_float(operator, a, b)} computes an operator, and {@code pg_float(function, a)} gives a function's operand back. Both fail
 * where PostgreSQL has no value, or only one that is too large or too small. The name is the same in all rows.
 */
public final class FloatFunctions implements ScalarFunction.Library {
    /** The largest operands whose results are finite. */
    private static final double MAX_GAMMA = 171.6243769563027;

    private static final double MAX_LOG_GAMMA = 2.5599833278516383e305;

    @Override
    public List<ScalarFunction> functions() {
        return List.of(
                new ScalarFunction("pg_float", List.of(TEXT, DOUBLE), DOUBLE, FloatFunctions::checkOperands),
                new ScalarFunction("pg_float", List.of(TEXT, DOUBLE, DOUBLE), DOUBLE, FloatFunctions::compute));
    }

    private static void checkOperands(ColumnBatch arguments, ColumnBuilder results) {
        String name = arguments.column(0).textAt(0);
        DoublePredicate isOutside = outsideOf(name);
        ColumnVector values = arguments.column(1);
        for (int row = 0; row < arguments.rowCount(); row++) {
            if (!values.isNull(row) && isOutside.test(values.doubleAt(row))) {
                throw failure("Out of Range Error: %s is out of range for %s".formatted(values.doubleAt(row), name));
            }
        }
        results.addRows(values, 0, arguments.rowCount());
    }

    /** NaN is inside all. */
    private static DoublePredicate outsideOf(String function) {
        return switch (function) {
            case "sqrt" -> x -> x < 0;
            case "ln", "log", "log10" -> x -> x <= 0;
            case "acos", "asin", "atanh" -> x -> Math.abs(x) > 1;
            case "acosh" -> x -> x < 1;
            case "sin", "cos", "tan", "cot" -> Double::isInfinite;
            case "exp" -> x -> Double.isFinite(x) && (Double.isInfinite(Math.exp(x)) || Math.exp(x) == 0);
            case "radians" -> x -> x != 0 && Math.toRadians(x) == 0;
            case "not zero" -> x -> x == 0;
            case "real" -> x -> x != 0 && (float) x == 0;
            case "degrees" -> x -> Double.isFinite(x) && Double.isInfinite(Math.toDegrees(x));
            case "gamma" -> x -> isPole(x) || Double.isInfinite(1 / x) || (Double.isFinite(x) && x > MAX_GAMMA);
            case "lgamma" -> x -> Double.isFinite(x) && (isPole(x) || x > MAX_LOG_GAMMA);
            default -> throw failure("Invalid Input Error: pg_float has no function " + function);
        };
    }

    private static boolean isPole(double x) {
        return x <= 0 && x == Math.rint(x);
    }

    private static void compute(ColumnBatch arguments, ColumnBuilder results) {
        String name = arguments.column(0).textAt(0);
        DoubleBinaryOperator operator = operatorOf(name);
        for (int row = 0; row < arguments.rowCount(); row++) {
            if (arguments.column(1).isNull(row) || arguments.column(2).isNull(row)) {
                results.addNull();
                continue;
            }
            double left = arguments.column(1).doubleAt(row);
            double right = arguments.column(2).doubleAt(row);
            double result = operator.applyAsDouble(left, right);
            if (!Double.isFinite(result) && Double.isFinite(left) && Double.isFinite(right)) {
                throw outOfRange(left, name, right);
            }
            if (result == 0 && vanishes(left, name, right)) {
                throw failure("Out of Range Error: %s %s %s underflows".formatted(left, name, right));
            }
            results.addDouble(result);
        }
    }

    /** Whether a result of zero stands for a number that is too small to hold. */
    private static boolean vanishes(double left, String operator, double right) {
        return !operator.equals("+")
                && !operator.equals("-")
                && left != 0
                && right != 0
                && Double.isFinite(left)
                && Double.isFinite(right);
    }

    private static DoubleBinaryOperator operatorOf(String name) {
        return switch (name) {
            case "+" -> Double::sum;
            case "-" -> (left, right) -> left - right;
            case "*" -> (left, right) -> left * right;
            case "/" -> FloatFunctions::quotient;
            case "^", "pow", "power" -> FloatFunctions::power;
            default -> throw failure("Invalid Input Error: pg_float has no operator " + name);
        };
    }

    private static double quotient(double left, double right) {
        if (right == 0 && !Double.isNaN(left)) {
            throw failure("Invalid Input Error: Division by zero");
        }
        return left / right;
    }

    /** Unlike in Java, any power of 1 is 1, and so is an infinite one of -1. */
    private static double power(double base, double exponent) {
        boolean isFraction = Double.isFinite(exponent) && exponent != Math.rint(exponent);
        if ((base == 0 && exponent < 0) || (base < 0 && isFraction)) {
            throw outOfRange(base, "^", exponent);
        }
        return base == 1 || (base == -1 && Double.isInfinite(exponent)) ? 1 : Math.pow(base, exponent);
    }

    private static TidewaterException outOfRange(double left, String operator, double right) {
        return failure("Out of Range Error: %s %s %s has no finite value".formatted(left, operator, right));
    }

    private static TidewaterException failure(String message) {
        return new TidewaterException(ErrorCode.INVALID_SQL, message);
    }
}
