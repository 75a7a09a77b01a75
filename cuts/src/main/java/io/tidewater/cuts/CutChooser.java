package io.tidewater.cuts;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.Position;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.Laggard;
import io.tidewater.core.wire.Empty;
import io.tidewater.cuts.route.LeaderRound;
import io.tidewater.cuts.route.LeaderRouter;
import io.tidewater.cuts.route.TableLookup;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.node.Fanout;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the cut that a query reads one table at. */
final class CutChooser {
    /** How long a {@code stale_ok} query waits for a partition that answered last time. */
    private static final long STALE_PATIENCE_MILLIS = 300;

    /** A node that is cut off had better send its client elsewhere than wait on. */
    private static final long BOUNDARY_PATIENCE_MILLIS = 10_000;

    private final Fanout fanout;
    private final LeaderRouter router;
    private final Catalog catalog;
    private final TableLookup tables;
    private final FloorsInForce floors;
    private final StartRecords starts;
    private final IsolationDetector isolation;
    private final Edits edits;
    private final ScheduledExecutorService timer;

    /** See {@link CountedEdits#fresh}. */
    interface Edits {
        CompletableFuture<Cut> addTo(Cut cut, @Nullable Deadline patience, boolean isBehind, Deadline deadline);
    }

    CutChooser(
            Fanout fanout,
            LeaderRouter router,
            Catalog catalog,
            TableLookup tables,
            FloorsInForce floors,
            StartRecords starts,
            IsolationDetector isolation,
            Edits edits,
            ScheduledExecutorService timer) {
        this.edits = edits;
        this.fanout = fanout;
        this.router = router;
        this.catalog = catalog;
        this.tables = tables;
        this.floors = floors;
        this.starts = starts;
        this.isolation = isolation;
        this.timer = timer;
    }

    /** All that was replicated before this call, and at least the tokens. */
    CompletableFuture<Cuts.Chosen> latest(
            TablePlacement table, TableCutState memory, List<Token> after, boolean staleOk, Deadline deadline) {
        List<Token.Mark> marks = TokenMarks.in(table.definition(), after);
        List<Token.Mark> doubted =
                unproved(marks, catalog.knownBoundary(table.definition().id()));
        if (staleOk) {
            return gather(table, memory, marks, staleOk, deadline).answer();
        }
        return memory.latestCuts
                .join(limit -> gather(table, memory, List.of(), false, limit), deadline, timer)
                .thenCompose(shared -> shared.cut().schemaVersion()
                                        >= table.definition().schema().version()
                                && doubted.stream()
                                        .allMatch(mark ->
                                                mark.position() <= shared.cut().position(mark.partition()))
                        ? requireSurvived(
                                        table.definition().id(),
                                        unproved(doubted, shared.cut().positions()),
                                        deadline)
                                .thenApply(_ -> shared)
                        : gather(table, memory, marks, false, deadline).answer());
    }

    /** Only its leader can tell whether a position of an earlier epoch survived, and no other is asked. */
    CompletableFuture<Void> requireSurvived(long tableId, List<Token.Mark> marks, Deadline deadline) {
        return router.askInRounds(
                        tableId,
                        unproved(marks, catalog.knownBoundary(tableId)),
                        Token.Mark::partition,
                        deadline,
                        StageProtocol.awaiting(fanout, tableId, () -> Stage.REPLICATED, deadline))
                .thenAccept(missing -> {
                    if (!missing.isEmpty()) {
                        throw router.unreachable(
                                tableId,
                                missing.stream().map(Token.Mark::partition).toList());
                    }
                });
    }

    private SharedRounds.Round<Cuts.Chosen> gather(
            TablePlacement table, TableCutState memory, List<Token.Mark> marks, boolean staleOk, Deadline deadline) {
        TableDefinition definition = table.definition();
        AtomicReference<@Nullable Gathering> begun = new AtomicReference<>();
        CompletableFuture<Cuts.Chosen> chosen = durable(definition.id(), deadline)
                .thenCompose(start -> {
                    // A partition that does not answer is read at the boundary, unless a token reaches beyond it.
                    List<Token.Mark> doubted = unproved(marks, start.positions());
                    Set<Integer> required =
                            doubted.stream().map(Token.Mark::partition).collect(Collectors.toSet());
                    Gathering gathering = new Gathering(table, doubted, deadline);
                    begun.set(gathering);
                    LeaderRound<Integer> round = gathering.hedged();
                    Deadline patience = stalePatience(deadline);
                    CompletableFuture<List<Integer>> skipped = !staleOk
                            ? CompletableFuture.completedFuture(List.of())
                            : memory.silentPartitions.ask(
                                    router,
                                    definition.id(),
                                    memory.allPartitions.stream()
                                            .filter(partition -> !required.contains(partition))
                                            .toList(),
                                    patience,
                                    round);
                    CompletableFuture<List<Integer>> unanswered = staleOk
                            ? router.askInRounds(
                                    definition.id(), List.copyOf(required), Integer::intValue, deadline, round)
                            : router.askAll(definition.id(), deadline, round);
                    isolation.watch(
                            unanswered,
                            () -> gathering.heardOthers,
                            () -> gathering.giveUp(unanswered, staleOk ? required::contains : _ -> true));
                    return unanswered.thenCompose(missing -> skipped.thenCompose(behind -> {
                        if (!missing.isEmpty()) {
                            throw router.unreachable(definition.id(), missing);
                        }
                        List<Laggard> laggards = behind.stream()
                                .sorted()
                                .map(partition -> memory.silentPartitions.laggard(table, partition))
                                .toList();
                        Cut given = gathering.cut();
                        CompletableFuture<Cut> whole = behind.isEmpty()
                                ? CompletableFuture.completedFuture(given)
                                : memory.currentVersions
                                        .join(limit -> learnBoundary(definition, limit), deadline, timer)
                                        .thenCompose(_ -> durable(definition.id(), deadline))
                                        .thenCompose(durable -> withDurable(given, durable, deadline));
                        return whole.thenCompose(cut -> finish(cut, staleOk, !behind.isEmpty(), deadline))
                                .thenApply(cut -> new Cuts.Chosen(cut, laggards));
                    }));
                });
        return new SharedRounds.Round<>(chosen, () -> whyLate(definition, begun.get()));
    }

    private static Deadline stalePatience(Deadline deadline) {
        return deadline.atMostMillis(Math.min(STALE_PATIENCE_MILLIS, deadline.remainingMillis() / 2));
    }

    private TidewaterException whyLate(TableDefinition table, @Nullable Gathering gathering) {
        List<Integer> missing = gathering == null ? List.of() : gathering.missing(_ -> true);
        return missing.isEmpty()
                ? new TidewaterException(
                        ErrorCode.UNAVAILABLE,
                        "The catalog of table %s could not be read in time".formatted(table.name()))
                : router.unreachable(table.id(), missing);
    }

    /** Whatever keeps a leader from answering may have kept the news of its last commits away too. */
    private SharedRounds.Round<Empty> learnBoundary(TableDefinition table, Deadline deadline) {
        Problem unknown = Problem.of(
                ErrorCode.UNAVAILABLE,
                "A partition of %s does not answer, and neither the store nor the committer tells its durable position"
                        .formatted(table.name()));
        return new SharedRounds.Round<>(
                catalog.whenCurrent(table.id(), deadline.atMostMillis(BOUNDARY_PATIENCE_MILLIS))
                        .handle((_, failure) -> {
                            if (failure != null) {
                                throw new TidewaterException(unknown, failure);
                            }
                            return Empty.VALUE;
                        }),
                unknown::toException);
    }

    /**
     * Completes every fresh cut, with the DELETEs of its version, the edits that are announced and the floors in force.
     *
     * <p>While a slow leader was awaited, the others' rows may have become durable. A cut below the boundary would make every
     * file be filtered by position, so it is raised, unless that might take in rows of a later schema.
     */
    private CompletableFuture<Cut> finish(Cut gathered, boolean staleOk, boolean isBehind, Deadline deadline) {
        long tableId = gathered.tableId();
        return durable(tableId, deadline)
                .thenApply(durable ->
                        durable.schemaVersion() <= gathered.schemaVersion() ? gathered.join(durable) : gathered)
                .thenCompose(cut -> tables.withSchema(tableId, cut.schemaVersion(), deadline)
                        .thenCompose(table -> table.definition().isEdited()
                                ? edits.addTo(
                                        CountedDeletions.withAllOfItsVersion(cut, table.definition()),
                                        staleOk ? stalePatience(deadline) : null,
                                        isBehind,
                                        deadline)
                                : CompletableFuture.completedFuture(
                                        CountedDeletions.withAllOfItsVersion(cut, table.definition()))))
                .thenCompose(cut -> floors.of(tableId, deadline).thenApply(cut::withFloors));
    }

    /** The boundary of the catalog version that this node knows, without its floors. */
    private CompletableFuture<Cut> durable(long tableId, Deadline deadline) {
        return catalog.pin(tableId, deadline).thenApply(version -> {
            try (version) {
                return new Cut(tableId, version.boundaryOfLogs(), version.schemaVersion(), Floors.NONE);
            }
        });
    }

    /** Joins durable positions. The catalog's schema may be one that the controller has yet to publish, and no row has. */
    private CompletableFuture<Cut> withDurable(Cut cut, Cut durable, Deadline deadline) {
        if (durable.schemaVersion() <= cut.schemaVersion()) {
            return CompletableFuture.completedFuture(cut.join(durable));
        }
        return tables.withSchema(cut.tableId(), durable.schemaVersion(), deadline)
                .thenApply(table -> cut.join(new Cut(
                        cut.tableId(),
                        durable.positions(),
                        table.definition().schema().version(),
                        Floors.NONE)));
    }

    /** Exactly the cut that the tokens make together, once each of their positions is known to be replicated. */
    CompletableFuture<Cuts.Chosen> exact(TablePlacement table, List<Token> after, List<Token> at, Deadline deadline) {
        TableDefinition definition = table.definition();
        List<Token.Mark> marks = TokenMarks.in(definition, at);
        List<Token.Mark> lower = TokenMarks.in(definition, after);
        long[] positions = new long[definition.partitionCount()];
        marks.forEach(mark -> positions[mark.partition()] = Math.max(positions[mark.partition()], mark.position()));
        Cut named = joinedCuts(definition, at);
        Predicate<Token.Mark> isBeyond = mark -> mark.position() > positions[mark.partition()];

        long[] boundary = catalog.knownBoundary(definition.id());
        List<Token.Mark> doubted =
                unproved(Stream.concat(marks.stream(), lower.stream()).toList(), boundary);
        Gathering gathering = new Gathering(table, doubted, deadline);
        List<Integer> asked =
                doubted.stream().map(Token.Mark::partition).distinct().toList();
        return router.askInRounds(definition.id(), asked, Integer::intValue, deadline, gathering.hedged())
                .thenCompose(missing -> {
                    if (!missing.isEmpty()) {
                        throw router.unreachable(definition.id(), missing);
                    }
                    return starts.asRows(lower.stream().filter(isBeyond).toList(), after);
                })
                .thenCompose(rows -> {
                    if (rows.stream().anyMatch(isBeyond)) {
                        throw new TidewaterException(
                                ErrorCode.INVALID_REQUEST, "An 'after' or 'since' token lies beyond the 'at' cut");
                    }
                    if (named != null && named.covers(positions)) {
                        return CompletableFuture.completedFuture(named);
                    }
                    // A write's token names no schema, so those who proved it give one. Nor does it name floors, so it
                    // expires under any that removes a row of it.
                    Cut given = named == null ? gathering.cut() : named.join(gathering.cut());
                    return boundary == null
                            ? CompletableFuture.completedFuture(given)
                            : durable(definition.id(), deadline)
                                    .thenCompose(durable -> withDurable(given, durable, deadline));
                })
                .thenApply(cut -> new Cuts.Chosen(cut.withPositions(positions), List.of()));
    }

    /** Null if the tokens are all of writes, which must then cover the table. */
    private static @Nullable Cut joinedCuts(TableDefinition table, List<Token> at) {
        if (at.stream().anyMatch(Token::onlyCovers)) {
            throw new TidewaterException(
                    ErrorCode.INVALID_TOKEN,
                    "An 'at' token is of a batch whose own position is no longer known, and covers later rows too; pass it as 'after'");
        }
        Cut joined = at.stream()
                .flatMap(token -> token.cuts().stream())
                .filter(cut -> cut.tableId() == table.id())
                .reduce(Cut::join)
                .orElse(null);
        if (joined == null) {
            long covered = at.stream()
                    .flatMap(Token::allMarks)
                    .filter(mark -> mark.tableId() == table.id())
                    .mapToInt(Token.Mark::partition)
                    .distinct()
                    .count();
            if (covered < table.partitionCount()) {
                throw new TidewaterException(
                        ErrorCode.INVALID_TOKEN,
                        "The 'at' tokens cover %s of the %s partitions of table %s; use a query's cut or a watermark's token, or pass them as 'after'"
                                .formatted(covered, table.partitionCount(), table.name()));
            }
        } else if (joined.floors().all().size() > Floors.MAX_COUNT) {
            throw new TidewaterException(
                    ErrorCode.INVALID_TOKEN, "The 'at' tokens name more retention floors than a table can have");
        }
        return joined;
    }

    /** The marks that a catalog version's boundary does not show to have survived. */
    static List<Token.Mark> unproved(List<Token.Mark> marks, long @Nullable [] boundary) {
        return marks.stream()
                .filter(mark -> boundary == null || !proves(boundary, mark))
                .toList();
    }

    private static boolean proves(long[] replicated, Token.Mark mark) {
        return Position.proves(replicated[mark.partition()], mark.position());
    }

    /** The positions of one cut, as the leaders' answers come in. */
    private final class Gathering implements LeaderRound<Integer> {
        private final TablePlacement table;
        private final long tableId;
        private final long[] positions;
        private final Map<Integer, List<Token.Mark>> marks;
        private final Deadline deadline;

        /** By partition, the last answer that had it. Only one to a question with the partition's marks settles it. */
        private final int[] givenBy;

        private int answers;
        private volatile boolean heardOthers;

        /** ALTER TABLE does not wait for a node that is paused or cut off, so the leaders may know better than this one. */
        private int schemaVersion;

        Gathering(TablePlacement table, List<Token.Mark> marks, Deadline deadline) {
            this.table = table;
            this.tableId = table.definition().id();
            this.positions = new long[table.definition().partitionCount()];
            this.schemaVersion = table.definition().schema().version();
            this.marks = marks.stream().collect(Collectors.groupingBy(Token.Mark::partition));
            this.deadline = deadline;
            this.givenBy = new int[positions.length];
        }

        LeaderRound<Integer> hedged() {
            return new HedgedRound<>(this, this::askFollowers, fanout.lateNodes(), timer);
        }

        @Override
        public Map<String, CompletableFuture<List<Integer>>> ask(Map<String, List<Integer>> asked) {
            return LeaderRound.each(
                    fanout.ask(
                            StageProtocol.CUT,
                            tableId,
                            LeaderRound.each(asked, (_, partitions) -> after(partitions)),
                            deadline),
                    (leader, answer) ->
                            answer.thenApply(given -> take(leader, given, asked.getOrDefault(leader, List.of()))));
        }

        /** Asks the first follower that is not late itself, which is also where a scan will look for the rows. */
        CompletableFuture<Boolean> askFollowers(String leader, List<Integer> partitions) {
            Set<String> late = fanout.lateNodes().late();
            Map<String, List<Integer>> byFollower = new HashMap<>();
            for (Integer partition : partitions) {
                Assignment assignment = table.assignments().get(partition);
                Optional<String> follower = assignment
                        .readOrder(router.members())
                        .filter(assignment.activeReplicas()::contains)
                        .filter(node -> !node.equals(leader) && !late.contains(node))
                        .findFirst();
                if (follower.isEmpty()) {
                    return CompletableFuture.completedFuture(false);
                }
                byFollower
                        .computeIfAbsent(follower.get(), _ -> new ArrayList<>())
                        .add(partition);
            }
            var led = new StageProtocol.Led(tableId, leader);
            return fanout
                    .ask(StageProtocol.VOUCH, led, LeaderRound.each(byFollower, (_, _) -> Empty.VALUE), deadline)
                    .entrySet()
                    .stream()
                    .map(answer -> answer.getValue()
                            .thenApply(given -> takeVouched(
                                    answer.getKey(), given, byFollower.getOrDefault(answer.getKey(), List.of()))))
                    .reduce(
                            CompletableFuture.completedFuture(true),
                            (one, other) -> one.thenCombine(other, Boolean::logicalAnd));
        }

        /** Only a leader can wait for a token, or tell whether one of an earlier epoch survived. */
        private synchronized boolean takeVouched(String node, StageProtocol.Replicated answer, List<Integer> asked) {
            return take(node, answer, asked).isEmpty()
                    && asked.stream()
                            .flatMap(partition -> marks.getOrDefault(partition, List.of()).stream())
                            .allMatch(mark -> proves(positions, mark));
        }

        /** Ends the wait with the needed partitions that no answer has had, if there are any. */
        void giveUp(CompletableFuture<List<Integer>> unanswered, IntPredicate needed) {
            List<Integer> missing = missing(needed);
            if (!missing.isEmpty()) {
                unanswered.complete(missing);
            }
        }

        synchronized List<Integer> missing(IntPredicate needed) {
            return IntStream.range(0, givenBy.length)
                    .filter(partition -> givenBy[partition] == 0 && needed.test(partition))
                    .boxed()
                    .toList();
        }

        private StageProtocol.After after(List<Integer> partitions) {
            List<Token.Mark> awaited = new ArrayList<>();
            if (!marks.isEmpty()) {
                for (Integer partition : partitions) {
                    List<Token.Mark> ofPartition = marks.get(partition);
                    if (ofPartition != null) {
                        awaited.addAll(ofPartition);
                    }
                }
            }
            return awaited.isEmpty()
                    ? StageProtocol.After.NOTHING
                    : new StageProtocol.After(awaited, deadline.remainingMillis());
        }

        private synchronized List<Integer> take(String node, StageProtocol.Replicated answer, List<Integer> asked) {
            starts.learn(tableId, answer.partitions(), answer.positions(), answer.lastRows());
            heardOthers = heardOthers || isolation.isOther(node);
            answers++;
            schemaVersion = Math.max(schemaVersion, answer.schemaVersion());
            for (int index = 0; index < answer.partitions().length; index++) {
                int partition = answer.partitions()[index];
                givenBy[partition] = answers;
                positions[partition] = Math.max(positions[partition], answer.positions()[index]);
            }
            List<Integer> rest = new ArrayList<>();
            for (Integer partition : asked) {
                if (givenBy[partition] != answers) {
                    rest.add(partition);
                }
            }
            return rest;
        }

        /** Each position under a schema that came with it. It has no floors. */
        synchronized Cut cut() {
            return new Cut(tableId, positions.clone(), schemaVersion, Floors.NONE);
        }
    }
}
