package io.tidewater.sql.plan;

import io.tidewater.core.schema.Column;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.List;
import java.util.stream.Stream;

/**
 * The SQL of a materialized view's changes: the rows that just one of two cuts shows. A group's changed rows cannot tell those, as
 * with HAVING, DISTINCT or {@code max}, so each such group is finished at both cuts.
 *
 * <p>Its input has partial rows, each with one of the three numbers below in a last column.
 */
public final class ViewDifference {
    /** Of the earlier cut. */
    public static final int WAS = -1;

    /** Of the later cut. */
    public static final int IS = 1;

    /** Names a group in which rows came or went. Both cuts' partial rows need be whole only for these groups. */
    public static final int TOUCHED = 0;

    private static final Expr SIDE = Partials.column(Column.SIGN.name());
    private static final List<Item> ALL = List.of(Item.of(Expr.Star.ALL));

    private ViewDifference() {}

    public static List<Column> inputColumns(ViewPlan view) {
        return Stream.concat(view.partialColumns().stream(), Stream.of(Column.SIGN))
                .toList();
    }

    /** From the input of its read to its {@link Source.View#columns}. */
    static Query rowsOf(Source.View view, String input) {
        ViewPlan plan = view.plan();
        if (!view.comparesCuts()) {
            return view.showsSign() ? signed(view, plan.finish(input), IS) : plan.finish(input);
        }
        String both = input + "_both";
        String was = input + "_was";
        String is = input + "_is";
        Query went = signed(view, except(plan.finish(was), plan.finish(is)), WAS);
        Query came = signed(view, except(plan.finish(is), plan.finish(was)), IS);
        return Query.of(new Query.SetOperation("UNION ALL", List.of(went, came)))
                .withCtes(List.of(
                        new Query.Cte(both, List.of(), wholeGroups(plan, input), false, "MATERIALIZED"),
                        side(was, both, WAS),
                        side(is, both, IS)));
    }

    private static Query wholeGroups(ViewPlan plan, String input) {
        List<Expr> keys = plan.partialColumns().stream()
                .limit(plan.groupKeyCount())
                .<Expr>map(key -> Partials.column(key.name()))
                .toList();
        Expr isTouched =
                new Expr.Window(Expr.Call.of("bool_or", isOf(TOUCHED)), "", keys, List.of(), Expr.Frame.DEFAULT);
        return Query.of(new Select(
                null,
                ALL,
                Relation.Table.of(input, Partials.ALIAS),
                null,
                Select.GroupBy.NONE,
                null,
                plan.keepsGroupsApart() ? isTouched : null,
                ""));
    }

    private static Query.Cte side(String name, String both, int side) {
        Query rows = Query.of(Select.of(ALL, Relation.Table.of(both, Partials.ALIAS), isOf(side)));
        return new Query.Cte(name, List.of(), rows, false, "NOT MATERIALIZED");
    }

    private static Expr isOf(int side) {
        return Operator.EQUAL.of(SIDE, Expr.Literal.of(side));
    }

    private static Query except(Query rows, Query others) {
        return Query.of(new Query.SetOperation("EXCEPT ALL", List.of(rows, others)));
    }

    private static Query signed(Source.View view, Query rows, int sign) {
        List<Item> items = view.showsSign()
                ? List.of(Item.of(Expr.Star.ALL), new Item(Expr.Literal.of(sign), Column.SIGN.name()))
                : ALL;
        return Query.of(Select.of(items, new Relation.Derived(rows, Relation.Alias.of("changed")), null));
    }
}
