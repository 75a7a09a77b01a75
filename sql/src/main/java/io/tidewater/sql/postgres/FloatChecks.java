package io.tidewater.sql.postgres;

import io.tidewater.sql.tree.Expr;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Makes arithmetic on floats fail where PostgreSQL's does, and DuckDB's gives infinity, NaN or zero. A whole formula is computed by DuckDB and
 * tested once. Only a row whose result is not finite, or in which a step has vanished, is computed again, step by step, by {@code pg_float}.
 */
record FloatChecks(Terms terms) {
    /**
     * One formula without any check, and with a check of each step.
     *
     * @param underflows for each step that may give a zero for other numbers, whether it does. The result need not show that
     */
    record Forms(Term plain, Term stepwise, List<Term> underflows) {}

    private static final Set<String> OPERATORS = Set.of("+", "-", "*", "/", "^", "pow", "power");
    private static final Set<String> FUNCTIONS = Set.of(
            "sqrt", "ln", "log", "log10", "exp", "acos", "asin", "acosh", "atanh", "sin", "cos", "tan", "cot",
            "degrees", "radians", "gamma", "lgamma");

    private static final Pattern MAY_BE_TINY = Pattern.compile("[eE]-\\d\\d|0{30}");

    /** The test names its formula several times, so a longer one is always computed step by step. */
    private static final int MAX_TESTED_NODES = 500;

    /** The same where the translation is kept, and so has a limit of its own. */
    private static final int MAX_KEPT_NODES = 120;

    /** The formula's own size, up to which it is tested if {@link Terms#copiesOperands}. */
    private static final int MAX_COPIED_NODES = 1_000;

    /** @param rule translates the call for some operands */
    Term translate(Expr.Call call, List<Term> operands, Function<List<Term>, Term> rule) {
        if (!terms.checksValues() || !isOfFloats(call, operands)) {
            return rule.apply(operands);
        }
        List<Term> parts = new ArrayList<>(operands);
        List<Term> underflows = new ArrayList<>();
        for (int place = 0; place < operands.size(); place++) {
            if (showsInResult(call.name(), operands, place)) {
                parts.set(place, formsOf(operands.get(place)).plain());
                underflows.addAll(formsOf(operands.get(place)).underflows());
            }
        }
        Term plain = rule.apply(parts);
        TypeKind type = TypeKind.of(plain.sqlType());
        if (!isFloat(type)) {
            return rule.apply(operands);
        }
        Term stepwise = stepwise(call.name(), operands, type).withKind(plain::kind);
        if (!Terms.mayRepeat(plain) || terms.isInPivot() || plain.traits().nodes() > MAX_COPIED_NODES) {
            return stepwise;
        }
        underflowOf(call.name(), plain, parts).ifPresent(underflows::add);
        Term isSuspect = underflows.stream()
                .reduce(terms.fill("NOT isfinite($1)", plain), (one, other) -> terms.fill("$1 OR $2", one, other));
        Term tested = terms.fill("CASE WHEN $3 THEN $2 ELSE $1 END", plain, stepwise, isSuspect);
        int limit = terms.hasSecondPlan() ? MAX_TESTED_NODES : MAX_KEPT_NODES;
        if (!terms.copiesOperands() && tested.traits().nodes() > limit) {
            return stepwise;
        }
        return tested.withType(plain.sqlType()).withKind(plain::kind).checking(new Forms(plain, stepwise, underflows));
    }

    private Optional<Term> underflowOf(String name, Term result, List<Term> operands) {
        Term first = operands.getFirst();
        return switch (name) {
            case "*" ->
                operands.stream().anyMatch(operand -> operand.kind().isWhole())
                        ? Optional.empty()
                        : Optional.of(terms.fill("$1 = 0 AND $2 <> 0 AND $3 <> 0", result, first, operands.getLast()));
            case "/", "^", "pow", "power", "radians" -> Optional.of(terms.fill("$1 = 0 AND $2 <> 0", result, first));
            case "exp", "gamma" -> Optional.of(terms.fill("$1 = 0", result));
            default -> Optional.empty();
        };
    }

    /** The value for a cast to a float. It fails if the cast would make a zero of another number. */
    Term beforeCast(Term value, TypeKind target) {
        if (!terms.checksValues() || terms.findsTypes() || value.expr() instanceof Expr.Parameter) {
            return value;
        }
        String string = value.string();
        boolean mayVanish = string == null
                ? (value.kind() == TypeKind.FLOAT8 && target == TypeKind.FLOAT4)
                        || value.sqlType().equals("TEXT")
                : MAY_BE_TINY.matcher(string).find();
        if (!mayVanish) {
            return value;
        }
        String isNotZero = value.sqlType().equals("TEXT") ? "regexp_matches($1, '^[^eE]*[1-9]')" : "$1 <> 0";
        return terms.failingIf(
                value,
                "TRY_CAST($1 AS %s) = 0 AND %s".formatted(target.sqlType(), isNotZero),
                "Out of Range Error: the number is too small for its type of float");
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
        if (name.equals("gamma")) {
            // Only its value tells whether it vanishes.
            Term gamma = terms.fill("gamma(pg_float('gamma', $1))", doubles);
            return terms.fill("pg_float('not zero', $1)", gamma).withType("DOUBLE");
        }
        Term value = terms.fill(
                        operands.size() == 1
                                ? "%s(pg_float('%<s', $1))".formatted(name)
                                : "pg_float('%s', $1, $2)".formatted(name),
                        doubles)
                .withType("DOUBLE");
        return type == TypeKind.FLOAT4 ? terms.cast(terms.fill("pg_float('real', $1)", value), "REAL") : value;
    }

    private static Forms formsOf(Term operand) {
        Forms forms = operand.floatForms();
        return forms == null ? new Forms(operand, operand, List.of()) : forms;
    }

    private static boolean isFloat(TypeKind kind) {
        return kind == TypeKind.FLOAT4 || kind == TypeKind.FLOAT8;
    }
}
