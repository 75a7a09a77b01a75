package io.tidewater.sql.plan;

import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Order;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;

/**
 * Spells out one block's expressions in terms of its tables' columns, without select aliases and ordinals. Each clause
 * has its own rule for a name that is both a column and an alias; where the rule is subtle, this gives up.
 */
final class Aliases {
    /** Aliases that build on each other can double in size at every step. */
    private static final int MAX_NODES = 2_000;

    private final Scope scope;
    private final List<Item> written;

    /** By select item, empty where it cannot be spelled out. */
    private final List<Optional<Expr>> values = new ArrayList<>();

    Aliases(Scope scope, List<Item> written) {
        this.scope = scope;
        this.written = written;
        for (Item item : written) {
            values.add(columnsFirst(item.value()).filter(value -> value.nodes().count() <= MAX_NODES));
        }
    }

    Expr item(int index) {
        return values.get(index)
                .orElseThrow(() -> written.get(index).value().nodes().count() > MAX_NODES
                        ? new NotPushable("one of its columns has too long a formula; divide it among several")
                        : new NotPushable());
    }

    Expr groupKey(Expr key) {
        OptionalInt ordinal = Exprs.ordinal(key, written.size());
        return ordinal.isPresent()
                ? item(ordinal.getAsInt())
                : columnsFirst(key).orElseThrow(NotPushable::new);
    }

    /** Here alone an alias comes before the whole row of a table of that name. */
    Expr having(Expr expr) {
        requireUnambiguous(expr);
        return Scope.substitute(expr, this::meaning).orElseThrow(NotPushable::new);
    }

    /** For QUALIFY and ORDER BY. */
    Expr afterGrouping(Expr expr) {
        requireUnambiguous(expr);
        return columnsFirst(expr).orElseThrow(NotPushable::new);
    }

    /** The select item that a key of ORDER BY or DISTINCT ON names by its number or its bare alias. */
    OptionalInt namedItem(Expr key) {
        if (key instanceof Expr.Name(List<String> path) && path.size() == 1) {
            List<Integer> matches = itemsNamed(path.getFirst(), Item::name);
            if (matches.size() == 1
                    && itemsNamed(path.getFirst(), Item::columnName).size() == 1) {
                return OptionalInt.of(matches.getFirst());
            }
            // DuckDB names an item without an alias after its text, which may well have a parenthesis.
            NotPushable.unless(matches.isEmpty() && !path.getFirst().contains("("));
            return OptionalInt.empty();
        }
        OptionalInt ordinal = Exprs.ordinal(key, written.size());
        // Any other key without a column may be an ordinal in disguise, or is of no use.
        NotPushable.unless(ordinal.isPresent()
                || key.contains(node -> node instanceof Expr.Name || Functions.is(node, Functions.Kind.AGGREGATE)));
        return ordinal;
    }

    List<Order> sortKeys(List<Order> keys) {
        return Order.map(keys, key -> {
            OptionalInt index = namedItem(key);
            return index.isPresent() ? item(index.getAsInt()) : afterGrouping(key);
        });
    }

    private void requireUnambiguous(Expr expr) {
        if (expr instanceof Expr.Name name && name.path().size() == 1) {
            Optional<Expr.Name> column = scope.resolve(name);
            for (int index : itemsNamed(name.path().getFirst(), Item::columnName)) {
                NotPushable.unless(column.isEmpty() || column.get().equals(item(index)));
            }
        } else if (!Functions.is(expr, Functions.Kind.AGGREGATE)) {
            expr.children().forEach(this::requireUnambiguous);
        }
    }

    private Optional<Expr> columnsFirst(Expr expr) {
        return Scope.substitute(
                expr, name -> scope.hasRelation(name) && !scope.hasColumn(name) ? Optional.empty() : meaning(name));
    }

    private Optional<Expr> meaning(Expr.Name name) {
        return scope.hasColumn(name) ? scope.resolve(name).map(Expr.class::cast) : alias(name);
    }

    private Optional<Expr> alias(Expr.Name name) {
        List<Integer> matches = name.path().size() == 1 ? itemsNamed(name.path().getFirst(), Item::name) : List.of();
        return matches.size() == 1 && matches.getFirst() < values.size()
                ? values.get(matches.getFirst())
                : Optional.empty();
    }

    private List<Integer> itemsNamed(String name, Function<Item, String> nameOf) {
        List<Integer> matches = new ArrayList<>();
        for (int index = 0; index < written.size(); index++) {
            if (Identifiers.same(nameOf.apply(written.get(index)), name)) {
                matches.add(index);
            }
        }
        return matches;
    }
}
