package io.tidewater.sql.tree;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An expression. Two that are equal compute the same. Walks stop at a subquery's own {@link Query}. */
public sealed interface Expr {
    /** A copy in which each direct child is replaced. */
    default Expr mapChildren(UnaryOperator<Expr> change) {
        return this;
    }

    default List<Expr> children() {
        List<Expr> children = new ArrayList<>();
        mapChildren(child -> {
            children.add(child);
            return child;
        });
        return children;
    }

    /** Replaces every node, the children first. */
    default Expr rewrite(UnaryOperator<Expr> change) {
        return change.apply(mapChildren(child -> child.rewrite(change)));
    }

    /** This node and all below it. */
    default Stream<Expr> nodes() {
        List<Expr> nodes = new ArrayList<>(List.of(this));
        for (int next = 0; next < nodes.size(); next++) {
            nodes.addAll(nodes.get(next).children());
        }
        return nodes.stream();
    }

    default <T extends Expr> Stream<T> nodes(Class<T> type) {
        return nodes().filter(type::isInstance).map(type::cast);
    }

    default boolean contains(Predicate<Expr> wanted) {
        return nodes().anyMatch(wanted);
    }

    /** A column, perhaps behind a relation's name or before a struct's fields. */
    record Name(List<String> path) implements Expr {
        public static Name of(String... path) {
            return new Name(List.of(path));
        }
    }

    /** {@code #2}, which counts the columns of FROM from 1. */
    record Positional(int index) implements Expr {}

    /** A constant as it is written. */
    record Literal(Kind kind, String text) implements Expr {
        public static final Literal NULL = new Literal(Kind.NULL_LITERAL, "NULL");

        /** Named as DuckDB's parser names them. */
        public enum Kind {
            NULL_LITERAL,
            BOOLEAN,
            INTEGER,
            NUMERIC,
            STRING,
            HEX,
            BIT
        }

        public static Literal of(long value) {
            return new Literal(Kind.INTEGER, Long.toString(value));
        }

        public static Literal of(boolean value) {
            return new Literal(Kind.BOOLEAN, Boolean.toString(value));
        }

        public static Literal of(String value) {
            return new Literal(Kind.STRING, value);
        }
    }

    /** {@code $1} and so on. */
    record Parameter(int number) implements Expr {
        /** The moment at which the statement began, as a TIMESTAMPTZ. */
        public static final Parameter NOW = new Parameter(0);
    }

    /** {@code type} is SQL text from {@link TypeNames}, never a user's own. */
    record Cast(Expr value, String type, boolean orNull) implements Expr {
        public static Cast of(Expr value, String type) {
            return new Cast(value, type, false);
        }

        @Override
        public Expr mapChildren(UnaryOperator<Expr> change) {
            return new Cast(change.apply(value), type, orNull);
        }
    }

    /**
     * A formula that names one value several times, and has it computed once. Walks see only the value.
     *
     * @param body has nothing but {@link #VALUE}, constants and functions of one row
     */
    record Let(Expr value, Expr body) implements Expr {
        public static final Name VALUE = Name.of("~value");

        /** Whether the formula can be a body. */
        public static boolean takes(Expr body) {
            return body.nodes()
                    .allMatch(node -> node instanceof Name
                            ? node.equals(VALUE)
                            : !(node instanceof Parameter) && Functions.isPerRowItself(node));
        }

        @Override
        public Expr mapChildren(UnaryOperator<Expr> change) {
            return new Let(change.apply(value), body);
        }
    }

    record Collate(Expr value, String collation) implements Expr {
        @Override
        public Expr mapChildren(UnaryOperator<Expr> change) {
            return new Collate(change.apply(value), collation);
        }
    }

    /** Whatever has syntax of its own rather than a function's name. */
    record Operation(Operator operator, List<Expr> operands) implements Expr {
        @Override
        public Expr mapChildren(UnaryOperator<Expr> change) {
            return new Operation(operator, operands.stream().map(change).toList());
        }
    }

    /** A function, an aggregate, or an operator such as {@code +}. The name is in lower case. */
    record Call(
            String name,
            List<Item> arguments,
            boolean distinct,
            List<Order> orderBy,
            @Nullable Expr filter) implements Expr {
        public static Call of(String name, Expr... arguments) {
            return new Call(name, Stream.of(arguments).map(Item::of).toList(), false, List.of(), null);
        }

        public Expr argument(int index) {
            return arguments.get(index).value();
        }

        public Call withFilter(@Nullable Expr condition) {
            return new Call(name, arguments, distinct, orderBy, condition);
        }

        public Call withArguments(List<Item> others) {
            return new Call(name, others, distinct, orderBy, filter);
        }

        @Override
        public Call mapChildren(UnaryOperator<Expr> change) {
            return new Call(
                    name,
                    Item.map(arguments, change),
                    distinct,
                    Order.map(orderBy, change),
                    Exprs.mapNullable(filter, change));
        }
    }

    /**
     * A function over a window. The call is not a child, though its arguments are, since it aggregates no group.
     *
     * @param nulls empty, IGNORE NULLS or RESPECT NULLS
     */
    record Window(Call call, String nulls, List<Expr> partitionBy, List<Order> orderBy, Frame frame) implements Expr {
        @Override
        public Expr mapChildren(UnaryOperator<Expr> change) {
            return new Window(
                    call.mapChildren(change),
                    nulls,
                    partitionBy.stream().map(change).toList(),
                    Order.map(orderBy, change),
                    new Frame(
                            frame.unit(), frame.start().map(change), frame.end().map(change), frame.exclusion()));
        }
    }

    /** A window's frame. Its words are SQL keywords. */
    record Frame(String unit, Bound start, Bound end, String exclusion) {
        public static final Frame DEFAULT =
                new Frame("RANGE", new Bound(null, "UNBOUNDED PRECEDING"), new Bound(null, "CURRENT ROW"), "NO OTHERS");
    }

    record Bound(@Nullable Expr distance, String words) {
        Bound map(UnaryOperator<Expr> change) {
            return new Bound(Exprs.mapNullable(distance, change), words);
        }
    }

    /** A subquery. With a comparison, it is {@code value op ANY (query)}. */
    record Subquery(
            Form form,
            Query query,
            @Nullable Expr value,
            @Nullable Operator comparison) implements Expr {
        public enum Form {
            SCALAR,
            EXISTS,
            ANY
        }

        public Subquery withQuery(Query other) {
            return new Subquery(form, other, value, comparison);
        }

        @Override
        public Expr mapChildren(UnaryOperator<Expr> change) {
            return new Subquery(form, query, Exprs.mapNullable(value, change), comparison);
        }
    }

    /**
     * {@code *}, {@code t.*} or {@code COLUMNS(...)}.
     *
     * @param relation empty for all of them
     * @param pattern what stands inside COLUMNS, if that is not the star itself
     */
    record Star(
            String relation,
            List<Name> exclude,
            List<Item> replace,
            List<Item> rename,
            boolean columns,
            @Nullable Expr pattern)
            implements Expr {
        public static final Star ALL = new Star("", List.of(), List.of(), List.of(), false, null);

        public Star withExclude(List<Name> names) {
            return new Star(relation, names, replace, rename, columns, pattern);
        }

        @Override
        public Expr mapChildren(UnaryOperator<Expr> change) {
            return new Star(
                    relation, exclude, Item.map(replace, change), rename, columns, Exprs.mapNullable(pattern, change));
        }
    }
}
