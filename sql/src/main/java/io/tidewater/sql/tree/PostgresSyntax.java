package io.tidewater.sql.tree;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.core.schema.Identifiers;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Restores, in the JSON of DuckDB's parser, what PostgreSQL tells apart and that parser does not: {@code float} from {@code real},
 * {@code extract} from {@code date_part}, and DESC from DESC NULLS LAST. It also gives columns the names that they have there.
 */
final class PostgresSyntax {
    private static final String NO_LABEL = "?column?";
    private static final int SPELLING_BYTES = 40;
    private static final Pattern COUNT_OF_ROWS = Pattern.compile("(?i)\\d\\s++rows\\s*+[()]");
    private static final Pattern CLOCK_WORD = Pattern.compile("(?i)current_(date|time|timestamp)|localtime(stamp)?");
    private static final Pattern ESCAPE = Pattern.compile("(?i)escape");

    /** Its group is the keywords, and all else that it matches is a string, a name or a comment. */
    private static final Pattern SIMILAR_TO = Pattern.compile(
            "(?is)\\be'(?:[^'\\\\]++|\\\\.|'')*+'|'[^']*+'|\"[^\"]*+\"|(\\$\\w*+\\$).*?\\1|--[^\\n]*+|/\\*.*?\\*/|\\b(?<words>similar\\s++to)\\b");

    private static final int MAX_LABEL_BYTES = 63;
    private static final int REAL_BITS = 24;
    private static final Set<String> ONE_COLUMN_FUNCTIONS = Set.of("generate_series", "unnest");
    private static final Map<String, String> TYPE_LABELS = Map.of(
            "integer", "int4",
            "bigint", "int8",
            "smallint", "int2",
            "float", "float4",
            "double", "float8",
            "decimal", "numeric",
            "boolean", "bool",
            "timestamp with time zone", "timestamptz",
            "time with time zone", "timetz");

    /** A weak label gives way to the type of a cast around it. */
    private record Label(String text, boolean isStrong) {
        static final Label NONE = new Label(NO_LABEL, false);
    }

    private final String sql;
    private final byte[] bytes;

    private final boolean isNew;
    private final Set<String> quotedClockWords = new HashSet<>();

    private PostgresSyntax(String sql, boolean isNew) {
        this.isNew = isNew;
        this.sql = sql;
        bytes = sql.getBytes(UTF_8);
    }

    /** DuckDB's parser takes ESCAPE only after LIKE. Every word keeps its place, at which {@link #read} finds what was written. */
    static String forParser(String sql) {
        return ESCAPE.matcher(sql).find()
                ? SIMILAR_TO
                        .matcher(sql)
                        .replaceAll(found -> found.group("words") == null
                                ? Matcher.quoteReplacement(found.group())
                                : "LIKE" + " ".repeat(found.group().length() - "LIKE".length()))
                : sql;
    }

    /** @param isNew false for a stored view, which only the rules of the first release with this dialect may refuse */
    static Query read(JsonNode statement, String sql, boolean isNew) {
        List<String> unknown = isNew ? PostgresGrammar.unknownIn(statement) : List.of();
        if (isNew) {
            new OtherReadings(sql).refuseIn(statement);
        }
        PostgresSyntax syntax = new PostgresSyntax(sql, isNew);
        syntax.visit(statement, true);
        // The reader has better words for what no dialect has.
        Query query = QueryReader.read(statement);
        if (isNew) {
            syntax.refuseQuotedClocks(query);
        }
        if (!unknown.isEmpty()) {
            throw SqlErrors.notAsInPostgres("The construct " + unknown.getFirst(), "write it another way");
        }
        if (sql.contains("\"")) {
            query.blocks().forEach(block -> block.ctes().forEach(cte -> requireSpelledAlike(cte.name(), block, sql)));
        }
        return query;
    }

    /** The tree has no quotes, so {@code "current_date"} would read the clock where it means the label of {@code current_date::text}. */
    private void refuseQuotedClocks(Query query) {
        for (String word : quotedClockWords) {
            if (query.blocks()
                    .flatMap(block -> block.body() instanceof Select select ? select.items().stream() : Stream.empty())
                    .anyMatch(item -> Identifiers.same(item.name(), word) && !(item.value() instanceof Expr.Name))) {
                throw SqlErrors.columnOrClock(word);
            }
        }
    }

    /** {@code WITH "Readings"} does not hide the table {@code readings}. */
    private static void requireSpelledAlike(String cte, Query scope, String sql) {
        UnaryOperator<String> meant = name -> sql.contains(Identifiers.quote(name)) ? name : Identifiers.fold(name);
        if (scope.blocks()
                .flatMap(block -> block.body() instanceof Select select
                        ? select.from().nodes(Relation.Table.class)
                        : Stream.empty())
                .anyMatch(table -> table.path().size() == 1
                        && Identifiers.same(table.name(), cte)
                        && !meant.apply(table.name()).equals(meant.apply(cte)))) {
            throw SqlErrors.notAsInPostgres(
                    "A pair of names that differ only in case", "rename " + Identifiers.quote(cte));
        }
    }

    /** @param isNamed false in an expression's subquery, where DuckDB would let a label hide a column of an enclosing block */
    private void visit(JsonNode node, boolean isNamed) {
        boolean isSubquery = node.path("class").asText().equals("SUBQUERY");
        boolean isRelation = !node.has("class") && node.has("subquery");
        node.forEach(child -> visit(child, isRelation || node.has("query_node") || (isNamed && !isSubquery)));
        if (!(node instanceof ObjectNode object)) {
            return;
        }
        mergeModifiers(object);
        // The port has added PERCENT already, but a statement from elsewhere or a stored view lacks it.
        if (node.has("sample_size")
                && !node.path("method").asText().equalsIgnoreCase("reservoir")
                && !COUNT_OF_ROWS.matcher(sql).find()) {
            object.put("is_percentage", true);
        }
        switch (node.path("type").asText()) {
            case "DESCENDING" -> {
                if (node.path("null_order").asText().equals("ORDER_DEFAULT")) {
                    object.put("null_order", "NULLS FIRST");
                }
            }
            case "SUBQUERY" -> {
                // The parser makes "ANY (array)" a subquery of an unnest that has no place in the text.
                if (node.path("subquery_type").asText().equals("ANY")
                        && node.at("/subquery/node/select_list/0") instanceof ObjectNode item
                        && item.has("qualified_name")
                        && nameOf(item).equals("unnest")
                        && spelling(item).isEmpty()) {
                    item.putObject("qualified_name").putArray("path").add("any_element");
                }
            }
            case "CASE_EXPR" -> {
                // Copies have one place in the text, which no two written operands do.
                JsonNode operand = node.at("/case_checks/0/when_expr/left");
                if (isRandom(operand) && operand.equals(node.at("/case_checks/1/when_expr/left"))) {
                    enclose(object, "simple_case", object.deepCopy());
                }
            }
            case "TYPE" -> restoreType(object);
            case "OPERATOR_CAST" -> restoreCharacters(object);
            case "COLUMN_REF" -> {
                Stream.of(spelling(node))
                        .filter(word -> word.startsWith("\""))
                        .map(word -> word.replace("\"", ""))
                        .filter(CLOCK_WORD.asMatchPredicate())
                        .forEach(quotedClockWords::add);
                if (isNew && spelling(node).equals("user")) {
                    enclose(object, "unquoted_word", object.deepCopy());
                }
            }
            case "FUNCTION" -> restoreFunction(object);
            case "SELECT_NODE" ->
                label(object, isNamed || !node.path("modifiers").isEmpty());
            case "EXPRESSION_LIST" -> {
                ArrayNode names = object.withArrayProperty("column_name_alias");
                while (names.size() < node.path("values").path(0).size()) {
                    names.add("column" + (names.size() + 1));
                }
            }
            case "TABLE_FUNCTION" -> {
                if (ONE_COLUMN_FUNCTIONS.contains(nameOf(node.path("function")))
                        && !node.path("alias").asText().isEmpty()
                        && node.path("column_name_alias").isEmpty()) {
                    object.putArray("column_name_alias").add(node.path("alias").asText());
                }
            }
            default -> {}
        }
    }

    /** The ORDER BY, LIMIT and OFFSET inside and outside a query's parentheses are those of one query. */
    private static void mergeModifiers(ObjectNode query) {
        if (!(query.get("modifiers") instanceof ArrayNode modifiers) || modifiers.size() < 2) {
            return;
        }
        List<JsonNode> written = modifiers.valueStream().toList();
        if (Stream.of("orders", "limit", "offset")
                        .allMatch(part ->
                                written.stream().filter(each -> each.has(part)).count() < 2)
                && written.stream()
                        .noneMatch(each -> each.path("limit_type").asText().equals("PERCENTAGE"))) {
            ObjectNode limit = query.objectNode();
            modifiers.removeAll();
            for (JsonNode modifier : written) {
                if (modifier.has("limit_type")) {
                    limit.setAll((ObjectNode) modifier);
                } else {
                    modifiers.add(modifier);
                }
            }
            if (!limit.isEmpty()) {
                modifiers.add(limit);
            }
        }
    }

    /** To DuckDB every type of characters is text. */
    private void restoreCharacters(ObjectNode cast) {
        JsonNode type = cast.path("type_expr");
        if (spelling(type).endsWith("\"char\"")) {
            enclose(cast, "char", cast.path("child"));
        } else if (type.path("type_name").asText().equalsIgnoreCase("bpchar")
                || spelling(cast).startsWith("n'")) {
            if (spelling(cast).matches("(?s)[a-z\\s]+'.*")) {
                // Before a string, the type has no length of its own.
                ((ObjectNode) type).remove("children");
            }
            if (isNew) {
                enclose(cast, "unpadded", cast.deepCopy());
            }
        }
    }

    /** Makes the node a call. It keeps the fields that tell its label. */
    private static void enclose(ObjectNode node, String function, JsonNode argument) {
        node.put("class", "FUNCTION");
        node.putObject("qualified_name").putArray("path").add(function);
        node.putArray("arguments").addObject().set("expression", argument);
    }

    private void restoreType(ObjectNode type) {
        String spelled = isNew
                ? spelling(type).replaceFirst("^\"(timestamp|timestamptz|interval|bpchar)\"", "$1")
                : spelling(type);
        int size = type.at("/children/0/literal/text").asInt(-1);
        if (spelled.matches("(?s)float\\b.*")) {
            type.put("type_name", size < 0 || size > REAL_BITS ? "DOUBLE" : "FLOAT");
            type.remove("children");
        } else if (spelled.matches("(?s)(national\\s+)?(n?char|character)\\b(?!\\s+varying).*")
                || spelled.equals("\"char\"")
                || (spelled.startsWith("bpchar") && size > 0)) {
            if (size > 1) {
                throw SqlErrors.notAsInPostgres("A cast to char(n)", "cast to varchar(n), or use rpad");
            }
            type.put("type_name", "bpchar");
            type.putArray("children")
                    .addObject()
                    .putObject("literal")
                    .put("kind", "INTEGER")
                    .put("text", "1");
        } else if (spelled.matches(
                "(?s)bit\\s*\\(.*|timestamptz\\s*\\(\\s*[0-5].*|timestamp\\s*\\(\\s*[1245].*|interval\\s*[(a-z].*")) {
            throw SqlErrors.notAsInPostgres("A cast to " + spelled, "leave out the precision");
        }
    }

    private void restoreFunction(ObjectNode call) {
        String spelled = spelling(call);
        boolean isSimilar = spelled.matches("(?s)(not\\s+)?similar\\b.*");
        String name = switch (nameOf(call)) {
            case "date_part" -> spelled.startsWith("extract") ? "extract" : null;
            case "regexp_full_match", "~~", "like_escape" -> isSimilar ? "similar_to" : null;
            case "!~~" -> isSimilar ? "not_similar_to" : null;
            case "regexp_matches" ->
                spelled.contains("regexp_matches") && !spelled.matches("(?s)!?~.*") ? null : "regexp_like";
            default -> null;
        };
        if (name != null) {
            call.put("is_operator", !name.equals("extract"));
            call.putObject("qualified_name").putArray("path").add(name);
        }
    }

    private void label(ObjectNode select, boolean isNamed) {
        for (JsonNode item : select.path("select_list")) {
            String given = item.path("alias").asText();
            if (given.matches("(?i)[xob][\\p{XDigit}_]+")
                    && sql.contains("0" + given)
                    && spelling(item).equals("0")) {
                // DuckDB reads 0x10 as 0 AS x10.
                throw SqlErrors.notAsInPostgres("The number 0" + given, "write it in decimal");
            } else if (isNew && given.getBytes(UTF_8).length > MAX_LABEL_BYTES) {
                throw SqlErrors.notAsInPostgres("A label of over %s bytes".formatted(MAX_LABEL_BYTES), "shorten it");
            } else if (!given.isEmpty()) {
                boolean isQuoted = sql.contains(Identifiers.quote(given)) || sql.contains("'" + given + "'");
                ((ObjectNode) item).put("alias", isQuoted ? given : Identifiers.fold(given));
            } else if (isNamed
                    && !item.path("class").asText().equals("COLUMN_REF")
                    && (!hasStar(item) || spelling(item).matches("count\\([^(]*\\.\\*\\)"))) {
                ((ObjectNode) item).put("alias", labelOf(item).text());
            }
        }
    }

    private static boolean isRandom(JsonNode node) {
        return (node.has("qualified_name") && Functions.isVolatile(Expr.Call.of(nameOf(node))))
                || node.valueStream().anyMatch(PostgresSyntax::isRandom);
    }

    private static boolean hasStar(JsonNode node) {
        return node.path("class").asText().equals("STAR")
                || (!node.has("select_list") && node.valueStream().anyMatch(PostgresSyntax::hasStar));
    }

    private Label labelOf(JsonNode node) {
        if (!node.path("alias").asText().isEmpty()) {
            return new Label(node.path("alias").asText(), true);
        }
        return switch (node.path("type").asText()) {
            case "COLUMN_REF" -> {
                String name = ExprReader.texts(node.path("column_names")).getLast();
                // A stored view keeps the names that its columns had.
                yield new Label(
                        sql.contains(Identifiers.quote(name)) ? name : Identifiers.fold(name),
                        isNew || !CLOCK_WORD.matcher(name).matches());
            }
            case "OPERATOR_CAST" -> labelOfCast(node);
            case "CASE_EXPR" -> orElse(labelOf(node.path("else_expr")), "case");
            case "STRUCT_EXTRACT" ->
                new Label(node.at("/children/1/literal/text").asText(), true);
            case "COLLATE" -> labelOf(node.path("child"));
            case "ARRAY_EXTRACT", "ARRAY_SLICE" -> labelOf(node.at("/children/0"));
            case "ARRAY_CONSTRUCTOR" -> new Label("array", true);
            // The port writes a parameter's cast to numeric so.
            case "OPERATOR_COALESCE" ->
                spelling(node.at("/children/1")).equals("::decimal(1,0)")
                        ? new Label("numeric", false)
                        : new Label("coalesce", true);
            case "GROUPING_FUNCTION" -> new Label("grouping", true);
            case "SUBQUERY" ->
                switch (node.path("subquery_type").asText()) {
                    case "EXISTS" -> new Label("exists", true);
                    case "SCALAR" ->
                        new Label(
                                spelling(node).startsWith("array")
                                        ? "array"
                                        : labelOf(node.at("/subquery/node/select_list/0"))
                                                .text(),
                                true);
                    default -> Label.NONE;
                };
            default ->
                node.has("qualified_name") && !node.path("is_operator").asBoolean() ? labelOfCall(node) : Label.NONE;
        };
    }

    private Label labelOfCast(JsonNode cast) {
        // The port writes a parameter's declared type so.
        if (spelling(cast).startsWith("cast($")) {
            return Label.NONE;
        }
        if (spelling(cast).startsWith("n'")) {
            return new Label("bpchar", false);
        }
        if (spelling(cast).startsWith("date(")) {
            return new Label("date", true);
        }
        JsonNode type = cast.path("type_expr");
        while (type.path("type_name").asText().equals("list")) {
            type = type.at("/children/0");
        }
        String name = spelling(type).equals("\"char\"")
                ? "char"
                : Identifiers.fold(type.path("type_name").asText());
        return orElse(labelOf(cast.path("child")), TYPE_LABELS.getOrDefault(name, name.replaceFirst("_m?s$", "")));
    }

    private Label labelOfCall(JsonNode call) {
        String name = nameOf(call);
        if (name.startsWith("to_") && spelling(call).startsWith("interval")) {
            return new Label("interval", false);
        }
        return new Label(
                switch (name) {
                    case "count_star" -> "count";
                    case "trim" -> "btrim";
                    case "list_value" -> "array";
                    case "quantile_cont", "quantile_disc" ->
                        spelling(call).startsWith("percentile") ? name.replace("quantile", "percentile") : name;
                    default -> name;
                },
                true);
    }

    private static Label orElse(Label label, String weak) {
        return label.isStrong() ? label : new Label(weak, false);
    }

    private static String nameOf(JsonNode call) {
        JsonNode path = call.at("/qualified_name/path");
        return Identifiers.fold(path.path(path.size() - 1).asText());
    }

    /** How the node's text begins, in lower case. Empty for one that the parser made up. */
    private String spelling(JsonNode node) {
        int start = node.path("query_location").asInt();
        int length = Math.min(node.path("query_location_length").asInt(), SPELLING_BYTES);
        return length == 0 || start < 0 || start + length > bytes.length
                ? ""
                : new String(bytes, start, length, UTF_8).toLowerCase(Locale.ROOT);
    }
}
