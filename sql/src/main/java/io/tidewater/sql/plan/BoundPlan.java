package io.tidewater.sql.plan;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.plan.TextConversion.How;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Follows marked constants through the plan that DuckDB's binder made of a statement, in which every name is resolved and every
 * conversion is spelled out, and notes each {@link TextConversion} that they reach.
 */
final class BoundPlan {
    /** What stands at an offset of the statement's text. */
    interface Text {
        /** The marked constant, or those that an alias stands for, since DuckDB gives its copy of a constant the alias's offset. */
        Set<Integer> usesAt(long offset);

        boolean isCastAt(long offset);
    }

    /** Functions, and kinds of expression, that give an operand, a part of one or a collection of them. */
    private static final Pattern PASSING = Pattern.compile("(list|array|struct|map|union|arg|WINDOW)(_.*)?|unpivot_list"
            + "|flatten|element_at|apply|filter|reduce|first|last|any_value|arbitrary|mode|lag|lead|(first|last|nth)_value"
            + "|[lr]?trim|upper|OPERATOR_(COALESCE|TRY)|BOUND_UNNEST");

    private static final Pattern ORDERING =
            Pattern.compile("greatest|least|min|max|median|quantile(_disc)?|(list|array)_(reverse_)?sort");
    private static final Pattern CUTTING = Pattern.compile("(list|array)_(slice|extract)");
    private static final Pattern RESHAPING = Pattern.compile("(struct|map|union)(_.*)?|.*_zip");

    private final Text text;
    private final Map<Integer, Set<TextConversion>> destinations = new HashMap<>();
    private final Map<Integer, Set<TextConversion>> ofComputed = new HashMap<>();
    private final Map<Integer, Set<Integer>> comparedWith = new HashMap<>();
    /** By DuckDB's number for them, the columns of CTEs and of other operators. */
    private final Map<Long, List<ValueFlow>> tables = new HashMap<>();

    private final Map<Integer, List<TextConversion>> castsOfNull = new HashMap<>();
    private final Set<Integer> passedOnAsNull = new HashSet<>();
    private final Set<Integer> united = new HashSet<>();
    private final Set<Integer> convertedAtOnce = new HashSet<>();
    private final Set<Integer> blanks;

    /**
     * @param blanks the marked constants that are the empty string, which no time or number equals in any spelling
     * @param targets the types that the result's columns are inserted as, or none if it is shown
     */
    BoundPlan(JsonNode plan, Text text, Set<Integer> blanks, List<String> targets) {
        this.text = text;
        this.blanks = blanks;
        List<ValueFlow> columns = operator(plan);
        for (int index = 0; index < columns.size(); index++) {
            ValueFlow column = columns.get(index).flat();
            reach(
                    column,
                    index < targets.size()
                            ? new TextConversion(
                                    How.CAST, targets.get(index).replace("JSONB", "TEXT"), column.isOrdered())
                            : TextConversion.SHOWN);
        }
    }

    /** False if the binder has merged the constant with another, or has computed with it. */
    boolean has(int use) {
        return destinations.containsKey(use);
    }

    Set<TextConversion> destinationsOf(int use) {
        return destinations.getOrDefault(use, Set.of());
    }

    /** Those of the texts that functions compute from the constant. */
    Set<TextConversion> destinationsOfComputed(int use) {
        return ofComputed.getOrDefault(use, Set.of());
    }

    /** The marked constants that this empty string is compared with. */
    Set<Integer> comparedWith(int blank) {
        return comparedWith.getOrDefault(blank, Set.of());
    }

    /** Of a constant that is NULL, what gives it a type. */
    List<TextConversion> castsOfNull(int use) {
        return castsOfNull.getOrDefault(use, List.of());
    }

    /** Whether the constant is a NULL that is still without a type when it becomes a column, a part of one or a lambda's parameter. */
    boolean isPassedOnAsNull(int use) {
        return passedOnAsNull.contains(use);
    }

    /** Whether the constant is a NULL that has a type by the time that it reaches a set operation. */
    boolean isUnited(int use) {
        return united.contains(use);
    }

    /** Whether the constant itself is converted, and not what is made of it. */
    boolean isConvertedAtOnce(int use) {
        return convertedAtOnce.contains(use);
    }

    /** The operator's columns. */
    private List<ValueFlow> operator(JsonNode node) {
        String type = node.path("type").asText();
        JsonNode children = node.path("children");
        if (type.endsWith("_CTE")) {
            return cte(node, type.equals("LOGICAL_RECURSIVE_CTE"));
        }
        List<List<ValueFlow>> inputs = all(children).map(this::operator).toList();
        List<ValueFlow> input = inputs.stream().flatMap(List::stream).toList();
        if (List.of("LOGICAL_UNION", "LOGICAL_EXCEPT", "LOGICAL_INTERSECT").contains(type)) {
            input.forEach(column -> column.flat().origins().stream()
                    .filter(castsOfNull::containsKey)
                    .forEach(united::add));
        }
        List<ValueFlow> columns = switch (type) {
            case "LOGICAL_PROJECTION" -> expressions(node.path("expressions"), input);
            case "LOGICAL_DUMMY_SCAN" -> List.of(ValueFlow.NONE);
            case "LOGICAL_CTE_REF" -> {
                List<ValueFlow> known =
                        tables.getOrDefault(node.path("cte_index").asLong(), List.of());
                yield IntStream.range(0, node.path("chunk_types").size())
                        .mapToObj(index -> column(known, index))
                        .toList();
            }
            case "LOGICAL_EXPRESSION_GET" ->
                merge(all(node.path("expressions"))
                        .map(row -> expressions(row, input))
                        .toList());
            case "LOGICAL_UNION" -> merge(inputs);
            case "LOGICAL_EXCEPT", "LOGICAL_INTERSECT" -> {
                for (int index = 0; index < inputs.getFirst().size(); index++) {
                    ValueFlow left = inputs.getFirst().get(index).flat();
                    ValueFlow right = column(inputs.getLast(), index).flat();
                    meet(left, right, !right.madeText().isEmpty());
                    meet(right, left, !left.madeText().isEmpty());
                }
                yield merge(inputs);
            }
            case "LOGICAL_AGGREGATE_AND_GROUP_BY" ->
                concat(
                        concat(
                                own(node, "group_index", "groups", input),
                                own(node, "aggregate_index", "expressions", input)),
                        Collections.nCopies(node.path("grouping_functions").size(), ValueFlow.NONE));
            case "LOGICAL_WINDOW" -> concat(input, own(node, "window_index", "expressions", input));
            case "LOGICAL_UNNEST" -> concat(input, own(node, "unnest_index", "expressions", input));
            case "LOGICAL_GET" -> tableFunction(node, input);
            case "LOGICAL_PIVOT" -> pivot(node.path("bound_pivot"), input);
            default -> {
                if (node.has("join_type")) {
                    yield join(node, inputs.getFirst(), inputs.getLast());
                }
                node.properties().stream()
                        .filter(entry -> !entry.getKey().equals("children"))
                        .forEach(entry -> visit(entry.getValue(), input));
                yield project(input, node.path(node.has("projections") ? "projections" : "projection_map"));
            }
        };
        if (node.has("table_index")) {
            tables.put(node.path("table_index").asLong(), columns);
        }
        return columns;
    }

    private List<ValueFlow> cte(JsonNode node, boolean isRecursive) {
        long index = node.path("table_index").asLong();
        List<ValueFlow> columns = operator(node.path("children").path(0));
        tables.put(index, columns);
        if (!isRecursive) {
            return operator(node.path("children").path(1));
        }
        // Each round can move a value on by one column.
        for (int round = 0; round <= columns.size(); round++) {
            columns = merge(List.of(columns, operator(node.path("children").path(1))));
            if (columns.equals(tables.put(index, columns))) {
                break;
            }
        }
        return columns;
    }

    private List<ValueFlow> own(JsonNode node, String index, String field, List<ValueFlow> input) {
        List<ValueFlow> columns = expressions(node.path(field), input);
        tables.put(node.path(index).asLong(), columns);
        return columns;
    }

    private List<ValueFlow> tableFunction(JsonNode node, List<ValueFlow> input) {
        ValueFlow made = nameOf(node).equals("unnest") ? column(input, 0) : ValueFlow.NONE;
        return concat(
                Collections.nCopies(Math.max(1, node.path("column_indexes").size()), made),
                node.path("projected_input").isEmpty() ? List.of() : project(input, node.path("projected_input")));
    }

    /** Its input has the groups, a list for each aggregate, and a list of names. */
    private static List<ValueFlow> pivot(JsonNode pivot, List<ValueFlow> input) {
        int groups = pivot.path("group_count").asInt();
        int aggregates = Math.max(1, pivot.path("aggregates").size());
        return IntStream.range(0, pivot.path("types").size())
                .mapToObj(index -> column(input, index < groups ? index : groups + (index - groups) % aggregates))
                .toList();
    }

    private List<ValueFlow> join(JsonNode node, List<ValueFlow> left, List<ValueFlow> right) {
        List<ValueFlow> both = concat(left, right);
        visit(node.path("condition"), both);
        for (JsonNode condition : node.path("conditions")) {
            JsonNode first = condition.path("left");
            if (condition.has("right")) {
                List<ValueFlow> sides = List.of(expression(first, left), expression(condition.path("right"), right));
                compare(typeOf(first), sides);
            } else {
                visit(first, both);
            }
        }
        List<ValueFlow> fromLeft = project(left, node.path("left_projection_map"));
        List<ValueFlow> fromRight = project(right, node.path("right_projection_map"));
        return switch (node.path("join_type").asText()) {
            case "SEMI", "ANTI" -> fromLeft;
            case "RIGHT_SEMI", "RIGHT_ANTI" -> fromRight;
            case "MARK" -> concat(fromLeft, List.of(ValueFlow.NONE));
            default -> concat(fromLeft, fromRight);
        };
    }

    /** Looks at the expressions in any part of an operator. */
    private void visit(JsonNode node, List<ValueFlow> input) {
        if (node.has("expression_class")) {
            expression(node, input);
        } else {
            node.forEach(part -> visit(part, input));
        }
    }

    private List<ValueFlow> expressions(JsonNode array, List<ValueFlow> input) {
        List<ValueFlow> columns = new ArrayList<>();
        for (JsonNode node : array) {
            columns.add(expression(node, input));
            if (holds(typeOf(node), "NULL")) {
                passedOnAsNull.addAll(columns.getLast().flat().origins());
            }
        }
        return columns;
    }

    private ValueFlow expression(JsonNode node, List<ValueFlow> input) {
        return switch (node.path("type").asText()) {
            case "VALUE_CONSTANT" -> {
                Set<Integer> uses = text.usesAt(node.path("query_location").asLong());
                uses.forEach(use -> destinations.putIfAbsent(use, new HashSet<>()));
                ValueFlow flow =
                        ValueFlow.anyOf(uses.stream().map(ValueFlow::ofUse).toList());
                // DuckDB makes an interval that is compared as it binds.
                if (nameOfType(typeOf(node)).equals("INTERVAL")) {
                    reach(flow, new TextConversion(How.CONVERTED, "INTERVAL", false));
                    convertedAtOnce.addAll(uses);
                }
                yield flow;
            }
            case "BOUND_REF" -> column(input, node.path("index").asInt());
            case "BOUND_COLUMN_REF" ->
                column(
                        tables.getOrDefault(node.at("/binding/table_index").asLong(), List.of()),
                        node.at("/binding/column_index").asInt());
            case "OPERATOR_CAST" -> {
                JsonNode value = node.path("children").path(0);
                if (value.path("type").asText().equals("VALUE_CONSTANT")) {
                    convertedAtOnce.addAll(
                            text.usesAt(value.path("query_location").asLong()));
                }
                yield convert(expression(value, input), typeOf(value), typeOf(node), isAsked(node));
            }
            case "CASE_EXPR" -> {
                List<ValueFlow> results = new ArrayList<>(List.of(expression(node.path("else_expr"), input)));
                for (JsonNode check : node.path("case_checks")) {
                    expression(check.path("when_expr"), input);
                    results.add(expression(check.path("then_expr"), input));
                }
                yield ValueFlow.anyOf(results);
            }
            case "LAMBDA" -> ValueFlow.NONE;
            default -> call(node, input);
        };
    }

    private ValueFlow call(JsonNode node, List<ValueFlow> input) {
        List<JsonNode> operands = node.has("child")
                ? List.of(node.path("child"))
                : all(node.path("children")).toList();
        List<ValueFlow> flows =
                operands.stream().map(operand -> expression(operand, input)).toList();
        node.properties().stream()
                .filter(entry -> !List.of("child", "children", "function_data").contains(entry.getKey()))
                .forEach(entry -> visit(entry.getValue(), input));
        String type = node.path("type").asText();
        String name = node.has("qname") ? nameOf(node) : type;
        if (type.startsWith("COMPARE_") && !operands.isEmpty()) {
            compare(typeOf(operands.getFirst()), flows);
            return ValueFlow.NONE;
        }
        if (name.equals("row") || name.equals("struct_pack")) {
            return ValueFlow.ofFields(flows);
        }
        if (name.endsWith("_extract") && isStruct(typeOf(operands.getFirst()))) {
            return field(flows.getFirst(), typeOf(operands.getFirst()), operands.getLast());
        }
        ValueFlow any = ValueFlow.anyOf(flows);
        JsonNode lambda = node.at("/function_data/lambda_expr");
        if (lambda.isObject()) {
            if (holds(typeOf(operands.getFirst()), "NULL")) {
                passedOnAsNull.addAll(flows.getFirst().flat().origins());
            }
            // Its parameters and the values that it captures are not told apart.
            ValueFlow result = expression(lambda, Collections.nCopies(flows.size() + 3, any));
            return name.equals("list_transform") ? result : any.or(result);
        }
        boolean hasText = operands.stream().anyMatch(operand -> hasText(typeOf(operand)));
        if (hasText && !hasText(typeOf(node))) {
            if (!type.contains("_IS_")) {
                read(operands, flows);
            }
            return ValueFlow.NONE;
        }
        if (ORDERING.matcher(name).matches()) {
            return hasText ? any.ordered() : any;
        }
        if (name.equals("||") && any.flat().madeText().contains("BLOB")) {
            reach(any.flat(), new TextConversion(How.MET, "BLOB", false));
        }
        boolean cutsText = CUTTING.matcher(name).matches()
                && nameOfType(typeOf(operands.getFirst())).equals("TEXT");
        if (PASSING.matcher(name).matches() && !cutsText) {
            return RESHAPING.matcher(name).matches() ? any.flat() : any;
        }
        read(operands, flows);
        return hasText(typeOf(node)) ? any.flat().computed() : ValueFlow.NONE;
    }

    private boolean isAsked(JsonNode cast) {
        long offset = cast.path("query_location").asLong();
        return text.isCastAt(offset)
                && offset != cast.at("/children/0/query_location").asLong();
    }

    private void read(List<JsonNode> operands, List<ValueFlow> flows) {
        for (int index = 0; index < flows.size(); index++) {
            if (hasText(typeOf(operands.get(index)))) {
                reach(flows.get(index).flat(), TextConversion.TEXT);
            }
        }
    }

    private static ValueFlow field(ValueFlow struct, JsonNode type, JsonNode key) {
        JsonNode value = (key.has("children") ? key.path("children").path(0) : key).at("/value/value");
        return struct.field(
                value.isNumber() ? value.asInt() - 1 : indexOf(type, value.asText()),
                fieldsOf(type).size());
    }

    /** The operands have one type by now. */
    private void compare(JsonNode nested, List<ValueFlow> operands) {
        JsonNode type = elementOf(nested);
        JsonNode fields = fieldsOf(type);
        for (int index = 0; index < fields.size(); index++) {
            int at = index;
            compare(
                    fields.get(index).path("second"),
                    operands.stream().map(flow -> flow.field(at, fields.size())).toList());
        }
        if (!fields.isEmpty()) {
            return;
        }
        ValueFlow subject = operands.getFirst().flat();
        for (ValueFlow other : operands.subList(1, operands.size())) {
            meet(subject, other.flat(), hasText(type));
            meet(other.flat(), subject, hasText(type));
        }
    }

    private void meet(ValueFlow own, ValueFlow other, boolean asText) {
        if (isBlank(own)) {
            own.origins()
                    .forEach(blank -> comparedWith
                            .computeIfAbsent(blank, _ -> new HashSet<>())
                            .addAll(other.origins()));
        }
        // DuckDB compares a value with itself to join a correlated subquery back.
        boolean isItself = own.uses().equals(other.uses()) && own.computedFrom().equals(other.computedFrom());
        if (!asText || isItself || isBlank(other)) {
            return;
        }
        other.madeText().forEach(type -> reach(own, new TextConversion(How.MET, type, false)));
        if (other.madeText().isEmpty()) {
            reach(own, TextConversion.TEXT);
        }
    }

    private boolean isBlank(ValueFlow flow) {
        return !flow.uses().isEmpty() && flow.uses().stream().allMatch(use -> blanks.contains(use < 0 ? ~use : use));
    }

    private ValueFlow convert(ValueFlow flow, JsonNode nestedFrom, JsonNode nestedTo, boolean isAsked) {
        JsonNode from = elementOf(nestedFrom);
        JsonNode to = elementOf(nestedTo);
        JsonNode sources = fieldsOf(from);
        if (isStruct(from) && isStruct(to)) {
            List<ValueFlow> fields = new ArrayList<>();
            for (JsonNode target : fieldsOf(to)) {
                int named = indexOf(from, target.path("first").asText());
                int index = named < 0 ? fields.size() : named;
                fields.add(convert(
                        flow.field(index, sources.size()),
                        sources.path(index).path("second"),
                        target.path("second"),
                        isAsked));
            }
            return ValueFlow.ofFields(fields);
        }
        ValueFlow flat = flow.flat();
        if (nameOfType(from).equals("NULL") && !nameOfType(to).equals("NULL")) {
            String type = depthOf(nestedFrom) == depthOf(nestedTo) ? nameOfType(to) : "LIST";
            flat.origins()
                    .forEach(use -> castsOfNull
                            .computeIfAbsent(use, _ -> new ArrayList<>())
                            .add(new TextConversion(isAsked ? How.CAST : How.CONVERTED, type, false)));
        }
        if (!hasText(from)) {
            return hasText(to) && !isAsked && !nameOfType(from).equals("NULL")
                    ? ValueFlow.ofTextMadeFrom(nameOfType(from))
                    : flat;
        }
        if (isAsked || !hasText(to)) {
            reach(flat, new TextConversion(isAsked ? How.CAST : How.CONVERTED, nameOfType(to), flat.isOrdered()));
        }
        if (hasText(to)) {
            return isAsked ? ValueFlow.NONE : flat;
        }
        return flat.converted();
    }

    private void reach(ValueFlow flow, TextConversion destination) {
        flow.uses().stream()
                .filter(use -> use >= 0)
                .forEach(use ->
                        destinations.computeIfAbsent(use, _ -> new HashSet<>()).add(destination));
        flow.computedFrom()
                .forEach(use ->
                        ofComputed.computeIfAbsent(use, _ -> new HashSet<>()).add(destination));
    }

    private static JsonNode typeOf(JsonNode expression) {
        return expression.has("return_type") ? expression.path("return_type") : expression.at("/value/type");
    }

    private static JsonNode elementOf(JsonNode type) {
        JsonNode element = type.at("/type_info/child_type");
        return element.isMissingNode() ? type : elementOf(element);
    }

    private static int depthOf(JsonNode type) {
        JsonNode element = type.at("/type_info/child_type");
        return element.isMissingNode() ? 0 : 1 + depthOf(element);
    }

    private static JsonNode fieldsOf(JsonNode type) {
        return type.at("/type_info/child_types");
    }

    private static boolean isStruct(JsonNode type) {
        return !fieldsOf(type).isEmpty();
    }

    /** Negative if the struct has no field of that name. */
    private static int indexOf(JsonNode struct, String name) {
        JsonNode fields = fieldsOf(struct);
        return IntStream.range(0, name.isEmpty() ? 0 : fields.size())
                .filter(index ->
                        Identifiers.same(fields.get(index).path("first").asText(), name))
                .findFirst()
                .orElse(-1);
    }

    private static boolean hasText(JsonNode nested) {
        return holds(nested, "TEXT");
    }

    private static boolean holds(JsonNode nested, String name) {
        JsonNode type = elementOf(nested);
        return nameOfType(type).equals(name)
                || all(fieldsOf(type)).anyMatch(field -> holds(field.path("second"), name));
    }

    private static String nameOfType(JsonNode type) {
        String id = type.path("id").asText();
        return switch (id) {
            case "VARCHAR" -> "TEXT";
            case "FLOAT" -> "REAL";
            case "TIMESTAMP WITH TIME ZONE" -> "TIMESTAMPTZ";
            case "DECIMAL" ->
                "DECIMAL(%s,%s)"
                        .formatted(
                                type.at("/type_info/width").asInt(),
                                type.at("/type_info/scale").asInt());
            default -> id;
        };
    }

    private static String nameOf(JsonNode function) {
        JsonNode path = function.at("/qname/path");
        return path.path(path.size() - 1).asText();
    }

    private static ValueFlow column(List<ValueFlow> columns, int index) {
        return index < columns.size() ? columns.get(index) : ValueFlow.NONE;
    }

    /** An empty map keeps every column. */
    private static List<ValueFlow> project(List<ValueFlow> columns, JsonNode map) {
        return map.isEmpty()
                ? columns
                : all(map).map(index -> column(columns, index.asInt())).toList();
    }

    private static List<ValueFlow> merge(List<List<ValueFlow>> rows) {
        return IntStream.range(0, rows.getFirst().size())
                .mapToObj(index -> ValueFlow.anyOf(
                        rows.stream().map(row -> column(row, index)).toList()))
                .toList();
    }

    private static List<ValueFlow> concat(List<ValueFlow> first, List<ValueFlow> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    private static Stream<JsonNode> all(JsonNode array) {
        return array.valueStream();
    }
}
