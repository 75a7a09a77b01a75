package io.tidewater.sql.tree;

import io.tidewater.core.schema.Identifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What stands in FROM. Walks stop at a subquery's own {@link Query}. */
public sealed interface Relation {
    /** Replaces this node's own expressions, and not those of the relations below it. */
    default Relation mapExpressions(UnaryOperator<Expr> change) {
        return this;
    }

    /** Replaces every node, the children first. */
    default Relation rewrite(UnaryOperator<Relation> change) {
        return change.apply(this);
    }

    /** This node and all below it, from left to right. */
    default Stream<Relation> nodes() {
        List<Relation> found = new ArrayList<>();
        rewrite(relation -> {
            found.add(relation);
            return relation;
        });
        return found.stream();
    }

    default <T extends Relation> Stream<T> nodes(Class<T> type) {
        return nodes().filter(type::isInstance).map(type::cast);
    }

    /** Empty if it has none. */
    default String aliasName() {
        return switch (this) {
            case Table table -> table.alias().name();
            case Derived derived -> derived.alias().name();
            case Values values -> values.alias().name();
            case TableFunction function ->
                function.alias().orNamed(function.call().name()).name();
            case Pivot pivot -> pivot.alias().name();
            case Join _, None _ -> "";
        };
    }

    /**
     * What may follow a relation. Each part may be empty.
     *
     * @param sample what follows TABLESAMPLE
     */
    record Alias(String name, List<String> columns, String sample) {
        public static Alias of(String name) {
            return new Alias(name, List.of(), "");
        }

        public Alias orNamed(String fallback) {
            return name.isEmpty() ? new Alias(fallback, columns, sample) : this;
        }
    }

    /** A SELECT without FROM. */
    record None() implements Relation {}

    record Table(List<String> path, Alias alias) implements Relation {
        public static Table of(String name, String alias) {
            return new Table(List.of(name), Alias.of(alias));
        }

        /** Whether it is a name that other systems give to the one schema in which all tables live. */
        public static boolean isSchema(String name) {
            return List.of("public", "main", "default").contains(Identifiers.fold(name));
        }

        public String name() {
            return path.getLast();
        }
    }

    record Derived(Query query, Alias alias) implements Relation {}

    record Values(List<List<Expr>> rows, Alias alias) implements Relation {
        @Override
        public Relation mapExpressions(UnaryOperator<Expr> change) {
            return new Values(
                    rows.stream().map(row -> row.stream().map(change).toList()).toList(), alias);
        }
    }

    record TableFunction(Expr.Call call, boolean withOrdinality, Alias alias) implements Relation {
        @Override
        public Relation mapExpressions(UnaryOperator<Expr> change) {
            return new TableFunction(call.mapChildren(change), withOrdinality, alias);
        }
    }

    record Join(
            Relation left,
            Relation right,
            Type type,
            Match match,
            @Nullable Expr on,
            List<String> using) implements Relation {
        public enum Type {
            INNER,
            LEFT,
            RIGHT,
            FULL,
            SEMI,
            ANTI
        }

        /** How rows are paired. */
        public enum Match {
            REGULAR,
            CROSS,
            NATURAL,
            POSITIONAL,
            ASOF
        }

        public static Relation cross(Relation left, Relation right) {
            return new Join(left, right, Type.INNER, Match.CROSS, null, List.of());
        }

        public Join withOn(@Nullable Expr condition) {
            return new Join(left, right, type, match, condition, using);
        }

        @Override
        public Relation mapExpressions(UnaryOperator<Expr> change) {
            return withOn(Exprs.mapNullable(on, change));
        }

        @Override
        public Relation rewrite(UnaryOperator<Relation> change) {
            return change.apply(new Join(left.rewrite(change), right.rewrite(change), type, match, on, using));
        }
    }

    /** PIVOT if it has aggregates, and UNPIVOT if it has value names. */
    record Pivot(
            Relation source,
            List<Item> aggregates,
            List<String> valueNames,
            List<Axis> axes,
            List<String> groups,
            boolean includeNulls,
            Alias alias)
            implements Relation {
        /** {@code FOR keys IN (entries)}. */
        public record Axis(List<Expr> keys, List<Item> entries) {}

        @Override
        public Relation mapExpressions(UnaryOperator<Expr> change) {
            List<Axis> changed = axes.stream()
                    .map(axis -> new Axis(axis.keys().stream().map(change).toList(), Item.map(axis.entries(), change)))
                    .toList();
            return new Pivot(source, Item.map(aggregates, change), valueNames, changed, groups, includeNulls, alias);
        }

        @Override
        public Relation rewrite(UnaryOperator<Relation> change) {
            return change.apply(
                    new Pivot(source.rewrite(change), aggregates, valueNames, axes, groups, includeNulls, alias));
        }
    }
}
