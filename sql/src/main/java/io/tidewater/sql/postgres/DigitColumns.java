package io.tidewater.sql.postgres;

import io.tidewater.sql.postgres.Namespace.Column;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Select;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Carries a computed {@code numeric}'s digits out of a subquery in an added column, since its DECIMAL has lost the scale that a further
 * quotient needs. A first translation of the statement notes where they are needed. If anywhere, a second adds the columns.
 */
final class DigitColumns {
    /** One item of a subquery. */
    final class Origin {
        private final String name = "digits " + origins.size();
        private boolean isNeeded;
        private boolean isVisible;
        private boolean isAdded;
        private Term value;

        private Origin(Term value) {
            this.value = value;
        }

        /** Null unless the column has been added. */
        @Nullable
        Term digitsIn(String relation) {
            if (!isAdding && !isNeeded) {
                isNeeded = true;
                // It may come from a subquery in turn.
                carried(value);
            }
            return isAdded
                    ? Term.of(
                            relation.isEmpty() ? Expr.Name.of(name) : Expr.Name.of(relation, name),
                            value.hasMixedScales() ? "INTEGER" : "TEXT")
                    : null;
        }
    }

    private final List<Origin> origins = new ArrayList<>();
    private final IdentityHashMap<Query, Map<Integer, Origin>> bySubquery = new IdentityHashMap<>();
    private boolean isAdding;

    /** With {@link MixedScales}, the DECIMAL has the digits and only the scale is carried. */
    private static @Nullable Term carried(Term value) {
        return value.hasMixedScales() ? value.scale().orElse(null) : value.spelling();
    }

    /** Ends the first translation, and tells whether a second is worthwhile. */
    boolean startAdding() {
        isAdding = true;
        return origins.stream().anyMatch(origin -> origin.isNeeded && !origin.isVisible);
    }

    /** For the columns under a star, or any other use that would see one more. */
    static void forbidBeside(List<Column> columns) {
        for (Column column : columns) {
            Origin origin = column.value().origin();
            if (origin != null) {
                origin.isVisible = true;
            }
        }
    }

    /** Gives the subquery's columns their origins. Returns its translation with the added columns last. */
    Query attach(Query written, SelectTranslator.Block block, List<Column> columns) {
        columns.forEach(column -> column.value().setOrigin(null));
        if (!(block.query().body() instanceof Select select)
                || select.distinctOn() != null
                || select.groupBy().all()
                || select.items().stream().anyMatch(item -> SelectTranslator.hasStar(item.value()))
                || block.query().orderBy().stream().anyMatch(key -> SelectTranslator.hasStar(key.value()))) {
            return block.query();
        }
        List<Item> items = new ArrayList<>(select.items());
        for (int index = 0; index < block.items().size(); index++) {
            Term value = block.items().get(index);
            Origin origin = bySubquery
                    .computeIfAbsent(written, _ -> new HashMap<>())
                    .computeIfAbsent(index, _ -> {
                        origins.add(new Origin(value));
                        return origins.getLast();
                    });
            origin.value = value;
            Term digits = isAdding
                            && origin.isNeeded
                            && !origin.isVisible
                            && !value.traits().isVolatile()
                    ? carried(value)
                    : null;
            if (digits != null) {
                origin.isAdded = true;
                items.add(new Item(digits.expr(), origin.name));
            }
            columns.get(index).value().setOrigin(origin);
        }
        return block.query().withBody(select.withItems(items));
    }
}
