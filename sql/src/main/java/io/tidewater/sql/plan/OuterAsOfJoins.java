package io.tidewater.sql.plan;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Relation.Join;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SetOperationKeys;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * DuckDB's RIGHT and FULL ASOF joins can stall or lose rows at a key that the left side lacks. So that side gets padding: for each key
 * of the right side, a row without a time, which matches nothing. The padding is a relation of its own, which stars leave out.
 */
final class OuterAsOfJoins {
    private static final String NAME_PART = "~";
    private static final Item ALL = Item.of(Expr.Star.ALL);

    private final Binder binder;
    private int nameCount;

    private OuterAsOfJoins(Binder binder) {
        this.binder = binder;
    }

    static Query apply(Query statement, Binder binder) {
        return statement.rewriteWithCtes(List.of(), new OuterAsOfJoins(binder)::padAll);
    }

    private Query padAll(Query block, List<Query.Cte> outerCtes) {
        if (nameCount > 0 && block.body() instanceof Query.SetOperation) {
            return SetOperationKeys.numbered(
                    block,
                    key -> key instanceof Expr.Name name
                            ? name.path().size() > 1
                            : key.contains(Expr.Name.class::isInstance));
        }
        return block.body() instanceof Select select && select.from().nodes().anyMatch(OuterAsOfJoins::isOuterAsOf)
                ? new Block(outerCtes, block.ctes()).padAll(block, select)
                : block;
    }

    private static boolean isOuterAsOf(Relation relation) {
        return relation instanceof Join join
                && join.match() == Join.Match.ASOF
                && (join.type() == Join.Type.RIGHT || join.type() == Join.Type.FULL);
    }

    /** Without a letter or a digit, so that few patterns of COLUMNS match it. */
    private String newName() {
        return NAME_PART.repeat(++nameCount);
    }

    private final class Block {
        private final List<Query.Cte> outerCtes;
        private final List<Query.Cte> ctes;

        /** The columns of each padding, by its alias. */
        private final Map<String, List<String>> paddings = new HashMap<>();

        Block(List<Query.Cte> outerCtes, List<Query.Cte> ownCtes) {
            this.outerCtes = outerCtes;
            ctes = new ArrayList<>(ownCtes);
        }

        Query padAll(Query block, Select select) {
            Relation from = select.from().rewrite(relation -> switch (relation) {
                case Join join when isOuterAsOf(join) -> pad(join);
                case Relation.Pivot(Join source, var aggregates, var values, var axes, var groups, var nulls, var alias)
                when source.nodes().anyMatch(OuterAsOfJoins::isOuterAsOf) ->
                    new Relation.Pivot(
                            derived(hide(select(ALL, source), source)), aggregates, values, axes, groups, nulls, alias);
                default -> relation;
            });
            return hide(block.withBody(select.withFrom(from)), from).withCtes(ctes);
        }

        private Relation pad(Join join) {
            columnsOf(Expr.Literal.NULL, join);
            Relation right = repeatable(join.right());
            String alias = newName();
            String mark = newName();
            Expr isReal = Operator.IS_NULL.of(Expr.Name.of(alias, mark));
            List<String> keys = join.using().subList(0, Math.max(0, join.using().size() - 1));
            List<Item> items = new ArrayList<>(List.of(new Item(Expr.Literal.of(true), mark)));
            keys.forEach(key -> items.add(new Item(Expr.Name.of(key), key)));
            List<String> shared = items.stream().map(Item::name).toList();
            List<Expr> conditions = new ArrayList<>();
            for (Expr condition : Exprs.conjuncts(join.on())) {
                int place = leftOperand(condition, join);
                if (place >= 0 && condition instanceof Expr.Operation(Operator operator, List<Expr> operands)) {
                    Expr ofRight = operands.get(1 - place);
                    Expr ofLeft = comparable(operands.get(place), ofRight, join);
                    Expr ofPadding = Expr.Literal.NULL;
                    if (operator == Operator.EQUAL || operator == Operator.NOT_DISTINCT_FROM) {
                        requireRepeatable(ofRight);
                        items.add(new Item(comparable(ofRight, ofLeft, join), newName()));
                        ofPadding = Expr.Name.of(alias, items.getLast().name());
                    }
                    Expr either = Operator.CASE.of(isReal, ofLeft, ofPadding);
                    conditions.add(place == 0 ? operator.of(either, ofRight) : operator.of(ofRight, either));
                } else {
                    conditions.add(condition);
                }
            }
            // The marks differ, so the full join pairs no rows. Unlike a union, it keeps the names of the relations.
            Relation marked = Join.cross(
                    join.left(),
                    padding(newName(), List.of(new Item(Expr.Literal.of(false), mark)), new Relation.None()));
            Relation left =
                    new Join(marked, padding(alias, items, right), Join.Type.FULL, Join.Match.REGULAR, null, shared);
            Relation joined =
                    new Join(left, right, join.type(), Join.Match.ASOF, Exprs.allOf(conditions), join.using());
            Relation oneRow = derived(select(new Item(Expr.Literal.NULL, newName()), new Relation.None()));
            return join.type() == Join.Type.RIGHT
                    ? joined
                    : new Join(joined, oneRow, Join.Type.SEMI, Join.Match.REGULAR, isReal, List.of());
        }

        private Relation padding(String alias, List<Item> items, Relation from) {
            paddings.put(alias, items.stream().map(Item::name).toList());
            Select distinct = new Select(List.of(), items, from, null, Select.GroupBy.NONE, null, null, "");
            return new Relation.Derived(Query.of(distinct), Relation.Alias.of(alias));
        }

        /** Which operand is the left side's, in a comparison of the two sides. Otherwise -1. */
        private int leftOperand(Expr condition, Join join) {
            if (condition instanceof Expr.Operation(Operator operator, List<Expr> operands)
                    && switch (operator) {
                        case EQUAL, NOT_DISTINCT_FROM, LESS, AT_MOST, GREATER, AT_LEAST -> true;
                        default -> false;
                    }
                    && !binds(condition, join.left())
                    && !binds(condition, join.right())) {
                for (int place = 0; place < 2; place++) {
                    if (binds(operands.get(place), join.left()) && binds(operands.get(1 - place), join.right())) {
                        return place;
                    }
                }
            }
            return -1;
        }

        /** A comparison converts text to its other operand's type, which a CASE does not. */
        private Expr comparable(Expr value, Expr other, Join join) {
            String type = columnsOf(other, join).getFirst().sqlType();
            return columnsOf(value, join).getFirst().sqlType().matches("VARCHAR|TEXT")
                            && !binds(Operator.COALESCE.of(value, other), join)
                    ? Expr.Cast.of(value, type)
                    : value;
        }

        /** The same relations under the same names, with rows that stay the same when they are read twice. */
        private Relation repeatable(Relation relation) {
            if (relation instanceof Join(var left, var right, var type, var match, var on, var using)) {
                Exprs.conjuncts(on).forEach(OuterAsOfJoins::requireRepeatable);
                return new Join(repeatable(left), repeatable(right), type, match, on, using);
            }
            if (relation instanceof Relation.TableFunction function
                    && function.alias().sample().isEmpty()
                    && !function.call().contains(node -> node instanceof Expr.Subquery || Functions.isVolatile(node))) {
                return relation;
            }
            columnsOf(Expr.Star.ALL, relation);
            String name = newName();
            ctes.add(new Query.Cte(name, List.of(), select(ALL, relation), false, "MATERIALIZED"));
            return Relation.Table.of(name, relation.aliasName().isEmpty() ? name : relation.aliasName());
        }

        /** Keeps the paddings in this block's FROM from its stars, and from its {@code #n}. */
        private Query hide(Query block, Relation from) {
            Query hidden = block;
            List<Relation> visible = Scope.visible(from);
            for (int index = 0; index < visible.size(); index++) {
                String alias = visible.get(index).aliasName();
                List<String> columns = paddings.get(alias);
                if (columns != null) {
                    List<Relation> earlier = visible.subList(0, index);
                    Select shifted = ((Select) hidden.body())
                            .mapExpressions(expr -> expr.rewrite(
                                    node -> node instanceof Expr.Positional(int place) && place > width(earlier)
                                            ? new Expr.Positional(place + columns.size())
                                            : node));
                    List<String> unmerged = columns.stream()
                            .filter(name -> name.startsWith(NAME_PART))
                            .toList();
                    hidden = HiddenColumns.hide(hidden.withBody(shifted), alias, columns, unmerged, binder)
                            .orElseThrow(
                                    () -> SqlErrors.invalid(
                                            "This pattern of COLUMNS is not supported beside an ASOF RIGHT or FULL join; make the join a subquery"));
                }
            }
            return hidden;
        }

        private int width(List<Relation> relations) {
            return columnsOf(
                            Expr.Star.ALL,
                            relations.stream().reduce(Join::cross).orElseThrow())
                    .size();
        }

        private boolean binds(Expr value, Relation from) {
            return probe(value, from).isPresent();
        }

        /** Refuses a relation that does not stand on its own. */
        private List<ResultColumn> columnsOf(Expr value, Relation from) {
            return probe(value, from)
                    .orElseThrow(() -> SqlErrors.invalid("An ASOF RIGHT or FULL join that names a column of an "
                            + "enclosing query is not supported; move that condition to WHERE"));
        }

        private Optional<List<ResultColumn>> probe(Expr value, Relation from) {
            return binder.columnsAlone(select(Item.of(value), from)
                    .withCtes(Stream.concat(outerCtes.stream(), ctes.stream()).toList()));
        }

        private Relation derived(Query rows) {
            return new Relation.Derived(rows, Relation.Alias.of(newName()));
        }
    }

    /** The padding computes it a second time. */
    private static void requireRepeatable(Expr ofRightSide) {
        if (select(Item.of(ofRightSide), new Relation.None()).allNodes().anyMatch(Functions::isVolatile)) {
            throw SqlErrors.invalid(
                    "A random key on the right side of an ASOF RIGHT or FULL join is not supported; compute it in a subquery");
        }
    }

    private static Query select(Item item, Relation from) {
        return Query.of(Select.of(List.of(item), from, null));
    }
}
