package io.tidewater.sql.tree;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads expressions from the JSON that DuckDB's parser gives. */
final class ExprReader {
    private static final Pattern NUMBER = Pattern.compile("-?[\\d_.]+([eE][-+]?[\\d_]+)?");
    private static final Set<String> FUNCTION_SCHEMAS = Set.of("main", "pg_catalog");

    /** These name a struct's field after a bare column, and that name must survive the column's rewriting. */
    private static final Set<String> NAMING_FUNCTIONS = Set.of("struct_pack", "union_value");

    private ExprReader() {}

    static Expr read(JsonNode node) {
        String type = node.path("type").asText();
        return switch (node.path("class").asText()) {
            case "COLUMN_REF" -> new Expr.Name(texts(node.path("column_names")));
            case "POSITIONAL_REFERENCE" ->
                new Expr.Positional(node.path("index").asInt());
            case "CONSTANT" -> literal(node.path("literal"));
            case "PARAMETER" -> parameter(node.path("identifier").asText());
            case "CAST" ->
                new Expr.Cast(
                        read(node.path("child")),
                        TypeNames.read(node.path("type_expr")),
                        node.path("try_cast").asBoolean());
            case "COLLATE" ->
                new Expr.Collate(
                        read(node.path("child")), node.path("collation").asText());
            case "COMPARISON" -> Operator.parse(type).of(read(node.path("left")), read(node.path("right")));
            case "CONJUNCTION", "OPERATOR" -> new Expr.Operation(Operator.parse(type), readAll(node.path("children")));
            case "BETWEEN" ->
                Operator.parse(type).of(read(node.path("input")), read(node.path("lower")), read(node.path("upper")));
            case "CASE" -> caseOf(node);
            case "LAMBDA" ->
                Operator.parse(node.path("syntax_type").asText()).of(read(node.path("lhs")), read(node.path("expr")));
            case "FUNCTION" -> call(node, node.path("order_bys").path("orders"), node.path("filter"));
            case "WINDOW" -> window(node);
            case "SUBQUERY" -> subquery(node);
            case "STAR" -> star(node);
            default -> throw SqlErrors.unsupported(type);
        };
    }

    static @Nullable Expr readOptional(JsonNode node) {
        return node.isObject() ? read(node) : null;
    }

    static List<Expr> readAll(JsonNode array) {
        return list(array, ExprReader::read);
    }

    static Item item(JsonNode node) {
        return new Item(read(node), node.path("alias").asText());
    }

    static List<Order> orders(JsonNode array) {
        return list(
                array,
                key -> new Order(
                        read(key.path("expression")),
                        key.path("type").asText().startsWith("DESC"),
                        key.path("null_order").asText().endsWith("FIRST")));
    }

    static List<String> texts(JsonNode array) {
        return list(array, JsonNode::asText);
    }

    static <T> List<T> list(JsonNode array, Function<JsonNode, T> reader) {
        List<T> values = new ArrayList<>(array.size());
        for (JsonNode element : array) {
            values.add(reader.apply(element));
        }
        return List.copyOf(values);
    }

    static <T extends Enum<T>> T constant(Class<T> type, JsonNode name) {
        return Stream.of(type.getEnumConstants())
                .filter(value -> value.name().equals(name.asText()))
                .findFirst()
                .orElseThrow(() -> SqlErrors.unsupported(name.asText()));
    }

    static Expr.Literal literal(JsonNode node) {
        Expr.Literal.Kind kind = constant(Expr.Literal.Kind.class, node.path("kind"));
        String text = node.path("text").asText();
        boolean isNumber = kind == Expr.Literal.Kind.INTEGER || kind == Expr.Literal.Kind.NUMERIC;
        if (isNumber && !NUMBER.matcher(text).matches()) {
            throw SqlErrors.unsupported("the number " + text);
        }
        return kind == Expr.Literal.Kind.NULL_LITERAL ? Expr.Literal.NULL : new Expr.Literal(kind, text);
    }

    private static Expr parameter(String identifier) {
        if (!identifier.matches("[1-9]\\d{0,4}")) {
            throw SqlErrors.invalid("Parameters are $1, $2 and so on, not $%s", identifier);
        }
        return new Expr.Parameter(Integer.parseInt(identifier));
    }

    private static Expr caseOf(JsonNode node) {
        List<Expr> operands = new ArrayList<>();
        for (JsonNode check : node.path("case_checks")) {
            operands.add(read(check.path("when_expr")));
            operands.add(read(check.path("then_expr")));
        }
        operands.add(read(node.path("else_expr")));
        return new Expr.Operation(Operator.CASE, operands);
    }

    static Expr.Call call(JsonNode node, JsonNode orders, JsonNode filter) {
        if (node.path("export_state").asBoolean()) {
            throw SqlErrors.unsupported("EXPORT_STATE");
        }
        List<String> path = texts(node.path("qualified_name").path("path"));
        String name = path.getLast().toLowerCase(Locale.ROOT);
        List<String> qualifier = path.subList(0, path.size() - 1);
        List<Item> arguments = new ArrayList<>();
        if (!qualifier.isEmpty() && !FUNCTION_SCHEMAS.contains(qualifier.getLast())) {
            // note.lower() means lower(note).
            arguments.add(Item.of(new Expr.Name(qualifier)));
        }
        for (JsonNode argument : node.path("arguments")) {
            Expr value = read(argument.path("expression"));
            String given = argument.path("name").asText();
            arguments.add(
                    given.isEmpty() && NAMING_FUNCTIONS.contains(name) && value instanceof Expr.Name column
                            ? new Item(value, column.path().getLast())
                            : new Item(value, given));
        }
        return new Expr.Call(name, arguments, node.path("distinct").asBoolean(), orders(orders), readOptional(filter));
    }

    private static Expr window(JsonNode node) {
        String start = node.path("start").asText();
        String end = node.path("end").asText();
        String unit = Stream.of("RANGE", "GROUPS")
                .filter(word -> start.endsWith(word) || end.endsWith(word))
                .findFirst()
                .orElse("ROWS");
        String exclusion = switch (node.path("exclude_clause").asText()) {
            case "CURRENT_ROW" -> "CURRENT ROW";
            case "GROUP" -> "GROUP";
            case "TIES" -> "TIES";
            default -> "NO OTHERS";
        };
        String respect = node.path("has_ignore_nulls").asBoolean() ? "RESPECT NULLS" : "";
        return new Expr.Window(
                call(node, node.path("arg_orders"), node.path("filter_expr")),
                node.path("ignore_nulls").asBoolean() ? "IGNORE NULLS" : respect,
                readAll(node.path("partitions")),
                orders(node.path("orders")),
                new Expr.Frame(
                        unit, bound(start, node.path("start_expr")), bound(end, node.path("end_expr")), exclusion));
    }

    private static Expr.Bound bound(String kind, JsonNode distance) {
        if (kind.startsWith("CURRENT_ROW")) {
            return new Expr.Bound(null, "CURRENT ROW");
        }
        String direction = kind.contains("PRECEDING") ? "PRECEDING" : "FOLLOWING";
        return kind.startsWith("UNBOUNDED")
                ? new Expr.Bound(null, "UNBOUNDED " + direction)
                : new Expr.Bound(read(distance), direction);
    }

    private static Expr subquery(JsonNode node) {
        Expr.Subquery.Form form = constant(Expr.Subquery.Form.class, node.path("subquery_type"));
        Query query = QueryReader.read(node.path("subquery").path("node"));
        return form == Expr.Subquery.Form.ANY
                ? new Expr.Subquery(
                        form,
                        query,
                        read(node.path("child")),
                        Operator.parse(node.path("comparison_type").asText()))
                : new Expr.Subquery(form, query, null, null);
    }

    private static Expr star(JsonNode node) {
        List<Expr.Name> exclude = new ArrayList<>(list(node.path("exclude_list"), name -> Expr.Name.of(name.asText())));
        exclude.addAll(list(node.path("qualified_exclude_list"), ExprReader::qualifiedColumn));
        return new Expr.Star(
                node.path("relation_name").asText(),
                exclude,
                list(
                        node.path("replace_list"),
                        entry -> new Item(
                                read(entry.path("value")), entry.path("key").asText())),
                list(
                        node.path("rename_list"),
                        entry -> new Item(
                                qualifiedColumn(entry.path("key")),
                                entry.path("value").asText())),
                node.path("columns").asBoolean(),
                readOptional(node.path("expr")));
    }

    private static Expr.Name qualifiedColumn(JsonNode node) {
        String table = node.path("table").asText();
        String column = node.path("column").asText();
        return table.isEmpty() ? Expr.Name.of(column) : Expr.Name.of(table, column);
    }
}
