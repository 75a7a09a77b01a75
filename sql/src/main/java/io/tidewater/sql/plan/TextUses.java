package io.tidewater.sql.plan;

import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.sql.TimeText;
import io.tidewater.sql.plan.TextParameters.Kind;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlErrors;
import io.tidewater.sql.tree.SqlPrinter;
import io.tidewater.sql.tree.TypeNames;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Looks at each use of a statement's {@link TextParameters}, and puts a value wherever the text would be misread. What a use is taken
 * for is always DuckDB's word: a cast's type, the type that it infers, or whether the statement binds with text or with a value.
 */
final class TextUses {
    /** What DuckDB says of a variant of the statement. */
    interface Probes {
        /** The type of $1, which is the query's only parameter. The key stands for the query. */
        String typeOfOpen(Object key, Supplier<Query> query);

        boolean binds(Query query);

        /** Throws the query's own error, if it has one. */
        void requireBinds(Query query);
    }

    private enum Reading {
        AS_GIVEN,
        /** Text that needs no offset. */
        IN_UTC,
        TYPED
    }

    /**
     * Uses that are read alike: one, or the neighbours in one list.
     *
     * @param value the largest expression that only passes them on
     * @param consumer what that is an operand of, unless it is a whole item or clause
     */
    private record Place(
            List<Integer> uses, Expr value, @Nullable Expr consumer) {}

    private static final Expr HOLE = new Expr.Parameter(-1);
    private static final String TEXT = "TEXT";
    private static final Pattern EXACT_NUMBER = Pattern.compile("U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|DECIMAL.*");
    private static final Set<Operator> EQUALITIES =
            EnumSet.of(Operator.EQUAL, Operator.NOT_EQUAL, Operator.DISTINCT_FROM, Operator.NOT_DISTINCT_FROM);
    private static final Set<Operator> OTHER_COMPARISONS = EnumSet.of(
            Operator.LESS,
            Operator.AT_MOST,
            Operator.GREATER,
            Operator.AT_LEAST,
            Operator.IN,
            Operator.NOT_IN,
            Operator.BETWEEN);

    private final List<@Nullable Object> given;
    private final Arguments arguments;
    private final boolean hasDates;
    private final Probes probes;
    /** By use. */
    private final List<Expr.Parameter> parameters = new ArrayList<>();
    /** The statement with {@code $n} for the use {@code n - 1}. */
    private final Query numbered;

    private final List<Place> places = new ArrayList<>();
    /** By use, those that are settled. */
    private final Map<Integer, Reading> readings = new HashMap<>();
    /** All about the values that can bear on a type. */
    private final String signature;

    TextUses(Query query, List<@Nullable Object> given, Arguments arguments, boolean hasDates, Probes probes) {
        this.given = given;
        this.arguments = arguments;
        this.hasDates = hasDates;
        this.probes = probes;
        numbered = query.rewriteExpressions(node -> {
            if (useOf(node) < 0) {
                return node;
            }
            parameters.add((Expr.Parameter) node);
            return new Expr.Parameter(parameters.size());
        });
        numbered.blocks().flatMap(block -> block.expressions().stream()).forEach(expr -> findPlaces(expr, expr, null));
        signature = places.stream()
                .flatMap(place -> place.uses().stream().map(use -> signatureOf(use, place)))
                .collect(Collectors.joining(", "));
    }

    /** @param shown whether the statement's own columns go to the client as they are */
    Query settle(boolean shown) {
        // Fractions come first, since DuckDB often cannot bind their arithmetic until they are numbers.
        for (Kind kind : Kind.values()) {
            for (Place place : places) {
                List<Integer> uses =
                        place.uses().stream().filter(use -> kindOf(use) == kind).toList();
                if (!uses.isEmpty()) {
                    Reading reading = read(place, uses.getFirst(), kind, shown);
                    uses.forEach(use -> readings.put(use, reading));
                }
            }
        }
        return fill(numbered, use -> switch (readings.getOrDefault(use, Reading.AS_GIVEN)) {
            case AS_GIVEN -> parameters.get(use);
            case IN_UTC -> Expr.Literal.of(((TimeText) valueOf(use)).inUtc());
            case TYPED -> typed(use);
        });
    }

    private void findPlaces(Expr node, Expr value, @Nullable Expr consumer) {
        if (useOf(node) >= 0) {
            places.add(new Place(List.of(useOf(node)), value, consumer));
        }
        List<Expr> operands = node.children();
        boolean isTest = Exprs.isOperation(node, Operator.IN) || Exprs.isOperation(node, Operator.NOT_IN);
        List<Integer> neighbours = new ArrayList<>();
        Map<Integer, Place> byField = new HashMap<>();
        for (int index = 0; index < operands.size(); index++) {
            Expr operand = operands.get(index);
            boolean passes = TextParameters.passesOn(node, index);
            if (useOf(operand) >= 0 && (passes || (isTest && index > 0))) {
                neighbours.add(useOf(operand));
            } else if (isTest && index > 0 && Exprs.isCall(operand, "row")) {
                findPlacesInRow(operand, byField);
            } else {
                findPlaces(operand, passes ? value : operand, passes ? consumer : node);
            }
        }
        if (!neighbours.isEmpty()) {
            places.add(
                    isTest
                            ? new Place(neighbours, new Expr.Parameter(neighbours.getFirst() + 1), node)
                            : new Place(neighbours, value, consumer));
        }
    }

    /** In a list of rows, the same field of each is read alike. */
    private void findPlacesInRow(Expr row, Map<Integer, Place> byField) {
        List<Expr> fields = row.children();
        for (int index = 0; index < fields.size(); index++) {
            Expr field = fields.get(index);
            if (useOf(field) < 0) {
                findPlaces(field, field, row);
                continue;
            }
            Place place = byField.get(index);
            if (place == null) {
                place = new Place(new ArrayList<>(), field, row);
                byField.put(index, place);
                places.add(place);
            }
            place.uses().add(useOf(field));
        }
    }

    /** Of a value that is only compared, the type alone counts. Any other can choose a function's result, as a format does. */
    private String signatureOf(int use, Place place) {
        Object value = arguments.value(parameters.get(use));
        boolean isCompared = place.consumer() instanceof Expr.Operation(Operator operator, List<Expr> _)
                && (EQUALITIES.contains(operator) || OTHER_COMPARISONS.contains(operator));
        if (value == null || !isCompared) {
            return SqlPrinter.print(literal(use));
        }
        return value instanceof BigDecimal number
                ? number.precision() + "." + number.scale()
                : value.getClass().getName() + " " + kindOf(use);
    }

    private Reading read(Place place, int use, Kind kind, boolean shown) {
        Expr parameter = new Expr.Parameter(use + 1);
        boolean isAlone = useOf(place.value()) >= 0;
        if (isAlone && isNullTest(place.consumer())) {
            return Reading.AS_GIVEN;
        }
        String cast = place.consumer() instanceof Expr.Cast target ? elementType(target.type()) : null;
        String own = isAlone && cast != null ? TEXT : typeOf(parameter);
        if (!isOpen(own)) {
            // Under a cast to DATE, a date is what the statement asks for.
            return own.equals("DATE") && own.equals(cast) ? Reading.AS_GIVEN : beside(own, kind);
        }
        if (cast != null) {
            if (!kind.hasOffset() || !cast.startsWith("TIMESTAMP")) {
                return Reading.AS_GIVEN;
            }
            return ordersText(place) ? Reading.TYPED : Reading.IN_UTC;
        }
        if (takesText(place.consumer())) {
            return Reading.AS_GIVEN;
        }
        String outer = isAlone ? own : typeOf(place.value());
        if (!isOpen(outer)) {
            Reading reading = beside(outer, kind);
            return reading == Reading.IN_UTC && ordersText(place) ? Reading.TYPED : reading;
        }
        return outer.equals(TEXT) && place.consumer() != null ? Reading.AS_GIVEN : byBinding(place, use, kind, shown);
    }

    private static Reading beside(String type, Kind kind) {
        if (kind.hasOffset() && type.startsWith("TIMESTAMP")) {
            return Reading.IN_UTC;
        }
        boolean loses = switch (kind) {
            case FRACTION -> EXACT_NUMBER.matcher(type).matches();
            case TIME, TIME_WITH_OFFSET -> type.equals("DATE");
            case MIDNIGHT_WITH_OFFSET -> false;
        };
        return loses ? Reading.TYPED : Reading.AS_GIVEN;
    }

    /**
     * For an operand of an overloaded function, or a value that goes on to another block. A string literal turns into any type, but
     * TEXT does not, so the use is text if the statement binds with TEXT there. Uses may have to change together, as those of a
     * group's key and of the item that repeats it.
     */
    private Reading byBinding(Place place, int use, Kind kind, boolean shown) {
        if (kind == Kind.TIME && place.consumer() != null && Exprs.isCall(place.consumer(), "timezone")) {
            // Whether its operand has a zone is the function's whole meaning, and either way the time of day is kept.
            return Reading.AS_GIVEN;
        }
        Set<Integer> neighbours = Set.copyOf(place.uses());
        List<IntPredicate> together =
                List.of(neighbours::contains, other -> parameters.get(other).equals(parameters.get(use)), _ -> true);
        for (Query query : List.of(withoutEqualities(numbered), numbered)) {
            for (IntPredicate among : together) {
                IntPredicate changes = among.and(other -> kindOf(other) == kind);
                boolean asText = probes.binds(fill(
                        query, other -> changes.test(other) ? Expr.Cast.of(literal(other), TEXT) : literal(other)));
                if (asText && (!kind.hasOffset() || (shown && isItem(place.value())))) {
                    return Reading.AS_GIVEN;
                }
                boolean asValue =
                        probes.binds(fill(query, other -> changes.test(other) ? typed(other) : literal(other)));
                // Perhaps only the others had to change, and this one is text.
                if (asValue && !asText) {
                    asText = together.subList(0, together.indexOf(among)).stream()
                            .anyMatch(own -> bindsAsTextAmongValues(query, own, changes));
                    if (asText && (!kind.hasOffset() || (shown && isItem(place.value())))) {
                        return Reading.AS_GIVEN;
                    }
                }
                if (asText && asValue) {
                    throw ambiguous(use);
                }
                if (asText || asValue) {
                    return asText ? Reading.AS_GIVEN : Reading.TYPED;
                }
            }
        }
        probes.requireBinds(fill(numbered, this::literal));
        if (kind.hasOffset()) {
            throw ambiguous(use);
        }
        return Reading.AS_GIVEN;
    }

    private boolean bindsAsTextAmongValues(Query query, IntPredicate own, IntPredicate changes) {
        return probes.binds(fill(query, use -> {
            if (!changes.test(use)) {
                return literal(use);
            }
            return own.test(use) ? Expr.Cast.of(literal(use), TEXT) : typed(use);
        }));
    }

    /** A test of equality converts TEXT to the other side's type in silence. One of order refuses it. */
    private static Query withoutEqualities(Query query) {
        return query.rewriteExpressions(node -> switch (node) {
                    case Expr.Operation(Operator operator, List<Expr> operands)
                    when EQUALITIES.contains(operator) -> new Expr.Operation(Operator.AT_MOST, operands);
                    case Expr.Operation(Operator operator, List<Expr> operands)
                    when operator == Operator.IN || operator == Operator.NOT_IN ->
                        Operator.AT_MOST.of(
                                operands.getFirst(),
                                new Expr.Operation(Operator.COALESCE, operands.subList(1, operands.size())));
                    case Expr.Subquery subquery
                    when subquery.comparison() != null ->
                        new Expr.Subquery(subquery.form(), subquery.query(), subquery.value(), Operator.AT_MOST);
                    default -> node;
                })
                .rewrite(block -> block.body() instanceof Select select
                        ? block.withBody(select.withFrom(select.from().rewrite(TextUses::withoutAsOf)))
                        : block);
    }

    /** An ASOF join takes only one test of order. */
    private static Relation withoutAsOf(Relation relation) {
        return relation instanceof Relation.Join join && join.match() == Relation.Join.Match.ASOF
                ? new Relation.Join(
                        join.left(), join.right(), join.type(), Relation.Join.Match.REGULAR, join.on(), join.using())
                : relation;
    }

    /** What DuckDB takes a parameter for, or a list's elements, if it stands in the place of this expression. */
    private String typeOf(Expr expr) {
        return elementType(probes.typeOfOpen(
                List.of(expr, signature),
                () -> fill(numbered.rewriteExpressions(node -> node.equals(expr) ? HOLE : node), this::literal)
                        .rewriteExpressions(node -> node.equals(HOLE) ? new Expr.Parameter(1) : node)));
    }

    private static String elementType(String sqlType) {
        String element = sqlType.replaceFirst("(\\[\\d*])+$", "");
        return TypeNames.stored(element).map(ColumnType::toString).orElse(element.toUpperCase(Locale.ROOT));
    }

    private static boolean isOpen(String type) {
        return type.equals(TEXT) || type.equals(ResultColumn.UNKNOWN_TYPE);
    }

    private static boolean isNullTest(@Nullable Expr expr) {
        return expr != null
                && (Exprs.isOperation(expr, Operator.IS_NULL) || Exprs.isOperation(expr, Operator.IS_NOT_NULL));
    }

    /** These take any type, and make text of it or do not look at it. */
    private static boolean takesText(@Nullable Expr consumer) {
        return isNullTest(consumer)
                || (consumer instanceof Expr.Call call
                        && List.of("||", "concat", "concat_ws").contains(call.name()));
    }

    private static boolean ordersText(Place place) {
        return place.value().contains(node -> Exprs.isCall(node, "greatest") || Exprs.isCall(node, "least"));
    }

    private boolean isItem(Expr value) {
        return numbered.body() instanceof Select select
                && select.items().stream().map(Item::value).anyMatch(value::equals);
    }

    private TidewaterException ambiguous(int use) {
        return SqlErrors.invalid(
                "$%1$d could be a time or text here, and as text it would lose its offset; write $%1$d::TIMESTAMPTZ or $%1$d::TEXT",
                parameters.get(use).number());
    }

    private Object valueOf(int use) {
        return Objects.requireNonNull(given.get(parameters.get(use).number() - 1));
    }

    private @Nullable Kind kindOf(int use) {
        return TextParameters.kindOf(given.get(parameters.get(use).number() - 1), hasDates);
    }

    private Expr literal(int use) {
        return kindOf(use) == Kind.FRACTION && readings.get(use) == Reading.TYPED
                ? typed(use)
                : arguments.literal(parameters.get(use));
    }

    private Expr typed(int use) {
        return TextParameters.typed(valueOf(use), Objects.requireNonNull(kindOf(use)));
    }

    private Query fill(Query query, IntFunction<Expr> byUse) {
        return query.rewriteExpressions(
                        node -> isIdleNullIf(node, byUse) ? node.children().getFirst() : node)
                .rewriteExpressions(node -> useOf(node) < 0 ? node : byUse.apply(useOf(node)));
    }

    /** {@code nullif($1, '')} changes no number or time, and would try to read its empty string as one. */
    private boolean isIdleNullIf(Expr node, IntFunction<Expr> byUse) {
        return node instanceof Expr.Call call
                && call.name().equals("nullif")
                && call.arguments().size() == 2
                && call.argument(1).equals(Expr.Literal.of(""))
                && useOf(call.argument(0)) >= 0
                && kindOf(useOf(call.argument(0))) != null
                && byUse.apply(useOf(call.argument(0))).equals(typed(useOf(call.argument(0))));
    }

    /** Negative for all but a parameter. */
    private static int useOf(Expr node) {
        return node instanceof Expr.Parameter(int number) ? number - 1 : -1;
    }
}
