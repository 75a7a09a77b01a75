package io.tidewater.sql.plan;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.engine.Results;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Expr.Call;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Splits {@code arg_min} and {@code arg_max}. DuckDB keeps the first of the rows that tie, so all such calls of a group agree on
 * it. Here the first is the one with the lowest partition and position, however the rows are divided. A join's rows have no
 * position, so DuckDB itself chooses among them, and then among their partial rows.
 */
final class ArgExtremes {
    /** What a table must give, besides the columns that the statement names, to a block that {@link #readsRowOrder}. */
    static final List<Column> ROW_ORDER = List.of(Column.PARTITION, Column.POSITION);

    private final Partials partials;
    private final Relation from;
    private final Function<Expr, ResultColumn> typeOf;
    private boolean readsRowOrder;

    /** {@code typeOf} knows the {@link #fieldsOf fields} of the aggregates' arguments. */
    ArgExtremes(Partials partials, Relation from, Function<Expr, ResultColumn> typeOf) {
        this.partials = partials;
        this.from = from;
        this.typeOf = typeOf;
    }

    /** What a tuple such as {@code (ts, version)} is compared by, in order. Any other value is its own only field. */
    static List<Expr> fieldsOf(Expr value) {
        return Exprs.isCall(value, "row") || Exprs.isCall(value, "struct_pack")
                ? value.children().stream()
                        .flatMap(field -> fieldsOf(field).stream())
                        .toList()
                : List.of(value);
    }

    boolean readsRowOrder() {
        return readsRowOrder;
    }

    /**
     * Adds a state for each field of the rank, the row's place and the value, and returns the last.
     *
     * @param direction min or max
     */
    Expr split(String direction, Call call) {
        Expr value = call.argument(0);
        List<Expr> overRows = new ArrayList<>(fieldsOf(call.argument(1)));
        List<ResultColumn> types = new ArrayList<>(overRows.stream().map(typeOf).toList());
        if (from instanceof Relation.Table table) {
            readsRowOrder = true;
            for (Column column : ROW_ORDER) {
                Expr place = Expr.Name.of(table.alias().name(), column.name());
                overRows.add(direction.equals("max") ? Call.of("-", place) : place);
            }
            types.addAll(Results.columnsOf(ROW_ORDER));
        }
        overRows.add(value);
        types.add(typeOf.apply(value));

        List<Expr> conditions = new ArrayList<>(Exprs.conjuncts(call.filter()));
        conditions.add(Operator.IS_NOT_NULL.of(call.argument(1)));
        List<Expr> states = best(direction, overRows, conditions);
        List<Expr> carried = IntStream.range(0, types.size())
                .mapToObj(index -> Partials.restore(partials.nextState(index), types.get(index)))
                .toList();
        List<Expr> merges = best(direction, carried, List.of());
        List<Expr> added = new ArrayList<>();
        for (int index = 0; index < states.size(); index++) {
            ColumnType carrier = Partials.carrier(types.get(index));
            Expr merge = merges.get(index);
            added.add(partials.addState(states.get(index), carrier, _ -> merge));
        }
        return added.getLast();
    }

    /** Aggregates that give these fields of the best row. The last is the value, and a row without one does not count. */
    private List<Expr> best(String direction, List<Expr> fields, List<Expr> conditions) {
        Expr value = fields.getLast();
        Expr filter = Exprs.allOf(Stream.concat(conditions.stream(), Stream.of(Operator.IS_NOT_NULL.of(value)))
                .toList());
        List<Expr> compared = from instanceof Relation.Table ? fields : fields.subList(0, fields.size() - 1);
        Call tuple = Call.of("struct_pack")
                .withArguments(IntStream.range(0, compared.size())
                        .mapToObj(index -> new Item(compared.get(index), "f" + index))
                        .toList());
        Call extreme = Call.of(direction, tuple).withFilter(filter);
        return IntStream.range(0, fields.size())
                .<Expr>mapToObj(index -> index < compared.size()
                        ? Call.of("struct_extract", extreme, Expr.Literal.of("f" + index))
                        : Call.of("arg_" + direction, value, tuple).withFilter(filter))
                .toList();
    }
}
