package io.tidewater.sql.tree;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One SELECT block, without its WITH, ORDER BY and LIMIT.
 *
 * @param distinctOn null without DISTINCT, and empty for a plain one
 * @param sample what follows USING SAMPLE, or empty
 */
public record Select(
        @Nullable List<Expr> distinctOn,
        List<Item> items,
        Relation from,
        @Nullable Expr where,
        GroupBy groupBy,
        @Nullable Expr having,
        @Nullable Expr qualify,
        String sample)
        implements Query.Body {
    /**
     * A GROUP BY.
     *
     * @param sets indexes into the keys. A plain GROUP BY has one set, and a missing one has none
     * @param all whether it is GROUP BY ALL
     */
    public record GroupBy(List<Expr> keys, List<List<Integer>> sets, boolean all) {
        public static final GroupBy NONE = new GroupBy(List.of(), List.of(), false);

        public static GroupBy of(List<Expr> keys) {
            List<Integer> indexes = IntStream.range(0, keys.size()).boxed().toList();
            return keys.isEmpty() ? NONE : new GroupBy(keys, List.of(indexes), false);
        }

        public boolean isPresent() {
            return all || !sets.isEmpty();
        }

        /** Whether it has at most one set, with every key. */
        public boolean isPlain() {
            return sets.isEmpty() || (sets.size() == 1 && sets.getFirst().size() == keys.size());
        }
    }

    public static Select of(List<Item> items, Relation from, @Nullable Expr where) {
        return new Select(null, items, from, where, GroupBy.NONE, null, null, "");
    }

    public Select withItems(List<Item> others) {
        return new Select(distinctOn, others, from, where, groupBy, having, qualify, sample);
    }

    public Select withFrom(Relation other) {
        return new Select(distinctOn, items, other, where, groupBy, having, qualify, sample);
    }

    public Select withWhere(@Nullable Expr other) {
        return new Select(distinctOn, items, from, other, groupBy, having, qualify, sample);
    }

    public Select withGroupBy(GroupBy other) {
        return new Select(distinctOn, items, from, where, other, having, qualify, sample);
    }

    public Select withHaving(Expr other) {
        return new Select(distinctOn, items, from, where, groupBy, other, qualify, sample);
    }

    public Select mapExpressions(UnaryOperator<Expr> change) {
        return new Select(
                distinctOn == null ? null : distinctOn.stream().map(change).toList(),
                Item.map(items, change),
                from.rewrite(relation -> relation.mapExpressions(change)),
                Exprs.mapNullable(where, change),
                new GroupBy(groupBy.keys().stream().map(change).toList(), groupBy.sets(), groupBy.all()),
                Exprs.mapNullable(having, change),
                Exprs.mapNullable(qualify, change),
                sample);
    }
}
