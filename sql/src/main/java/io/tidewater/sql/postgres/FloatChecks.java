package io.tidewater.sql.postgres;

import io.tidewater.sql.tree.Expr;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Makes arithmetic on floats fail where PostgreSQL's does, and DuckDB's gives infinity or NaN. A whole formula is computed by DuckDB and
 * tested once. Only a row whose result is not finite is computed again, step by step, by {@code pg_float}.
 */
record FloatChecks(Terms terms) {
    /** One formula without any check, and with a check of each step. */
    record Forms(Term plain, Term stepwise) {}

    private static final Set<String> OPERATORS = Set.of("+", "-", "*", "/", "^", "pow", "power");
    private static final Set<String> FUNCTIONS = Set.of(
            "sqrt", "ln", "log", "log10", "exp", "acos", "asin", "acosh", "atanh", "sin", "cos", "tan", "cot",
            "degrees", "gamma", "lgamma");

    /** The test names its formula three times, so tests within tests must end somewhere. */
    private static final int MAX_TESTED_NODES = 1_000;

    /** @param rule translates the call for some operands */
    Term translate(Expr.Call call, List<Term> operands, Function<List<Term>, Term> rule) {
        if (!terms.checksValues() || !isOfFloats(call, operands)) {
            return rule.apply(operands);
        }
        Term plain = rule.apply(IntStream.range(0, operands.size())
                .mapToObj(place -> showsInResult(call.name(), operands, place)
                        ? formsOf(operands.get(place)).plain()
                        : operands.get(place))
                .toList());
        TypeKind type = TypeKind.of(plain.sqlType());
        if (!isFloat(type)) {
            return rule.apply(operands);
        }
        Term stepwise = stepwise(call.name(), operands, type).withKind(plain::kind);
        if (!Terms.mayRepeat(plain) || plain.traits().nodes() > MAX_TESTED_NODES) {
            return stepwise;
        }
        return terms.fill("CASE WHEN NOT isfinite($1) THEN $2 ELSE $1 END", plain, stepwise)
                .withType(plain.sqlType())
                .withKind(plain::kind)
                .checking(new Forms(plain, stepwise));
    }

    private boolean isOfFloats(Expr.Call call, List<Term> operands) {
        if (call.arguments().size() != operands.size()
                || !(operands.size() == 2 ? OPERATORS : operands.size() == 1 ? FUNCTIONS : Set.<String>of())
                        .contains(call.name())) {
            return false;
        }
        TypeKind kind = Terms.common(operands);
        // A function or a power of whole numbers is one of floats.
        return isFloat(kind) || (kind.isNumber() && !call.name().matches("[-+*/]"));
    }

    /** Whether the result is sure not to be finite if this operand is not. Else the operand keeps its own test. */
    private static boolean showsInResult(String name, List<Term> operands, int place) {
        return switch (name) {
            case "exp" -> false;
            case "/" -> place == 0;
            case "^", "pow", "power" ->
                place == 0
                        && Overloads.isNatural(operands.getLast())
                        && !operands.getLast().expr().equals(Expr.Literal.of(0));
            default -> true;
        };
    }

    /** It names each operand once. A function's value is still DuckDB's, whose last digit is PostgreSQL's. */
    private Term stepwise(String name, List<Term> operands, TypeKind type) {
        List<Term> doubles = operands.stream()
                .map(operand -> formsOf(operand).stepwise().orDigits())
                .map(operand -> operand.sqlType().equals("DOUBLE") ? operand : terms.cast(operand, "DOUBLE"))
                .toList();
        Term value = terms.fill(
                        operands.size() == 1
                                ? "%s(pg_float('%<s', $1))".formatted(name)
                                : "pg_float('%s', $1, $2)".formatted(name),
                        doubles)
                .withType("DOUBLE");
        return type == TypeKind.FLOAT4 ? terms.cast(value, "REAL") : value;
    }

    private static Forms formsOf(Term operand) {
        Forms forms = operand.floatForms();
        return forms == null ? new Forms(operand, operand) : forms;
    }

    private static boolean isFloat(TypeKind kind) {
        return kind == TypeKind.FLOAT4 || kind == TypeKind.FLOAT8;
    }
}
