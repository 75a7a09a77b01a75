package io.tidewater.sql.tree;

import static io.tidewater.sql.tree.ExprReader.list;
import static io.tidewater.sql.tree.ExprReader.readAll;
import static io.tidewater.sql.tree.ExprReader.readOptional;
import static io.tidewater.sql.tree.ExprReader.texts;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Reads queries and relations from the JSON that DuckDB's parser gives. */
final class QueryReader {
    private static final Set<String> SAMPLE_METHODS = Set.of("system", "bernoulli", "reservoir");

    private QueryReader() {}

    static Query read(JsonNode node) {
        Query query = Query.of(body(node));
        for (JsonNode modifier : node.path("modifiers")) {
            String type = modifier.path("type").asText();
            if (type.equals("DISTINCT_MODIFIER") && query.body() instanceof Select) {
                continue;
            }
            // (SELECT ... LIMIT 2) ORDER BY 1 gives one block two rounds of modifiers.
            boolean isOrder = type.equals("ORDER_MODIFIER");
            if (!query.limit().equals(Query.Limit.NONE)
                    || (isOrder && !query.orderBy().isEmpty())) {
                query = Query.of(Select.of(
                        List.of(Item.of(Expr.Star.ALL)), new Relation.Derived(query, Relation.Alias.of("")), null));
            }
            query = switch (type) {
                case "ORDER_MODIFIER" ->
                    new Query(List.of(), query.body(), ExprReader.orders(modifier.path("orders")), Query.Limit.NONE);
                case "LIMIT_MODIFIER" -> new Query(List.of(), query.body(), query.orderBy(), limit(modifier));
                default -> throw SqlErrors.unsupported(type);
            };
        }
        return query.withCtes(list(node.path("cte_map").path("map"), QueryReader::cte));
    }

    private static Query.Limit limit(JsonNode node) {
        return new Query.Limit(
                readOptional(node.path("limit")),
                readOptional(node.path("offset")),
                node.path("limit_type").asText().equals("PERCENTAGE"));
    }

    private static Query.Cte cte(JsonNode entry) {
        JsonNode cte = entry.path("value");
        if (!cte.path("key_targets").isEmpty()) {
            throw SqlErrors.unsupported("USING KEY");
        }
        JsonNode query = cte.path("query_node");
        return new Query.Cte(
                entry.path("key").asText(),
                texts(cte.path("aliases")),
                read(query),
                query.path("type").asText().equals("RECURSIVE_CTE_NODE"),
                switch (cte.path("materialized").asText()) {
                    case "CTE_MATERIALIZE_ALWAYS" -> "MATERIALIZED";
                    case "CTE_MATERIALIZE_NEVER" -> "NOT MATERIALIZED";
                    default -> "";
                });
    }

    private static Query.Body body(JsonNode node) {
        String type = node.path("type").asText();
        return switch (type) {
            case "SELECT_NODE" -> select(node);
            case "RECURSIVE_CTE_NODE" ->
                new Query.SetOperation(
                        node.path("union_all").asBoolean() ? "UNION ALL" : "UNION",
                        List.of(read(node.path("left")), read(node.path("right"))));
            case "SET_OPERATION_NODE" ->
                new Query.SetOperation(setOperator(node), list(node.path("children"), QueryReader::read));
            default -> throw SqlErrors.unsupported(type);
        };
    }

    private static String setOperator(JsonNode node) {
        String all = node.path("setop_all").asBoolean(true) ? " ALL" : "";
        String type = node.path("setop_type").asText();
        return switch (type) {
            case "UNION", "EXCEPT", "INTERSECT" -> type + all;
            case "UNION_BY_NAME" -> "UNION" + all + " BY NAME";
            default -> throw SqlErrors.unsupported(type);
        };
    }

    private static Select select(JsonNode node) {
        List<Expr> distinctOn = null;
        for (JsonNode modifier : node.path("modifiers")) {
            if (modifier.path("type").asText().equals("DISTINCT_MODIFIER")) {
                distinctOn = readAll(modifier.path("distinct_on_targets"));
            }
        }
        return new Select(
                distinctOn,
                list(node.path("select_list"), ExprReader::item),
                relation(node.path("from_table")),
                readOptional(node.path("where_clause")),
                new Select.GroupBy(
                        readAll(node.path("group_expressions")),
                        list(node.path("group_sets"), set -> list(set, JsonNode::asInt)),
                        node.path("aggregate_handling").asText().equals("FORCE_AGGREGATES")),
                readOptional(node.path("having")),
                readOptional(node.path("qualify")),
                sample(node.path("sample")));
    }

    private static Relation relation(JsonNode node) {
        Relation.Alias alias = new Relation.Alias(
                node.path("alias").asText(), texts(node.path("column_name_alias")), sample(node.path("sample")));
        String type = node.path("type").asText();
        if (node.path("at_clause").isObject()) {
            throw SqlErrors.invalid("AT is not supported; to read an earlier state, send its cut as 'at'");
        }
        return switch (type) {
            case "EMPTY" -> new Relation.None();
            case "BASE_TABLE" ->
                new Relation.Table(texts(node.path("qualified_name").path("path")), alias);
            case "SUBQUERY" -> new Relation.Derived(read(node.path("subquery").path("node")), alias);
            case "EXPRESSION_LIST" -> new Relation.Values(list(node.path("values"), ExprReader::readAll), alias);
            case "TABLE_FUNCTION" ->
                new Relation.TableFunction(
                        ExprReader.call(node.path("function"), node.path("orders"), node.path("filter")),
                        node.path("with_ordinality").asText().equals("WITH_ORDINALITY"),
                        alias);
            case "JOIN" -> join(node, alias);
            case "PIVOT" -> pivot(node, alias);
            case "SHOW_REF" -> throw SqlErrors.unsupported("SHOW, DESCRIBE or SUMMARIZE inside a query");
            default -> throw SqlErrors.unsupported(type);
        };
    }

    private static Relation join(JsonNode node, Relation.Alias alias) {
        if (!alias.equals(Relation.Alias.of(""))) {
            throw SqlErrors.unsupported("a sample of a join");
        }
        return new Relation.Join(
                relation(node.path("left")),
                relation(node.path("right")),
                ExprReader.constant(Relation.Join.Type.class, node.path("join_type")),
                ExprReader.constant(Relation.Join.Match.class, node.path("ref_type")),
                readOptional(node.path("condition")),
                texts(node.path("using_columns")));
    }

    private static Relation pivot(JsonNode node, Relation.Alias alias) {
        return new Relation.Pivot(
                relation(node.path("source")),
                list(node.path("aggregates"), ExprReader::item),
                texts(node.path("unpivot_names")),
                list(node.path("pivots"), QueryReader::axis),
                texts(node.path("groups")),
                node.path("include_nulls").asBoolean(),
                alias);
    }

    private static Relation.Pivot.Axis axis(JsonNode node) {
        List<Expr> names = list(node.path("unpivot_names"), name -> Expr.Name.of(name.asText()));
        return new Relation.Pivot.Axis(
                names.isEmpty() ? readAll(node.path("pivot_expressions")) : names,
                list(
                        node.path("entries"),
                        entry -> new Item(pivotValue(entry), entry.path("alias").asText())));
    }

    /** The parser has already made strings of bare words. */
    private static Expr pivotValue(JsonNode entry) {
        if (entry.has("star_expr")) {
            return ExprReader.read(entry.path("star_expr"));
        }
        List<Expr> words = list(
                entry.path("values"), word -> Expr.Literal.of(word.path("value").asText()));
        return words.size() == 1 ? words.getFirst() : Expr.Call.of("row", words.toArray(Expr[]::new));
    }

    private static String sample(JsonNode node) {
        if (!node.isObject()) {
            return "";
        }
        String method = node.path("method").asText().toLowerCase(Locale.ROOT);
        if (!SAMPLE_METHODS.contains(method)) {
            throw SqlErrors.unsupported("sampling by " + method);
        }
        String size = node.path("sample_size").path("value").decimalValue().toPlainString();
        String unit = node.path("is_percentage").asBoolean() ? "PERCENT" : "ROWS";
        // DuckDB's system sample of so many rows takes none from an input whose size it does not know.
        method = (method.equals("system") && unit.equals("ROWS")) ? "reservoir" : method;
        long seed = node.path("seed").asLong(-1);
        return "%s(%s %s)%s".formatted(method, size, unit, seed < 0 ? "" : " REPEATABLE (" + seed + ")");
    }
}
