package io.tidewater.sql.postgres;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Order;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The rules for functions and operators that do not fit {@link Overloads}: those with any number of operands, and aggregates. */
final class CallRules {
    /** With more places, a product of DECIMALs would soon overflow. */
    private static final int MAX_PRODUCT_SCALE = 24;

    private static final Pattern STATISTIC = Pattern.compile("avg|stddev(_pop|_samp)?|variance|var_(pop|samp)");
    private static final Pattern SPECIFIER = Pattern.compile("%(?:([1-9]\\d?)\\$)?(.?)");

    private final Terms terms;
    private final Conversions conversions;
    private final Numerics numerics;
    private final MixedScales scales;
    private final JsonNumbers json;
    private final OrderedAggregates ordered;
    private final Intervals intervals;

    CallRules(Terms terms) {
        this.terms = terms;
        conversions = new Conversions(terms);
        numerics = new Numerics(terms);
        scales = new MixedScales(terms);
        json = new JsonNumbers(terms);
        ordered = new OrderedAggregates(terms);
        intervals = new Intervals(terms);
    }

    /** The operands are the call's children: its arguments, then its sort keys and its filter. */
    Term translate(Expr.Call call, List<Term> operands) {
        SharedFunctions.requireCompared(call, operands, terms);
        if (Functions.isAggregate(call)) {
            List<Term> guarded = guardedByFilter(call, ordered.withSeparator(call, operands));
            return aggregate(withKeys(withOperands(call, guarded), guarded), guarded);
        }
        Term plain = terms.over(call, operands);
        if (operands.size() != call.arguments().size()
                || call.arguments().stream()
                        .anyMatch(argument -> !argument.name().isEmpty())) {
            return plain;
        }
        Optional<Term> exact = numerics.call(call.name(), operands);
        if (exact.isPresent()) {
            return exact.get();
        }
        return switch (call.name()) {
            case "list_value" ->
                call(call, conversions.elements(operands)).mixedIf(() -> MixedScales.differInArray(operands));
            case "+", "-", "*", "/", "%", "mod" -> arithmetic(call, operands);
            case "row" -> plain.asRowOf(operands);
            case "greatest", "least" -> extreme(call, operands);
            case "abs", "@" ->
                operands.isEmpty() ? plain : scales.like(terms.asNumberOf(plain, operands), operands.getFirst());
            case "nullif" ->
                operands.size() == 2
                        ? scales.like(nullIf(call, conversions.describedAlike(operands)), operands.getFirst())
                        : plain;
            case "to_json", "row_to_json", "array_to_json" ->
                operands.size() == 1 ? json.toJson(operands.getFirst()) : plain;
            case "json_build_object" ->
                operands.size() % 2 == 0
                        ? json.object(operands)
                        : Overloads.apply(call.name(), operands, terms).orElse(plain);
            case "json_object" ->
                Overloads.apply(call.name(), operands, terms)
                        .orElseGet(() -> operands.size() % 2 == 0 ? json.object(operands) : plain);
            case "->>", "json_extract_path", "json_extract_path_text" ->
                operands.size() == 2
                        ? json.extract(operands.getFirst(), operands.getLast(), document -> {
                            List<Term> both = List.of(document, operands.getLast());
                            return Overloads.apply(call.name(), both, terms).orElseGet(() -> call(call, both));
                        })
                        : plain;
            case "concat", "concat_ws" ->
                call(call, operands.stream().map(this::shown).toList()).withKind(TypeKind.TEXT);
            case "||" -> operands.size() == 2 ? joined(call, operands) : plain;
            case "format" -> operands.isEmpty() ? plain : format(operands);
            case "generate_series" ->
                listedSeries(operands)
                        .orElseGet(() -> terms.asNumberOf(
                                terms.fill("unnest($1)", call(call, seriesBounds(operands))), operands));
            case "unnest" -> call(call, ofRowSource("unnest", operands));
            case "date_trunc" ->
                withUnitChecked(Overloads.apply(call.name(), operands, terms).orElse(plain), operands);
            case "round", "trunc", "floor", "ceil", "ceiling" ->
                operands.size() == 2 ? rounded(call, operands.getFirst(), operands.getLast()) : rounded(call, operands);
            case "json_array_length" -> {
                List<Term> checked = operands.size() == 1 && terms.checksValues()
                        ? List.of(terms.failingIf(
                                operands.getFirst(), "json_type($1) <> 'ARRAY'", "json_array_length needs an array"))
                        : operands;
                yield Overloads.apply(call.name(), checked, terms).orElse(plain);
            }
            case "score" -> plain.neverNull();
            default -> {
                List<Term> checked = new FarTimes(terms)
                        .guarded(call.name(), new PatternRules(terms).prepared(call.name(), operands));
                Term found = Overloads.apply(call.name(), checked, terms)
                        .orElseGet(() -> checked.equals(operands) ? plain : call(call, checked));
                if (found.equals(plain) && !Functions.exists(call.name())) {
                    throw SqlErrors.invalid("The function %s does not exist for arguments of these types", call.name());
                }
                if (call.name().equals("array_to_string") && operands.stream().anyMatch(Term::hasMixedScales)) {
                    throw SqlErrors.notAsInPostgres(
                            "The text of an array of numerics of several scales", "cast them to one");
                }
                if (call.name().equals("extract")
                        && operands.size() == 2
                        && "epoch".equalsIgnoreCase(operands.getFirst().string())
                        && operands.getLast().kind() == TypeKind.INTERVAL) {
                    yield found.ofDurations(() -> 1);
                }
                yield found;
            }
        };
    }

    private Term rounded(Expr.Call call, List<Term> operands) {
        Term found = Overloads.apply(call.name(), operands, terms).orElseGet(() -> call(call, operands));
        return found.withKind(found::kind).mixedIf(() -> false);
    }

    private Term rounded(Expr.Call call, Term value, Term given) {
        Term places = terms.describedAs(given, "INTEGER");
        if (places.expr().contains(node -> node instanceof Expr.Name || node instanceof Expr.Subquery)
                && (value.kind() == TypeKind.UNKNOWN
                        || (value.kind() == TypeKind.NUMERIC
                                && !TypeKind.of(value.sqlType()).isWhole()))) {
            // DuckDB rounds a decimal only to constant places.
            Optional<Term> exact = numerics.call(call.name(), List.of(numerics.of(numerics.digits(value)), places));
            if (exact.isPresent()) {
                return exact.get();
            }
        }
        Term result = rounded(call, List.of(value, terms.withStandIn(places)));
        if (result.kind() != TypeKind.NUMERIC) {
            return result;
        }
        if (!places.traits().isConstant() && !TypeKind.of(value.sqlType()).isWhole()) {
            // DuckDB takes no null for a decimal's places, and tells no type before it has their value.
            Term guarded = terms.fill(
                    "CASE WHEN $2 IS NOT NULL THEN %s($1, coalesce($2, 0)) END".formatted(call.name()), value, places);
            result =
                    guarded.withType(value.sqlType()).withKind(TypeKind.NUMERIC).openIf(() -> true);
        }
        return numerics.withPlaces(result, places);
    }

    /** DuckDB starts centuries a year early. {@link Overloads} can refuse them only in a unit that is written out. */
    private Term withUnitChecked(Term truncated, List<Term> operands) {
        if (operands.isEmpty() || operands.getFirst().string() != null || !terms.mayRefuse()) {
            return truncated;
        }
        return terms.fill(
                "CASE WHEN CASE WHEN regexp_full_match($1, '(?i)c|cent.*|mils?|millenni.*')"
                        + " THEN pg_error('date_trunc to a century or a millennium is not supported; compute it with make_date')"
                        + " END IS NULL THEN $2 END",
                operands.getFirst(),
                truncated);
    }

    private Term extreme(Expr.Call call, List<Term> given) {
        if (Intervals.areAmong(given)) {
            return intervals.extreme(call.name(), given);
        }
        if (Numerics.varyAsChoices(given)) {
            return numerics.extreme(call.name().equals("greatest"), given, texts -> call(call, texts));
        }
        List<Term> values = conversions.describedAlike(conversions.withCommonScale(given));
        Term chosen = terms.asNumberOf(call(call, values), given);
        return scales.firstOf(chosen, given, index -> terms.fill("$1 = $2", chosen, values.get(index)));
    }

    Term translate(Expr.Window window, List<Term> given) {
        SharedFunctions.requireCompared(window.call(), given, terms);
        List<Term> operands = guardedByFilter(window.call(), ordered.withSeparator(window.call(), given));
        List<Order> keys = new ArrayList<>(window.orderBy());
        Expr.Frame frame = window.frame();
        int place = window.call().children().size() + window.partitionBy().size();
        // DuckDB would round a REAL's bounds to REALs.
        if (frame.unit().equals("RANGE")
                && (frame.start().distance() != null || frame.end().distance() != null)
                && keys.size() == 1
                && operands.get(place).kind() == TypeKind.FLOAT4) {
            keys.replaceAll(key -> new Order(Expr.Cast.of(key.value(), "DOUBLE"), key.descending(), key.nullsFirst()));
        }
        return summary(
                withKeys(withOperands(window.call(), operands), operands),
                call -> new Expr.Window(call, window.nulls(), window.partitionBy(), keys, frame),
                operands);
    }

    /** DuckDB computes an aggregate's arguments for all rows, so it would divide by a zero that the FILTER leaves out. */
    private List<Term> guardedByFilter(Expr.Call call, List<Term> operands) {
        List<Term> guarded = new ArrayList<>(operands);
        int filter = call.arguments().size() + call.orderBy().size();
        int count = terms.checksValues() ? filter : call.arguments().size();
        for (int index = 0; index < count && call.filter() != null; index++) {
            Term value = operands.get(index);
            boolean mayFail = terms.checksValues()
                    ? LazyConditions.mayFail(value.expr())
                            && !operands.get(filter).traits().isVolatile()
                    : mayFailBeforeChecks(call, value);
            if (mayFail) {
                Term digits = value.digits();
                Term kept =
                        terms.fill("CASE WHEN $1 THEN $2 END", operands.get(filter), digits == null ? value : digits);
                guarded.set(index, digits == null ? keptAs(kept, value) : numerics.of(kept));
            }
        }
        return guarded;
    }

    /** With all that is known of the value's scale. */
    private Term keptAs(Term kept, Term value) {
        return terms.checksValues() ? scales.like(kept.withKind(value::kind), value) : kept.withKind(value::kind);
    }

    /** The rule of materialized views that were made before {@link Terms#checksValues}. */
    private static boolean mayFailBeforeChecks(Expr.Call call, Term value) {
        return !value.traits().isConstant()
                && value.expr()
                        .contains(node -> Exprs.isCall(node, "//")
                                || Exprs.isCall(node, "pg_numeric")
                                // Under DISTINCT, a sort key must repeat the argument.
                                || (Exprs.isCall(node, "pg_whole")
                                        && (!call.distinct() || call.orderBy().isEmpty()))
                                || Exprs.isCall(node, "pg_interval_quotient"));
    }

    private Term aggregate(Expr.Call call, List<Term> operands) {
        Optional<Term> inOrder = ordered.translate(call, operands);
        if (inOrder.isPresent()) {
            return inOrder.get();
        }
        Term term = summary(call, same -> same, operands);
        return call.name().startsWith("count") && !call.name().contains("if") ? term.neverNull() : term;
    }

    /** An aggregate or a window function. {@code placed} puts a call in its place, over the same rows. */
    private Term summary(Expr.Call call, Function<Expr.Call, Expr> placed, List<Term> operands) {
        List<Term> choosers = operands.subList(call.arguments().size(), operands.size());
        return new FloatAggregates(terms)
                .checked(call, uncheckedSummary(call, placed, operands), operands, (name, arguments) -> {
                    List<Item> items =
                            arguments.stream().map(each -> Item.of(each.expr())).toList();
                    return terms.over(
                            placed.apply(new Expr.Call(name, items, false, List.of(), call.filter())),
                            Stream.concat(arguments.stream(), choosers.stream()).toList());
                });
    }

    private Term uncheckedSummary(Expr.Call call, Function<Expr.Call, Expr> placed, List<Term> operands) {
        Function<String, Term> named = name -> terms.over(
                        placed.apply(
                                new Expr.Call(name, call.arguments(), call.distinct(), call.orderBy(), call.filter())),
                        operands)
                .mixedIf(() -> valuesOf(call, operands).stream()
                        .anyMatch(value -> value.hasMixedScales() || value.isPadded()));
        Term own = named.apply(call.name());
        if (call.arguments().size() == 3 && List.of("lag", "lead").contains(call.name())) {
            // DuckDB casts the default to the value's type.
            List<Term> both = conversions.withCommonScale(List.of(operands.getFirst(), operands.get(2)));
            if (Terms.common(both).isNumber()
                    || both.getFirst().kind() == TypeKind.DATE
                    || both.getFirst().kind() == TypeKind.TIMESTAMP
                    || both.getFirst().kind() == TypeKind.ARRAY) {
                List<Term> changed = new ArrayList<>(operands);
                changed.set(0, terms.fill("CASE WHEN true THEN $1 ELSE $2 END", both));
                return terms.asNumberOf(terms.over(placed.apply(withOperands(call, changed)), changed), both)
                        .mixedIf(() -> MixedScales.differ(List.of(operands.getFirst(), operands.get(2))));
            }
        }
        boolean isStatistic = STATISTIC.matcher(call.name()).matches();
        if (call.arguments().size() == 1
                && (isStatistic || List.of("sum", "min", "max").contains(call.name()))) {
            Term value = operands.getFirst();
            if (call.name().equals("sum") && value.kind() == TypeKind.FLOAT4) {
                return terms.cast(own, "REAL");
            }
            BiFunction<String, Term, Term> over = (name, argument) -> terms.over(
                    placed.apply(new Expr.Call(
                            name, List.of(Item.of(argument.expr())), call.distinct(), call.orderBy(), call.filter())),
                    Stream.concat(Stream.of(argument), operands.stream().skip(1))
                            .toList());
            if (call.name().equals("sum") && value.kind() == TypeKind.INTERVAL) {
                return intervals.sum(value, call.distinct(), over);
            }
            if (call.name().equals("avg") && intervals.canAverage(call, value)) {
                return intervals.average(value, call.distinct(), over);
            }
            if (numerics.outgrowsDecimal(call.name(), value, value)) {
                return own.withKind(TypeKind.NUMERIC);
            }
            if (isStatistic
                    ? terms.require(value).compareTo(TypeKind.NUMERIC) <= 0
                    : value.digits() != null || (!call.distinct() && value.spelling() != null)) {
                return numerics.aggregate(call.name(), call.distinct(), value, over);
            }
            if (call.name().equals("sum") && !call.distinct()) {
                return scales.sum(withKindOf(call, own, operands), value, over);
            }
        }
        return switch (call.name()) {
            // Where the values have no spread, DuckDB gives NaN.
            case "corr" ->
                terms.fill(
                        "CASE WHEN $2 <> 0 AND $3 <> 0 THEN $1 END",
                        own,
                        named.apply("regr_sxx"),
                        named.apply("regr_syy"));
            // For a single value that is not finite, DuckDB gives 0.
            case "regr_sxx" -> terms.fill("$1 + 0 * $2", own, named.apply("regr_avgx"));
            case "regr_syy" -> terms.fill("$1 + 0 * $2", own, named.apply("regr_avgy"));
            case "regr_slope", "regr_intercept" ->
                terms.fill(
                        "CASE WHEN $2 <> 0 THEN coalesce($1, CAST('NaN' AS DOUBLE)) END", own, named.apply("regr_sxx"));
            default -> withKindOf(call, own, operands);
        };
    }

    /** Without the keys and the filter, which only choose rows. WITHIN GROUP takes its values from its keys. */
    private static List<Term> valuesOf(Expr.Call call, List<Term> operands) {
        boolean isOrderedSet = call.name().equals("mode") || call.name().startsWith("quantile");
        return isOrderedSet ? operands : operands.subList(0, call.arguments().size());
    }

    /** The value is the same in both, but its type may not be. */
    private Term withKindOf(Expr.Call call, Term term, List<Term> operands) {
        if (call.arguments().isEmpty()) {
            return term;
        }
        Term first = operands.getFirst();
        return term.withKind(() -> switch (call.name()) {
            case "sum" ->
                switch (first.kind()) {
                    case INT4 -> TypeKind.INT8;
                    case INT8, NUMERIC -> TypeKind.NUMERIC;
                    case FLOAT4, FLOAT8 -> first.kind();
                    default -> term.kind();
                };
            case "min", "max", "any_value", "first_value", "last_value", "nth_value", "lag", "lead" ->
                first.kind().isNumber() && TypeKind.of(term.sqlType()) != TypeKind.ARRAY ? first.kind() : term.kind();
            case "ntile" -> TypeKind.INT4;
            default -> term.kind();
        });
    }

    private Term arithmetic(Expr.Call call, List<Term> operands) {
        if (operands.size() != 2) {
            Term signed = terms.asNumberOf(call(call, operands), operands);
            return operands.size() == 1 ? scales.like(signed, operands.getFirst()) : signed;
        }
        Term left = beside(operands.getFirst(), operands.getLast());
        Term right = beside(operands.getLast(), operands.getFirst());
        boolean divides = call.name().equals("/");
        TypeKind kind = terms.require(left).with(terms.require(right));
        if (divides && kind == TypeKind.UNKNOWN) {
            return terms.fill("$1 // $2", operands);
        }
        if (divides
                && left.kind() == TypeKind.INTERVAL
                && (right.kind().isNumber() || right.kind() == TypeKind.UNKNOWN)
                && terms.featureLevel() >= 6) {
            return intervals.quotient(left, right.orDigits());
        }
        if (!kind.isNumber()) {
            List<Term> typed = List.of(left, right);
            return Overloads.apply(call.name(), typed, terms).orElseGet(() -> call(call, typed));
        }
        if (kind == TypeKind.NUMERIC && (divides || !fitsDecimal(call, left, right))) {
            return numerics.arithmetic(call.name(), left, right);
        }
        boolean widens = kind == TypeKind.FLOAT4
                && Stream.of(left, right).anyMatch(side -> side.kind().compareTo(TypeKind.NUMERIC) <= 0);
        List<Term> both = conversions.besideFractions(List.of(left, right));
        left = numerics.besideFloat(both.getFirst());
        right = numerics.besideFloat(both.getLast());
        if (widens || (divides && kind == TypeKind.FLOAT8)) {
            kind = TypeKind.FLOAT8;
            left = terms.cast(left, "DOUBLE");
        }
        // DuckDB's // divides in its operands' type, and fails on a zero.
        Term result = divides ? terms.fill("$1 // $2", left, right) : call(call, List.of(left, right));
        if (!terms.mayRefuse()
                && kind == TypeKind.INT4
                && call.name().equals("*")
                && result.sqlType().equals("BIGINT")) {
            // A stored view may count on the room that DuckDB's type has.
            kind = TypeKind.INT8;
        }
        return scales.arithmetic(result.withKind(kind), call.name(), left, right);
    }

    /** DuckDB would narrow a constant to a SMALLINT that it meets. */
    private Term beside(Term operand, Term other) {
        return other.expr() instanceof Expr.Literal && operand.sqlType().equals("SMALLINT")
                ? terms.cast(operand, "INTEGER")
                : operand;
    }

    /** DuckDB takes the remainder of wide decimals as a DOUBLE, adds a string as one, and cannot multiply by a string. */
    private boolean fitsDecimal(Expr.Call call, Term left, Term right) {
        boolean areTyped = left.kind() != TypeKind.UNKNOWN && right.kind() != TypeKind.UNKNOWN;
        return !left.isPadded()
                && !right.isPadded()
                && !((left.hasMixedScales() || right.hasMixedScales()) && (left.hasOpenScale() || right.hasOpenScale()))
                && switch (call.name()) {
                    case "*" ->
                        areTyped
                                && !numerics.outgrowsDecimal("*", left, right)
                                && Conversions.scaleOf(left) + Conversions.scaleOf(right) <= MAX_PRODUCT_SCALE;
                    case "%", "mod" ->
                        !left.hasOpenScale()
                                && !right.hasOpenScale()
                                && !left.sqlType().equals(Term.NO_TYPE)
                                && !right.sqlType().equals(Term.NO_TYPE)
                                && !call(call, List.of(left, right)).sqlType().equals("DOUBLE");
                    default -> areTyped;
                };
    }

    /** It has the type that {@code =} gives its first operand. */
    private Term nullIf(Expr.Call call, List<Term> operands) {
        if (Numerics.varyAsChoices(operands)) {
            return numerics.of(terms.fill(
                    "CASE WHEN $2 = 0 THEN NULL ELSE $1 END",
                    numerics.digits(operands.getFirst()),
                    numerics.compare(operands.getFirst(), operands.getLast())));
        }
        List<Term> compared = conversions.comparable(operands);
        Term first = operands.getFirst();
        Term chosen = compared.equals(operands)
                ? call(call, operands)
                : terms.fill("CASE WHEN $2 = $3 THEN NULL ELSE $1 END", first, compared.getFirst(), compared.getLast());
        TypeKind common = Terms.common(operands);
        if (common == TypeKind.TEXT) {
            return chosen.withKind(common);
        }
        boolean meetsFloat = common == TypeKind.FLOAT4 || common == TypeKind.FLOAT8;
        if (meetsFloat && first.kind().compareTo(TypeKind.NUMERIC) <= 0) {
            return terms.cast(chosen, "DOUBLE");
        }
        return terms.asNumberOf(
                chosen, common == TypeKind.NUMERIC || first.kind() == TypeKind.UNKNOWN ? operands : List.of(first));
    }

    /** The operands of a function that gives rows. */
    List<Term> ofRowSource(String name, List<Term> operands) {
        if (name.equals("json_each")) {
            terms.refuse(name, "use unnest(json_keys(...)) and ->");
        }
        if (name.equals("unnest")
                && operands.size() == 1
                && operands.getFirst().sqlType().endsWith("][]")) {
            return ofRowSource(name, List.of(terms.fill("flatten($1)", operands)));
        }
        return name.equals("generate_series") ? seriesBounds(operands) : operands;
    }

    /** A call of {@code unnest}, for a series that DuckDB's own function does not give. */
    Optional<Term> listedSeries(List<Term> operands) {
        return NumericSeries.isAskedBy(operands)
                ? Optional.of(new NumericSeries(terms).values(operands))
                : intervals.series(operands);
    }

    /** A series of dates is one of instants. */
    private List<Term> seriesBounds(List<Term> operands) {
        boolean isLocal = operands.stream().anyMatch(operand -> operand.kind() == TypeKind.TIMESTAMP);
        return operands.stream()
                .map(operand ->
                        operand.kind() == TypeKind.DATE && !isLocal ? terms.cast(operand, "TIMESTAMPTZ") : operand)
                .toList();
    }

    private Term joined(Expr.Call call, List<Term> operands) {
        List<TypeKind> kinds = operands.stream().map(terms::require).toList();
        if (kinds.contains(TypeKind.ARRAY)) {
            return Overloads.apply("||", operands.stream().map(terms::settled).toList(), terms)
                    .orElseGet(() -> call(call, operands));
        }
        return kinds.contains(TypeKind.BYTEA) && !kinds.contains(TypeKind.TEXT)
                ? call(
                                call,
                                operands.stream()
                                        .map(operand -> Signatures.as(operand, TypeKind.BYTEA, terms))
                                        .toList())
                        .withKind(TypeKind.BYTEA)
                : call(
                                call,
                                operands.stream()
                                        .map(operand -> terms.describedAs(conversions.toText(operand), "TEXT"))
                                        .toList())
                        .withKind(TypeKind.TEXT);
    }

    /** As a type's output function spells it, which for a boolean is not its cast. */
    private Term shown(Term value) {
        return terms.require(value) == TypeKind.BOOL
                ? terms.fill("left(CAST($1 AS TEXT), 1)", value)
                : conversions.toText(value);
    }

    private Term format(List<Term> operands) {
        String format = operands.getFirst().string();
        if (format == null || (format.contains("{") && !format.contains("%") && operands.size() > 1)) {
            throw SqlErrors.notAsInPostgres("format without a constant that has %s", "use concat or printf");
        }
        List<Term> parts = new ArrayList<>();
        Matcher specifier = SPECIFIER.matcher(format);
        int copied = 0;
        int next = 1;
        while (specifier.find()) {
            parts.add(terms.string(format.substring(copied, specifier.start())));
            copied = specifier.end();
            next = specifier.group(1) == null ? next : Integer.parseInt(specifier.group(1));
            if (specifier.group().equals("%%")) {
                parts.add(terms.string("%"));
            } else if (specifier.group(2).equals("s") && next < operands.size()) {
                parts.add(shown(operands.get(next++)));
            } else {
                throw SqlErrors.notAsInPostgres("format with " + specifier.group(), "give a value for each %s");
            }
        }
        parts.add(terms.string(format.substring(copied)));
        return call(Expr.Call.of("concat"), parts).withKind(TypeKind.TEXT);
    }

    private Term call(Expr.Call call, List<Term> arguments) {
        return terms.over(
                Expr.Call.of(call.name(), arguments.stream().map(Term::expr).toArray(Expr[]::new)), arguments);
    }

    /** The call with its sort keys from these operands. */
    private static Expr.Call withKeys(Expr.Call call, List<Term> operands) {
        Iterator<Term> next = operands.listIterator(call.arguments().size());
        List<Order> keys = Order.map(call.orderBy(), _ -> next.next().expr());
        return new Expr.Call(call.name(), call.arguments(), call.distinct(), keys, call.filter());
    }

    /** The call with these for its arguments, under the same names. */
    static Expr.Call withOperands(Expr.Call call, List<Term> arguments) {
        Iterator<Term> next = arguments.iterator();
        return call.withArguments(Item.map(call.arguments(), _ -> next.next().expr()));
    }
}
