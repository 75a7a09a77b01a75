package io.tidewater.sql.plan;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlPrinter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Has DuckDB bind one statement with various constants for its uses. */
final class VariantBinder {
    /** In a longer list, DuckDB is shown one of each kind of element. */
    private static final int SHORT_LIST = 8;

    /** What a macro expands to has offsets in the macro's own text, so the statement starts beyond those. */
    private static final String MARGIN = " ".repeat(2_048);

    /** A name as it is printed, with its last part as the group. */
    private static final Pattern NAME = Pattern.compile("(?:\\.?\"((?:[^\"]++|\"\")*+)\")+");

    private static final Pattern EXTRACTION =
            Pattern.compile("(list|array|struct)_extract|struct_extract_at|list_element");
    private static final Expr WHOLE = Expr.Name.of("extracted_from");

    private final Map<String, Set<Integer>> usesByAlias = new HashMap<>();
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
    VariantBinder(
            Query numbered,
            IntFunction<String> kinds,
            Set<Integer> blanks,
            List<String> targets,
            Function<String, Optional<JsonNode>> binder) {
        this.binder = binder;
        this.kinds = kinds;
        this.blanks = blanks;
        this.targets = targets;
        numbered.blocks().forEach(this::noteAliases);
        Query whole = numbered.rewriteExpressions(this::shorten)
                .rewriteExpressions(this::unfoldable)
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
            public Set<Integer> usesAt(long at) {
                int use = uses.floorEntry(at).getValue();
                if (use >= 0) {
                    return Set.of(use);
                }
                Matcher name = NAME.matcher(bytes);
                return at > 0
                                && at < bytes.length()
                                && name.region((int) at, bytes.length()).lookingAt()
                        ? usesByAlias.getOrDefault(
                                Identifiers.fold(new String(
                                                name.group(1).getBytes(StandardCharsets.ISO_8859_1),
                                                StandardCharsets.UTF_8)
                                        .replace("\"\"", "\"")),
                                Set.of())
                        : Set.of();
            }

            @Override
            public boolean isCastAt(long at) {
                return bytes.startsWith("CAST(", (int) at) || bytes.startsWith("TRY_CAST(", (int) at);
            }
        };
        return binder.apply(sql.toString()).map(plan -> new BoundPlan(plan, text, blanks, targets));
    }

    /** An item can be a use, or the alias of an earlier one. */
    private void noteAliases(Query block) {
        for (Item item : block.body() instanceof Select select ? select.items() : List.<Item>of()) {
            Set<Integer> uses = item.value() instanceof Expr.Name(List<String> path) && path.size() == 1
                    ? usesByAlias.getOrDefault(Identifiers.fold(path.getFirst()), Set.of())
                    : useOf(item.value()) < 0 ? Set.of() : Set.of(useOf(item.value()));
            usesByAlias
                    .computeIfAbsent(Identifiers.fold(item.name()), _ -> new HashSet<>())
                    .addAll(Set.copyOf(uses));
        }
    }

    /** DuckDB makes one constant of what a part is extracted from, which would hide its uses. It cannot do so in a lambda. */
    private Expr unfoldable(Expr node) {
        boolean splits = Exprs.isCall(node, "split_part") && node.children().size() == 3;
        boolean extracts = Exprs.isOperation(node, Operator.ELEMENT)
                || Exprs.isOperation(node, Operator.FIELD)
                || (node instanceof Expr.Call call
                        && EXTRACTION.matcher(call.name()).matches());
        if (!(splits || extracts)
                || node.children().isEmpty()
                || !node.children().getFirst().contains(this::isMarked)) {
            return node;
        }
        List<Expr> operands = node.children();
        if (splits) {
            // This macro extracts too, so other functions of the same types stand for it.
            Expr text = Expr.Call.of("replace", operands.getFirst(), operands.get(1), Expr.Literal.of(""));
            return Expr.Call.of("left", text, operands.getLast());
        }
        if (operands.size() != 2 || operands.getLast().contains(VariantBinder::suitsNoLambda)) {
            return node;
        }
        Expr part = node.mapChildren(operand -> operand.equals(operands.getFirst()) ? WHOLE : operand);
        Expr parts = Expr.Call.of(
                "list_transform", Expr.Call.of("list_value", operands.getFirst()), Operator.LAMBDA.of(WHOLE, part));
        return Expr.Call.of("list_aggr", parts, Expr.Literal.of("first"));
    }

    private boolean isMarked(Expr node) {
        return useOf(node) >= 0
                || (node instanceof Expr.Name(List<String> path)
                        && path.size() == 1
                        && !usesByAlias
                                .getOrDefault(Identifiers.fold(path.getFirst()), Set.of())
                                .isEmpty());
    }

    private static boolean suitsNoLambda(Expr node) {
        return node instanceof Expr.Subquery
                || node instanceof Expr.Window
                || Exprs.isCall(node, "unnest")
                || Functions.is(node, Functions.Kind.AGGREGATE);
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
            case Relation.TableFunction function -> asSubquery(function);
            default -> relation;
        };
    }

    /**
     * DuckDB computes a table function's arguments as it binds, so its scalar twin stands in for it. And it cannot show the plan of one
     * with ordinality whose arguments are not constants.
     */
    private static Relation asSubquery(Relation.TableFunction function) {
        Expr.Call call = function.call();
        boolean hasTwin = List.of("unnest", "range", "generate_series").contains(call.name())
                && call.contains(node -> useOf(node) >= 0)
                && call.arguments().stream()
                        .allMatch(argument -> argument.name().isEmpty());
        if (!hasTwin && !function.withOrdinality()) {
            return function;
        }
        List<Item> items = new ArrayList<>();
        items.add(
                hasTwin
                        ? new Item(call.name().equals("unnest") ? call : Expr.Call.of("unnest", call), call.name())
                        : Item.of(Expr.Star.ALL));
        if (function.withOrdinality()) {
            items.add(new Item(Expr.Cast.of(Expr.Literal.NULL, "BIGINT"), "ordinality"));
        }
        Relation from = hasTwin
                ? new Relation.None()
                : new Relation.TableFunction(call, false, Relation.Alias.of(function.aliasName()));
        return new Relation.Derived(
                Query.of(Select.of(items, from, null)), function.alias().orNamed(function.aliasName()));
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
                if (!uses.get(index).equals(first.get(index))) {
                    standIns.put(uses.get(index), first.get(index));
                }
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
