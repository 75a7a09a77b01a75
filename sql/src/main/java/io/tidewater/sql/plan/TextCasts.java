package io.tidewater.sql.plan;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlErrors;
import io.tidewater.sql.tree.SqlPrinter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Judges, in a statement's bound plan, each place where DuckDB would make a DECIMAL or an instant of text. Whatever form has led there, the
 * statement is refused unless a guard stands before it. See journal/duckdb-wrong-answers.md.
 */
final class TextCasts {
    private TextCasts() {}

    /** The query has its {@link ValueGuards}, and names all its columns. */
    static void judge(Query guarded, Arguments arguments, BoundTypes types) {
        Set<String> zoned = guarded.allNodes()
                .flatMap(node -> node instanceof Expr.Literal literal ? Stream.of(literal.text()) : Stream.empty())
                .filter(AmbiguousZones::isIn)
                .collect(Collectors.toSet());
        if (zoned.isEmpty() && !new TextBesideDecimals(guarded, types.sources().values()).mayHaveBoth()) {
            return;
        }
        Query filled = guarded.rewriteExpressions(
                node -> node instanceof Expr.Parameter parameter ? arguments.literal(parameter) : node);
        Query probe = filled.rewrite(
                block -> FaultyExpressions.rewriteKeepingNames(withFewRows(block), TextCasts::shortened));
        types.planOf(SqlPrinter.print(types.withoutTables(probe))).ifPresent(plan -> judge(plan, zoned));
    }

    private static Query withFewRows(Query block) {
        return block.body() instanceof Select select
                ? block.withBody(select.withFrom(select.from()
                        .rewrite(from -> from instanceof Relation.Values(List<List<Expr>> rows, Relation.Alias alias)
                                ? new Relation.Values(
                                        oneOfEach(
                                                rows,
                                                row -> row.stream()
                                                        .map(TextCasts::shapeOf)
                                                        .toList()),
                                        alias)
                                : from)))
                : block;
    }

    private static <T> List<T> oneOfEach(List<T> all, Function<T, Object> shape) {
        Set<Object> seen = new HashSet<>();
        return all.stream().filter(each -> seen.add(shape.apply(each))).toList();
    }

    /** Two of one shape get the same verdict. */
    private static Object shapeOf(Expr expr) {
        return expr.rewrite(node ->
                node instanceof Expr.Literal literal && !ScaledText.is(literal) && !AmbiguousZones.isIn(literal.text())
                        ? new Expr.Literal(literal.kind(), "")
                        : node);
    }

    /** Without the casts that are written out, which have their guards, and with one operand of each shape in a list. */
    private static Expr shortened(Expr node) {
        if (node instanceof Expr.Cast(Expr value, String type, boolean _) && ScaledText.widthIn(type) > 0) {
            return Operator.CASE.of(
                    Operator.IS_NULL.of(value), Expr.Cast.of(Expr.Literal.NULL, type), Expr.Literal.NULL);
        }
        if (node instanceof Expr.Operation(Operator operator, List<Expr> operands)
                && List.of(Operator.IN, Operator.NOT_IN, Operator.AND, Operator.OR)
                        .contains(operator)) {
            List<Expr> rest = oneOfEach(operands.subList(1, operands.size()), TextCasts::shapeOf);
            return new Expr.Operation(
                    operator,
                    Stream.concat(Stream.of(operands.getFirst()), rest.stream()).toList());
        }
        return node;
    }

    private static void judge(JsonNode node, Set<String> zoned) {
        JsonNode text = node.at("/children/0");
        if (node.path("type").asText().equals("OPERATOR_CAST")) {
            JsonNode from = text.has("return_type") ? text.path("return_type") : text.at("/value/type");
            if (converts(from, node.path("return_type"), "DECIMAL") && !keepsDigits(text)) {
                throw SqlErrors.invalid("Text would become a DECIMAL here, which can drop digits. Cast one of the two");
            }
            if (converts(from, node.path("return_type"), "TIMESTAMP WITH TIME ZONE")
                    && constantsIn(text).anyMatch(zoned::contains)) {
                throw SqlErrors.invalid("%s", AmbiguousZones.MESSAGE);
            }
        }
        node.forEach(child -> judge(child, zoned));
    }

    /** Whether any text within the first type comes to have the target type within the second. */
    private static boolean converts(JsonNode from, JsonNode to, String target) {
        if (from.path("id").asText().equals("VARCHAR")) {
            return to.findValuesAsText("id").contains(target);
        }
        List<JsonNode> parts = partsOf(from);
        List<JsonNode> others = partsOf(to);
        return IntStream.range(0, Math.min(parts.size(), others.size()))
                .anyMatch(place -> converts(parts.get(place), others.get(place), target));
    }

    private static List<JsonNode> partsOf(JsonNode type) {
        JsonNode info = type.path("type_info");
        return info.has("child_type")
                ? List.of(info.path("child_type"))
                : info.path("child_types")
                        .valueStream()
                        .map(field -> field.path("second"))
                        .toList();
    }

    /** It is a constant without an exponent, or comes from a guard. */
    private static boolean keepsDigits(JsonNode text) {
        return switch (text.path("type").asText()) {
            case "VALUE_CONSTANT" -> constantsIn(text).noneMatch(ScaledText::is);
            case "CASE_EXPR" -> constantsIn(text).anyMatch(ScaledText::marksGuard);
            case "OPERATOR_CAST" -> keepsDigits(text.at("/children/0"));
            default -> false;
        };
    }

    private static Stream<String> constantsIn(JsonNode node) {
        return node.isTextual() ? Stream.of(node.asText()) : node.valueStream().flatMap(TextCasts::constantsIn);
    }
}
