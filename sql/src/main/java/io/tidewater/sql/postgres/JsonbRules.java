package io.tidewater.sql.postgres;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Gives {@code jsonb} its meaning, or refuses it. To DuckDB it is JSON in any spelling, so whatever looks at a value does so through
 * {@code pg_jsonb}. Every use that is not listed here or in {@code overloads.txt} is refused.
 */
record JsonbRules(Terms terms) {
    private static final Pattern LAX = Pattern.compile("(?i)(^|[\\[:,])\\s*-?(nan|inf)|,\\s*[\\]}]");
    private static final String PREFIX = "jsonb:";
    private static final String ADVICE = "take its fields with ->>, or cast it to json or text";

    /** They only pass on one of their values, or count them. */
    private static final List<String> CHOOSERS = List.of(
            "count", "any_value", "first_value", "last_value", "nth_value", "lag", "lead", "arg_max", "arg_min");

    static boolean knows(String function) {
        return function.contains("jsonb") && Overloads.has(PREFIX + function);
    }

    static boolean isNamedBy(Expr node) {
        return (node instanceof Expr.Cast cast && TypeKind.of(cast.type()) == TypeKind.JSONB)
                || (node instanceof Expr.Call call && call.name().contains("jsonb"));
    }

    /**
     * Empty unless the expression has to do with a {@code jsonb}.
     *
     * @param rule translates the expression for other operands
     */
    Optional<Term> translate(Expr expr, List<Term> operands, Function<List<Term>, Term> rule) {
        if (!terms.mayHaveJsonb() || expr instanceof Expr.Cast || !(isNamedBy(expr) || isAmong(operands))) {
            return Optional.empty();
        }
        requireLevel();
        return Optional.of(
                switch (expr) {
                    case Expr.Operation operation -> operation(operation.operator(), operands, rule);
                    case Expr.Call call when CHOOSERS.contains(call.name()) -> chosen(call, operands, rule);
                    case Expr.Window window
                    when CHOOSERS.contains(window.call().name()) -> chosen(window.call(), operands, rule);
                    case Expr.Call call -> call(call.name(), operands, rule);
                    default -> throw refusal("This use");
                });
    }

    /** For values that would be compared by their spelling, such as sort keys. The stream is read only if it may have one. */
    void requireNone(String use, Stream<Term> values) {
        if (terms.mayHaveJsonb() && values.anyMatch(value -> value.kind() == TypeKind.JSONB)) {
            throw refusal(use);
        }
    }

    Term toJsonb(Term value) {
        requireLevel();
        return switch (terms.require(value)) {
            case JSONB -> value;
            case JSON, TEXT, UNKNOWN -> terms.cast(compute("spelled", value), "JSONB");
            default -> throw SqlErrors.notAsInPostgres("A cast of this type to jsonb", "use to_jsonb");
        };
    }

    /** DuckDB's cast to JSON also takes NaN and a comma before a bracket, so text that may have those is read as a {@code jsonb} first. */
    Term beforeJson(Term value) {
        String string = value.string();
        boolean mayBeLax = string == null
                ? value.kind() == TypeKind.TEXT
                : LAX.matcher(string).find();
        return mayBeLax && terms.checksValues() && !terms.copiesOperands() && !terms.findsTypes()
                ? terms.failingIf(
                        value,
                        "CASE WHEN regexp_matches($1, '%s') THEN pg_jsonb('spelled', $1, '') IS NULL END"
                                .formatted(LAX.pattern()),
                        "The text is no JSON")
                : value;
    }

    /** The value from which PostgreSQL's other casts make the same of a {@code jsonb}. */
    Term beforeCast(Term value, TypeKind target) {
        if (target.isNumber()) {
            return new Numerics(terms).ofText(compute("number", value));
        }
        return switch (target) {
            case BOOL -> compute("boolean", value);
            case TEXT, JSON -> compute("spelled", value);
            default -> throw refusal("This cast");
        };
    }

    private Term compute(String operation, Term value) {
        return terms.fill("pg_jsonb('%s', CAST($1 AS TEXT), '')".formatted(operation), value)
                .withType("TEXT");
    }

    private Term operation(Operator operator, List<Term> operands, Function<List<Term>, Term> rule) {
        return switch (operator) {
            case IS_NULL, IS_NOT_NULL -> rule.apply(operands);
            case ARROW -> listed("->", operands);
            case EQUAL -> listed("=", operands);
            case NOT_EQUAL -> terms.fill("NOT $1", listed("=", operands));
            case COALESCE ->
                rule.apply(operands.stream().map(this::toJsonb).toList()).withKind(TypeKind.JSONB);
            case CASE -> {
                List<Term> branches = new ArrayList<>(operands);
                for (int index = 0; index < operands.size(); index++) {
                    if (index % 2 == 1 || index == operands.size() - 1) {
                        branches.set(index, toJsonb(operands.get(index)));
                    }
                }
                yield rule.apply(branches).withKind(TypeKind.JSONB);
            }
            default -> throw refusal("This operator");
        };
    }

    private Term chosen(Expr.Call call, List<Term> operands, Function<List<Term>, Term> rule) {
        List<Term> compared = operands.subList(Math.min(1, call.arguments().size()), operands.size());
        if (call.distinct() || call.arguments().size() > 2 || isAmong(compared)) {
            throw refusal("This form of " + call.name());
        }
        return call.name().equals("count")
                ? rule.apply(operands)
                : rule.apply(operands).withKind(TypeKind.JSONB);
    }

    private Term call(String name, List<Term> operands, Function<List<Term>, Term> rule) {
        JsonNumbers json = new JsonNumbers(terms);
        if (name.equals("to_jsonb") && operands.size() == 1) {
            return toJsonb(json.toJson(asJson(operands).getFirst()));
        }
        if (name.equals("jsonb_build_object") && operands.size() % 2 == 0) {
            return toJsonb(json.object(asJson(operands)));
        }
        if (name.startsWith("jsonb_extract_path") && operands.size() > 1) {
            List<Term> steps = operands.subList(1, operands.size());
            return listed(name, List.of(operands.getFirst(), terms.operation(Operator.ARRAY, steps)));
        }
        return List.of("to_json", "json_build_object", "json_object", "typeof", "concat", "concat_ws", "format")
                        .contains(name)
                ? rule.apply(asJson(operands))
                : listed(name, operands);
    }

    private List<Term> asJson(List<Term> values) {
        return values.stream()
                .map(value -> value.kind() == TypeKind.JSONB ? terms.cast(compute("spelled", value), "JSON") : value)
                .toList();
    }

    private Term listed(String name, List<Term> operands) {
        List<Term> typed = List.of("=", "@>", "<@").contains(name)
                ? operands.stream()
                        .map(operand -> terms.describedAs(operand, "JSONB"))
                        .toList()
                : operands;
        return Overloads.apply(PREFIX + name, typed, terms).orElseThrow(() -> refusal(name + " with these operands"));
    }

    private void requireLevel() {
        if (!terms.checksValues()) {
            throw SqlErrors.notAsInPostgres("jsonb below feature level 7", "raise the level, or use json");
        }
    }

    private static boolean isAmong(List<Term> values) {
        return values.stream().anyMatch(value -> value.kind() == TypeKind.JSONB);
    }

    private static RuntimeException refusal(String use) {
        return SqlErrors.notAsInPostgres(use + " of a jsonb", ADVICE);
    }
}
