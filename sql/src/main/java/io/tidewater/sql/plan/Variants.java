package io.tidewater.sql.plan;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlPrinter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Has DuckDB bind one statement with various constants for its uses. */
final class Variants {
    /** In a longer list, DuckDB is shown one of each kind of element. */
    private static final int SHORT_LIST = 8;

    /** What a macro expands to has offsets in the macro's own text, so the statement starts beyond those. */
    private static final String MARGIN = " ".repeat(2_048);

    private final Function<String, Optional<JsonNode>> binder;
    private final IntFunction<String> kinds;
    private final Set<Integer> blanks;
    private final List<String> targets;
    private final Map<Integer, Integer> standIns = new HashMap<>();
    /** The statement's text and the uses' numbers, in turn. */
    private final String[] pieces;

    /**
     * @param numbered has {@code $n} for the use {@code n - 1}, and names no table
     * @param kinds the same for uses that can stand in for each other in a list
     * @param binder gives the plan of some SQL, if it binds
     */
    Variants(
            Query numbered,
            IntFunction<String> kinds,
            Set<Integer> blanks,
            List<String> targets,
            Function<String, Optional<JsonNode>> binder) {
        this.binder = binder;
        this.kinds = kinds;
        this.blanks = blanks;
        this.targets = targets;
        Query whole = numbered.rewriteExpressions(this::shorten)
                .rewrite(block -> block.body() instanceof Select select
                        ? block.withBody(select.withFrom(select.from().rewrite(this::simplify)))
                        : block)
                .rewriteExpressions(node -> useOf(node) < 0
                        ? node
                        : new Expr.Literal(Expr.Literal.Kind.INTEGER, "\0" + useOf(node) + "\0"));
        // The printer writes no other NUL.
        pieces = (MARGIN + SqlPrinter.print(whole)).split("\0", -1);
    }

    /** Negative for all but a numbered use. */
    static int useOf(Expr node) {
        return node instanceof Expr.Parameter(int number) ? number - 1 : -1;
    }

    /** The use that DuckDB sees in this one's place. */
    int standInFor(int use) {
        Integer other = standIns.get(use);
        return other == null ? use : standInFor(other);
    }

    /** Empty if the statement does not bind with these constants. */
    Optional<BoundPlan> bind(IntFunction<Expr> constants) {
        StringBuilder sql = new StringBuilder();
        NavigableMap<Long, Integer> uses = new TreeMap<>(Map.of(Long.MIN_VALUE, -1));
        long offset = 0;
        for (int index = 0; index < pieces.length; index++) {
            int use = index % 2 == 0 ? -1 : Integer.parseInt(pieces[index]);
            String piece = use < 0 ? pieces[index] : SqlPrinter.print(constants.apply(use));
            uses.put(offset, use);
            sql.append(piece);
            offset += piece.getBytes(StandardCharsets.UTF_8).length;
        }
        String bytes = new String(sql.toString().getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);
        BoundPlan.Text text = new BoundPlan.Text() {
            @Override
            public int useAt(long at) {
                return uses.floorEntry(at).getValue();
            }

            @Override
            public boolean isCastAt(long at) {
                return bytes.startsWith("CAST(", (int) at) || bytes.startsWith("TRY_CAST(", (int) at);
            }
        };
        return binder.apply(sql.toString()).map(plan -> new BoundPlan(plan, text, blanks, targets));
    }

    private Expr shorten(Expr node) {
        if (Exprs.isCall(node, "list_value")) {
            return ((Expr.Call) node)
                    .withArguments(shorten(node.children(), List::of).stream()
                            .map(Item::of)
                            .toList());
        }
        if (node instanceof Expr.Operation(Operator operator, List<Expr> operands)
                && List.of(Operator.IN, Operator.NOT_IN, Operator.ARRAY, Operator.OR)
                        .contains(operator)
                && !operands.isEmpty()) {
            List<Expr> rest = shorten(operands.subList(1, operands.size()), List::of);
            return new Expr.Operation(
                    operator,
                    Stream.concat(Stream.of(operands.getFirst()), rest.stream()).toList());
        }
        return node;
    }

    private Relation simplify(Relation relation) {
        return switch (relation) {
            case Relation.Values(List<List<Expr>> rows, Relation.Alias alias) ->
                new Relation.Values(shorten(rows, row -> row), alias);
            // DuckDB cannot show the plan of one whose arguments are not constants.
            case Relation.TableFunction function
            when function.withOrdinality() ->
                new Relation.Derived(
                        Query.of(Select.of(
                                List.of(
                                        Item.of(Expr.Star.ALL),
                                        new Item(Expr.Cast.of(Expr.Literal.NULL, "BIGINT"), "ordinality")),
                                new Relation.TableFunction(
                                        function.call(), false, Relation.Alias.of(function.aliasName())),
                                null)),
                        function.alias().orNamed(function.aliasName()));
            default -> relation;
        };
    }

    private <T> List<T> shorten(List<T> elements, Function<T, List<Expr>> parts) {
        if (elements.size() <= SHORT_LIST) {
            return elements;
        }
        Map<List<Expr>, List<Integer>> usesByShape = new HashMap<>();
        List<T> kept = new ArrayList<>();
        for (T element : elements) {
            List<Integer> uses = new ArrayList<>();
            List<Expr> shape = parts.apply(element).stream()
                    .map(part -> part.rewrite(node -> shapeOf(node, uses)))
                    .toList();
            List<Integer> first = uses.isEmpty() ? null : usesByShape.putIfAbsent(shape, uses);
            if (first == null) {
                kept.add(element);
            }
            for (int index = 0; first != null && index < uses.size(); index++) {
                standIns.put(uses.get(index), first.get(index));
            }
        }
        return kept;
    }

    private Expr shapeOf(Expr node, List<Integer> uses) {
        if (useOf(node) >= 0) {
            uses.add(useOf(node));
            return Expr.Name.of("", kinds.apply(useOf(node)));
        }
        return node instanceof Expr.Literal(Expr.Literal.Kind kind, String text)
                ? new Expr.Literal(kind, text.replaceAll("\\d", "0"))
                : node;
    }
}
