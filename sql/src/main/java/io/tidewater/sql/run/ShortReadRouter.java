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
import io.tidewater.core.wire.Method;
import io.tidewater.scan.ReadQueue;
import io.tidewater.scan.batch.BatchScheduler;
import io.tidewater.scan.engine.QueryErrors;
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

    private static final long SWEEP_MILLIS = 250;

    record Route(ShortReadPath.Prepared statement, ShortReadPath.Counters counters, boolean isDear) {}

    private final PlanCache plans;
    private final QueryLog log;
    private final TokenChecks tokenChecks;
    private final Supplier<Cuts> cuts;
    private final StarvationGate starvation;
    private final List<ShortReadPath> paths;
    private volatile Deadline nextSweep = Deadline.afterMillis(0);

    /** @param paths the cheapest first */
    public ShortReadRouter(Coordinator coordinator, Supplier<Cuts> cuts, List<ShortReadPath> paths) {
        this.starvation =
                new StarvationGate(coordinator.log().node().peers().loopOf(Method.Lane.CONTROL), Deadline::nowMillis);
        this.plans = coordinator.planCache();
        this.log = coordinator.log();
        this.tokenChecks = new TokenChecks(
                log.node()
                        .memory()
                        .newBudget(
                                log.node().bytesFor(MemoryShare.READS_AT_TOKEN_CHECKS), TokenChecks.MAX_WAITING_BYTES),
                (tableId, tokens, deadline) -> cuts.get().choose(tableId, tokens, List.of(), false, deadline));
        this.cuts = cuts;
        this.paths = paths;
    }

    @Override
    public CompletableFuture<Optional<QueryPage>> answer(QueryRequest request, Access access) {
        return request.sql().length() > PlanCache.MAX_SQL_CHARS ? DECLINED : new Attempt(request, access).start();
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
        private StarvationGate.Pass admitted = _ -> {};

        Attempt(QueryRequest request, Access access) {
            this.offeredMillis = request.timeoutMillis();
            this.request = request;
            this.access = access;
            this.written = new Literals(request.sql(), request.params());
        }

        /** Statements that no path can take are planned too, so that they can share a plan when they run by themselves. */
        CompletableFuture<Optional<QueryPage>> start() {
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
            FloodGate gate = plan.floodGate;
            if (gate == null) {
                return route(plan, statement);
            }
            long nowNanos = System.nanoTime();
            if (gate.isOver(nowNanos)) {
                plan.floodGate = null;
                return route(plan, statement);
            }
            if (!gate.admits(access.caller(), leftMillis(), nowNanos)) {
                routesOf(plan, statement.sql()).getLast().counters().refused().increment();
                return CompletableFuture.failedFuture(QueryErrors.overloaded(
                        "This statement comes far more often than it can be answered", gate.backoffMillis(nowNanos)));
            }
            return DECLINED.thenCompose(_ -> route(plan, statement))
                    .whenComplete((page, _) ->
                            gate.ended(access.caller(), page != null && page.isPresent(), System.nanoTime()));
        }

        private CompletableFuture<Optional<QueryPage>> route(CachedPlan plan, Literals statement) {
            List<Route> routes = routesOf(plan, statement.sql());
            if (routes.isEmpty()) {
                // By itself it costs as much as dozens of the reads that are being refused.
                return starvation.isFlooding(access.caller())
                        ? CompletableFuture.failedFuture(tooBusy(paths.getLast().counters()))
                        : offerToAll(plan, statement);
            }
            StarvationGate.Pass pass = starvation.admit(access.caller());
            if (pass == null) {
                return CompletableFuture.failedFuture(tooBusy(routes.getFirst().counters()));
            }
            admitted = pass;
            return DECLINED.thenCompose(_ -> offerToAll(plan, statement))
                    .whenComplete((_, failure) -> pass.end(failure == null))
                    .thenApply(page -> {
                        if (page.isEmpty() && starvation.isFlooding(access.caller())) {
                            throw tooBusy(routes.getLast().counters());
                        }
                        return page;
                    });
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
                if (route.isDear() && !admitted.mayTakeDearPath()) {
                    return CompletableFuture.failedFuture(tooBusy(route.counters()));
                }
                CompletableFuture<Optional<Answer>> running = begin(route, plan, statement.params());
                if (running != null) {
                    return running.whenComplete((_, failure) -> noteRefusal(plan, route, failure))
                            .thenCompose(answer -> {
                                if (answer.isPresent() && mayHaveTokens(cutOf(answer.get()), request.after())) {
                                    return finish(route, plan.table, answer.get());
                                }
                                if (offeredMillis - leftMillis() >= offeredMillis / 4 && starvation.isOverloaded()) {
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

        /**
         * For a read that every path has declined. If it is one of many that have waited in vain, it would cost more by itself, and
         * still fail. So it waits for a cut, which all such reads share and whose error names a missing leader, and then starts again.
         */
        private CompletableFuture<Optional<QueryPage>> leave(CachedPlan plan, Literals statement, Route last) {
            int waitedMillis = offeredMillis - leftMillis();
            isLate = isLate || (waitedMillis >= LATE_MILLIS && starvation.isCrowded());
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
                                new Arguments(params, plan.parameterCount, Instant.now()),
                                access.caller(),
                                leftMillis());
            } catch (TidewaterException _) {
                return null;
            }
        }

        /** Only a leader can tell whether a token of an earlier epoch survived. If it did, the rows that were read have it. */
        private CompletableFuture<Optional<QueryPage>> finish(Route route, TableDefinition table, Answer answer) {
            if (cutOf(answer).provesAll(request.after())) {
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
                    .flatMap(path -> path
                            .prepare(sql, plan)
                            .map(ready -> new Route(ready, path.counters(), !path.equals(paths.getFirst())))
                            .stream())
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

    /** The flood's reads that got in before the refusals began would time out, without a hint. */
    private void refuseLateReads() {
        for (RunningQuery query : log.running()) {
            if (isLateRead(query) && starvation.isFlooding(query.access().caller())) {
                query.end(tooBusy(paths.getLast().counters()));
            }
        }
    }

    static boolean isLateRead(RunningQuery query) {
        return query.elapsedMicros() / 1_000 >= query.request().timeoutMillis() * 2L / 3
                && query.request().readsFreshly()
                && query.sql().stripLeading().regionMatches(true, 0, "select", 0, 6)
                && !query.isLong()
                && query.rows() == 0;
    }

    private TidewaterException tooBusy(ShortReadPath.Counters counters) {
        if (nextSweep.hasPassed()) {
            nextSweep = Deadline.afterMillis(SWEEP_MILLIS);
            Thread.startVirtualThread(this::refuseLateReads);
        }
        counters.refused().increment();
        return QueryErrors.overloaded(
                "The nodes are too busy to answer this read in time", ReadQueue.LEAST_BACKOFF_MILLIS);
    }

    private static void noteRefusal(CachedPlan plan, Route route, @Nullable Throwable failure) {
        if (failure != null && TidewaterException.from(failure).code() == ErrorCode.OVERLOADED) {
            route.counters().refused().increment();
            Long hintMillis = TidewaterException.from(failure).problem().retryAfterMillis();
            if (plan.floodGate == null && hintMillis != null && hintMillis >= ReadQueue.LEAST_BACKOFF_MILLIS) {
                plan.floodGate = new FloodGate(System.nanoTime());
            }
        }
    }

    private static Cut cutOf(Answer answer) {
        return Objects.requireNonNull(answer.page().head()).cut().cuts().getFirst();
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
