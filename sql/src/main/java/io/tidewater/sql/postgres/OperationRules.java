package io.tidewater.sql.postgres;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Operator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The rules for comparisons, CASE, and whatever else has syntax of its own. */
final class OperationRules {
    private static final int MAX_SPELLED_FILTER_ROWS = 100;
    private static final int MAX_SPELLED_ROWS = 500;

    private final Terms terms;
    private final Conversions conversions;
    private final Numerics numerics;
    private final MixedScales scales;
    private final JsonNumbers json;

    OperationRules(Terms terms) {
        this.terms = terms;
        conversions = new Conversions(terms);
        numerics = new Numerics(terms);
        scales = new MixedScales(terms);
        json = new JsonNumbers(terms);
    }

    Term translate(Operator operator, List<Term> operands) {
        return switch (operator) {
            case EQUAL, NOT_EQUAL, LESS, AT_MOST, GREATER, AT_LEAST ->
                compare(operator, operands.getFirst(), operands.getLast());
            case BETWEEN ->
                operands.getFirst().fields().isEmpty() && !meetsFloat(operands)
                        ? terms.operation(operator, comparable(operands))
                        : between(operands.getFirst(), operands.get(1), operands.getLast());
            case DISTINCT_FROM, NOT_DISTINCT_FROM -> distinct(operator, operands.getFirst(), operands.getLast());
            case IN, NOT_IN -> among(operator, operands, false);
            case IS_NULL, IS_NOT_NULL -> nullTest(operator, operands.getFirst());
            case COALESCE ->
                Numerics.varyAsChoices(operands)
                        ? numerics.of(terms.operation(
                                operator,
                                operands.stream().map(numerics::digits).toList()))
                        : scales.firstOf(
                                terms.asNumberOf(
                                        terms.operation(
                                                operator,
                                                conversions.describedAlike(conversions.withCommonScale(operands))),
                                        operands),
                                operands,
                                index -> terms.operation(Operator.IS_NOT_NULL, List.of(operands.get(index))));
            case ARRAY ->
                terms.operation(operator, conversions.elements(operands))
                        .mixedIf(() -> MixedScales.differInArray(operands));
            case CASE -> choice(operands);
            case ELEMENT, SLICE -> subscript(operator, operands);
            case ARROW ->
                json.extract(operands.getFirst(), operands.getLast(), document -> {
                    List<Term> both = List.of(document, operands.getLast());
                    return Overloads.apply("->", both, terms).orElseGet(() -> terms.operation(operator, both));
                });
            case GROUPING ->
                terms.operation(operator, operands).withType("BIGINT").withKind(TypeKind.INT4);
            case AND, OR, NOT -> terms.operation(operator, operands).withKind(TypeKind.BOOL);
            case FIELD, TRY, UNPACK, LAMBDA -> terms.operation(operator, operands);
        };
    }

    private Term between(Term value, Term low, Term high) {
        return all(
                Operator.AND,
                List.of(
                        compare(Operator.AT_LEAST, typedFor(value, low::kind), low),
                        compare(Operator.AT_MOST, typedFor(value, high::kind), high)));
    }

    /** A string takes its type anew from each number that it is compared with. */
    private Term typedFor(Term value, Supplier<TypeKind> other) {
        if (!Conversions.spellsNumber(value) || !other.get().isNumber()) {
            return value;
        }
        return other.get().compareTo(TypeKind.NUMERIC) <= 0
                ? conversions.toNumeric(value)
                : conversions.cast(value, other.get().sqlType());
    }

    private List<Term> fieldsTypedFor(Term row, Term other) {
        List<Term> fields = row.fields();
        return terms.copiesOperands() || fields.size() != other.fields().size()
                ? fields
                : IntStream.range(0, fields.size())
                        .mapToObj(index ->
                                typedFor(fields.get(index), other.fields().get(index)::kind))
                        .toList();
    }

    /** For DuckDB's own IN, which gives each field one type in all rows, and would make text of a number beside a string. */
    private List<Term> withoutNumberStrings(List<Term> rows) {
        Map<Integer, TypeKind> kinds = new HashMap<>();
        Function<Integer, TypeKind> common = index -> Terms.common(rows.stream()
                .map(row -> row.fields().get(index))
                .filter(field -> field.string() == null)
                .toList());
        List<Term> typed = new ArrayList<>();
        for (Term row : rows) {
            List<Term> fields = IntStream.range(0, row.fields().size())
                    .mapToObj(index -> typedFor(row.fields().get(index), () -> kinds.computeIfAbsent(index, common)))
                    .toList();
            Expr[] values = fields.stream().map(Term::expr).toArray(Expr[]::new);
            typed.add(fields.equals(row.fields()) ? row : terms.over(Expr.Call.of("row", values), fields));
        }
        return typed;
    }

    private Term distinct(Operator operator, Term left, Term right) {
        List<Term> lefts = left.fields();
        if (lefts.isEmpty() || lefts.size() != right.fields().size()) {
            return terms.operation(operator, comparable(List.of(left, right)));
        }
        return all(
                operator == Operator.DISTINCT_FROM ? Operator.OR : Operator.AND,
                IntStream.range(0, lefts.size())
                        .mapToObj(index -> distinct(
                                operator, lefts.get(index), right.fields().get(index)))
                        .toList());
    }

    private Term nullTest(Operator operator, Term value) {
        if (value.fields().isEmpty()
                && value.kind() == TypeKind.OTHER
                && value.sqlType().matches("(?s)(STRUCT|TUPLE).*")) {
            terms.refuse("A test for null of a computed row", "test its fields");
        }
        List<Term> tested = value.fields().isEmpty() ? List.of(value.orDigits()) : value.fields();
        return all(
                Operator.AND,
                tested.stream()
                        .map(each -> terms.operation(operator, List.of(each)))
                        .toList());
    }

    /** In DuckDB a row's null is a value like any other, which equals another null and comes after all else. */
    private Term compare(Operator operator, Term left, Term right) {
        List<Term> lefts = fieldsTypedFor(left, right);
        List<Term> rights = fieldsTypedFor(right, left);
        if (left.digits() != null && Numerics.vary(List.of(left, right))) {
            return terms.operation(operator, List.of(numerics.compare(left, right), terms.literal(Expr.Literal.of(0))))
                    .withKind(TypeKind.BOOL);
        }
        if (lefts.isEmpty() || lefts.size() != rights.size()) {
            return terms.operation(operator, comparable(List.of(left, right))).withKind(TypeKind.BOOL);
        }
        if (operator == Operator.EQUAL || operator == Operator.NOT_EQUAL) {
            return all(
                    operator == Operator.EQUAL ? Operator.AND : Operator.OR,
                    IntStream.range(0, lefts.size())
                            .mapToObj(index -> compare(operator, lefts.get(index), rights.get(index)))
                            .toList());
        }
        Operator strictly =
                operator == Operator.LESS || operator == Operator.AT_MOST ? Operator.LESS : Operator.GREATER;
        Term rest = compare(operator, lefts.getLast(), rights.getLast());
        for (int index = lefts.size() - 2; index >= 0; index--) {
            Term tie = all(Operator.AND, List.of(compare(Operator.EQUAL, lefts.get(index), rights.get(index)), rest));
            rest = all(Operator.OR, List.of(compare(strictly, lefts.get(index), rights.get(index)), tie));
        }
        return rest;
    }

    private List<Term> comparable(List<Term> operands) {
        return Numerics.vary(operands) ? numerics.comparable(operands) : conversions.comparable(operands);
    }

    /** @param isFilter whether null and false have the same effect, as for an IN that is a condition of WHERE */
    Term among(Operator operator, List<Term> given, boolean isFilter) {
        List<Term> operands = describedWithoutColumns(given);
        Term value = operands.getFirst();
        List<Term> list = operands.subList(1, operands.size());
        boolean areRows = !value.fields().isEmpty()
                && list.stream()
                        .allMatch(row -> row.fields().size() == value.fields().size());
        if (list.size() > 1 && meetsFloat(operands)) {
            return amongFloats(operator, value, list);
        }
        // A list's constants take a REAL's type, but each of its columns is compared by itself.
        if (list.size() > 1 && value.kind() == TypeKind.FLOAT4 && list.stream().anyMatch(Term::namesColumn)) {
            List<Term> tests = list.stream().collect(Collectors.partitioningBy(Term::namesColumn)).values().stream()
                    .filter(part -> !part.isEmpty())
                    .map(part -> Stream.concat(Stream.of(value), part.stream()).toList())
                    .map(part -> part.getLast().namesColumn()
                            ? terms.operation(operator, comparable(part))
                            : among(operator, part, false))
                    .toList();
            return all(operator == Operator.IN ? Operator.OR : Operator.AND, tests);
        }
        if (!areRows) {
            return terms.operation(
                    operator,
                    list.size() == 1 || Numerics.vary(operands)
                            ? comparable(operands)
                            : conversions.besideUntyped(conversions.describedAlike(operands)));
        }
        // DuckDB takes minutes over thousands of comparisons, and its own IN takes two nulls for equal.
        Term any;
        if (list.size() <= (isFilter ? MAX_SPELLED_FILTER_ROWS : MAX_SPELLED_ROWS)) {
            Function<List<Term>, Term> spelled = fields -> all(
                    Operator.OR,
                    list.stream()
                            .map(row -> compare(Operator.EQUAL, value.asRowOf(fields), row))
                            .toList());
            any = value.fields().stream()
                            .allMatch(field ->
                                    field.digits() == null && field.fields().isEmpty())
                    ? new NamedOnce(terms).apply(value.fields(), spelled)
                    : spelled.apply(value.fields());
        } else {
            List<Term> tests = Stream.concat(
                            value.fields().stream(),
                            list.stream()
                                    .flatMap(row -> row.fields().stream())
                                    .filter(field -> !isFilter
                                            && (!(field.expr() instanceof Expr.Literal)
                                                    || field.expr().equals(Expr.Literal.NULL))))
                    .map(field -> terms.operation(Operator.IS_NULL, List.of(field)))
                    .toList();
            String withNull = isFilter
                    ? "NULL"
                    : "pg_error('A null is not supported with so long a list of rows; use EXISTS') IS NULL";
            any = terms.fill(
                    "CASE WHEN $1 THEN %s ELSE $2 END".formatted(withNull),
                    all(Operator.OR, tests),
                    terms.operation(Operator.IN, terms.copiesOperands() ? operands : withoutNumberStrings(operands)));
        }
        return operator == Operator.IN ? any : terms.operation(Operator.NOT, List.of(any));
    }

    /** Whether an exact number, or a string of one, is compared with a float, among others. DuckDB would make floats of them all, and perhaps REALs. */
    private boolean meetsFloat(List<Term> operands) {
        return !terms.copiesOperands()
                && (operands.getFirst().kind().compareTo(TypeKind.NUMERIC) <= 0
                        || Conversions.spellsNumber(operands.getFirst()))
                && !operands.getFirst().traits().isVolatile()
                && operands.stream().anyMatch(each -> each.kind() == TypeKind.FLOAT4 || each.kind() == TypeKind.FLOAT8);
    }

    /** Each item that names a column is compared by itself. Several others are first brought to one type. */
    private Term amongFloats(Operator operator, Term value, List<Term> list) {
        List<Term> constants = list.stream().filter(item -> !item.namesColumn()).toList();
        List<Term> tests = new ArrayList<>();
        list.stream()
                .filter(item -> item.namesColumn() || constants.size() == 1)
                .forEach(item -> tests.add(compare(Operator.EQUAL, typedFor(value, item::kind), item)));
        if (constants.size() > 1) {
            TypeKind common = Terms.common(constants);
            List<Term> rest = Stream.concat(Stream.of(typedFor(value, () -> common)), constants.stream())
                    .toList();
            tests.add(
                    meetsFloat(rest)
                            ? terms.operation(
                                    Operator.IN,
                                    Stream.concat(
                                                    Stream.of(conversions.cast(value, "DOUBLE")),
                                                    constants.stream()
                                                            .map(item -> terms.cast(
                                                                    conversions.cast(item, common.sqlType()),
                                                                    "DOUBLE")))
                                            .toList())
                            : among(Operator.IN, rest, false));
        }
        Term any = all(Operator.OR, tests);
        return operator == Operator.IN ? any : terms.operation(Operator.NOT, List.of(any));
    }

    /** Each item of IN that names a column is compared by itself, and so gives no other its type. */
    private List<Term> describedWithoutColumns(List<Term> operands) {
        IntPredicate isUnited = place -> place == 0 || !operands.get(place).namesColumn();
        Iterator<Term> united = conversions
                .describedAlike(IntStream.range(0, operands.size())
                        .filter(isUnited)
                        .mapToObj(operands::get)
                        .toList())
                .iterator();
        return IntStream.range(0, operands.size())
                .mapToObj(place -> isUnited.test(place) ? united.next() : operands.get(place))
                .toList();
    }

    private Term all(Operator operator, List<Term> conditions) {
        return conditions.size() == 1 ? conditions.getFirst() : terms.operation(operator, conditions);
    }

    private Term choice(List<Term> operands) {
        List<Integer> places = IntStream.range(0, operands.size())
                .filter(index -> index % 2 == 1 || index == operands.size() - 1)
                .boxed()
                .toList();
        List<Term> given = places.stream().map(operands::get).toList();
        boolean vary = Numerics.varyAsChoices(given);
        List<Term> results = vary
                ? given.stream().map(numerics::digits).toList()
                : conversions.describedAlike(conversions.withCommonScale(given));
        List<Term> changed = new ArrayList<>(operands);
        for (int index = 0; index < places.size(); index++) {
            changed.set(places.get(index), results.get(index));
        }
        Term chosen = terms.operation(Operator.CASE, changed);
        return vary
                ? numerics.of(chosen)
                : scales.firstOf(terms.asNumberOf(chosen, results), given, index -> operands.get(2 * index));
    }

    /** DuckDB counts a negative subscript from the end. */
    private Term subscript(Operator operator, List<Term> operands) {
        List<Term> changed = new ArrayList<>(operands);
        for (int index = 1; index < operands.size() && operands.size() <= 3; index++) {
            Term place = operands.get(index);
            if (!Overloads.isNatural(place)
                    && !Exprs.isCall(place.expr(), "list_value")
                    && terms.require(operands.getFirst()) == TypeKind.ARRAY) {
                Term whole =
                        place.kind().isNumber() && !place.kind().isWhole() ? conversions.cast(place, "INTEGER") : place;
                changed.set(index, new NamedOnce(terms).fill("CASE WHEN $1 < 0 THEN 0 ELSE $1 END", List.of(whole)));
            }
        }
        return terms.operation(operator, changed);
    }
}
