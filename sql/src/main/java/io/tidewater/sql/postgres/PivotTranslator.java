package io.tidewater.sql.postgres;

import io.tidewater.sql.postgres.Namespace.Column;
import io.tidewater.sql.postgres.Namespace.Columns;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Translates one PIVOT or UNPIVOT. Each of its values may have only one aggregate, and an average of intervals or numerics takes several. So a window
 * over each cell's rows computes that in the source.
 */
final class PivotTranslator {
    private final Terms terms;
    private final Expressions expressions;
    private final Namespace names;
    private final List<Item> averages = new ArrayList<>();
    private final List<Column> averageColumns = new ArrayList<>();

    /** @param names has the source's columns */
    PivotTranslator(Terms terms, Expressions expressions, Namespace names) {
        this.terms = terms;
        this.expressions = expressions;
        this.names = names;
    }

    /** The source is translated already. */
    SelectTranslator.From translate(Relation.Pivot pivot, Relation source) {
        Relation.Pivot own = (Relation.Pivot) pivot.mapExpressions(expr -> terms.inPivot(() ->
                        expressions.translate(expr.rewrite(node -> withAverageInSource(node, pivot)), withAverages()))
                .expr());
        List<Item> values = new ArrayList<>();
        for (Item value : own.aggregates()) {
            Expr written = pivot.aggregates().get(values.size()).value();
            // Several values are told apart by their text.
            boolean losesName = own.aggregates().size() > 1
                    && value.name().isEmpty()
                    && !value.value().equals(written);
            values.add(
                    losesName
                            ? new Item(value.value(), new BoundColumns(terms).labelOf(written, names.from()))
                            : value);
        }
        List<Item> items = Stream.concat(Stream.of(Item.of(Expr.Star.ALL)), averages.stream())
                .toList();
        Relation widened = averages.isEmpty()
                ? source
                : new Relation.Derived(Query.of(Select.of(items, source, null)), Relation.Alias.of(source.aliasName()));
        return new SelectTranslator.From(
                with(own, widened, values),
                new Columns(() -> new BoundColumns(terms).of(with(own, BoundColumns.stub(sourceColumns()), values))));
    }

    private Expr withAverageInSource(Expr node, Relation.Pivot pivot) {
        if (!(node instanceof Expr.Call call && Functions.isAggregate(call) && takesSeveral(call))) {
            return node;
        }
        Expr window = new Expr.Window(call, "", keysOfCell(pivot), List.of(), Expr.Frame.DEFAULT);
        String name = "pivot average " + averages.size();
        Term average = expressions.translate(window, names);
        averages.add(new Item(average.expr(), name));
        averageColumns.add(new Column(name, average.referredToAs(Expr.Name.of(name), true)));
        // A PIVOT groups by the columns that it does not name.
        Expr named = Expr.Call.of(
                "row",
                Stream.concat(Stream.of(Expr.Literal.NULL), call.children().stream())
                        .toArray(Expr[]::new));
        return Expr.Call.of("arg_min", Expr.Name.of(name), Expr.Call.of("typeof", named));
    }

    /** The planner limits an estimate by the greatest value. */
    private boolean takesSeveral(Expr.Call call) {
        return call.name().equals("approx_quantile")
                || terms.inPivot(() -> expressions.translate(call, names))
                                .expr()
                                .nodes()
                                .filter(Functions::isAggregate)
                                .count()
                        > 1;
    }

    private List<Expr> keysOfCell(Relation.Pivot pivot) {
        List<Expr> axes =
                pivot.axes().stream().flatMap(axis -> axis.keys().stream()).toList();
        List<String> named = Stream.concat(
                        axes.stream(), pivot.aggregates().stream().map(Item::value))
                .flatMap(expr -> expr.nodes(Expr.Name.class))
                .map(name -> name.path().getLast())
                .toList();
        Stream<String> groups = pivot.groups().isEmpty()
                ? names.from().stream()
                        .filter(column -> !column.isHidden() && named.stream().noneMatch(column::isNamed))
                        .map(Column::name)
                : pivot.groups().stream();
        return Stream.concat(axes.stream(), groups.map(Expr.Name::of)).toList();
    }

    private Namespace withAverages() {
        return averages.isEmpty() ? names : new Namespace(new Columns(this::sourceColumns), names);
    }

    private List<Column> sourceColumns() {
        return Stream.concat(names.from().stream(), averageColumns.stream()).toList();
    }

    private static Relation with(Relation.Pivot pivot, Relation source, List<Item> values) {
        return new Relation.Pivot(
                source, values, pivot.valueNames(), pivot.axes(), pivot.groups(), pivot.includeNulls(), pivot.alias());
    }
}
