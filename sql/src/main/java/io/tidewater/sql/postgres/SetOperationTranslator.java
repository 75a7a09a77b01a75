package io.tidewater.sql.postgres;

import io.tidewater.core.schema.Identifiers;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.sql.postgres.Namespace.Column;
import io.tidewater.sql.postgres.Namespace.Columns;
import io.tidewater.sql.postgres.SelectTranslator.Block;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SetOperationKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Combines the translated sides of a UNION, INTERSECT or EXCEPT, and works out the columns of the result. */
record SetOperationTranslator(Terms terms, SqlDialect dialect, Expressions expressions) {
    Block translate(Query query, Query.SetOperation operation, List<Block> given, @Nullable Namespace outer) {
        boolean isByName = operation.operator().endsWith("BY NAME");
        List<Block> parts = dialect == SqlDialect.POSTGRES && !isByName ? withCommonScales(given) : given;
        Columns columns = new Columns(() -> {
            List<String> names = new ArrayList<>();
            List<String> labels = new ArrayList<>();
            List<List<Term>> values = new ArrayList<>();
            for (Block part : parts) {
                List<Column> own = part.columns().list();
                for (int index = 0; index < own.size(); index++) {
                    int place = isByName
                            ? names.indexOf(Identifiers.fold(own.get(index).name()))
                            : index;
                    if (place < 0 || place == names.size()) {
                        place = names.size();
                        names.add(Identifiers.fold(own.get(index).name()));
                        labels.add(own.get(index).name());
                        values.add(new ArrayList<>());
                    }
                    values.get(place).add(own.get(index).value());
                }
            }
            return IntStream.range(0, names.size())
                    .mapToObj(index -> new Column(labels.get(index), terms.anyOf(values.get(index))))
                    .toList();
        });
        if (dialect == SqlDialect.POSTGRES
                && !(operation.operator().startsWith("UNION ALL")
                        && query.orderBy().isEmpty())) {
            new JsonbRules(terms)
                    .requireNone(
                            "A comparison of rows",
                            parts.stream()
                                    .flatMap(part -> part.columns().list().stream())
                                    .map(Column::value));
        }
        List<Query> sides = parts.stream().map(Block::query).toList();
        Namespace names = new Namespace(columns, outer);
        Query rest = SetOperationKeys.numbered(query, key -> key.contains(Intervals::mayBeWrong))
                .withBody(new Query.SetOperation(operation.operator(), sides));
        return new Block(
                rest.mapExpressions(expr -> expressions.translate(expr, names).expr()), columns);
    }

    /** See {@link Conversions#withCommonScale}. A part that needs a cast is read as a subquery, whatever its form. */
    private List<Block> withCommonScales(List<Block> parts) {
        int width = parts.getFirst().columns().list().size();
        if (parts.stream().anyMatch(part -> part.columns().list().size() != width)) {
            return parts;
        }
        List<List<Term>> scaled = IntStream.range(0, width)
                .mapToObj(index -> new Conversions(terms)
                        .withCommonScale(parts.stream()
                                .map(part -> columnOf(part, index))
                                .toList()))
                .toList();
        return IntStream.range(0, parts.size())
                .mapToObj(place -> withValues(
                        parts.get(place),
                        scaled.stream().map(column -> column.get(place)).toList()))
                .toList();
    }

    /** A part's column, as {@link #withValues} names it. */
    static Term columnOf(Block part, int index) {
        Term value = part.columns().list().get(index).value();
        return value.referredToAs(Expr.Name.of("column " + index), false).withKind(value::kind);
    }

    /** The part with these values, which are computed from its columns. */
    static Block withValues(Block part, List<Term> values) {
        if (values.stream().allMatch(value -> value.expr() instanceof Expr.Name)) {
            return part;
        }
        List<String> places = new ArrayList<>();
        List<Column> columns = new ArrayList<>();
        List<Item> items = new ArrayList<>();
        for (Term value : values) {
            String name = part.columns().list().get(places.size()).name();
            places.add("column " + places.size());
            columns.add(new Column(name, value));
            items.add(new Item(value.expr(), name));
        }
        Relation rows = new Relation.Derived(part.query(), new Relation.Alias("part", places, ""));
        return new Block(Query.of(Select.of(items, rows, null)), Columns.of(columns));
    }
}
