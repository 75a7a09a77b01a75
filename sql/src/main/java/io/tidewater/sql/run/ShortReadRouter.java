package io.tidewater.sql.run;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.KeyOwners;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.scan.ReadAdmission;
import io.tidewater.scan.ReadQueue;
import io.tidewater.scan.batch.BatchScheduler;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.ShortReads;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.plan.Arguments;
import io.tidewater.sql.plan.Literals;
import io.tidewater.sql.run.ShortReadPath.Answer;
import io.tidewater.sql.statement.SqlTokenizer;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Offers each repeated statement to the {@link ShortReadPath}s in turn, without blocking any thread. Whatever is unusual, and every
 * error in the statement or its rights, is left to {@link Coordinator}, which runs it by itself.
 */
public final class ShortReadRouter implements ShortReads {
    private static final CompletableFuture<Optional<QueryPage>> DECLINED =
            CompletableFuture.completedFuture(Optional.empty());

    /** A statement in parentheses has none. */
    private static final Set<String> FIRST_KEYWORDS = Set.of("SELECT", "WITH", "FROM", "");

    /** A failover is over sooner. */
    private static final long LATE_MILLIS = 3_000;

    /** More open reads are a crowd, whose last few still belong to it for a while. */
    private static final int FEW = 8;

    private static final long CROWD_MILLIS = 5_000;

    record Route(ShortReadPath.Prepared statement, ShortReadPath.Counters counters) {}

    private record Wait(CachedPlan plan, Literals statement, CompletableFuture<?> running) {}

    private final PlanCache plans;
    private final QueryLog log;
    private final TokenChecks tokenChecks;
    private final Supplier<Cuts> cuts;
    private final ReadAdmission admission;
    private final OverdueReads overdue;
    private final LongAdder open = new LongAdder();
    private final List<ShortReadPath> paths;
    private volatile Deadline crowded = Deadline.afterMillis(0);

    /** @param paths the cheapest first */
    public ShortReadRouter(Coordinator coordinator, Cluster cluster, Supplier<Cuts> cuts, List<ShortReadPath> paths) {
        this.overdue = new OverdueReads(() -> cluster.state().members().size());
        this.admission = coordinator.readAdmission();
        this.plans = coordinator.planCache();
        this.log = coordinator.log();
        this.tokenChecks = new TokenChecks(
                log.node()
                        .memory()
                        .newBudget(
                                log.node().bytesFor(MemoryShare.READS_AT_TOKEN_CHECKS), TokenChecks.MAX_WAITING_BYTES),
                (tableId, tokens, deadline) -> cuts.get().requireSurvived(tableId, tokens, deadline));
        this.cuts = cuts;
        this.paths = paths;
    }

    @Override
    public CompletableFuture<Optional<QueryPage>> answer(QueryRequest request, Access access) {
        return request.sql().length() > PlanCache.MAX_SQL_CHARS ? DECLINED : new Attempt(request, access).answer();
    }

    @Override
    public KeyOwners ownersOf(QueryRequest request, Access access) {
        if (request.sql().length() > PlanCache.MAX_SQL_CHARS || !mayBeSelect(request.sql())) {
            return KeyOwners.NONE;
        }
        Literals written = new Literals(request.sql(), request.params());
        Literals statement = plans.find(written.sql()) != null
                ? written
                : Objects.requireNonNullElse(PlanCache.shapeOf(written.sql(), written.params()), written);
        CachedPlan plan = plans.find(statement.sql());
        if (plan == null || !access.allows(Access.Right.READ, plan.table)) {
            return KeyOwners.NONE;
        }
        Arguments arguments = new Arguments(statement.params(), plan.parameterCount, Instant.now());
        return routesOf(plan, statement.sql()).stream()
                .findFirst()
                .map(route -> route.statement().owners(statement.params(), arguments))
                .orElse(KeyOwners.NONE);
    }

    private final class Attempt {
        private final QueryRequest request;
        private final Access access;
        private final Literals written;
        private final long beganNanos = System.nanoTime();

        /** What was left of its timeout when it last began with the first path. */
        private int offeredMillis;

        private boolean isLate;

        /** The route that it waits for, if there is a later one. */
        private volatile @Nullable Wait waiting;

        Attempt(QueryRequest request, Access access) {
            this.offeredMillis = request.timeoutMillis();
            this.request = request;
            this.access = access;
            this.written = new Literals(request.sql(), request.params());
        }

        CompletableFuture<Optional<QueryPage>> answer() {
            CompletableFuture<Optional<QueryPage>> answer = start();
            if (!answer.isDone()) {
                overdue.watch(answer, beganNanos, request.timeoutMillis(), () -> alsoOffer(answer));
            }
            return answer;
        }

        /** Statements that no path can take are planned too, so that they can share a plan when they run by themselves. */
        private CompletableFuture<Optional<QueryPage>> start() {
            CachedPlan plan = plans.find(written.sql());
            if (plan != null) {
                return run(plan, written);
            }
            if (!mayBeSelect(written.sql())) {
                return DECLINED;
            }
            Literals shape = Objects.requireNonNullElse(PlanCache.shapeOf(written.sql(), written.params()), written);
            plan = plans.find(shape.sql());
            if (plan != null) {
                return run(plan, shape);
            }
            CompletableFuture<?> planned = plans.consider(shape, request.readsFreshly());
            if (planned.isDone() || !request.readsFreshly()) {
                return run(plans.find(shape.sql()), shape);
            }
            return planned.thenApply(_ -> true)
                    .completeOnTimeout(false, request.timeoutMillis() / 2, TimeUnit.MILLISECONDS)
                    .thenCompose(_ -> run(plans.find(shape.sql()), shape));
        }

        private CompletableFuture<Optional<QueryPage>> run(@Nullable CachedPlan plan, Literals statement) {
            if (plan == null || !request.readsFreshly() || !access.allows(Access.Right.READ, plan.table)) {
                return DECLINED;
            }
            // On its way to a later route, a read would cost the mirrors' thread as much as one that is answered.
            Route usual = plan.usualRoute;
            if (usual != null) {
                try {
                    usual.statement().checkRoom(access.caller(), offeredMillis);
                } catch (TidewaterException refusal) {
                    usual.counters().refused().increment();
                    return CompletableFuture.failedFuture(refusal);
                }
            }
            return offerToAll(plan, statement);
        }

        private CompletableFuture<Optional<QueryPage>> offerToAll(CachedPlan plan, Literals statement) {
            CompletableFuture<Optional<QueryPage>> answer =
                    offer(plan, statement, routesOf(plan, statement.sql()).iterator());
            if (answer == null && !statement.sql().equals(written.sql())) {
                // A literal can suit a path where a parameter in its place does not.
                var _ = plans.consider(written, false);
            }
            return answer == null ? DECLINED : answer;
        }

        /** Null if none of the routes takes the statement. */
        private @Nullable CompletableFuture<Optional<QueryPage>> offer(
                CachedPlan plan, Literals statement, Iterator<Route> routes) {
            while (routes.hasNext()) {
                Route route = routes.next();
                CompletableFuture<Optional<Answer>> running = begin(route, plan, statement.params());
                if (running != null) {
                    open.increment();
                    waiting = routes.hasNext() ? new Wait(plan, statement, running) : null;
                    return running.whenComplete((answer, failure) ->
                                    noteEnd(plan, route, answer != null && answer.isPresent(), failure))
                            .thenCompose(answer -> {
                                if (hasTokens(answer, plan.table)) {
                                    return finish(route, plan.table, answer.orElseThrow());
                                }
                                if (offeredMillis - leftMillis() >= offeredMillis / 4 && admission.isOverloaded()) {
                                    throw tooBusy(route.counters());
                                }
                                route.counters().declined().increment();
                                return Objects.requireNonNullElseGet(
                                        offer(plan, statement, routes), () -> leave(plan, statement, route));
                            });
                }
            }
            return null;
        }

        /** To the last route, while it still waits for an earlier one. If that declines it, it only goes on waiting. */
        private CompletableFuture<Boolean> alsoOffer(CompletableFuture<Optional<QueryPage>> result) {
            Wait first = waiting;
            if (first == null || first.running().isDone()) {
                return CompletableFuture.completedFuture(false);
            }
            CachedPlan plan = first.plan();
            Route route = routesOf(plan, first.statement().sql()).getLast();
            return Objects.requireNonNullElse(
                            begin(route, plan, first.statement().params()),
                            CompletableFuture.completedFuture(Optional.<Answer>empty()))
                    .thenCompose(answer -> !result.isDone() && hasTokens(answer, plan.table)
                            ? finish(route, plan.table, answer.orElseThrow())
                            : DECLINED)
                    .thenApply(page -> {
                        boolean isFirst = page.isPresent() && result.complete(page);
                        if (isFirst) {
                            first.running().cancel(false);
                        }
                        return isFirst;
                    });
        }

        private boolean hasTokens(Optional<Answer> answer, TableDefinition table) {
            return answer.isPresent() && mayHaveTokens(cutOf(answer.get(), table), ofLogs(request.after(), table));
        }

        /**
         * For a read that every path has declined. If it is one of many that have waited in vain, it would cost more by itself, and
         * still fail. So it waits for a cut, which all such reads share and whose error names a missing leader, and then starts again.
         */
        private CompletableFuture<Optional<QueryPage>> leave(CachedPlan plan, Literals statement, Route last) {
            int waitedMillis = offeredMillis - leftMillis();
            isLate = isLate || (waitedMillis >= LATE_MILLIS && isCrowded());
            if (!isLate || waitedMillis < offeredMillis / 4) {
                return DECLINED;
            }
            return cuts.get()
                    .choose(plan.table.id(), List.of(), List.of(), false, Deadline.afterMillis(leftMillis() * 3L / 4))
                    .thenCompose(_ -> {
                        if (leftMillis() >= BatchScheduler.LEAST_TIMEOUT_MILLIS + ReadQueue.TARGET_MILLIS) {
                            offeredMillis = leftMillis();
                            return run(plans.find(statement.sql()), statement);
                        }
                        throw tooBusy(last.counters());
                    });
        }

        private @Nullable CompletableFuture<Optional<Answer>> begin(
                Route route, CachedPlan plan, List<@Nullable Object> params) {
            try {
                return route.statement()
                        .run(
                                params,
                                new Arguments(params, plan.parameterCount, access.clockAt(Instant.now())),
                                access.caller(),
                                leftMillis());
            } catch (TidewaterException e) {
                return e.code() == ErrorCode.OVERLOADED ? CompletableFuture.failedFuture(e) : null;
            }
        }

        /** Only a leader can tell whether a token of an earlier epoch survived. If it did, the rows that were read have it. */
        private CompletableFuture<Optional<QueryPage>> finish(Route route, TableDefinition table, Answer answer) {
            if (cutOf(answer, table).provesAll(ofLogs(request.after(), table))) {
                return CompletableFuture.completedFuture(logged(route, table, answer));
            }
            Deadline deadline = Deadline.afterMillis(leftMillis() / 2);
            long bytes = answer.page().batches().stream()
                    .mapToLong(ColumnBatch::sizeBytes)
                    .sum();
            return tokenChecks
                    .survived(table.id(), request.after(), bytes, deadline)
                    .thenApply(isProved -> {
                        if (isProved) {
                            return logged(route, table, answer);
                        }
                        route.counters().declined().increment();
                        return Optional.empty();
                    });
        }

        private Optional<QueryPage> logged(Route route, TableDefinition table, Answer answer) {
            long rows = 0;
            for (ColumnBatch batch : answer.page().batches()) {
                rows += batch.rowCount();
            }
            route.counters().answered().increment();
            log.noteAnswered(request.sql(), access, table, beganNanos, rows, answer.lastNode());
            return Optional.of(answer.page());
        }

        private int leftMillis() {
            return request.begunAt(beganNanos).timeoutMillis();
        }
    }

    private List<Route> routesOf(CachedPlan plan, String sql) {
        List<Route> routes = plan.routes;
        if (routes == null) {
            // Every path gives rows as they are stored, also those that an ERASE has not removed yet.
            routes = paths.stream()
                    .filter(_ -> !plan.table.isErasing())
                    .flatMap(path -> path.prepare(sql, plan).map(ready -> new Route(ready, path.counters())).stream())
                    .toList();
            plan.routes = routes;
        }
        return routes;
    }

    private static boolean mayBeSelect(String sql) {
        try {
            return FIRST_KEYWORDS.contains(SqlTokenizer.firstKeyword(sql));
        } catch (TidewaterException _) {
            return false;
        }
    }

    private boolean isCrowded() {
        if (open.sum() > FEW) {
            crowded = Deadline.afterMillis(CROWD_MILLIS);
        }
        return !crowded.hasPassed();
    }

    private static TidewaterException tooBusy(ShortReadPath.Counters counters) {
        counters.refused().increment();
        return QueryErrors.overloaded(
                "The nodes are too busy to answer this read in time", ReadQueue.LEAST_BACKOFF_MILLIS);
    }

    @SuppressWarnings("ReferenceEquality") // A plan makes each of its routes once.
    private void noteEnd(CachedPlan plan, Route route, boolean isAnswered, @Nullable Throwable failure) {
        open.decrement();
        boolean isRefused = failure != null && TidewaterException.from(failure).code() == ErrorCode.OVERLOADED;
        if (isRefused) {
            route.counters().refused().increment();
        }
        if ((isAnswered || isRefused) && plan.usualRoute != route) {
            plan.usualRoute = route;
        }
    }

    private static Cut cutOf(Answer answer, TableDefinition table) {
        return Objects.requireNonNull(answer.page().head())
                .cut()
                .cuts()
                .getFirst()
                .ofLogs(table.partitionCount());
    }

    /** An answer stands only if it has all the table's edits, and so the rows that a token's have added. */
    private static List<Token> ofLogs(List<Token> tokens, TableDefinition table) {
        return !table.isEdited()
                ? tokens
                : tokens.stream()
                        .map(token -> token.mapCuts(
                                cut -> cut.tableId() == table.id() ? cut.ofLogs(table.partitionCount()) : cut))
                        .toList();
    }

    /** Whether the cut has the tokens' rows and versions of its table, unless those were lost. */
    private static boolean mayHaveTokens(Cut cut, List<Token> tokens) {
        if (cut.provesAll(tokens)) {
            return true;
        }
        return tokens.stream()
                        .flatMap(token -> token.cuts().stream())
                        .noneMatch(named ->
                                named.tableId() == cut.tableId() && named.schemaVersion() > cut.schemaVersion())
                && tokens.stream()
                        .flatMap(Token::allMarks)
                        .filter(mark -> mark.tableId() == cut.tableId())
                        .allMatch(mark -> mark.partition() < cut.partitionCount()
                                && mark.position() <= cut.position(mark.partition()));
    }
}
