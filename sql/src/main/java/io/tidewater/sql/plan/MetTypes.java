package io.tidewater.sql.plan;

import static io.tidewater.sql.plan.VariantBinder.useOf;

import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.StoredTypes;
import io.tidewater.spi.sql.MetType;
import io.tidewater.spi.sql.MetType.How;
import io.tidewater.spi.sql.Untyped;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Order;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlPrinter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the type that PostgreSQL would give each {@link Untyped} value of a statement. NULL has no type in DuckDB either, so the
 * statement is bound with NULL for each, and its {@link BoundPlan} shows what that is cast to. DuckDB drops a call that has a NULL, so
 * a function's argument is bound as its text.
 */
final class MetTypes {
    private static final Set<String> NESTING_CALLS = Set.of("row", "struct_pack", "list_value");
    private static final Set<String> CHOOSING_CALLS = Set.of("greatest", "least", "nullif", "ifnull", "if");
    private static final Set<Operator> TAKING_ARGUMENTS =
            EnumSet.of(Operator.ELEMENT, Operator.SLICE, Operator.FIELD, Operator.ARROW, Operator.LAMBDA);

    /** Copies of copies would grow without bound. */
    private static final int MAX_COPIED_CHARS = 2_000;

    /** @param around the nearest expression with a column, which is equal for a group's key and its item */
    private record Place(How how, @Nullable String cast, Expr around) {}

    private final List<Untyped> values;
    /** By use, in the order in which PostgreSQL comes to them. */
    private final Map<Integer, Place> places = new LinkedHashMap<>();
    /** The uses that are a whole item of a set operation's part. */
    private final Set<Integer> unitedItems = new HashSet<>();
    /** The uses that are a whole item of the result, or of an array that is cast. */
    private final Set<Integer> castItems = new HashSet<>();
    /** The statement with {@code $n} for the use {@code n - 1}, and literals for its own parameters. */
    private final Query numbered;

    /** Parameters beyond those given are NULL. */
    MetTypes(Query query, List<@Nullable Object> given, List<Untyped> values) {
        this.values = values;
        Arguments arguments = new Arguments(given, given.size(), Instant.EPOCH);
        numbered = query.rewriteExpressions(node -> {
                    if (useOf(node) >= 0) {
                        return useOf(node) < given.size()
                                ? arguments.literal((Expr.Parameter) node)
                                : Expr.Literal.NULL;
                    }
                    return node instanceof Expr.Literal(Expr.Literal.Kind _, String text)
                            ? numberOf(text).orElse(node)
                            : node;
                })
                .rewriteExpressions(this::inPairs);
        visit(numbered);
        castItems.addAll(itemsOf(numbered));
    }

    /**
     * In the order in which PostgreSQL comes to the values, without those that meet no type. Empty if the statement does not bind.
     *
     * @param targets the types that the result's columns are inserted as, or none if it is shown
     */
    Optional<List<MetType>> find(TextUses.Binding binding, List<String> targets) {
        VariantBinder variants =
                new VariantBinder(binding.withoutTables(numbered), this::kindOf, Set.of(), targets, binding::planOf);
        return Stream.<IntFunction<Expr>>of(
                        this::text,
                        use -> values.get(use).ownType().equals("TIMESTAMP") ? text(use) : typed(use),
                        this::typed,
                        _ -> Expr.Literal.NULL)
                .flatMap(argument -> find(
                        variants,
                        use -> isOpen(use) ? Expr.Literal.NULL : isCast(use) ? text(use) : argument.apply(use))
                        .stream())
                .findFirst();
    }

    private Optional<List<MetType>> find(VariantBinder variants, IntFunction<Expr> constants) {
        return variants.bind(constants).map(first -> {
            // A text that makes text of its neighbour, as in blob || '...', hides the type that others meet.
            Map<Integer, Expr> settled = new HashMap<>();
            places.keySet().stream()
                    .filter(use -> !isOpen(use))
                    .forEach(use -> first.destinationsOf(use).stream()
                            .filter(to -> to.how() == TextConversion.How.MET)
                            .forEach(to -> settled.put(use, Expr.Cast.of(text(use), to.type()))));
            IntFunction<Expr> typed = use -> settled.getOrDefault(use, constants.apply(use));
            BoundPlan plan = settled.isEmpty() ? first : variants.bind(typed).orElse(first);
            // What functions do with a NULL that reaches them by way of other expressions shows only if it is text.
            Set<Integer> hidden = places.keySet().stream()
                    .filter(use -> isOpen(use) && variants.standInFor(use) == use)
                    .filter(use -> !plan.has(use) || plan.isPassedOnAsNull(use) || becomesText(plan, use))
                    .collect(Collectors.toSet());
            Optional<BoundPlan> asText = hidden.isEmpty()
                    ? Optional.empty()
                    : variants.bind(use -> hidden.contains(use) ? text(use) : typed.apply(use));
            Map<Integer, MetType> found = new HashMap<>();
            for (int use : places.keySet()) {
                int seen = variants.standInFor(use);
                read(use, seen, settled.containsKey(seen) ? first : plan, asText.filter(_ -> hidden.contains(seen)))
                        .ifPresent(type -> found.put(use, type));
            }
            addTwins(found, use -> !plan.has(variants.standInFor(use)));
            return places.keySet().stream()
                    .filter(found::containsKey)
                    .map(found::get)
                    .toList();
        });
    }

    /** DuckDB binds an item that equals a group's key only once. */
    private void addTwins(Map<Integer, MetType> found, Predicate<Integer> isMissing) {
        List<Integer> missing = places.keySet().stream()
                .filter(use -> !found.containsKey(use) && isMissing.test(use))
                .toList();
        if (missing.isEmpty()) {
            return;
        }
        IdentityHashMap<Expr, Integer> byObject = new IdentityHashMap<>();
        Map<Expr, Integer> numbers = new HashMap<>();
        Function<Integer, Object> identity = use -> List.of(
                text(use),
                byObject.computeIfAbsent(
                        placeOf(use).around(),
                        around -> numbers.computeIfAbsent(
                                around.rewrite(node -> useOf(node) < 0 ? node : text(useOf(node))),
                                _ -> numbers.size())));
        Map<Object, MetType> known = new HashMap<>();
        found.forEach((use, type) -> known.putIfAbsent(identity.apply(use), type));
        for (int use : missing) {
            MetType twin = known.get(identity.apply(use));
            if (twin != null) {
                found.put(use, new MetType(use, twin.types(), twin.how(), twin.isDirect()));
            }
        }
    }

    /** {@code seen} is the use that stands for this one in the plans. */
    private Optional<MetType> read(int use, int seen, BoundPlan plan, Optional<BoundPlan> asText) {
        Place place = placeOf(use);
        if (place.cast() != null) {
            return Optional.of(new MetType(use, List.of(nameOf(place.cast())), place.how(), true));
        }
        List<TextConversion> ofText = Stream.concat(Stream.of(plan), asText.stream())
                .flatMap(each -> each.destinationsOf(seen).stream())
                .filter(to -> !to.type().equals("TEXT"))
                .sorted(Comparator.comparing(TextConversion::toString))
                .toList();
        boolean goesOnAsText = becomesText(plan, seen) && !ofText.isEmpty();
        List<TextConversion> reached =
                goesOnAsText || plan.castsOfNull(seen).isEmpty() ? ofText : plan.castsOfNull(seen);
        if (reached.isEmpty()) {
            return Optional.empty();
        }
        Set<Boolean> asTextOrNot = asText.stream()
                .flatMap(each -> each.destinationsOf(seen).stream())
                .map(to -> to.type().equals("TEXT"))
                .collect(Collectors.toSet());
        boolean isAlsoText = isOpen(use)
                ? (plan.isPassedOnAsNull(seen) || goesOnAsText) && asTextOrNot.size() > 1
                : plan.destinationsOf(seen).stream().anyMatch(to -> to.type().equals("TEXT"));
        How how = switch (reached.getFirst().how()) {
            case CAST -> How.CAST;
            case MET -> How.OPERAND;
            default -> isOpen(use) ? place.how() : How.ARGUMENT;
        };
        List<String> types =
                reached.stream().map(TextConversion::type).distinct().toList();
        if (isAlsoText || (types.size() > 1 && types.contains("TEXT"))) {
            return Optional.of(new MetType(use, types, How.ALSO_TEXT, false));
        }
        if (!goesOnAsText && isDirect(use, seen, plan, reached)) {
            return Optional.of(new MetType(use, types, how, true));
        }
        List<String> all = Stream.concat(types.stream(), ofText.stream().map(TextConversion::type))
                .distinct()
                .toList();
        return Optional.of(new MetType(use, all, how, false));
    }

    private static boolean becomesText(BoundPlan plan, int use) {
        List<TextConversion> casts = plan.castsOfNull(use);
        return !casts.isEmpty() && casts.stream().allMatch(to -> to.type().equals("TEXT"));
    }

    /** As in PostgreSQL, a value that leaves its expression or its SELECT without a type is text. */
    private boolean isDirect(int use, int seen, BoundPlan plan, List<TextConversion> reached) {
        if (reached.stream().anyMatch(to -> to.how() == TextConversion.How.CAST)) {
            return reached.size() == 1 && (castItems.contains(use) || (!isOpen(use) && plan.isConvertedAtOnce(seen)));
        }
        if (!isOpen(use)) {
            return plan.isConvertedAtOnce(seen);
        }
        return !plan.isPassedOnAsNull(seen) || (unitedItems.contains(use) && plan.isUnited(seen));
    }

    private static List<Integer> itemsOf(Query block) {
        return block.body() instanceof Select select
                ? select.items().stream().map(item -> useOf(item.value())).toList()
                : List.of();
    }

    private Optional<Expr> numberOf(String literal) {
        return Optional.of(literal)
                .filter(text -> text.startsWith(Untyped.MARK))
                .map(text -> text.substring(Untyped.MARK.length()))
                .filter(index -> index.matches("\\d{1,9}") && Integer.parseInt(index) < values.size())
                .map(index -> new Expr.Parameter(Integer.parseInt(index) + 1));
    }

    /** DuckDB gives all operands of BETWEEN or IN one type. PostgreSQL does so only for a list's plain constants. */
    private Expr inPairs(Expr node) {
        List<Expr> operands = node.children();
        // To be compared with the empty string is no use of a text's characters.
        if (Exprs.isCall(node, "nullif")
                && operands.size() == 2
                && useOf(operands.getFirst()) >= 0
                && operands.getLast().equals(Expr.Literal.of(""))) {
            return Expr.Call.of("trim", operands.getFirst());
        }
        if (Exprs.isCall(node, "-") && operands.size() == 2) {
            return withTypedTime(operands.getFirst(), operands.getLast()).orElse(node);
        }
        boolean isRange = Exprs.isOperation(node, Operator.BETWEEN);
        boolean isList = Exprs.isOperation(node, Operator.IN) || Exprs.isOperation(node, Operator.NOT_IN);
        if (!(isRange || isList) || !node.contains(part -> useOf(part) >= 0) || !isSmall(operands.getFirst())) {
            return node;
        }
        Expr subject = operands.getFirst();
        Map<Boolean, List<Expr>> byUnion = operands.stream()
                .skip(1)
                .collect(Collectors.partitioningBy(other ->
                        isList && !Exprs.isCall(subject, "row") && !other.contains(Expr.Name.class::isInstance)));
        List<Expr> united = new ArrayList<>(List.of(subject));
        united.addAll(byUnion.getOrDefault(true, List.of()));
        List<Expr> pairs = new ArrayList<>();
        if (united.size() > 1) {
            pairs.add(new Expr.Operation(Operator.IN, united));
        }
        byUnion.getOrDefault(false, List.of()).forEach(other -> pairs.add(Operator.EQUAL.of(subject, other)));
        return pairs.size() == 1 ? pairs.getFirst() : new Expr.Operation(Operator.OR, pairs);
    }

    /** In a difference, a time has the other side's type. */
    private Optional<Expr> withTypedTime(Expr left, Expr right) {
        if (isTime(right) && isSmall(left)) {
            return Optional.of(Expr.Call.of("-", left, Operator.COALESCE.of(right, left)));
        }
        boolean isInterval = right.contains(
                part -> (part instanceof Expr.Cast cast && nameOf(cast.type()).equals("INTERVAL"))
                        || (part instanceof Expr.Call call && call.name().matches("to_.*s")));
        return isTime(left) && !isInterval && isSmall(right)
                ? Optional.of(Expr.Call.of("-", Operator.COALESCE.of(left, right), right))
                : Optional.empty();
    }

    private boolean isTime(Expr node) {
        return useOf(node) >= 0 && values.get(useOf(node)).ownType().equals("TIMESTAMP");
    }

    private static boolean isSmall(Expr node) {
        return SqlPrinter.print(node).length() <= MAX_COPIED_CHARS;
    }

    /** In PostgreSQL's order of clauses. */
    private void visit(Query block) {
        block.ctes().forEach(cte -> visit(cte.query()));
        List<Expr> last =
                new ArrayList<>(block.orderBy().stream().map(Order::value).toList());
        switch (block.body()) {
            case Query.SetOperation(String _, List<Query> parts) -> {
                parts.forEach(this::visit);
                parts.forEach(part -> unitedItems.addAll(itemsOf(part)));
            }
            case Select select -> {
                select.from().nodes().forEach(this::visit);
                select.items().stream().map(Item::value).forEach(item -> visit(item, How.ALTERNATIVE));
                Stream.of(select.where(), select.having(), select.qualify())
                        .flatMap(Stream::ofNullable)
                        .forEach(condition -> visit(condition, How.OPERAND));
                last.addAll(select.groupBy().keys());
                last.addAll(Objects.requireNonNullElse(select.distinctOn(), List.of()));
            }
        }
        Stream.concat(
                        last.stream(),
                        Stream.of(block.limit().offset(), block.limit().count()).flatMap(Stream::ofNullable))
                .forEach(expr -> visit(expr, How.ARGUMENT));
    }

    private void visit(Relation relation) {
        if (relation instanceof Relation.Derived derived) {
            visit(derived.query());
        }
        relation.mapExpressions(expr -> {
            visit(expr, relation instanceof Relation.Values ? How.ALTERNATIVE : How.ARGUMENT);
            return expr;
        });
    }

    private void visit(Expr whole, How how) {
        visit(whole, new Place(how, null, whole));
    }

    private void visit(Expr node, Place place) {
        if (useOf(node) >= 0) {
            places.putIfAbsent(useOf(node), place);
            return;
        }
        if (node instanceof Expr.Subquery subquery) {
            visit(subquery.query());
        }
        if (node instanceof Expr.Cast cast) {
            cast.children().stream()
                    .filter(list -> Exprs.isOperation(list, Operator.ARRAY) || Exprs.isCall(list, "list_value"))
                    .forEach(list -> list.children().forEach(element -> castItems.add(useOf(element))));
        }
        Expr around = node.contains(Expr.Name.class::isInstance) ? node : place.around();
        for (Expr child : node.children()) {
            visit(
                    child,
                    switch (node) {
                        case Expr.Cast cast
                        when place.cast() != null && nameOf(cast.type()).equals("TEXT") && hasText(child) ->
                            new Place(How.CAST_AS_TEXT, place.cast(), around);
                        case Expr.Cast cast -> new Place(How.CAST, cast.type(), around);
                        default -> new Place(howIn(node), null, around);
                    });
        }
    }

    private boolean hasText(Expr node) {
        return useOf(node) >= 0 && values.get(useOf(node)).text() != null;
    }

    private static How howIn(Expr node) {
        return switch (node) {
            case Expr.Operation(Operator operator, List<Expr> _)
            when operator == Operator.COALESCE || operator == Operator.CASE -> How.ALTERNATIVE;
            case Expr.Operation operation when !TAKING_ARGUMENTS.contains(operation.operator()) -> How.OPERAND;
            case Expr.Call call when CHOOSING_CALLS.contains(call.name()) -> How.ALTERNATIVE;
            case Expr.Call call when NESTING_CALLS.contains(call.name()) -> How.OPERAND;
            case Expr.Subquery _ -> How.OPERAND;
            default -> How.ARGUMENT;
        };
    }

    private Place placeOf(int use) {
        return places.getOrDefault(use, new Place(How.ARGUMENT, null, Expr.Literal.NULL));
    }

    private boolean isOpen(int use) {
        How how = placeOf(use).how();
        return !values.get(use).isText() && (how == How.OPERAND || how == How.ALTERNATIVE);
    }

    private boolean isCast(int use) {
        return placeOf(use).cast() != null;
    }

    private String kindOf(int use) {
        return values.get(use).ownType() + values.get(use).isText();
    }

    private Expr text(int use) {
        String text = values.get(use).text();
        return text == null ? Expr.Literal.NULL : Expr.Literal.of(text);
    }

    private Expr typed(int use) {
        String type = values.get(use).ownType();
        return type.isEmpty() ? text(use) : Expr.Cast.of(text(use), type);
    }

    /** As a plan names it. */
    private static String nameOf(String type) {
        String bare = type.replaceFirst("\\(\\d+\\)", "");
        return StoredTypes.named(type)
                .or(() -> StoredTypes.named(bare))
                .map(ColumnType::toString)
                .orElse(bare.toUpperCase(Locale.ROOT));
    }
}
