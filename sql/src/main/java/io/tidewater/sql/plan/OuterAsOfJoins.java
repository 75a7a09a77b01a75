package io.tidewater.sql.plan;

import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Order;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Relation.Join;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Spares DuckDB its RIGHT and FULL ASOF joins, which can stall for ever at a key that the left side lacks. The rows of such a join
 * become a CTE: those of an INNER or LEFT one, and then the right rows that it did not take. In the join's place stand slices of that
 * CTE, one under the name of each relation, joined by position.
 */
final class OuterAsOfJoins {
    private static final String RIGHT_ROW = "asof right row";
    private static final String PLACE = "asof place";
    private static final Item ALL = Item.of(Expr.Star.ALL);
    private static final Expr ROW_NUMBER =
            new Expr.Window(Expr.Call.of("row_number"), "", List.of(), List.of(), Expr.Frame.DEFAULT);

    /**
     * One of a join's relations.
     *
     * @param shown those of its columns that a star over the join has
     */
    private record Side(String alias, List<String> columns, List<String> shown) {}

    private final Binder binder;
    private int nameCount;

    private OuterAsOfJoins(Binder binder) {
        this.binder = binder;
    }

    static Query apply(Query statement, Binder binder) {
        return statement.rewriteWithCtes(List.of(), new OuterAsOfJoins(binder)::replaceAll);
    }

    private static Optional<Join> firstIn(Query block) {
        return block.body() instanceof Select select
                ? select.from()
                        .nodes(Join.class)
                        .filter(join -> join.match() == Join.Match.ASOF
                                && (join.type() == Join.Type.RIGHT || join.type() == Join.Type.FULL))
                        .findFirst()
                : Optional.empty();
    }

    private Query replaceAll(Query block, List<Query.Cte> outerCtes) {
        return firstIn(block)
                .map(join -> replaceAll(new Replacement(block, outerCtes, join).block(), outerCtes))
                .orElse(block);
    }

    private String newName() {
        return "asof " + ++nameCount;
    }

    /** Of one join. */
    private final class Replacement {
        private final Query written;
        private final List<Query.Cte> outerCtes;
        private final List<Query.Cte> ctes;
        private final Join join;
        private final List<Side> sides;

        /** The folded names of the columns that USING or NATURAL has merged. */
        private final Set<String> merged;

        Replacement(Query written, List<Query.Cte> outerCtes, Join original) {
            this.written = written;
            this.outerCtes = outerCtes;
            ctes = new ArrayList<>(written.ctes());
            join = (Join) original.rewrite(this::named);
            sides = sidesOf(join);
            merged = mergedIn(sides);
            if (!merged.isEmpty()
                    && Query.of(written.body()).expressions().stream()
                            .anyMatch(expr -> expr.contains(Expr.Positional.class::isInstance))) {
                throw refusal("with both USING and #n", "name the column");
            }
        }

        /** A slice has a merged column as the join shows it. A relation's own values come from its whole row, in a hidden column. */
        Query block() {
            Relation mark = Relation.Table.of(newName(), "");
            Query block = written;
            for (Side side : merged.isEmpty() ? List.<Side>of() : sides) {
                block = new WholeRows(side.alias(), side.columns(), binder).spellOut(block, outerCtes);
            }
            block = replace(block, firstIn(block).orElseThrow(), mark);
            List<Item> wholeRows = new ArrayList<>();
            for (Side side : merged.isEmpty() ? List.<Side>of() : sides) {
                String row = newName();
                Query redirected =
                        redirect(block.withCtes(List.of()), side.alias(), row).withCtes(block.ctes());
                if (!redirected.equals(block)) {
                    wholeRows.add(new Item(WholeRows.of(side.alias(), side.columns()), row));
                }
                block = redirected;
            }
            List<String> hidden = wholeRows.stream().map(Item::name).toList();
            Side extra = new Side(newName(), hidden, hidden);
            Relation slices = slices(
                    rowsWith(wholeRows),
                    Stream.concat(sides.stream(), Stream.of(extra)).toList());
            block = hidden.isEmpty() ? block : HiddenColumns.hide(block, extra.alias(), hidden, binder);
            return replace(block, mark, slices).withCtes(ctes);
        }

        /** The join's star, and then these items. */
        private Query rowsWith(List<Item> more) {
            List<Side> right = new ArrayList<>(sidesOf(join.right()));
            if (!mergedIn(right).isEmpty()) {
                throw refusal("whose right side is a join by USING", "make that a subquery");
            }
            Side last = right.removeLast();
            List<String> numbered =
                    Stream.concat(last.columns().stream(), Stream.of(RIGHT_ROW)).toList();
            right.add(new Side(last.alias(), numbered, numbered));
            Relation rightRows = keep(select(List.of(ALL, new Item(ROW_NUMBER, RIGHT_ROW)), join.right()));

            boolean isFull = join.type() == Join.Type.FULL;
            List<Item> ofRight = isFull
                    ? List.of()
                    : join.using().stream().map(name -> columnOf(right, name)).toList();
            List<Item> items = new ArrayList<>(more);
            items.addFirst(Item.of(new Expr.Star("", List.of(), ofRight, List.of(), false, null)));
            Relation taken = keep(select(
                    items,
                    new Join(
                            join.left(),
                            slices(select(List.of(ALL), rightRows), right),
                            isFull ? Join.Type.LEFT : Join.Type.INNER,
                            Join.Match.ASOF,
                            join.on(),
                            join.using())));

            Relation leftOver =
                    new Join(rightRows, taken, Join.Type.ANTI, Join.Match.REGULAR, null, List.of(RIGHT_ROW));
            Query nothing = Query.of(
                    Select.of(List.of(Item.of(Expr.Literal.NULL)), new Relation.None(), Expr.Literal.of(false)));
            Expr always = Expr.Literal.of(true);
            Relation noLeft =
                    new Join(join.left(), derived(nothing), Join.Type.SEMI, Join.Match.REGULAR, always, List.of());
            Query padded = select(
                    items,
                    new Join(
                            noLeft,
                            slices(select(List.of(ALL), leftOver), right),
                            join.type(),
                            Join.Match.REGULAR,
                            join.using().isEmpty() ? always : null,
                            join.using()));
            Query both = Query.of(new Query.SetOperation("UNION ALL", List.of(select(List.of(ALL), taken), padded)));
            return select(List.of(Item.of(Expr.Star.ALL.withExclude(List.of(Expr.Name.of(RIGHT_ROW))))), derived(both));
        }

        /** Deals the columns of these rows out to the relations. */
        private Relation slices(Query rows, List<Side> among) {
            if (among.size() == 1) {
                return new Relation.Derived(
                        rows,
                        new Relation.Alias(
                                among.getFirst().alias(), among.getFirst().shown(), ""));
            }
            Relation placed = keep(select(List.of(ALL, new Item(ROW_NUMBER, PLACE)), derived(rows)));
            List<Order> byPlace = List.of(new Order(Expr.Name.of(PLACE), false, false));
            List<Relation> slices = new ArrayList<>();
            int dealt = 0;
            for (Side side : among) {
                List<Item> items = new ArrayList<>();
                for (String column : side.shown()) {
                    items.add(new Item(new Expr.Positional(++dealt), column));
                }
                if (!items.isEmpty()) {
                    Query slice = new Query(List.of(), Select.of(items, placed, null), byPlace, Query.Limit.NONE);
                    slices.add(new Relation.Derived(slice, Relation.Alias.of(side.alias())));
                }
            }
            return slices.stream()
                    .reduce((left, right) ->
                            new Join(left, right, Join.Type.INNER, Join.Match.POSITIONAL, null, List.of()))
                    .orElseThrow();
        }

        private List<Side> sidesOf(Relation relation) {
            Deque<String> star = new ArrayDeque<>(namesOf("", relation));
            List<Side> found = new ArrayList<>();
            for (Relation each : Scope.visible(relation)) {
                List<String> columns = namesOf(each.aliasName(), relation);
                List<String> shown = new ArrayList<>();
                for (String column : columns) {
                    if (!star.isEmpty() && Identifiers.same(column, star.getFirst())) {
                        shown.add(star.removeFirst());
                    }
                }
                found.add(new Side(each.aliasName(), columns, shown));
            }
            return found;
        }

        private List<String> namesOf(String alias, Relation within) {
            Item star = Item.of(new Expr.Star(alias, List.of(), List.of(), List.of(), false, null));
            Query probe = select(List.of(star), within)
                    .withCtes(Stream.concat(outerCtes.stream(), ctes.stream()).toList());
            return binder
                    .columnsAlone(probe)
                    .orElseThrow(
                            () -> refusal("that names a column of an enclosing query", "move that condition to WHERE"))
                    .stream()
                    .map(ResultColumn::name)
                    .toList();
        }

        private Query redirect(Query block, String alias, String row) {
            return block.mapExpressions(expr -> expr.rewrite(node -> switch (node) {
                        case Expr.Name(List<String> path)
                        when path.size() > 1
                                && Identifiers.same(path.getFirst(), alias)
                                && merged.contains(Identifiers.fold(path.get(1))) ->
                            new Expr.Name(
                                    Stream.concat(Stream.of(row), path.stream().skip(1))
                                            .toList());
                        case Expr.Star star
                        when Identifiers.same(star.relation(), alias) ->
                            new Expr.Star(row, star.exclude(), star.replace(), star.rename(), star.columns(), null);
                        default -> node;
                    }))
                    .mapQueries(inner -> inner.body() instanceof Select select
                                    && Scope.visible(select.from()).stream()
                                            .anyMatch(own -> Identifiers.same(own.aliasName(), alias))
                            ? inner
                            : redirect(inner, alias, row));
        }

        private Relation named(Relation relation) {
            return switch (relation) {
                case Relation.Derived(var query, var alias) -> new Relation.Derived(query, alias.orNamed(newName()));
                case Relation.Values(var rows, var alias) -> new Relation.Values(rows, alias.orNamed(newName()));
                case Relation.Pivot pivot when pivot.aliasName().isEmpty() -> derived(select(List.of(ALL), pivot));
                default -> relation;
            };
        }

        private Relation derived(Query rows) {
            return new Relation.Derived(rows, Relation.Alias.of(newName()));
        }

        private Relation keep(Query rows) {
            String name = newName();
            ctes.add(new Query.Cte(name, List.of(), rows, false, "MATERIALIZED"));
            return Relation.Table.of(name, name);
        }
    }

    private static Set<String> mergedIn(List<Side> sides) {
        return sides.stream()
                .flatMap(side ->
                        side.columns().stream().filter(column -> !side.shown().contains(column)))
                .map(Identifiers::fold)
                .collect(Collectors.toSet());
    }

    private static Item columnOf(List<Side> sides, String name) {
        return sides.stream()
                .filter(side -> side.columns().stream().anyMatch(column -> Identifiers.same(column, name)))
                .map(side -> new Item(Expr.Name.of(side.alias(), name), name))
                .findFirst()
                .orElseThrow();
    }

    private static Query select(List<Item> items, Relation from) {
        return Query.of(Select.of(items, from, null));
    }

    private static Query replace(Query block, Relation old, Relation other) {
        Select select = (Select) block.body();
        return block.withBody(select.withFrom(select.from().rewrite(each -> each.equals(old) ? other : each)));
    }

    private static TidewaterException refusal(String kind, String advice) {
        return SqlErrors.invalid("An ASOF RIGHT or FULL join %s is not supported; %s", kind, advice);
    }
}
