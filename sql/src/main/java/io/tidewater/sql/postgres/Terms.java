package io.tidewater.sql.postgres;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.spi.sql.Untyped;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlErrors;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Builds one statement's terms from their operands. DuckDB's binder tells a term's type from one operation over its operands' types,
 * so the answer never depends on the rest of the statement.
 */
final class Terms {
    /** A materialized view that was made below it keeps DuckDB's answers, since its pieces have them. */
    private static final int CHECKS_LEVEL = 7;

    private static final long MAX_NODES = 2_000_000;
    private static final int LONG_DIGITS = 18;
    private static final Pattern TYPED_BY_LENGTH =
            Pattern.compile("-?(\\d{1,9}|[1-9]\\d{10,17}|(0|[1-9]\\d{0,17})\\.\\d{1,18})");

    /** Stands for a {@code numeric} parameter, so that what is computed from one never looks whole. See {@link Term#hasOpenScale}. */
    private static final String ANY_DECIMAL = "DECIMAL(1,0)";

    private final Function<Query, List<ResultColumn>> binder;
    private final Function<String, Expr> templates;
    private final boolean isDescribed;
    private final int featureLevel;
    /** If these are a stored view's terms, those of the statement that reads it. */
    private @Nullable Terms statement;

    /** By its number, the type of the first use of each open parameter, if the statement is only described. */
    private final Map<Integer, String> parameterTypes = new HashMap<>();

    private boolean lacksType;
    private boolean findsTypes;
    private boolean mayHaveJsonb;
    private boolean hasSecondPlan;
    private boolean mayUseLambdas = true;
    private boolean copiesOperands;
    private boolean isInPivot;

    /** The binder gives no columns for a query that is invalid. */
    Terms(
            Function<Query, List<ResultColumn>> binder,
            Function<String, Expr> templates,
            boolean isDescribed,
            int featureLevel) {
        this.featureLevel = featureLevel;
        this.isDescribed = isDescribed;
        this.binder = binder;
        this.templates = templates;
    }

    /** For a view that was accepted once. It must go on working, so where a rule would refuse it, it keeps DuckDB's meaning. */
    Terms ofStoredView() {
        Terms stored = new Terms(binder, templates, isDescribed, featureLevel);
        stored.statement = this;
        return stored;
    }

    /** Such a view would not compile with a lambda. A new one is refused for that. */
    Terms ofStoredMaterializedView() {
        Terms stored = ofStoredView();
        stored.mayUseLambdas = false;
        return stored;
    }

    /** See {@link Translator.Catalog#featureLevel}. */
    int featureLevel() {
        return featureLevel;
    }

    /** Whether values are checked as the statement runs, also in a stored view. */
    boolean checksValues() {
        return featureLevel >= CHECKS_LEVEL;
    }

    void noteMarksIn(Query query) {
        findsTypes = query.allNodes()
                .anyMatch(node ->
                        node instanceof Expr.Literal literal && literal.text().startsWith(Untyped.MARK));
    }

    /** Whether the statement will not run, and only shows the types that its {@link Untyped} values meet. */
    boolean findsTypes() {
        return findsTypes;
    }

    void noteSecondPlan() {
        hasSecondPlan = true;
    }

    /** Whether the statement is planned again if it fails on a value. A materialized view's definition is not. */
    boolean hasSecondPlan() {
        return statement == null ? hasSecondPlan : statement.hasSecondPlan();
    }

    void noteCopiedOperands() {
        copiesOperands = true;
    }

    /** See {@link Translator.Catalog#copiesOperands}. */
    boolean copiesOperands() {
        return statement == null ? copiesOperands : statement.copiesOperands();
    }

    /** Translates a PIVOT's value, which can name only one aggregate, once. PostgreSQL has no PIVOT, so its checks of aggregates are left out. */
    Term inPivot(Supplier<Term> translation) {
        boolean before = isInPivot;
        isInPivot = true;
        try {
            return translation.get();
        } finally {
            isInPivot = before;
        }
    }

    boolean isInPivot() {
        return isInPivot;
    }

    void noteJsonb() {
        mayHaveJsonb = true;
    }

    /** Finding a term's type takes time, which a statement without a {@code jsonb} is spared. */
    boolean mayHaveJsonb() {
        return statement == null ? mayHaveJsonb : statement.mayHaveJsonb();
    }

    boolean mayUseLambdas() {
        return mayUseLambdas;
    }

    boolean mayRefuse() {
        return statement == null;
    }

    /** Returns only in a stored view. */
    void refuse(String what, String advice) {
        if (mayRefuse()) {
            throw SqlErrors.notAsInPostgres(what, advice);
        }
    }

    /** Whether some rule needed a type and got none, which usually means that the statement is invalid. */
    boolean lacksType() {
        return lacksType;
    }

    /** For a rule whose choice changes the meaning. */
    TypeKind require(Term term) {
        lacksType |= term.kind() == TypeKind.INVALID;
        return statement == null ? term.kind() : statement.require(term);
    }

    /** If the statement is only described, gives an open parameter the type that PostgreSQL tells its client. A value has its own. */
    Term describedAs(Term term, String type) {
        if (!isDescribed || !(term.expr() instanceof Expr.Parameter(int number)) || term.kind() != TypeKind.UNKNOWN) {
            return term;
        }
        expect(number, type);
        return cast(term, type);
    }

    /** Notes the type that a use of a parameter asks for.  */
    void expect(int parameter, String type) {
        if (isDescribed) {
            parameterTypes.putIfAbsent(parameter, type);
        }
    }

    Map<Integer, String> parameterTypes() {
        return Map.copyOf(parameterTypes);
    }

    Term parameter(Expr.Parameter parameter) {
        Term open = Term.of(parameter, parameter.equals(Expr.Parameter.NOW) ? "TIMESTAMPTZ" : Term.NO_TYPE);
        String type = parameterTypes.get(parameter.number());
        // Text is left open, since it may spell a value of any other type.
        return type == null || type.equals("TEXT") ? open : cast(open, type);
    }

    /** For a place in which DuckDB takes no null, which every parameter is while its statement is described. */
    Term withStandIn(Term value) {
        return isDescribed
                        && !value.traits().isConstant()
                        && (value.kind().isNumber() || value.kind() == TypeKind.INTERVAL)
                ? fill(value.kind().isNumber() ? "coalesce($1, 0)" : "coalesce($1, to_days(0))", value)
                        .withKind(value.kind())
                : value;
    }

    /** The number in a type that tells its kind, for a place that keeps no other, such as an array. */
    Term settled(Term value) {
        TypeKind own = TypeKind.of(value.sqlType());
        if (!value.kind().isNumber()
                || value.kind() == own
                || !value.sqlType().matches(".*INT|INTEGER")
                || (value.kind() == TypeKind.NUMERIC && value.hasOpenScale())) {
            return value;
        }
        return cast(
                value,
                value.kind() == TypeKind.NUMERIC
                        ? "DECIMAL(19,0)"
                        : value.kind().sqlType());
    }

    /** DuckDB's name for the type that the value has in PostgreSQL. */
    static String typeOf(Term value) {
        return value.kind() == TypeKind.ARRAY || value.kind() == TypeKind.OTHER
                ? value.sqlType()
                : value.kind().sqlType();
    }

    List<ResultColumn> bind(Query query) {
        return binder.apply(query);
    }

    Term literal(Expr.Literal literal) {
        Term plain = new Term(literal, Term.Traits.CONSTANT, () -> bind(ofSameType(literal), List.of()), null);
        return switch (literal.kind()) {
            case STRING -> new Term(literal, Term.Traits.CONSTANT, () -> "TEXT", () -> TypeKind.UNKNOWN);
            case NULL_LITERAL -> plain.withKind(TypeKind.UNKNOWN);
            case NUMERIC -> plain.withKind(TypeKind.NUMERIC);
            case INTEGER ->
                plain.withKind(() -> {
                    int bits = new BigInteger(literal.text().replace("_", "")).bitLength();
                    return bits < Integer.SIZE ? TypeKind.INT4 : bits < Long.SIZE ? TypeKind.INT8 : TypeKind.NUMERIC;
                });
            default -> plain;
        };
    }

    Term string(String text) {
        return literal(Expr.Literal.of(text));
    }

    /** A {@code numeric} with these digits. Only digits with a point are a decimal by themselves. */
    Term exact(BigDecimal number) {
        Term digits = literal(new Expr.Literal(Expr.Literal.Kind.NUMERIC, number.toPlainString()));
        int length = number.precision() - number.scale();
        return number.scale() > 0
                ? digits
                : cast(digits, "DECIMAL(%s,0)".formatted(Math.clamp(length, LONG_DIGITS + 1, 38)));
    }

    Term cast(Term value, String type) {
        if (TypeKind.of(type) == TypeKind.JSONB) {
            return cast(value, "JSON").withKind(TypeKind.JSONB);
        }
        Term cast = over(Expr.Cast.of(value.expr(), type), List.of(value)).paddedIf(() -> false);
        if (type.matches("DECIMAL\\(38,\\d+\\)")) {
            return cast.withType(type);
        }
        return TypeKind.of(type) == TypeKind.OTHER ? cast : cast.withKind(TypeKind.of(type));
    }

    Term operation(Operator operator, List<Term> operands) {
        return over(
                new Expr.Operation(operator, operands.stream().map(Term::expr).toList()), operands);
    }

    /** The template is SQL in DuckDB's dialect, with {@code $1} for the first operand. */
    Term fill(String template, Term... operands) {
        return fill(template, List.of(operands));
    }

    Term fill(String template, List<Term> operands) {
        return over(
                templates
                        .apply(template)
                        .rewrite(node -> node instanceof Expr.Parameter(int number)
                                ? operands.get(number - 1).expr()
                                : node),
                operands);
    }

    /** Whether naming it twice gives the same value, and runs no query again. */
    static boolean mayRepeat(Term value) {
        return !value.traits().isVolatile()
                && !value.expr()
                        .contains(node -> node instanceof Expr.Subquery
                                || node instanceof Expr.Star
                                || Functions.is(node, Functions.Kind.EXPANDING));
    }

    /** The same value, but it fails if the test, a template, is true of it. */
    Term failingIf(Term value, String test, String message) {
        if (isInPivot && Functions.hasAggregate(value.expr())) {
            return value;
        }
        String checked = "CASE WHEN CASE WHEN %s THEN pg_error('%s') END IS NULL THEN $1 END".formatted(test, message);
        String once = "list_transform([$1], lambda checked: %s)[1]".formatted(checked.replace("$1", "checked"));
        return (mayRepeat(value) ? new NamedOnce(this).fill(checked, List.of(value)) : fill(once, value))
                .withType(value.sqlType())
                .withKind(value::kind);
    }

    /** A term for an expression that holds the very objects of its operands' expressions. */
    Term over(Expr expr, List<Term> operands) {
        Map<Expr, Term> byExpr = byExpr(operands);
        Set<Expr> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        long nodes = 0;
        boolean isConstant = true;
        boolean isVolatile = false;
        List<Expr> pending = new ArrayList<>(List.of(expr));
        while (!pending.isEmpty()) {
            Expr node = pending.removeLast();
            Term operand = byExpr.get(node);
            if (operand == null) {
                nodes++;
                isVolatile |= Functions.isVolatile(node);
                isConstant &= Functions.isPerRowItself(node);
                pending.addAll(node.children());
            } else if (!seen.add(node) && operand.traits().isVolatile()) {
                throw SqlErrors.notAsInPostgres("A random value in this place", "compute it in a subquery");
            } else {
                nodes += operand.traits().nodes();
                isVolatile |= operand.traits().isVolatile();
                isConstant &= operand.traits().isConstant();
            }
        }
        if (nodes > MAX_NODES) {
            throw SqlErrors.tooDeep();
        }
        return scaledLike(
                new Term(
                        expr,
                        new Term.Traits(nodes, isConstant, isVolatile, false),
                        () -> bind(ofSameType(expr), operands),
                        null),
                operands);
    }

    /** See {@link Term#durations}. */
    static int durationsIn(boolean isProduct, List<Term> operands) {
        return operands.stream().mapToInt(Term::durations).reduce(0, isProduct ? Integer::sum : Math::max);
    }

    private static Term scaledLike(Term term, List<Term> operands) {
        term.ofDurations(
                () -> term.expr() instanceof Expr.Cast ? 0 : durationsIn(Exprs.isCall(term.expr(), "*"), operands));
        term.openIf(() -> !(term.expr() instanceof Expr.Cast)
                && operands.stream().anyMatch(Term::hasOpenScale)
                && (term.kind() == TypeKind.NUMERIC
                        || term.kind() == TypeKind.UNKNOWN
                        || term.sqlType().startsWith("DECIMAL")
                        || common(operands) == TypeKind.NUMERIC));
        term.mixedIf(
                () -> !(term.expr() instanceof Expr.Cast) && operands.stream().anyMatch(Term::hasMixedScales));
        return term.paddedIf(() -> operands.stream()
                .anyMatch(operand -> operand.isPadded()
                        && term.kind() == TypeKind.NUMERIC
                        && Conversions.scaleOf(term) >= Conversions.scaleOf(operand)));
    }

    /** One of several values, as a column of a UNION is. */
    Term anyOf(List<Term> alternatives) {
        if (alternatives.size() == 1) {
            return alternatives.getFirst();
        }
        Term any = new Term(
                Expr.Name.of(""),
                Term.Traits.VALUE,
                () -> {
                    Map<String, Term> byType = new HashMap<>();
                    alternatives.stream()
                            .filter(term -> term.kind() != TypeKind.UNKNOWN)
                            .forEach(term -> byType.putIfAbsent(term.sqlType(), term));
                    return byType.size() > 1
                            ? operation(Operator.COALESCE, List.copyOf(byType.values()))
                                    .sqlType()
                            : byType.keySet().stream().findAny().orElse("TEXT");
                },
                null);
        return asNumberOf(scaledLike(any, alternatives), alternatives).mixedIf(() -> MixedScales.differ(alternatives));
    }

    /** If the operands are numbers or {@code jsonb}, the term has the type that is common to them. */
    Term asNumberOf(Term term, List<Term> operands) {
        return term.withKind(() -> {
            TypeKind common = common(operands);
            // DuckDB calls a choice among nulls an INTEGER.
            return common.isNumber()
                            || common == TypeKind.JSONB
                            || (common == TypeKind.UNKNOWN && term.kind() == TypeKind.INT4)
                    ? common
                    : term.kind();
        });
    }

    static TypeKind common(List<Term> operands) {
        return operands.stream().map(Term::kind).reduce(TypeKind.UNKNOWN, TypeKind::with);
    }

    private static Map<Expr, Term> byExpr(List<Term> operands) {
        IdentityHashMap<Expr, Term> byExpr = new IdentityHashMap<>(operands.size());
        operands.forEach(operand -> byExpr.put(operand.expr(), operand));
        return byExpr;
    }

    /** One constant stands for all of its type, so that thousands of them take few bindings. */
    private static Expr ofSameType(Expr expr) {
        return switch (expr) {
            case Expr.Cast(Expr.Literal _, String type, boolean orNull) ->
                new Expr.Cast(Expr.Literal.NULL, type, orNull);
            case Expr.Literal(Expr.Literal.Kind kind, String text)
            when (kind == Expr.Literal.Kind.INTEGER || kind == Expr.Literal.Kind.NUMERIC)
                    && TYPED_BY_LENGTH.matcher(text).matches() -> new Expr.Literal(kind, text.replaceAll("\\d", "1"));
            default -> expr;
        };
    }

    /** Each operand but a constant becomes a column, since DuckDB folds a function of a NULL into a NULL without a type. */
    private String bind(Expr expr, List<Term> operands) {
        Map<Expr, Term> byExpr = byExpr(operands);
        List<Item> columns = new ArrayList<>(List.of(Item.of(Expr.Literal.NULL)));
        UnaryOperator<Expr> stub = new UnaryOperator<>() {
            @Override
            public Expr apply(Expr node) {
                Term operand = byExpr.get(node);
                if (operand == null) {
                    return node.mapChildren(this);
                }
                if (operand.traits().isConstant()) {
                    return node;
                }
                boolean isOpen = operand.sqlType().equals(Term.NO_TYPE);
                if (isOpen && operand.kind() != TypeKind.NUMERIC) {
                    return Expr.Literal.NULL;
                }
                String type = isOpen ? ANY_DECIMAL : operand.sqlType();
                columns.add(new Item(Expr.Cast.of(Expr.Literal.NULL, type), "operand " + columns.size()));
                return Expr.Name.of(columns.getLast().name());
            }
        };
        if (operands.stream()
                .anyMatch(operand ->
                        !operand.traits().isConstant() && operand.sqlType().isEmpty())) {
            return "";
        }
        Expr probe = stub.apply(expr);
        String found = typeOver(probe, columns);
        if (found.isEmpty()) {
            return operands.stream().anyMatch(operand -> operand.sqlType().equals(Term.NO_TYPE)) ? Term.NO_TYPE : "";
        }
        // DuckDB calls a result without a type an INTEGER. Unlike a true one, it yields to a narrower type.
        boolean isUntyped = found.equals("INTEGER")
                && operands.stream()
                        .anyMatch(operand -> !operand.traits().isConstant()
                                && operand.sqlType().equals(Term.NO_TYPE))
                && typeOver(Operator.COALESCE.of(probe, Expr.Cast.of(Expr.Literal.NULL, "TINYINT")), columns)
                        .equals("TINYINT");
        return isUntyped ? Term.NO_TYPE : found;
    }

    /** Empty if it does not bind. */
    private String typeOver(Expr probe, List<Item> columns) {
        List<ResultColumn> found = bind(Query.of(Select.of(List.of(Item.of(probe)), row(columns, ""), null)));
        return found.size() == 1 ? found.getFirst().sqlType() : "";
    }

    static Relation row(List<Item> columns, String alias) {
        return new Relation.Derived(Query.of(Select.of(columns, new Relation.None(), null)), Relation.Alias.of(alias));
    }
}
