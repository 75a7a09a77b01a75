package io.tidewater.sql.plan;

import static io.tidewater.sql.plan.VariantBinder.useOf;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.StoredTypes;
import io.tidewater.spi.sql.TimeText;
import io.tidewater.spi.sql.WordedText;
import io.tidewater.sql.plan.TextConversion.How;
import io.tidewater.sql.plan.TextParameters.Kind;
import io.tidewater.sql.plan.TextParameters.Reading;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlErrors;
import io.tidewater.sql.tree.SqlPrinter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides how each use of a statement's {@link TextParameters} is read. DuckDB binds the statement with the texts as literals, and its
 * {@link BoundPlan} says what becomes of each. A use stays that literal unless it would lose something there, or would not bind.
 */
final class TextUses {
    /** What DuckDB says of the statement's variants. */
    interface Binding {
        /** The query with a CTE of the same columns for each table. */
        Query withoutTables(Query query);

        /** Empty if the SQL does not bind. */
        Optional<JsonNode> planOf(String sql);

        /** Throws the query's own error, if it has one. */
        void requireBinds(Query query);
    }

    private static final Expr BLANK = Expr.Literal.of("");

    private final List<@Nullable Object> given;
    private final Arguments arguments;
    private final Function<@Nullable Object, @Nullable Kind> kinds;
    /** By use, a parameter, the empty string, or a constant that has a kind. */
    private final List<Expr> written = new ArrayList<>();
    /** By use, what it is an operand of. */
    private final Map<Integer, Expr> parents = new HashMap<>();

    /** The uses of which only functions of text compute a value that is then cast or compared. */
    private final Set<Integer> computedInPlace = new HashSet<>();

    private final Map<Expr, Optional<Kind>> kindsByNode = new HashMap<>();
    /** The statement with {@code $n} for the use {@code n - 1}. */
    private final Query numbered;

    TextUses(
            Query query,
            List<@Nullable Object> given,
            Arguments arguments,
            Function<@Nullable Object, @Nullable Kind> kinds) {
        this.given = given;
        this.arguments = arguments;
        this.kinds = kinds;
        numbered = query.rewriteExpressions(node -> {
            if (useOf(node) >= 0 || node.equals(BLANK) || (node instanceof Expr.Literal && kinds.apply(node) != null)) {
                written.add(node);
                return new Expr.Parameter(written.size());
            }
            if (Exprs.isOperation(node, Operator.FIELD)) {
                return Operator.FIELD.of(
                        node.children().getFirst(), restore(node.children().getLast()));
            }
            node.children().stream().filter(child -> useOf(child) >= 0).forEach(use -> parents.put(useOf(use), node));
            if (converts(node)) {
                node.children().forEach(child -> sourcesOf(child).forEach(computedInPlace::add));
            }
            return node;
        });
    }

    /** All about the values that can bear on the readings. Any that is not just compared can choose a function's type, as a format does. */
    String signature() {
        return uses().mapToObj(use -> kindOf(use) != null || isComparison(parents.get(use))
                        ? typeOf(use)
                        : SqlPrinter.print(literal(use)))
                .collect(Collectors.joining(", "));
    }

    /**
     * By use, the readings that differ from the text as it was given.
     *
     * @param targets the types that the result's columns are inserted as, or none if it is shown
     */
    Map<Integer, Reading> settle(Binding binding, List<String> targets) {
        Map<Integer, Reading> readings = new HashMap<>();
        List<Integer> open = new ArrayList<>();
        uses().filter(use -> kindOf(use) != null)
                .forEach(use -> destinationsAtHand(use)
                        .ifPresentOrElse(found -> readings.put(use, read(use, found)), () -> open.add(use)));
        if (!open.isEmpty()) {
            Set<Integer> blanks =
                    uses().filter(use -> written.get(use).equals(BLANK)).boxed().collect(Collectors.toSet());
            VariantBinder variants = new VariantBinder(
                    binding.withoutTables(withPatterns()), this::typeOf, blanks, targets, binding::planOf);
            Search search = new Search(variants, open, readings);
            BoundPlan plan = search.run(() -> {
                binding.requireBinds(fill(numbered, this::literal));
                return ambiguous(open.getFirst());
            });
            uses().filter(use -> variants.standInFor(use) != use && readings.containsKey(variants.standInFor(use)))
                    .forEach(use -> readings.put(use, readings.get(variants.standInFor(use))));
            for (int blank : blanks) {
                plan.comparedWith(variants.standInFor(blank)).stream()
                        .filter(use -> Reading.isValue(readings.get(use)))
                        .findAny()
                        .ifPresent(use -> readings.put(
                                blank, kindOf(use) == Kind.FRACTION ? Reading.LEAST_NUMBER : Reading.LEAST_TIME));
            }
        }
        readings.values().removeIf(Reading.AS_GIVEN::equals);
        return Map.copyOf(readings);
    }

    /** The statement with a constant for each use that has a reading. */
    Query apply(Map<Integer, Reading> readings) {
        Query typed = readings.containsValue(Reading.COMPUTED_TYPED)
                ? numbered.rewriteExpressions(node -> converts(node) ? withTypedOperands(node, readings) : node)
                : numbered;
        return fill(typed, use -> readings.containsKey(use) ? constant(use, readings.get(use)) : written.get(use));
    }

    private Expr withTypedOperands(Expr node, Map<Integer, Reading> readings) {
        return node.mapChildren(operand -> sourcesOf(operand)
                .filter(use -> readings.get(use) == Reading.COMPUTED_TYPED)
                .mapToObj(use -> Objects.requireNonNull(kindOf(use)))
                .max(Kind::compareTo)
                .<Expr>map(kind -> new Expr.Cast(
                        operand, TextParameters.widestType(kind), node instanceof Expr.Cast cast && cast.orNull()))
                .orElse(operand));
    }

    private static boolean converts(Expr node) {
        return node instanceof Expr.Cast || isComparison(node);
    }

    private static boolean isComparison(@Nullable Expr node) {
        return node instanceof Expr.Operation operation && operation.operator().isComparison();
    }

    /** The uses that nothing but functions of text make this value of. */
    private static IntStream sourcesOf(Expr value) {
        return TextParameters.computesText(value)
                ? value.children().stream()
                        .flatMapToInt(child -> useOf(child) < 0 ? sourcesOf(child) : IntStream.of(useOf(child)))
                : IntStream.empty();
    }

    /** Binds variants of the statement until no use would lose anything. */
    private final class Search {
        private final VariantBinder variants;
        private final Map<Integer, Reading> readings;
        /** The uses in equal expressions, which must stay equal if one is a group's key. */
        private final List<List<Integer>> units;

        Search(VariantBinder variants, List<Integer> open, Map<Integer, Reading> readings) {
            this.variants = variants;
            this.readings = readings;
            IdentityHashMap<Expr, Expr> restored = new IdentityHashMap<>();
            Map<Object, List<Integer>> byPlace = new LinkedHashMap<>();
            for (int use : open) {
                Expr parent = parents.get(use);
                if (variants.standInFor(use) == use) {
                    Object place = parent == null
                            ? use
                            : List.of(written.get(use), restored.computeIfAbsent(parent, TextUses.this::restore));
                    byPlace.computeIfAbsent(place, _ -> new ArrayList<>()).add(use);
                }
            }
            units = List.copyOf(byPlace.values());
        }

        BoundPlan run(Supplier<TidewaterException> failure) {
            BoundPlan plan = bind(Map.of()).or(this::makeBind).orElseThrow(failure);
            for (List<Integer> typed = typeWhatLoses(plan); !typed.isEmpty(); typed = typeWhatLoses(plan)) {
                int first = typed.getFirst();
                plan = bind(Map.of()).orElseThrow(() -> ambiguous(first));
            }
            return plan;
        }

        /** Returns the uses that have become values, which can change the types around others. */
        private List<Integer> typeWhatLoses(BoundPlan plan) {
            // DuckDB computes some constants as it binds, but no subquery. A constant can stand where none may, as in a
            // lambda, and a cast to TEXT keeps it from being converted as well.
            Set<List<Integer>> missing = units.stream()
                    .filter(unit -> unit.stream().noneMatch(use -> plan.has(use) || Reading.isValue(readings.get(use))))
                    .collect(Collectors.toSet());
            Function<Integer, Expr> unfolded =
                    use -> kindOf(use) == Kind.SCALED ? Expr.Cast.of(literal(use), "TEXT") : asSubquery(literal(use));
            Optional<BoundPlan> together = missing.isEmpty()
                    ? Optional.empty()
                    : bindWith(missing.stream().flatMap(List::stream).toList(), unfolded);
            Map<Integer, Reading> found = new TreeMap<>();
            List<Integer> unseen = new ArrayList<>();
            for (List<Integer> unit : units) {
                Optional<BoundPlan> own =
                        missing.contains(unit) ? together.or(() -> bindWith(unit, unfolded)) : Optional.of(plan);
                // A subquery's text turns into no other type. So if only a value binds there, the literal was made one.
                boolean isValue = own.isEmpty()
                        && bindWith(unit, use -> constant(use, Reading.TYPED)).isPresent();
                if (own.isEmpty() && !isValue) {
                    unseen.addAll(unit);
                }
                BoundPlan source = own.orElse(plan);
                for (int use : unit) {
                    int seen = source.has(use)
                            ? use
                            : unit.stream().filter(source::has).findFirst().orElse(use);
                    if (!Reading.isValue(readings.get(use))) {
                        Reading ofValue = kindOf(use) == Kind.SCALED ? Reading.PLAIN : Reading.TYPED_IN_UTC;
                        found.put(use, isValue ? ofValue : read(use, source, seen));
                    }
                }
            }
            // Those that DuckDB needs as text, such as formats, bind as values neither alone nor together.
            if (!unseen.isEmpty()
                    && bindWith(unseen, use -> constant(use, Reading.TYPED)).isPresent()) {
                throw ambiguous(unseen.getFirst());
            }
            readings.putAll(found);
            return found.keySet().stream()
                    .filter(use -> Reading.isValue(found.get(use)))
                    .toList();
        }

        /**
         * A literal suits no overload of some functions, and is TEXT once a subquery has passed it on. So this starts from a
         * variant that binds, and gives as many uses as it can their text back.
         */
        private Optional<BoundPlan> makeBind() {
            List<IntFunction<Expr>> starts = List.of(
                    _ -> Expr.Literal.NULL,
                    use -> parents.get(use) instanceof Expr.Call ? Expr.Literal.NULL : constant(use, Reading.TYPED),
                    use -> constant(use, Reading.TYPED));
            for (IntFunction<Expr> start : starts) {
                Map<Integer, Expr> others = new HashMap<>();
                units.forEach(unit -> unit.forEach(use -> others.put(use, start.apply(use))));
                if (bind(others).isPresent()) {
                    giveTextBack(units, others);
                    return bind(Map.of());
                }
            }
            return Optional.empty();
        }

        private void giveTextBack(List<List<Integer>> some, Map<Integer, Expr> others) {
            Map<Integer, Expr> rest = new HashMap<>(others);
            some.forEach(unit -> unit.forEach(rest::remove));
            if (some.size() < units.size() && bind(rest).isPresent()) {
                others.keySet().retainAll(rest.keySet());
            } else if (some.size() > 1) {
                giveTextBack(some.subList(0, some.size() / 2), others);
                giveTextBack(some.subList(some.size() / 2, some.size()), others);
            } else {
                for (int use : some.getFirst()) {
                    others.remove(use);
                    // Whether its operand has a zone is that function's whole meaning, so it is not guessed.
                    boolean isOpen = kindOf(use) == Kind.SCALED
                            || ((kindOf(use) == Kind.TIME || kindOf(use) == Kind.DAY)
                                    && Exprs.isCall(parents.getOrDefault(use, BLANK), "timezone"));
                    readings.put(use, isOpen ? Reading.AS_GIVEN : Reading.TYPED);
                }
            }
        }

        private Optional<BoundPlan> bindWith(List<Integer> unit, Function<Integer, Expr> constants) {
            return bind(unit.stream().collect(Collectors.toMap(use -> use, constants)));
        }

        private Optional<BoundPlan> bind(Map<Integer, Expr> others) {
            return variants.bind(use -> others.getOrDefault(
                    use,
                    Reading.isValue(readings.get(use))
                            ? constant(use, Objects.requireNonNull(readings.get(use)))
                            : literal(use)));
        }
    }

    /** What becomes of a use that is cast or tested for NULL is known without DuckDB. */
    private Optional<Set<TextConversion>> destinationsAtHand(int use) {
        return switch (parents.get(use)) {
            case Expr.Cast cast ->
                StoredTypes.named(cast.type())
                        .map(type -> Set.of(new TextConversion(How.CAST, type.toString(), false)));
            case Expr.Operation test
            when test.operator() == Operator.IS_NULL || test.operator() == Operator.IS_NOT_NULL ->
                Optional.of(Set.of());
            case null, default -> Optional.empty();
        };
    }

    private Reading read(int use, Set<TextConversion> destinations) {
        return TextParameters.read(valueOf(use), Objects.requireNonNull(kindOf(use)), destinations)
                .orElseThrow(() -> ambiguous(use));
    }

    /** {@code seen} is the use that stands for this one in the plan. */
    private Reading read(int use, BoundPlan plan, int seen) {
        Reading reading = read(use, plan.destinationsOf(seen));
        Kind kind = Objects.requireNonNull(kindOf(use));
        if (!TextParameters.mayLoseWhenComputed(kind, plan.destinationsOfComputed(seen))) {
            return reading;
        }
        if (TextParameters.hasOwnWord(valueOf(use))) {
            throw ambiguous(use);
        }
        if (computedInPlace.contains(use)) {
            return Reading.COMPUTED_TYPED;
        }
        throw SqlErrors.invalid(
                "Text that is computed from $%1$s could lose its %2$s here; cast that text to %3$s, or write $%1$s::TEXT",
                ((Expr.Parameter) written.get(use)).number(),
                TextParameters.partAtRisk(kind),
                TextParameters.typeToAskFor(kind));
    }

    private TidewaterException ambiguous(int use) {
        if (written.get(use) instanceof Expr.Literal scaled) {
            return SqlErrors.invalid(
                    "%s could be a number or text here, and as text it could lose digits; write it without an exponent, or cast it",
                    SqlPrinter.print(scaled));
        }
        Kind kind = Objects.requireNonNull(kindOf(use));
        return SqlErrors.invalid(
                "$%1$s could be a %2$s or text here, and as text it would lose its %3$s; write $%1$s::%4$s or $%1$s::TEXT",
                ((Expr.Parameter) written.get(use)).number(),
                kind == Kind.FRACTION ? "number" : "time",
                TextParameters.partAtRisk(kind),
                TextParameters.typeToAskFor(kind));
    }

    private IntStream uses() {
        return IntStream.range(0, written.size());
    }

    private Object valueOf(int use) {
        int index = useOf(written.get(use));
        return index < 0 ? written.get(use) : Objects.requireNonNull(given.get(index));
    }

    private @Nullable Kind kindOf(int use) {
        return kindsByNode
                .computeIfAbsent(
                        written.get(use),
                        node -> Optional.ofNullable(kinds.apply(useOf(node) < 0 ? node : given.get(useOf(node)))))
                .orElse(null);
    }

    private String typeOf(int use) {
        Kind kind = kindOf(use);
        if (kind == Kind.FRACTION) {
            return "text of " + digitsOf(TextParameters.numberOf(valueOf(use)));
        }
        if (kind == Kind.SCALED) {
            return "SCALED " + ScaledText.digitsIn(((Expr.Literal) valueOf(use)).text());
        }
        if (kind == Kind.WORDED) {
            return "WORDED " + TextParameters.typeOf((WordedText) valueOf(use));
        }
        if (kind != null || !(written.get(use) instanceof Expr.Parameter parameter)) {
            return kind + (kind != null && TextParameters.hasOwnWord(valueOf(use)) ? " and a word" : "");
        }
        return switch (arguments.value(parameter)) {
            case null -> "NULL";
            case BigDecimal number -> digitsOf(number);
            case Object value -> value.getClass().getName();
        };
    }

    private static String digitsOf(BigDecimal number) {
        return "%s.%s.%s"
                .formatted(
                        number.precision(),
                        number.scale(),
                        number.stripTrailingZeros().scale());
    }

    private Expr literal(int use) {
        return written.get(use) instanceof Expr.Parameter parameter ? arguments.literal(parameter) : written.get(use);
    }

    private Expr constant(int use, Reading reading) {
        return switch (reading) {
            case AS_GIVEN, COMPUTED_TYPED -> literal(use);
            case PLAIN -> Expr.Literal.of(ScaledText.plain(((Expr.Literal) valueOf(use)).text()));
            case IN_UTC -> TextParameters.inUtc(valueOf(use));
            case UNWORDED -> TextParameters.unworded(valueOf(use));
            case AS_TIME -> Expr.Cast.of(constant(use, Reading.UNWORDED), "TIME");
            case AS_TIMESTAMP -> Expr.Cast.of(constant(use, Reading.UNWORDED), "TIMESTAMP");
            case AS_TIMESTAMPTZ -> Expr.Cast.of(constant(use, Reading.UNWORDED), "TIMESTAMPTZ");
            case TYPED -> TextParameters.typed(valueOf(use), Objects.requireNonNull(kindOf(use)));
            case TYPED_IN_UTC ->
                valueOf(use) instanceof TimeText || valueOf(use) instanceof WordedText
                        ? Expr.Cast.of(constant(use, Reading.TYPED), "TIMESTAMP")
                        : constant(use, Reading.TYPED);
            case LEAST_NUMBER -> Expr.Cast.of(Expr.Literal.of("-infinity"), "DOUBLE");
            case LEAST_TIME -> Expr.Cast.of(Expr.Literal.of("-infinity"), "TIMESTAMP");
        };
    }

    private static Expr asSubquery(Expr value) {
        Query row = Query.of(Select.of(List.of(Item.of(value)), new Relation.None(), null));
        return new Expr.Subquery(Expr.Subquery.Form.SCALAR, row, null, null);
    }

    /** What stands in COLUMNS chooses columns, and is no value. */
    private Query withPatterns() {
        return numbered.rewriteExpressions(node -> node instanceof Expr.Star star && star.pattern() != null
                ? star.rewrite(part -> useOf(part) < 0 ? part : literal(useOf(part)))
                : node);
    }

    private Expr restore(Expr expr) {
        return expr.rewrite(node -> useOf(node) < 0 ? node : written.get(useOf(node)));
    }

    private static Query fill(Query query, IntFunction<Expr> byUse) {
        return query.rewriteExpressions(node -> useOf(node) < 0 ? node : byUse.apply(useOf(node)));
    }
}
