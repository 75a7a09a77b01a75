package io.tidewater.sql.plan;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.scan.cache.Memo;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.sql.MetType;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.spi.sql.Untyped;
import io.tidewater.sql.plan.TextParameters.Kind;
import io.tidewater.sql.plan.TextParameters.Reading;
import io.tidewater.sql.postgres.Translator;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Parser;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses and plans SELECTs, and remembers both. Any thread may call, and calls block. */
public final class Planner {
    private static final int CACHED_STATEMENTS = 512;

    /** Longer statements are seldom repeated, and would make the caches' size unbounded. */
    private static final int MAX_CACHED_CHARS = 8 << 10;

    /** All that a plan depends on. The statement compares by identity. */
    private record Shape(
            ParsedSelect statement,
            Map<Integer, Expr> literals,
            Map<String, Source> sources,
            Set<Long> smallTables,
            boolean pushesWork) {}

    /** A valid statement, before any work is pushed down. */
    private record Bound(Query query, Map<String, Source> sources, List<ResultColumn> columns, Binder binder) {}

    private record Translation(
            ParsedSelect statement,
            Map<String, Source> sources,
            List<String> targets,
            boolean isDescribed,
            int featureLevel) {}

    private record Texts(ParsedSelect statement, Map<String, Source> sources, List<String> targets, String signature) {}

    private final Engine engine;
    private final IntSupplier featureLevel;
    private final Parser parser;
    private final Dialects dialects;
    private final Memo<String, ParsedSelect> statements = new Memo<>(CACHED_STATEMENTS);
    private final Memo<String, ParsedSelect> views = new Memo<>(CACHED_STATEMENTS);
    private final Memo<Shape, Plan> plans = new Memo<>(CACHED_STATEMENTS, Plan::weight);

    private final Memo<Translation, ParsedSelect> translations = new Memo<>(CACHED_STATEMENTS);
    private final Memo<Texts, Map<Integer, Reading>> readings = new Memo<>(CACHED_STATEMENTS);

    public Planner(Engine engine, IntSupplier featureLevel) {
        this.featureLevel = featureLevel;
        this.engine = engine;
        this.parser = new Parser(engine);
        this.dialects = new Dialects(engine);
    }

    /** Parses the SELECT that starts at this index. */
    public ParsedSelect parse(String sql, int start, Deadline deadline) {
        return sql.length() > MAX_CACHED_CHARS
                ? new ParsedSelect(parser.parse(sql, start, deadline), SqlDialect.of(sql))
                : statements.get(
                        sql,
                        deadline,
                        () -> new ParsedSelect(parser.parse(sql, start, deadline), SqlDialect.of(sql), true));
    }

    /** Parses the text of a plain view that exists. */
    public ParsedSelect parseView(String sql, Deadline deadline) {
        Supplier<ParsedSelect> parse = () -> new ParsedSelect(parser.parseView(sql, deadline), SqlDialect.of(sql));
        return sql.length() > MAX_CACHED_CHARS ? parse.get() : views.get(sql, deadline, parse);
    }

    /**
     * Plans a statement.
     *
     * @param sources by the statement's {@linkplain ParsedSelect#references references}
     * @param smallTables the IDs of the tables that may be broadcast
     */
    public Plan plan(
            ParsedSelect statement,
            Map<String, Source> sources,
            Set<Long> smallTables,
            Arguments arguments,
            Deadline deadline) {
        Map<Integer, Expr> literals = literalsOf(statement, sources, arguments);
        Shape shape =
                new Shape(inDuckDb(statement, sources, List.of(), deadline), literals, sources, smallTables, true);
        return statement.isRemembered() && literals.toString().length() <= MAX_CACHED_CHARS
                ? plans.get(shape, deadline, () -> plan(shape, arguments, deadline))
                : plan(shape, arguments, deadline);
    }

    /** Empty unless another plan may avoid this failure of the statement's ordinary one. It is not remembered. */
    public Optional<SecondPlan> planAfter(
            TidewaterException failure,
            ParsedSelect statement,
            Map<String, Source> sources,
            Arguments arguments,
            Deadline deadline) {
        boolean isForMemory = QueryErrors.neverFitsMemory(failure);
        if (!isForMemory && !QueryErrors.isDueToValue(failure)) {
            return Optional.empty();
        }
        Shape shape = new Shape(
                inDuckDb(statement, sources, List.of(), deadline),
                literalsOf(statement, sources, arguments),
                sources,
                Set.of(),
                false);
        Bound bound = bind(shape, arguments, deadline);
        Binder binder = bound.binder();
        BlockPlanner.Context context = new BlockPlanner.Context(
                bound.sources(), Set.of(), false, binder, new ArrayList<>(), Map.of(), Set.of());
        if (!isForMemory) {
            return Optional.of(LateConversions.applyToAll(JoinedRowsFirst.apply(
                            Translator.withExactChecks(bound.query()), bound.sources(), arguments)))
                    .filter(careful -> !careful.equals(bound.query()))
                    .map(careful ->
                            new SecondPlan(pushDown(careful, context, bound.columns(), null, List.of()), List.of()));
        }
        OwnSorts sorts = new OwnSorts(binder, arguments);
        Query rest = sorts.apply(
                forEngine(BlockPlanner.plan(bound.query(), context), context.reads(), bound.columns(), binder));
        return Optional.of(new SecondPlan(
                        new Plan(binder.print(rest), context.reads(), bound.columns(), null), sorts.taken()))
                .filter(plan -> !plan.sorts().isEmpty());
    }

    private static Map<Integer, Expr> literalsOf(
            ParsedSelect statement, Map<String, Source> sources, Arguments arguments) {
        Stream<Integer> decimals = arguments.values().stream().anyMatch(BigDecimal.class::isInstance)
                ? statement.parametersBesideText(sources.values()).stream()
                        .filter(number -> arguments.value(new Expr.Parameter(number)) instanceof BigDecimal)
                : Stream.empty();
        return Stream.concat(statement.shapingParameters().stream(), decimals)
                .distinct()
                .collect(Collectors.toMap(number -> number, number -> arguments.literal(new Expr.Parameter(number))));
    }

    /** Empty if the plan would hold for these values alone, or is not worth keeping. */
    public Optional<Plan> planForAnyValues(
            ParsedSelect statement, Map<String, Source> sources, Arguments arguments, Deadline deadline) {
        return statement.isRemembered()
                        && literalsOf(statement, sources, arguments).isEmpty()
                        && !statement.hasScaledText()
                ? Optional.of(plan(statement, sources, Set.of(), arguments, deadline))
                : Optional.empty();
    }

    /** A plan that only reads rows, and leaves all else to the coordinator. Empty if it would hold for these values alone. */
    public Optional<Plan> planPlainly(
            ParsedSelect statement, Map<String, Source> sources, Arguments arguments, Deadline deadline) {
        if (!statement.shapingParameters().isEmpty()
                || statement.hasScaledText()
                || (statement.makesRows() && statement.parameterCount() > 0)) {
            return Optional.empty();
        }
        Shape shape = new Shape(inDuckDb(statement, sources, List.of(), deadline), Map.of(), sources, Set.of(), false);
        Bound bound = bind(shape, arguments, deadline);
        // No fragment filters a table that counts as read in place.
        BlockPlanner.Context context = new BlockPlanner.Context(
                bound.sources(),
                Set.of(),
                false,
                bound.binder(),
                new ArrayList<>(),
                Map.of(),
                bound.sources().keySet());
        Query planned = BlockPlanner.plan(bound.query(), context);
        List<Read> reads = List.copyOf(context.reads());
        String sql = bound.binder().print(forEngine(planned, reads, bound.columns(), bound.binder()));
        return Optional.of(new Plan(sql, reads, bound.columns(), StepPlanner.plan(planned, reads, bound.columns())));
    }

    /**
     * See {@link TextUses} and {@link ScaledText}.
     *
     * @param targets the types that the result's columns are inserted as, or none if it is shown
     */
    public ParsedSelect settleTexts(
            ParsedSelect written,
            Map<String, Source> sources,
            List<@Nullable Object> given,
            Arguments arguments,
            List<String> targets,
            Deadline deadline) {
        ParsedSelect statement = settleParameters(
                inDuckDb(written, sources, targets, deadline), sources, given, arguments, targets, deadline);
        return statement.hasScaledText() || given.stream().anyMatch(ScaledText::is)
                ? statement.with(ScaledText.settle(
                        statement.query(),
                        given,
                        arguments,
                        new BoundTypes(engine, parser, sources, deadline),
                        targets))
                : statement;
    }

    private ParsedSelect settleParameters(
            ParsedSelect statement,
            Map<String, Source> sources,
            List<@Nullable Object> given,
            Arguments arguments,
            List<String> targets,
            Deadline deadline) {
        Function<@Nullable Object, @Nullable Kind> kinds = kindsIn(statement, sources);
        if (given.stream().allMatch(value -> kinds.apply(value) == null)) {
            return statement;
        }
        TextUses uses = new TextUses(statement.query(), given, arguments, kinds);
        Supplier<Map<Integer, Reading>> settle =
                () -> uses.settle(new BoundTypes(engine, parser, sources, deadline), targets);
        String signature = statement.isRemembered() ? uses.signature() : null;
        Map<Integer, Reading> found = signature != null && signature.length() <= MAX_CACHED_CHARS
                ? readings.get(new Texts(statement, sources, targets, signature), deadline, settle)
                : settle.get();
        return found.isEmpty() ? statement : statement.with(uses.apply(found));
    }

    /** See {@link MetTypes}. */
    public Optional<List<MetType>> findTypes(
            ParsedSelect statement,
            Map<String, Source> sources,
            List<@Nullable Object> values,
            List<Untyped> untyped,
            List<String> targets,
            Deadline deadline) {
        BoundTypes binding = new BoundTypes(engine, parser, sources, deadline);
        return Binder.unlessInvalid(() -> new MetTypes(
                                inDuckDb(statement, sources, List.of(), deadline)
                                        .query(),
                                values,
                                untyped)
                        .find(binding, targets))
                .flatMap(found -> found);
    }

    private static Function<@Nullable Object, @Nullable Kind> kindsIn(
            ParsedSelect statement, Map<String, Source> sources) {
        boolean hasDates = TextParameters.hasDates(statement, sources.values());
        return statement.makesRows() ? TextParameters::kindBesideRows : value -> TextParameters.kindOf(value, hasDates);
    }

    /** A statement's types, before its parameters have values. */
    public Engine.Description describe(ParsedSelect statement, Map<String, Source> sources, Deadline deadline) {
        Binder binder = new Binder(engine, statement.parameterCount(), List.of(), deadline);
        ParsedSelect translated =
                inDuckDb(new Translation(statement, sources, List.of(), true, featureLevel.getAsInt()), deadline);
        Engine.Description found = binder.describe(declare(translated.query(), new HashMap<>(sources), binder));

        return new Engine.Description(
                translated.withParameterTypes(found.parameters()), translated.withPostgresTypes(found.columns()));
    }

    /** The statement in DuckDB's dialect. It is the same object each time, if the statement is remembered. */
    private ParsedSelect inDuckDb(
            ParsedSelect statement, Map<String, Source> sources, List<String> targets, Deadline deadline) {
        return inDuckDb(new Translation(statement, sources, targets, false, featureLevel.getAsInt()), deadline);
    }

    private ParsedSelect inDuckDb(Translation wanted, Deadline deadline) {
        ParsedSelect statement = wanted.statement();
        Map<String, Source> sources = wanted.sources();
        if (!statement.needsTranslation(sources.values())) {
            return statement;
        }
        Supplier<ParsedSelect> translate = () -> statement.translatedAs(dialects.translate(
                statement,
                sources,
                wanted.targets(),
                wanted.isDescribed(),
                wanted.featureLevel(),
                query -> {
                    Binder binder = new Binder(engine, statement.parameterCount(), List.of(), deadline);
                    binder.describe(declare(query, new HashMap<>(sources), binder));
                },
                deadline));
        return statement.isRemembered() ? translations.get(wanted, deadline, translate) : translate.get();
    }

    private Bound bind(Shape shape, Arguments arguments, Deadline deadline) {
        Binder binder = new Binder(engine, shape.statement().parameterCount(), arguments.values(), deadline);
        Map<String, Source> sources = new HashMap<>(shape.sources());
        shape.statement()
                .clockWords()
                .refuse(sources.values().stream()
                        .flatMap(source -> source.columns().stream())
                        .map(ResultColumn::name));
        Query filled = shape.statement()
                .query()
                .rewriteExpressions(node -> node instanceof Expr.Parameter(int number)
                        ? shape.literals().getOrDefault(number, node)
                        : node);
        Query query = declare(filled, sources, binder);
        // The statement is bound as it was written, so its errors and its types are DuckDB's own.
        List<ResultColumn> columns =
                shape.statement().withPostgresTypes(binder.describe(query).columns());
        shape.statement().clockWords().refuseMade(query, columns, binder);
        Query mended = ValueGuards.apply(RepeatedKeys.apply(query, binder), sources.values(), binder, typed -> {
            TextCasts.judge(typed, arguments, new BoundTypes(engine, parser, asDeclared(sources), deadline));
            return FaultyBlocks.apply(InnerFilters.apply(LateConversions.apply(typed, sources, binder), sources)
                    .rewriteExpressions(Planner::narrowExists));
        });
        return new Bound(FaultyJoins.apply(mended), sources, columns, binder);
    }

    private Plan plan(Shape shape, Arguments arguments, Deadline deadline) {
        Bound bound = bind(shape, arguments, deadline);
        int parameterCount = shape.statement().parameterCount();
        AlternativePlans alternatives = new AlternativePlans(
                bound.query(),
                bound.sources(),
                shape.smallTables(),
                (values, limit) -> new Binder(engine, parameterCount, values.values(), limit));
        BlockPlanner.Context context = new BlockPlanner.Context(
                bound.sources(),
                shape.smallTables(),
                shape.pushesWork(),
                bound.binder(),
                new ArrayList<>(),
                alternatives.inferred(),
                Set.of());
        return pushDown(bound.query(), context, bound.columns(), shape.pushesWork() ? alternatives : null, List.of());
    }

    static Plan pushDown(
            Query query,
            BlockPlanner.Context context,
            List<ResultColumn> columns,
            @Nullable AlternativePlans alternatives,
            List<Split> splits) {
        Query planned = BlockPlanner.plan(query, context);
        List<Read> reads = List.copyOf(context.reads());
        String sql = context.binder().print(forEngine(planned, reads, columns, context.binder()));
        Set<String> inPlace =
                context.inPlace().stream().map(BlockPlanner::input).collect(Collectors.toUnmodifiableSet());
        List<Step> steps = inPlace.isEmpty() ? StepPlanner.plan(planned, reads, columns) : null;
        return new Plan(sql, reads, columns, steps, alternatives, splits, inPlace);
    }

    /** The last changes to a statement that is to run, which keep it clear of DuckDB's faults. */
    static Query forEngine(Query planned, List<Read> reads, List<ResultColumn> columns, Binder binder) {
        return OuterAsOfJoins.apply(UnsignedZeros.apply(planned, reads, columns, binder), binder);
    }

    /** For a query that names all its columns already. */
    private static Map<String, Source> asDeclared(Map<String, Source> sources) {
        return sources.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey,
                        entry -> new Source.Internal(
                                entry.getKey(), entry.getValue().columns())));
    }

    static Query declare(Query query, Map<String, Source> sources, Binder binder) {
        Query named = query.rewrite(block -> block.body() instanceof Select select
                ? block.withBody(select.withFrom(select.from().rewrite(from -> withDistinctColumns(from, sources))))
                : block);
        return HiddenColumns.expose(named, sources, binder);
    }

    /** DuckDB gives a suffix to a table's column whose name an alias has taken, but refuses that of an input. */
    private static Relation withDistinctColumns(Relation from, Map<String, Source> sources) {
        if (!(from instanceof Relation.Table(List<String> path, Relation.Alias alias))) {
            return from;
        }
        Source source = sources.get(path.getLast());
        if (source == null || alias.columns().isEmpty()) {
            return from;
        }
        List<String> written = new ArrayList<>(alias.columns());
        source.columns().stream().skip(written.size()).forEach(column -> written.add(column.name()));
        Set<String> taken = new HashSet<>();
        List<String> names = new ArrayList<>();
        for (String name : written) {
            String free = name;
            for (int suffix = 1; !taken.add(Identifiers.fold(free)); suffix++) {
                free = name + "_" + suffix;
            }
            names.add(free);
        }
        return names.equals(written)
                ? from
                : new Relation.Table(path, new Relation.Alias(alias.name(), names, alias.sample()));
    }

    /** {@code EXISTS (SELECT * ...)} needs none of the columns that it seems to. */
    private static Expr narrowExists(Expr node) {
        if (node instanceof Expr.Subquery subquery
                && subquery.form() == Expr.Subquery.Form.EXISTS
                && subquery.query().body() instanceof Select select
                && subquery.query().orderBy().isEmpty()
                && select.items().equals(List.of(Item.of(Expr.Star.ALL)))
                && !Aggregation.groups(subquery.query(), select)) {
            return subquery.withQuery(
                    subquery.query().withBody(select.withItems(List.of(Item.of(Expr.Literal.of(1))))));
        }
        return node;
    }

    /** The query with a CTE of the same columns for each table. */
    static Query withStubs(Query query, Map<String, Source> sources, Binder binder) {
        Map<String, Source> exposed = new HashMap<>(sources);
        Query declared = declare(query, exposed, binder);
        List<Query.Cte> ctes = new ArrayList<>();
        exposed.forEach((name, source) -> ctes.add(stub(name, source.columns())));
        ctes.addAll(declared.ctes());
        return declared.withCtes(ctes);
    }

    private static Query.Cte stub(String name, List<ResultColumn> columns) {
        List<Item> items = columns.stream()
                .map(column -> new Item(Expr.Cast.of(Expr.Literal.NULL, column.sqlType()), column.name()))
                .toList();
        return new Query.Cte(name, List.of(), Query.of(Select.of(items, new Relation.None(), null)), false, "");
    }
}
