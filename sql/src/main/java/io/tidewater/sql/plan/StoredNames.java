package io.tidewater.sql.plan;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the names that stand for a stored value wherever a query has them: a table's column, or a materialized view's key. A condition on
 * one computes nothing, however far down it is moved. A name that any block gives to a computed value is none.
 */
final class StoredNames {
    private StoredNames() {}

    /** As {@link Identifiers#fold} gives them. It is empty if some columns pass by their place and not by their name. */
    static Set<String> in(Query query, Map<String, Source> sources) {
        if (!query.blocks().allMatch(StoredNames::passesByName)) {
            return Set.of();
        }
        List<Select> selects =
                query.blocks().map(block -> (Select) block.body()).toList();
        Set<String> known = new HashSet<>();
        Set<String> computed = new HashSet<>();
        selects.stream()
                .flatMap(select -> select.from().nodes(Relation.Table.class))
                .flatMap(table -> Stream.ofNullable(sources.get(table.name())))
                .forEach(source -> {
                    for (ResultColumn column : source.columns()) {
                        boolean isStored = !(source instanceof Source.View view)
                                || view.plan().keyShownAs(column.name()).isPresent();
                        (isStored ? known : computed).add(Identifiers.fold(column.name()));
                    }
                });
        List<Item> items =
                selects.stream().flatMap(select -> select.items().stream()).toList();
        items.forEach(item -> known.add(Identifiers.fold(item.name())));
        for (int before = -1; before < computed.size(); ) {
            before = computed.size();
            items.stream()
                    .filter(item -> !(item.value() instanceof Expr.Name(List<String> path)
                            && known.contains(Identifiers.fold(path.getLast()))
                            && path.stream().map(Identifiers::fold).noneMatch(computed::contains)))
                    .map(item -> Identifiers.fold(item.columnName()))
                    .toList()
                    .forEach(computed::add);
        }
        known.removeAll(computed);
        return known;
    }

    private static boolean passesByName(Query block) {
        return block.body() instanceof Select select
                && block.ctes().stream().allMatch(cte -> cte.columns().isEmpty())
                && select.from().nodes().allMatch(StoredNames::passesByName)
                && select.items().stream()
                        .flatMap(item -> item.value().nodes(Expr.Star.class))
                        .allMatch(star ->
                                star.replace().isEmpty() && star.rename().isEmpty() && !star.columns());
    }

    private static boolean passesByName(Relation relation) {
        return switch (relation) {
            case Relation.Table table -> table.alias().columns().isEmpty();
            case Relation.Derived derived -> derived.alias().columns().isEmpty();
            case Relation.Join _, Relation.None _ -> true;
            case Relation.Values _, Relation.TableFunction _, Relation.Pivot _ -> false;
        };
    }
}
