package io.tidewater.sql.plan;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.core.Deadline;
import io.tidewater.scan.engine.Engine;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Parser;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.SqlErrors;
import io.tidewater.sql.tree.SqlPrinter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What DuckDB's binder knows of a query without parameters, beyond the names of its result's types. */
record BoundTypes(Engine engine, Parser parser, Map<String, Source> sources, Deadline deadline)
        implements TextUses.Binding {
    static final String DEPENDS_ON_DAY =
            "cannot convert a TIMETZ to a named zone, whose offset depends on the day. Convert the timestamp instead";

    BoundTypes(Engine engine, Map<String, Source> sources, Deadline deadline) {
        this(engine, new Parser(engine), sources, deadline);
    }

    /** A TIMETZ has no date, so DuckDB takes a named zone's offset of the present. */
    boolean dependsOnDay(Query query) {
        return query.allNodes().anyMatch(BoundTypes::mayNameChangingZone)
                && bind(query).findParents("expression_class").stream().anyMatch(BoundTypes::convertsTimeOfDay);
    }

    private static boolean mayNameChangingZone(Expr node) {
        return Exprs.isCall(node, "timezone")
                && node.children().size() == 2
                && !(node.children().getFirst() instanceof Expr.Literal zone
                        && zone.text().equalsIgnoreCase("UTC"));
    }

    private static boolean convertsTimeOfDay(JsonNode node) {
        return (node.at("/qname/path/2").asText().equals("timezone")
                        && node.at("/arguments/0/id").asText().equals("VARCHAR")
                        && node.at("/return_type/id").asText().equals("TIME WITH TIME ZONE"))
                || node.valueStream().anyMatch(BoundTypes::convertsTimeOfDay);
    }

    /** The type of the only item of a SELECT that has just a FROM. */
    JsonNode typeOfItem(Query query) {
        return bind(query).findParents("expressions").getLast().at("/expressions/0/return_type");
    }

    /** The value with the collations of this type, which a cast to the type's name leaves out. */
    static Expr withCollations(Expr value, JsonNode type) {
        return switch (modelOf(type)) {
            case Expr.Literal _ -> value;
            case Expr.Collate text -> new Expr.Collate(value, text.collation());
            case Expr nested -> Operator.CASE.of(Expr.Literal.of(true), value, nested);
        };
    }

    /** A value that has the type's collations, and is NULL wherever it has none. */
    private static Expr modelOf(JsonNode type) {
        JsonNode info = type.path("type_info");
        if (info.findValue("collation") == null) {
            return Expr.Literal.NULL;
        }
        List<Item> fields = info.path("child_types")
                .valueStream()
                .map(field -> new Item(
                        modelOf(field.path("second")), field.path("first").asText()))
                .toList();
        return switch (type.path("id").asText()) {
            case "VARCHAR" ->
                new Expr.Collate(Expr.Literal.of(""), info.path("collation").asText());
            case "LIST" -> Expr.Call.of("list_value", modelOf(info.path("child_type")));
            case "TUPLE" -> Expr.Call.of("row").withArguments(fields);
            case "STRUCT" -> Expr.Call.of("struct_pack").withArguments(fields);
            default -> throw SqlErrors.invalid("A subquery's map, array or union cannot have a collation here");
        };
    }

    private JsonNode bind(Query query) {
        return planOf(SqlPrinter.print(withoutTables(query)))
                .orElseThrow(() -> SqlErrors.invalid("The types of this statement cannot be worked out"));
    }

    @Override
    public Query withoutTables(Query query) {
        return Planner.withStubs(query, sources, new Binder(engine, 0, List.of(), deadline));
    }

    @Override
    public Optional<JsonNode> planOf(String sql) {
        return parser.bind(sql, deadline);
    }

    @Override
    public void requireBinds(Query query) {
        Binder binder = new Binder(engine, 0, List.of(), deadline);
        binder.describe(Planner.declare(query, new HashMap<>(sources), binder));
    }
}
