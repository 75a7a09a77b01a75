package io.tidewater.sql.plan;

import io.tidewater.core.Deadline;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.cache.Memo;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The plans that a statement can have when its tables turn out to be large. They are made when they are first wanted, and kept with
 * its ordinary plan, so a short query pays nothing for them. Any thread may call, and calls block.
 */
public final class AlternativePlans {
    private static final int KEPT = 8;

    /** Judges by the sizes of one run's tables. */
    public interface Costs {
        /** Those that are worth taking, the best first. */
        List<Split.Option> rank(List<Split.Option> options);

        /** Hears of each that is taken. */
        void take(Split.Option option, Split split);

        /** Whether the statement's rows are stored, which parts can do if they give the result. */
        boolean isStored();

        /** Whether the coordinator should read this table in place. */
        boolean readsInPlace(String input);
    }

    private record Choice(int block, List<ColumnOrigin> by, boolean isWhole) {}

    private record Shape(List<String> splits, Set<String> inPlace) {}

    private final Query statement;
    private final KeyFlow flow;
    private final Map<String, Source> sources;
    private final Set<Long> smallTables;
    private final Map<String, List<Expr>> inferred = new HashMap<>();
    private final Map<String, List<Conditions.Condition>> hints = new HashMap<>();
    private final BiFunction<Arguments, Deadline, Binder> binders;
    private final Memo<Choice, Optional<SplitPlanner.Planned>> splits = new Memo<>(KEPT);
    private final Memo<Shape, Optional<Plan>> plans = new Memo<>(KEPT);
    private final AtomicInteger splitCount = new AtomicInteger();

    AlternativePlans(
            Query statement,
            Map<String, Source> sources,
            Set<Long> smallTables,
            BiFunction<Arguments, Deadline, Binder> binders) {
        this.statement = statement;
        this.sources = sources;
        this.smallTables = smallTables;
        this.binders = binders;
        flow = new KeyFlow(statement, sources);
        for (KeyFlow.Inferred found : flow.inferred()) {
            Column column = found.target().column();
            Expr name = Expr.Name.of(found.table().alias().name(), column.name());
            Expr own = found.condition().rewrite(node -> node instanceof Expr.Name ? name : node);
            if (column.type().equals(found.compared().type())
                    && Comparisons.cannotFail(own, new Scope(List.of(found.table()), sources))) {
                inferred.computeIfAbsent(found.target().source(), _ -> new ArrayList<>())
                        .add(own);
            } else {
                hints.computeIfAbsent(found.target().input(), _ -> new ArrayList<>())
                        .addAll(Conditions.find(List.of(own), _ -> Optional.of(column)));
            }
        }
    }

    /** How many it keeps track of. */
    int columnCount() {
        return flow.columnCount();
    }

    /** By table, the conditions that follow from the statement's. */
    Map<String, List<Expr>> inferred() {
        return inferred;
    }

    /** More such conditions on a read, which could fail as SQL. Rows may be pruned by them if their values allow it. */
    public List<Conditions.Condition> hintsFor(String input) {
        return hints.getOrDefault(input, List.of());
    }

    /** Each list is a column, and then those of other tables whose rows count only if they have one of its values. */
    public List<List<ColumnOrigin>> joinedColumns() {
        return flow.facts().leaders().stream().map(flow.facts()::withFollowers).toList();
    }

    /** Empty if the ordinary plan is the best. */
    public Optional<Plan> plan(List<ResultColumn> columns, Costs costs, Arguments arguments, Deadline deadline) {
        KeyFlowFacts facts = flow.facts();
        // The ordinary plan streams, and stops when the reader has enough.
        boolean streams = !facts.groups
                && (facts.sources.size() < 2
                        || (statement.limit().count() != null
                                && statement.orderBy().isEmpty()));
        // A recursive step would read a table in place again each time.
        boolean recurses =
                statement.blocks().flatMap(block -> block.ctes().stream()).anyMatch(Query.Cte::recursive);
        if ((streams && !(costs.isStored() && mayBeResult(statement)))
                || recurses
                || statement.allNodes().anyMatch(Expr.Collate.class::isInstance)) {
            return Optional.empty();
        }
        Search search = new Search(costs, arguments, deadline);
        Query rest = streams
                ? search.split(statement, List.of(), true).orElse(statement)
                : search.visit(statement, List.of(), true);
        if (streams && search.taken.isEmpty()) {
            return Optional.empty();
        }
        Set<String> inPlace = KeyFlow.tableNames(rest)
                .filter(name -> sources.containsKey(name) && costs.readsInPlace(BlockPlanner.input(name)))
                .collect(Collectors.toUnmodifiableSet());
        if (search.taken.isEmpty() && inPlace.isEmpty()) {
            return Optional.empty();
        }
        return plans.get(
                new Shape(
                        search.taken.stream().map(SplitPlanner.Planned::source).toList(), inPlace),
                deadline,
                () -> {
                    Map<String, Source> all = new HashMap<>(sources);
                    search.taken.forEach(each -> all.put(
                            each.source(),
                            new Source.Internal(each.source(), each.split().columns())));
                    BlockPlanner.Context context = context(all, inPlace, arguments, deadline);
                    return context.binder()
                            .columnsAlone(rest)
                            .filter(columns.stream()
                                    .map(column -> column.withPostgresType(null))
                                    .toList()::equals)
                            .map(_ -> Planner.pushDown(
                                    rest,
                                    context,
                                    columns,
                                    null,
                                    search.taken.stream()
                                            .map(SplitPlanner.Planned::split)
                                            .toList()));
                });
    }

    private boolean mayBeResult(Query block) {
        return block.orderBy().isEmpty() && block.limit().equals(Query.Limit.NONE) && block.equals(statement);
    }

    private BlockPlanner.Context context(
            Map<String, Source> all, Set<String> inPlace, Arguments arguments, Deadline deadline) {
        Binder binder = binders.apply(arguments, deadline);
        all.forEach((name, source) -> binder.declare(name, source.columns()));
        return new BlockPlanner.Context(all, smallTables, true, binder, new ArrayList<>(), inferred, inPlace);
    }

    /** Finds the outermost blocks that are worth splitting. */
    private final class Search {
        final List<SplitPlanner.Planned> taken = new ArrayList<>();
        private final Costs costs;
        private final Arguments arguments;
        private final Deadline deadline;

        Search(Costs costs, Arguments arguments, Deadline deadline) {
            this.costs = costs;
            this.arguments = arguments;
            this.deadline = deadline;
        }

        /** @param isClosed whether the block can see no column of another */
        Query visit(Query block, List<Query.Cte> outer, boolean isClosed) {
            if (BlockPlanner.ordersByExpression(block)) {
                return block;
            }
            Query own = split(block, outer, isClosed).orElse(block);
            List<Query.Cte> visible =
                    Stream.concat(outer.stream(), own.ctes().stream()).toList();
            Query body = own.withCtes(List.of())
                    .mapQueries(inner -> visit(inner, visible, isClosed && comesFirst(inner, own)));
            return SplitPlanner.withCtesInUse(
                    body.withCtes(own.ctes()),
                    List.of(),
                    cte -> cte.recursive() ? cte : cte.with(cte.name(), visit(cte.query(), visible, isClosed)));
        }

        private static boolean comesFirst(Query inner, Query block) {
            return !(block.body() instanceof Select select)
                    || (Scope.visible(select.from()).getFirst() instanceof Relation.Derived first
                            && first.query().equals(inner));
        }

        private Optional<Query> split(Query query, List<Query.Cte> outer, boolean isClosed) {
            KeyFlow.Block block = flow.block(query);
            if (block == null || passesOrderOn(block) || (!isClosed && namesItemInQualify(block.names()))) {
                return Optional.empty();
            }
            Map<Split.Option, Boolean> areWhole = new LinkedHashMap<>();
            options(block.result(), _ -> false).forEach(option -> areWhole.put(option, true));
            if (Aggregation.groups(query, block.names().select())) {
                options(block.filtered(), by -> countsDistinct(block.names(), by))
                        .forEach(option -> areWhole.putIfAbsent(option, false));
            } else if (!block.result().facts().groups
                    && block.result().facts().sources.size() < 2
                    && !(costs.isStored() && mayBeResult(query))) {
                return Optional.empty();
            }
            for (Split.Option option : costs.rank(List.copyOf(areWhole.keySet()))) {
                Choice choice = new Choice(block.number(), option.by(), areWhole.getOrDefault(option, false));
                Optional<SplitPlanner.Planned> planned = splits.get(choice, deadline, () -> plan(block, outer, choice));
                if (planned.isPresent()) {
                    taken.add(planned.get());
                    costs.take(option, planned.get().split());
                    return planned.map(SplitPlanner.Planned::rest);
                }
            }
            return Optional.empty();
        }

        private Optional<SplitPlanner.Planned> plan(KeyFlow.Block block, List<Query.Cte> outer, Choice choice) {
            try {
                SplitPlanner planner = new SplitPlanner(
                        block.names(),
                        outer,
                        choice.by(),
                        "source_parts_" + splitCount.incrementAndGet(),
                        context(sources, Set.of(), arguments, deadline));
                SplitPlanner.Planned planned = choice.isWhole() ? planner.whole() : planner.partial();
                return Optional.of(
                        choice.isWhole() && mayBeResult(block.names().block())
                                ? new SplitPlanner.Planned(planned.split().asResult(), planned.source(), planned.rest())
                                : planned);
            } catch (NotPushable _) {
                return Optional.empty();
            }
        }
    }

    /** Whether its rows may come in the order of a subquery's, which parts would lose. That subquery can still be split. */
    private static boolean passesOrderOn(KeyFlow.Block block) {
        BlockNames names = block.names();
        return block.filtered().facts().sorts
                && names.block().orderBy().isEmpty()
                && names.keySets().isEmpty()
                && !(names.select().from() instanceof Relation.Join);
    }

    /** There a column of an enclosing block would come first. */
    private static boolean namesItemInQualify(BlockNames names) {
        return Stream.ofNullable(names.select().qualify())
                .flatMap(condition -> condition.nodes(Expr.Name.class))
                .anyMatch(name -> names.isAlias(name.path().getFirst()));
    }

    private static Stream<Split.Option> options(KeyFlow.Rows rows, Predicate<ColumnOrigin> isGroupedBy) {
        KeyFlowFacts facts = rows.facts();
        List<String> inputs = facts.sources.stream().map(BlockPlanner::input).toList();
        return rows.divisors().stream()
                .map(divisor -> {
                    Set<String> seen = new HashSet<>();
                    return facts.withFollowers(divisor).stream()
                            .filter(each -> seen.add(each.source()))
                            .toList();
                })
                .filter(by -> facts.choices.stream().noneMatch(keys -> Collections.disjoint(keys, by)))
                .map(by ->
                        new Split.Option(by, inputs, facts.holdsRows, facts.groups || isGroupedBy.test(by.getFirst())));
    }

    /** Unsplit, such an aggregate makes the column one more key of the partial rows. */
    private static boolean countsDistinct(BlockNames names, ColumnOrigin column) {
        return names.block().expressions().stream()
                .flatMap(expr -> expr.nodes(Expr.Call.class))
                .filter(call -> call.distinct() && call.arguments().size() == 1)
                .flatMap(call -> names.from().find(call.argument(0)).stream())
                .anyMatch(field -> column.equals(field.origin()));
    }
}
