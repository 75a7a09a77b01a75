package io.tidewater.sql.plan;

import io.tidewater.core.schema.Column;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Gives a block's tables {@code _partition} and {@code _position} if it names them, and keeps them out of its stars. */
final class HiddenColumns {
    private HiddenColumns() {}

    /** Replaces the block's entries in {@code sources}. */
    static Query expose(Query block, Map<String, Source> sources) {
        if (!(block.body() instanceof Select select)) {
            return block;
        }
        List<Relation.Table> tables = select.from()
                .nodes(Relation.Table.class)
                .filter(table -> sources.get(table.name()) instanceof Source.Table)
                .toList();
        if (tables.isEmpty()) {
            return block;
        }
        Mentions mentions = new Mentions(block, select);
        List<Column> hidden = Stream.of(Column.PARTITION, Column.POSITION)
                .filter(column -> mentions.spells(column.name()))
                .toList();
        if (hidden.isEmpty()) {
            return block;
        }
        if (select.from().nodes(Relation.Join.class).anyMatch(join -> join.match() == Relation.Join.Match.NATURAL)) {
            throw SqlErrors.invalid("A NATURAL JOIN cannot be combined with _partition or _position; write USING");
        }
        for (Relation.Table table : tables) {
            if (sources.get(table.name()) instanceof Source.Table source) {
                sources.put(
                        table.name(),
                        new Source.Table(
                                source.definition(),
                                Stream.concat(source.fields().stream(), hidden.stream())
                                        .toList()));
            }
        }
        List<Relation.Table> starred =
                tables.stream().filter(Scope.visible(select.from())::contains).toList();
        return block.withBody(select.mapExpressions(expr ->
                expr.rewrite(node -> node instanceof Expr.Star star ? exclude(star, starred, hidden) : node)));
    }

    private static Expr exclude(Expr.Star star, List<Relation.Table> tables, List<Column> hidden) {
        if (star.pattern() != null) {
            return star;
        }
        List<Expr.Name> excluded = new ArrayList<>(star.exclude());
        for (Relation.Table table : tables) {
            String alias = table.alias().name();
            if (star.relation().isEmpty() || star.relation().equalsIgnoreCase(alias)) {
                hidden.stream()
                        .filter(column -> star.exclude().stream()
                                .noneMatch(name -> name.path().getLast().equalsIgnoreCase(column.name())))
                        .forEach(column -> excluded.add(Expr.Name.of(alias, column.name())));
            }
        }
        return star.withExclude(excluded);
    }
}
