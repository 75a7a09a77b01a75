package io.tidewater.cuts;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.Level;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.Watermarks;
import io.tidewater.cuts.route.LeaderRound;
import io.tidewater.cuts.route.LeaderRouter;
import io.tidewater.cuts.route.TableLookup;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.node.Fanout;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.ShortReads;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.stage.EditCommits;
import io.tidewater.spi.stage.HeldKeys;
import io.tidewater.spi.stage.KeyHold;
import io.tidewater.spi.table.TableDefinition;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Watermarks, waits and cuts for any table, from any node. Nothing here blocks. */
public final class Stages implements Cuts {
    /** A short read that has not got the count of edits by then takes the general path. */
    private static final long SHORT_READ_MILLIS = 1_000;

    /** How long a leader that has just given its figures gets to say whether a token has survived. */
    private static final long CHECK_MILLIS = 2_000;

    private final Fanout fanout;
    private final Cluster cluster;
    private final TableLookup tables;
    private final LeaderRouter router;
    private final WatermarkFollowers followers;
    private final CutChooser chooser;
    private final FloorsInForce floors;
    private final StartRecords starts;
    private final ResolvedDeletes resolvedDeletes;
    private final StagesOfAddedRows addedRows;
    private final ExpiringRows expiringRows;
    private final HeldWrites heldWrites;
    private final KeyHolds keyHolds;
    private final CountedEdits countedEdits;
    private final EditCommitter editCommitter;
    private final Catalog catalog;
    private final Executor executor;
    private final Map<Long, TableCutState> memories = new ConcurrentHashMap<>();

    public Stages(
            NodeContext node,
            Cluster cluster,
            TableLookup tables,
            LeaderRouter router,
            StageSources sources,
            ScheduledExecutorService timer) {
        this.fanout = node.peers().fanout();
        this.cluster = cluster;
        this.tables = tables;
        this.router = router;
        this.executor = timer;
        this.followers = new WatermarkFollowers(this::progress, this::awaitChange, timer);
        this.catalog = sources.catalog();
        this.floors = new FloorsInForce(cluster, catalog);
        this.starts = new StartRecords(fanout, cluster, sources.hotTier(), catalog);
        this.expiringRows = new ExpiringRows(cluster, catalog, timer);
        this.heldWrites = new HeldWrites(node, cluster);
        this.keyHolds = new KeyHolds(node, cluster);
        Executor blocking = work -> Thread.ofVirtual().name("edits").start(work);
        ProducerCalls producers = new ProducerCalls(node.peers(), cluster, router, sources.logs(), catalog);
        AnnouncedEdits announced = new AnnouncedEdits(producers, catalog, blocking);
        this.resolvedDeletes = new ResolvedDeletes(cluster, tables, sources.derived(), announced, timer);
        this.addedRows = new StagesOfAddedRows(cluster, sources, announced, timer);
        this.countedEdits = new CountedEdits(cluster, catalog, announced, timer);
        this.editCommitter = new EditCommitter(
                node.nodeId(), node.background(), cluster, catalog, producers, announced, this, blocking);
        this.chooser = new CutChooser(
                fanout,
                router,
                catalog,
                tables,
                floors,
                starts,
                new IsolationDetector(node.nodeId(), cluster, timer),
                countedEdits::fresh,
                timer);
        cluster.subscribe(state -> memories.keySet().retainAll(state.tables().keySet()));

        LeaderWatermarks figures =
                new LeaderWatermarks(node.nodeId(), cluster, sources, starts, node.background(), timer);
        new LagGauges(node, cluster, figures, sources.derived(), timer);
        LeaderWaits waits = new LeaderWaits(
                node.nodeId(),
                cluster,
                sources,
                timer,
                node.memory().newCrowdBudget(node.bytesFor(MemoryShare.WAITS_AT_LEADER)));

        node.metrics()
                .gauge(
                        "stage_waiters",
                        "Callers waiting for a stage of a partition that this node leads",
                        waits::waiting);
        fanout.serve(
                StageProtocol.AWAIT,
                (wait, marks, _) -> waits.awaitServed(
                        wait.tableId(), marks, wait.stage(), Deadline.afterMillis(wait.timeoutMillis())));
        fanout.serve(
                StageProtocol.CUT,
                (tableId, after, _) -> waits.await(
                                tableId, after.marks(), Stage.REPLICATED, Deadline.afterMillis(after.timeoutMillis()))
                        .thenCompose(_ -> figures.replicated(tableId)));
        fanout.serve(StageProtocol.LAST_ROWS, (_, marks, _) -> sources.hotTier().lastRowsBefore(marks));
        fanout.serve(StageProtocol.VOUCH, (led, _, _) -> figures.vouched(led.tableId(), led.leaderId()));
        fanout.serve(
                StageProtocol.FIGURES,
                (tableId, _, _) -> expiringRows
                        .whenAllInLog(known(tableId), Deadline.afterMillis(CHECK_MILLIS))
                        .thenCompose(_ -> figures.all(known(tableId), waits.changeCount(tableId), timer)));
        fanout.serve(
                StageProtocol.CHANGE,
                (change, seenChangeCount, _) -> waits.awaitChange(
                        known(change.tableId()).id(), seenChangeCount, Deadline.afterMillis(change.timeoutMillis())));
    }

    /** Every write must reach this node's logs through it. */
    public WriteGate writeGate() {
        return (request, log) -> heldWrites.append(request, passed -> expiringRows.append(passed, log));
    }

    @Override
    public EditCommits editCommits() {
        return editCommitter;
    }

    /** How many edits a fresh cut of the table would have. Like a read with {@code stale_ok}, it can do without the leaders. */
    public CompletableFuture<Integer> countEdits(long tableId, Deadline deadline) {
        return countedEdits.count(tableId, deadline.atMostMillis(SHORT_READ_MILLIS), deadline);
    }

    @Override
    public KeyHold hold(long tableId, int schemaVersion, HeldKeys keys, Deadline deadline) {
        return keyHolds.begin(tableId, schemaVersion, keys, this, deadline);
    }

    @Override
    public CompletableFuture<Chosen> choose(
            long tableId, List<Token> after, List<Token> at, boolean staleOk, Deadline deadline) {
        return admit(after, tableId, deadline)
                .thenCompose(lower -> admit(at, tableId, deadline)
                        .thenCompose(exact -> chooseAdmitted(tableId, lower, exact, staleOk, deadline)))
                .thenCompose(chosen -> tables.withSchema(tableId, chosen.cut().schemaVersion(), deadline)
                        .thenCompose(table -> {
                            Chosen asked = CountedDeletions.asAskedFor(chosen, table.definition(), after, at);
                            return !table.definition().isEdited()
                                    ? CompletableFuture.completedFuture(asked)
                                    : (at.isEmpty()
                                                    ? countedEdits.atLeast(asked.cut(), after, deadline)
                                                    : countedEdits.exact(asked.cut(), after, at, deadline))
                                            .thenApply(cut -> new Chosen(cut, asked.behind(), asked.lostStarts()));
                        }));
    }

    @Override
    public CompletableFuture<?> requireSurvived(long tableId, List<Token> tokens, Deadline deadline) {
        Function<List<Token>, CompletableFuture<Void>> check =
                some -> chooser.requireSurvived(tableId, TokenMarks.in(known(tableId), some), deadline);
        return admit(tokens, tableId, deadline)
                .thenCompose(own ->
                        StartRecords.orWithout(own, check.apply(own), lowered -> check.apply(lowered.apply(own))));
    }

    @Override
    public CompletableFuture<List<Token>> admit(List<Token> tokens, long tableId, Deadline deadline) {
        int version = CountedDeletions.versionIn(tokens, tableId);
        CompletableFuture<?> heard = version == 0 || !cluster.state().tables().containsKey(tableId)
                ? CompletableFuture.completedFuture(null)
                : tables.withSchema(tableId, version, deadline);
        return heard.thenApply(_ -> check().admit(tokens, tableId))
                .thenCompose(admitted ->
                        countedEdits.admit(tokens, tableId, deadline).thenApply(_ -> admitted));
    }

    private TokenCheck check() {
        return new TokenCheck(cluster.state());
    }

    /**
     * Short reads compare positions as they are, so they get only the tokens that allow it. An answer whose cut would lack a last
     * row is dropped, since the general path gets that with its positions. So is one that lacks an edit. */
    public ShortReads forClients(ShortReads reads) {
        ShortReads completed = reads.mapCuts(cut -> isEdited(cut)
                ? countedEdits
                        .ifFresh(cut.cuts().getFirst(), Deadline.afterMillis(SHORT_READ_MILLIS))
                        .thenCompose(fresh -> fresh.map(whole -> withLastRows(cut.mapCuts(_ -> whole)))
                                .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty())))
                : withLastRows(cut));
        return reads.answeringBy(
                (request, access) -> check().passes(request.after()) && countedEdits.knowsAll(request.after())
                        ? completed.answer(request, access)
                        : CompletableFuture.completedFuture(Optional.empty()));
    }

    private CompletableFuture<Optional<Token>> withLastRows(Token cut) {
        return forClient(cut).thenApply(token -> Optional.of(token).filter(Token::hasAllLastRows));
    }

    /** A short read is of one table. */
    private boolean isEdited(Token cut) {
        TablePlacement table = cut.cuts().isEmpty()
                ? null
                : cluster.state().tables().get(cut.cuts().getFirst().tableId());
        return table != null && table.definition().isEdited();
    }

    private CompletableFuture<Chosen> chooseAdmitted(
            long tableId, List<Token> after, List<Token> at, boolean staleOk, Deadline deadline) {
        return StartRecords.orWithout(
                Stream.concat(after.stream(), at.stream()).toList(),
                chooseAsGiven(tableId, after, at, staleOk, deadline),
                lowered -> chooseAsGiven(tableId, lowered.apply(after), lowered.apply(at), staleOk, deadline)
                        .thenApply(chosen -> new Chosen(chosen.cut(), chosen.behind(), true)));
    }

    @Override
    public CompletableFuture<Token> forClient(Token token) {
        return starts.complete(token);
    }

    /** The figures as a client with this access gets them. */
    public CompletableFuture<Watermarks> forClient(TableProgress progress, Access access) {
        Map<String, Watermarks.Stage> stages =
                new LinkedHashMap<>(progress.shownTo(access).toWatermarks().stages());
        Map<String, CompletableFuture<Token>> tokens = new HashMap<>();
        stages.forEach((name, stage) -> {
            if (stage.token() != null) {
                tokens.put(name, forClient(stage.token()));
            }
        });
        return CompletableFuture.allOf(tokens.values().toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> {
                    tokens.forEach((name, token) -> stages.computeIfPresent(
                            name, (_, stage) -> new Watermarks.Stage(token.join(), stage.positions(), stage.behind())));
                    return new Watermarks(stages);
                });
    }

    private CompletableFuture<Chosen> chooseAsGiven(
            long tableId, List<Token> after, List<Token> at, boolean staleOk, Deadline deadline) {
        CompletableFuture<?>[] named = TokenMarks.tablesOf(
                        Stream.concat(after.stream(), at.stream()).toList())
                .stream()
                .map(id -> tables.ofToken(id, deadline))
                .toArray(CompletableFuture<?>[]::new);
        int schemaVersion =
                Math.max(CountedDeletions.versionIn(after, tableId), CountedDeletions.versionIn(at, tableId));
        return CompletableFuture.allOf(named)
                .thenCompose(_ -> tables.withSchema(tableId, schemaVersion, deadline))
                .thenCompose(table -> at.isEmpty()
                        ? chooser.latest(table, memoryOf(table), after, staleOk, deadline)
                        : chooser.exact(table, after, at, deadline));
    }

    @Override
    public CompletableFuture<Floors> floors(long tableId, Deadline deadline) {
        return floors.of(tableId, deadline);
    }

    @Override
    public CompletableFuture<Watermarks> watermarks(long tableId, Deadline deadline) {
        return progress(tableId, deadline).thenApplyAsync(TableProgress::toWatermarks, executor);
    }

    @Override
    public CompletableFuture<Boolean> makeAllDurable(long tableId, Deadline deadline) {
        return progressOf(tables.withSchema(tableId, 0, deadline), deadline).thenCompose(figures -> {
            Token ends = Objects.requireNonNull(figures.toWatermarks().stages().get(Level.ACCEPTED.label()))
                    .token();
            return ends == null
                    ? CompletableFuture.completedFuture(false)
                    : admitAndAwait(figures.table().definition(), List.of(ends), Level.DURABLE.label(), deadline)
                            .thenApply(_ -> true);
        });
    }

    @Override
    public CompletableFuture<Cut> watermarkBeyond(
            long tableId, String stage, @Nullable Cut start, Deadline wait, Deadline deadline) {
        return followers.follow(tableId, stage, start, wait, deadline);
    }

    public CompletableFuture<TableProgress> progress(long tableId, Deadline deadline) {
        return progressOf(tables.byId(tableId, deadline), deadline);
    }

    private CompletableFuture<TableProgress> progressOf(CompletableFuture<TablePlacement> table, Deadline deadline) {
        return collect(table, deadline)
                .thenCompose(figures -> figures.table().definition().isEdited()
                        ? countedEdits
                                .count(figures, deadline)
                                .thenCompose(counted -> addedRows.hold(counted, deadline))
                        : CompletableFuture.completedFuture(figures))
                .thenCompose(figures -> resolvedDeletes.hold(figures, deadline))
                .thenCompose(figures -> countedEdits.withAddedRows(figures, deadline));
    }

    private CompletableFuture<TableProgress> collect(CompletableFuture<TablePlacement> found, Deadline deadline) {
        return found.thenCompose(
                table -> ProgressCollector.collect(fanout, router, table, memoryOf(table), floors, starts, deadline));
    }

    /** Completes when a figure may have changed since it was collected, and at the deadline otherwise. */
    public CompletableFuture<Void> awaitChange(TableProgress seen, Deadline deadline) {
        CompletableFuture<Void> changed = new CompletableFuture<>();
        var change = new StageProtocol.Change(seen.table().definition().id(), deadline.remainingMillis());
        fanout.ask(StageProtocol.CHANGE, change, seen.changeCounts(), deadline)
                .values()
                .forEach(news -> news.whenComplete((_, _) -> changed.complete(null)));
        return changed.completeOnTimeout(null, deadline.remainingMillis(), TimeUnit.MILLISECONDS);
    }

    /** Completes once the stage has passed every position in the tokens. It depends on their partitions alone. */
    @Override
    public CompletableFuture<Void> await(List<Token> tokens, String stageName, Access access, Deadline deadline) {
        CompletableFuture<Void> all = new CompletableFuture<>();
        CompletableFuture<?>[] each = TokenMarks.tablesOf(tokens).stream()
                .map(tableId -> tables.ofToken(tableId, deadline)
                        .thenCompose(table -> {
                            requireAnyRight(access, table.definition());
                            return admitAndAwait(table.definition(), tokens, stageName, deadline);
                        })
                        .whenComplete((_, failure) -> {
                            if (failure != null) {
                                all.completeExceptionally(failure);
                            }
                        }))
                .toArray(CompletableFuture<?>[]::new);
        CompletableFuture.allOf(each).thenRun(() -> all.complete(null));
        return all;
    }

    private CompletableFuture<Void> admitAndAwait(
            TableDefinition table, List<Token> tokens, String stageName, Deadline deadline) {
        return admit(tokens, table.id(), deadline)
                .thenCompose(own -> StartRecords.orWithout(
                        own,
                        await(table, own, stageName, deadline),
                        lowered -> await(table, lowered.apply(own), stageName, deadline)));
    }

    /** Says how far the tokens have got, without waiting for any stage or hurrying one. */
    public List<CompletableFuture<TokenProgress>> progressOf(List<Token> tokens, Access access, Deadline deadline) {
        return TokenMarks.tablesOf(tokens).stream()
                .map(tableId -> tables.ofToken(tableId, deadline).thenCompose(table -> {
                    requireAnyRight(access, table.definition());
                    return admit(tokens, tableId, deadline)
                            .thenCompose(own -> StartRecords.orWithout(
                                    own,
                                    progressOf(table.definition(), own, deadline),
                                    lowered -> progressOf(table.definition(), lowered.apply(own), deadline)));
                }))
                .toList();
    }

    private CompletableFuture<TokenProgress> progressOf(TableDefinition table, List<Token> tokens, Deadline deadline) {
        List<Token.Mark> marks = TokenMarks.in(table, tokens);
        long added = TokenMarks.addedIn(table, tokens);
        List<Integer> partitions = Stream.concat(
                        marks.stream().map(Token.Mark::partition),
                        Stream.of(table.partitionCount()).filter(_ -> added != Position.NONE))
                .toList();
        // The figures come first: a row that is lost after the check would seem passed by any later figure.
        long[] committed = catalog.knownBoundary(table.id());
        return collect(tables.byId(table.id(), deadline), deadline)
                .thenCompose(progress -> unchecked(progress, committed, marks, deadline)
                        .thenApply(unchecked -> TokenProgress.of(progress, committed, marks, unchecked)))
                .thenCombine(
                        TokenProgress.byDeletes(
                                resolvedDeletes.areListed(table.id(), tokens, deadline.atMostMillis(CHECK_MILLIS)),
                                partitions),
                        (progress, byDeletes) -> byDeletes.apply(progress))
                .thenCombine(
                        addedRows.progressOf(table, added, deadline),
                        (progress, byAddedRows) -> byAddedRows.apply(progress));
    }

    /** The partitions of which nobody can say now whether their marks have survived. It fails if one is lost. */
    private CompletableFuture<Set<Integer>> unchecked(
            TableProgress progress, long @Nullable [] committed, List<Token.Mark> marks, Deadline deadline) {
        long tableId = progress.table().definition().id();
        long[] accepted = progress.stages().getFirst().positions();
        Map<Boolean, List<Token.Mark>> byLed = CutChooser.unproved(marks, committed).stream()
                .collect(Collectors.partitioningBy(mark -> accepted[mark.partition()] != Watermarks.UNPROVEN));
        Deadline patience = deadline.atMostMillis(CHECK_MILLIS);
        return router.askInRounds(
                        tableId,
                        byLed.getOrDefault(true, List.of()),
                        Token.Mark::partition,
                        patience,
                        StageProtocol.awaiting(fanout, tableId, () -> Stage.ACCEPTED, patience))
                .thenApply(missing -> Stream.concat(missing.stream(), byLed.getOrDefault(false, List.of()).stream())
                        .map(Token.Mark::partition)
                        .collect(Collectors.toSet()));
    }

    /** Both readers and writers of a table may know how far it has got. */
    public static void requireAnyRight(Access access, TableDefinition table) {
        if (!access.allows(Access.Right.WRITE, table)) {
            access.require(Access.Right.READ, table, "this table");
        }
    }

    private CompletableFuture<Void> await(
            TableDefinition table, List<Token> tokens, String stageName, Deadline deadline) {
        List<Token.Mark> marks = TokenMarks.in(table, tokens);
        Stage stage = stageOf(table, stageName);
        // A view that is dropped meanwhile ends the wait.
        Supplier<Stage> current =
                () -> stageOf(cluster.state().table(table.id()).definition(), stageName);
        LeaderRound<Token.Mark> round = StageProtocol.awaiting(fanout, table.id(), current, deadline);
        return router.askInRounds(table.id(), marks, Token.Mark::partition, deadline, round)
                .thenAccept(missing -> {
                    if (!missing.isEmpty()) {
                        throw new TidewaterException(
                                ErrorCode.TIMEOUT,
                                cluster.explain(
                                        "Stage %s of table %s did not reach the token in time; still waiting on partition %s"
                                                .formatted(
                                                        stage.name(),
                                                        table.name(),
                                                        missing.stream()
                                                                .limit(5)
                                                                .map(mark -> Integer.toString(mark.partition()))
                                                                .collect(Collectors.joining(
                                                                        ", ",
                                                                        "",
                                                                        missing.size() > 5 ? " and more" : "")))));
                    }
                })
                .thenCompose(_ -> stage.equals(Stage.RESOLVED)
                        ? resolvedDeletes.await(table.id(), tokens, deadline)
                        : addedRows.await(table, current, TokenMarks.addedIn(table, tokens), deadline));
    }

    private static Stage stageOf(TableDefinition table, String name) {
        return Stage.find(table, name)
                .orElseThrow(() -> new TidewaterException(
                        name.contains(":") ? ErrorCode.NOT_FOUND : ErrorCode.INVALID_REQUEST,
                        "Table %s has no stage '%s'; it has %s"
                                .formatted(
                                        table.name(),
                                        name,
                                        Stage.allOf(table).stream()
                                                .map(Stage::name)
                                                .collect(Collectors.joining(", ")))));
    }

    /** The asking node may have heard of a table before this one, and will ask again. */
    private TableDefinition known(long tableId) {
        TablePlacement table = cluster.state().tables().get(tableId);
        if (table == null) {
            throw new TidewaterException(ErrorCode.NOT_LEADER, "This node does not know table %s".formatted(tableId));
        }
        return table.definition();
    }

    private TableCutState memoryOf(TablePlacement table) {
        return memories.computeIfAbsent(
                table.definition().id(),
                _ -> new TableCutState(table.definition().partitionCount()));
    }
}
