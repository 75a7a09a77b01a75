package io.tidewater.sql.plan;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps the digits of {@link ScaledText} in a row's value that DuckDB makes a DECIMAL unasked, as in {@code note = 1.5}. Names and
 * constants rule that out for most statements, so DuckDB is asked only about the others. What is not mended here, {@link TextCasts} refuses.
 */
final class TextBesideDecimals {
    private static final Pattern TEXT = Pattern.compile("(?i)text|char|string|json");
    private static final Pattern DECIMAL = Pattern.compile("(?i)decimal|numeric");
    private static final Pattern JSON = Pattern.compile("(?i)json");

    /** The names of any types that are not nested. */
    private static final String OTHERS = "([A-Z\" ]|\\(\\d+,\\d+\\))*";

    private static final String BOTH =
            "%1$s((VARCHAR|JSON)%1$sDECIMAL|DECIMAL%1$s(VARCHAR|JSON))%1$s".formatted(OTHERS);

    private final Query query;
    private final List<ResultColumn> columns;

    /** The folded names that the statement gives to columns. */
    private final Set<String> aliases = new HashSet<>();

    /** Whether a source's name can come to mean another column without an alias. */
    private boolean mixesColumns;

    private final boolean hasDecimals;
    private final boolean hasJson;

    TextBesideDecimals(Query query, Collection<Source> sources) {
        this.query = query;
        columns = sources.stream().flatMap(source -> source.columns().stream()).toList();
        query.blocks().forEach(this::noteNames);
        hasDecimals = hasColumn(DECIMAL, _ -> true) || query.allNodes().anyMatch(TextBesideDecimals::makesDecimal);
        hasJson = hasColumn(JSON, _ -> true)
                || query.allNodes()
                        .anyMatch(node -> Exprs.isOperation(node, Operator.ARROW)
                                || (node instanceof Expr.Cast cast
                                        && JSON.matcher(cast.type()).find())
                                || (node instanceof Expr.Call call
                                        && JSON.matcher(call.name()).find()));
    }

    /** The numbers of the parameters that may meet such text. A plan holds for a decimal in their place only if it has its value. */
    Set<Integer> parameters() {
        return query.allNodes()
                .map(this::operandsOf)
                .flatMap(operands -> operands.stream()
                        .filter(operand -> hasTextBeside(operand, operands))
                        .flatMap(operand -> operand.nodes(Expr.Parameter.class)))
                .map(Expr.Parameter::number)
                .filter(number -> number > 0)
                .collect(Collectors.toUnmodifiableSet());
    }

    /** The query must bind. */
    Query mend(Binder binder) {
        List<Expr> candidates = query.allNodes()
                .filter(node ->
                        hasDecimals && decimalIn(operandsOf(node)).findAny().isPresent())
                .toList();
        return new TypedRewrite(this::typedOperands, BOTH, this::withPlainText).applyIfAny(query, candidates, binder);
    }

    /** False if it names nothing that could be text, or nothing that could be a DECIMAL. */
    boolean mayHaveBoth() {
        boolean namesAll = mixesColumns
                || query.blocks()
                        .flatMap(block -> block.body() instanceof Select select
                                ? select.from().nodes(Relation.Join.class)
                                : Stream.empty())
                        .anyMatch(join -> join.match() == Relation.Join.Match.NATURAL
                                || !join.using().isEmpty());
        return hasDecimals
                && (namesAll
                        || (query.allNodes().anyMatch(this::mayBeText)
                                && query.allNodes().anyMatch(this::mayBeDecimal)));
    }

    /** Those that DuckDB brings to one type, even if that takes text to a number. It orders only JSON in that way. */
    private List<Expr> operandsOf(Expr node) {
        return switch (node) {
            case Expr.Operation operation ->
                switch (operation.operator()) {
                    case EQUAL, NOT_EQUAL, DISTINCT_FROM, NOT_DISTINCT_FROM, IN, NOT_IN -> operation.operands();
                    default -> hasJson && operation.operator().isComparison() ? operation.operands() : List.of();
                };
            case Expr.Call call when call.name().equals("nullif") -> call.children();
            case Expr.Window window
            when window.call().name().matches("lag|lead")
                    && window.call().arguments().size() == 3 ->
                List.of(window.call().argument(0), window.call().argument(2));
            default -> List.of();
        };
    }

    private Stream<Expr> decimalIn(List<Expr> operands) {
        return operands.stream().filter(operand -> mayBeDecimal(operand) && hasTextBeside(operand, operands));
    }

    /** A list's elements meet only its first operand. */
    private boolean hasTextBeside(Expr operand, List<Expr> operands) {
        return operand.equals(operands.getFirst())
                ? operands.stream().skip(1).anyMatch(this::mayBeText)
                : mayBeText(operands.getFirst());
    }

    /** Of a long list of constants, one tells enough. */
    private List<Expr> typedOperands(Expr node) {
        List<Expr> operands = operandsOf(node);
        return Stream.concat(
                        operands.stream().filter(this::mayBeText),
                        decimalIn(operands).limit(2))
                .distinct()
                .toList();
    }

    private Expr withPlainText(Expr node) {
        List<Expr> texts = operandsOf(node).stream()
                .filter(operand -> mayBeText(operand) && !operand.contains(Functions::isVolatile))
                .toList();
        if (node instanceof Expr.Window(Expr.Call call, var nulls, var partitionBy, var orderBy, var frame)) {
            List<Item> arguments = call.arguments();
            Item last = new Item(
                    ScaledText.plainIfText(call.argument(2)),
                    arguments.getLast().name());
            return !texts.contains(call.argument(2)) || !mayBeDecimal(call.argument(0))
                    ? node
                    : new Expr.Window(
                            call.withArguments(List.of(arguments.get(0), arguments.get(1), last)),
                            nulls,
                            partitionBy,
                            orderBy,
                            frame);
        }
        if (node instanceof Expr.Call call) {
            // It gives its first operand as that was.
            Expr first = call.argument(0);
            return Operator.CASE.of(
                    withPlainText(Operator.EQUAL.of(first, call.argument(1))), Expr.Literal.NULL, first);
        }
        return node.mapChildren(operand -> texts.contains(operand) ? ScaledText.plainIfText(operand) : operand);
    }

    /** {@link ScaledText#settle} has seen to parameters, and to the constants that a bound plan shows. */
    boolean mayBeText(Expr value) {
        return switch (value) {
            case Expr.Literal _, Expr.Parameter _ -> ScaledText.is(value);
            case Expr.Cast cast -> TEXT.matcher(cast.type()).find();
            case Expr.Name name -> isOpen(name) || hasColumn(TEXT, name.path().getLast());
            case Expr.Call call when RareFaults.givesNumber(call) -> false;
            default ->
                value.contains(node -> switch (node) {
                    case Expr.Literal literal -> literal.kind() == Expr.Literal.Kind.STRING;
                    case Expr.Parameter _, Expr.Subquery _, Expr.Positional _, Expr.Star _ -> true;
                    case Expr.Name _, Expr.Cast _ -> mayBeText(node);
                    default -> false;
                });
        };
    }

    private boolean mayBeDecimal(Expr value) {
        return value instanceof Expr.Cast
                ? makesDecimal(value)
                : value.contains(node -> switch (node) {
                    case Expr.Name name ->
                        isOpen(name) || hasColumn(DECIMAL, name.path().getLast());
                    case Expr.Subquery _, Expr.Positional _, Expr.Star _ -> true;
                    default -> makesDecimal(node);
                });
    }

    private static boolean makesDecimal(Expr node) {
        return (node instanceof Expr.Literal literal && literal.kind() == Expr.Literal.Kind.NUMERIC)
                || (node instanceof Expr.Cast cast
                        && DECIMAL.matcher(cast.type()).find());
    }

    /** Whether it may be other than a source's column. */
    private boolean isOpen(Expr.Name name) {
        String last = name.path().getLast();
        return mixesColumns
                || aliases.contains(Identifiers.fold(last))
                || columns.stream().noneMatch(column -> Identifiers.same(column.name(), last));
    }

    private boolean hasColumn(Pattern type, String name) {
        return hasColumn(type, column -> Identifiers.same(column.name(), name));
    }

    private boolean hasColumn(Pattern type, Predicate<ResultColumn> isMeant) {
        return columns.stream()
                .filter(isMeant)
                .anyMatch(column -> type.matcher(column.sqlType()).find());
    }

    private void noteNames(Query block) {
        if (!(block.body() instanceof Select select)) {
            mixesColumns = true;
            return;
        }
        for (Item item : select.items()) {
            if (!(item.value() instanceof Expr.Name own
                    && Identifiers.same(own.path().getLast(), item.name()))) {
                aliases.add(Identifiers.fold(item.name()));
            }
        }
        mixesColumns |= block.ctes().stream().anyMatch(cte -> !cte.columns().isEmpty())
                || select.from().nodes().anyMatch(TextBesideDecimals::namesColumns)
                || block.expressions().stream()
                        .flatMap(Expr::nodes)
                        .anyMatch(node -> Exprs.isOperation(node, Operator.LAMBDA)
                                || (node instanceof Expr.Star star
                                        && (star.columns()
                                                || !star.replace().isEmpty()
                                                || !star.rename().isEmpty())));
    }

    private static boolean namesColumns(Relation from) {
        return switch (from) {
            case Relation.None _, Relation.Join _ -> false;
            case Relation.Table table -> !table.alias().columns().isEmpty();
            case Relation.Derived derived -> !derived.alias().columns().isEmpty();
            case Relation.Values _, Relation.TableFunction _, Relation.Pivot _ -> true;
        };
    }
}
