package io.tidewater.sql.postgres;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/** Writes calls that DuckDB lacks with others of PostgreSQL's, before they are translated. */
final class RespelledCalls {
    private static final Set<String> NAMES = Set.of("every", "json_agg", "jsonb_agg");
    private static final List<String> UNITS = List.of("years", "months", "weeks", "days", "hours", "mins", "secs");

    private RespelledCalls() {}

    static boolean knows(String function) {
        return NAMES.contains(function);
    }

    /** The same object if there is nothing to change. */
    static Expr of(Expr expr) {
        if (expr.children().size() == 2 && expr.children().getLast() instanceof Expr.Call mark) {
            // The port writes #>, #>> and ? so.
            String name = mark.name().equals("jsonb_path")
                    ? Exprs.isCall(expr, "->>")
                            ? "jsonb_extract_path_text"
                            : Exprs.isOperation(expr, Operator.ARROW) ? "jsonb_extract_path" : ""
                    : mark.name().equals("jsonb_key") && Exprs.isCall(expr, "@>") ? "jsonb_exists" : "";
            if (!name.isEmpty()) {
                return Expr.Call.of(
                        name,
                        Stream.concat(Stream.of(expr.children().getFirst()), mark.children().stream())
                                .toArray(Expr[]::new));
            }
        }
        if (!(expr instanceof Expr.Call call)) {
            return expr;
        }
        return switch (call.name()) {
            case "every" -> renamed(call, "bool_and", call.arguments());
            case "json_agg" -> jsonArray(call, "json");
            case "jsonb_agg" -> jsonArray(call, "jsonb");
            case "make_interval" -> withAllUnits(call);
            default -> expr;
        };
    }

    private static Expr jsonArray(Expr.Call call, String type) {
        if (call.distinct() || call.arguments().size() != 1) {
            throw SqlErrors.notAsInPostgres("This form of " + call.name(), "give it one value, without DISTINCT");
        }
        Expr element = Operator.COALESCE.of(
                Expr.Cast.of(Expr.Call.of("to_json", call.argument(0)), "TEXT"), Expr.Literal.of("null"));
        Expr joined = renamed(call, "string_agg", List.of(Item.of(element), Item.of(Expr.Literal.of(", "))));
        return Expr.Cast.of(
                Expr.Call.of("||", Expr.Call.of("||", Expr.Literal.of("["), joined), Expr.Literal.of("]")), type);
    }

    private static Expr withAllUnits(Expr.Call call) {
        List<Item> all = new ArrayList<>(Collections.nCopies(UNITS.size(), Item.of(Expr.Literal.of(0))));
        Set<Integer> given = new HashSet<>();
        for (Item argument : call.arguments()) {
            int place = argument.name().isEmpty()
                    ? given.size()
                    : UNITS.indexOf(argument.name().toLowerCase(Locale.ROOT));
            if (place < 0 || place >= UNITS.size() || !given.add(place)) {
                throw SqlErrors.invalid("make_interval takes each of %s at most once", String.join(", ", UNITS));
            }
            all.set(place, Item.of(argument.value()));
        }
        return call.withArguments(all);
    }

    private static Expr.Call renamed(Expr.Call call, String name, List<Item> arguments) {
        return new Expr.Call(name, arguments, call.distinct(), call.orderBy(), call.filter());
    }
}
