package io.tidewater.cuts;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.wire.Empty;
import io.tidewater.cuts.route.LeaderRound;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.log.HotTier;
import io.tidewater.spi.node.Fanout;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps tokens valid through a restore that loses a <em>start record</em>, the empty first record of an epoch, but none
 * of the rows before it. A token that names a start record is given the position of the last row before it too, and is
 * checked by that row if the record is gone. What precedes a start record never changes, so it is cached.
 *
 * <p>A node that proves a position for a cut or a watermark has the log, and gives the last row in the same answer. For a start
 * record that came by another way, in a short read or from the catalog, the replicas are asked once, and then the catalog.
 */
final class StartRecords {
    /** For replicas that are busy. The fan-out gives up on those that are frozen or cut off after a second. */
    private static final long ASK_MILLIS = 5_000;

    private static final long ASK_AGAIN_MILLIS = 1_000;
    private static final long CATALOG_MILLIS = 1_000;
    /** For each partition, since stages and readers of old cuts can stand in different epochs. */
    private static final int KEPT_EPOCHS = 4;

    private static final class Start {
        final Token.Mark mark;
        /** Only the first question is waited for, so that a partition without replicas delays no more than one answer. */
        final CompletableFuture<Void> asked = new CompletableFuture<>();

        final AtomicInteger unanswered = new AtomicInteger();
        volatile Deadline askAgain = Deadline.afterMillis(ASK_AGAIN_MILLIS);
        volatile long lastRow = Token.UNKNOWN;

        Start(Token.Mark mark) {
            this.mark = mark;
        }

        void learn(long row) {
            if (row != Token.UNKNOWN) {
                lastRow = row;
                asked.complete(null);
            }
        }
    }

    private record Completed(Token bare, Token token) {}

    private final Fanout fanout;
    private final Cluster cluster;
    private final HotTier hotTier;
    private final Catalog catalog;
    private final Map<Long, AtomicReferenceArray<@Nullable Start>> tables = new ConcurrentHashMap<>();
    /** By thread. Thousands of answers in a row may share a token, whose text is then made once. */
    private final AtomicReferenceArray<@Nullable Completed> latest = new AtomicReferenceArray<>(64);

    StartRecords(Fanout fanout, Cluster cluster, HotTier hotTier, Catalog catalog) {
        this.hotTier = hotTier;
        this.catalog = catalog;
        this.fanout = fanout;
        this.cluster = cluster;
        cluster.subscribe(state -> tables.keySet().retainAll(state.tables().keySet()));
    }

    /** Makes a second attempt if a position is lost, with a change that takes the start records out of these tokens. */
    static <T> CompletableFuture<T> orWithout(
            List<Token> tokens,
            CompletableFuture<T> first,
            Function<UnaryOperator<List<Token>>, CompletableFuture<T>> second) {
        return first.exceptionallyCompose(failure -> {
            Map<Token.Mark, Long> lastRows =
                    TidewaterException.from(failure).code() == ErrorCode.POSITION_LOST ? lastRowsIn(tokens) : Map.of();
            return lastRows.isEmpty()
                    ? CompletableFuture.failedFuture(failure)
                    : second.apply(some -> some.stream()
                            .map(token -> token.withoutStarts(lastRows))
                            .toList());
        });
    }

    /**
     * The marks with last rows in place of start records, since a cut that has those rows lacks nothing of them. Replicas are
     * asked for what the tokens do not say. A start record stays if none of them knows.
     */
    CompletableFuture<List<Token.Mark>> asRows(List<Token.Mark> marks, List<Token> tokens) {
        if (marks.isEmpty()) {
            return CompletableFuture.completedFuture(marks);
        }
        return complete(new Token(marks, List.of()).withoutStarts(lastRowsIn(tokens)))
                .thenApply(token -> token.withoutStarts(token.lastRows()).marks());
    }

    private static Map<Token.Mark, Long> lastRowsIn(List<Token> tokens) {
        Map<Token.Mark, Long> lastRows = new HashMap<>();
        tokens.forEach(token -> lastRows.putAll(token.lastRows()));
        return lastRows;
    }

    /** For positions that this node's log has, the last row before each that is a start record's, in their order. */
    CompletableFuture<long[]> lastRowsHere(long tableId, int[] partitions, long[] positions) {
        long[] rows = knownLastRows(tableId, partitions, positions);
        if (Arrays.stream(rows).noneMatch(row -> row == Token.UNKNOWN)) {
            return CompletableFuture.completedFuture(rows);
        }
        List<Token.Mark> starts = startsAmong(positions)
                .mapToObj(index -> new Token.Mark(tableId, partitions[index], positions[index]))
                .toList();
        return hotTier.lastRowsBefore(starts).thenApply(found -> {
            long[] given = found.stream().mapToLong(Long::longValue).toArray();
            learn(tableId, partitions, positions, given);
            return given;
        });
    }

    /** Takes what {@link #lastRowsHere} gave, on any node. */
    void learn(long tableId, int[] partitions, long[] positions, long[] lastRows) {
        AtomicReferenceArray<@Nullable Start> kept = keptOf(tableId);
        for (int index = 0, next = 0; next < lastRows.length; index++) {
            if (Position.isStart(positions[index])) {
                long row = lastRows[next++];
                Start start = get(kept, partitions[index], positions[index]);
                if (row != Token.UNKNOWN && (start == null || start.lastRow != row)) {
                    (start == null ? add(kept, new Token.Mark(tableId, partitions[index], positions[index])) : start)
                            .learn(row);
                }
            }
        }
    }

    private long[] knownLastRows(long tableId, int[] partitions, long[] positions) {
        AtomicReferenceArray<@Nullable Start> kept = keptOf(tableId);
        return startsAmong(positions)
                .mapToLong(index -> {
                    Start start = get(kept, partitions[index], positions[index]);
                    return start == null ? Token.UNKNOWN : start.lastRow;
                })
                .toArray();
    }

    private static IntStream startsAmong(long[] positions) {
        return IntStream.range(0, positions.length).filter(index -> Position.isStart(positions[index]));
    }

    /** The token as a client gets it: in this history, and with its last rows unless nobody can name them now. */
    CompletableFuture<Token> complete(Token bare) {
        int slot = (int) (Thread.currentThread().threadId() % latest.length());
        Completed known = latest.get(slot);
        if (known != null && known.bare().equals(bare)) {
            return CompletableFuture.completedFuture(known.token());
        }
        List<Start> due = new ArrayList<>();
        List<Start> starts = bare.starts().stream().map(mark -> find(mark, due)).toList();

        if (!due.isEmpty()) {
            ask(due);
        }
        return CompletableFuture.allOf(starts.stream()
                        .map(start -> start.asked)
                        .filter(asked -> !asked.isDone())
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> {
                    List<Long> rows =
                            starts.stream().map(start -> start.lastRow).toList();
                    Token token = atStatements(bare)
                            .inHistory(cluster.state().history().id());
                    token = rows.isEmpty() ? token : token.withLastRows(rows);
                    if (!rows.contains(Token.UNKNOWN)) {
                        latest.set(slot, new Completed(bare, token));
                    }
                    return token;
                });
    }

    /** See {@link TableDefinition#statementVersionAt}. */
    private Token atStatements(Token token) {
        List<Cut> cuts = token.cuts().stream().map(this::atStatement).toList();
        return cuts.equals(token.cuts()) ? token : new Token(token.marks(), cuts);
    }

    private Cut atStatement(Cut cut) {
        TablePlacement table = cluster.state().tables().get(cut.tableId());
        int version = table == null ? cut.schemaVersion() : table.definition().statementVersionAt(cut);
        return version == cut.schemaVersion() ? cut : cut.withSchemaVersion(version);
    }

    private AtomicReferenceArray<@Nullable Start> keptOf(long tableId) {
        AtomicReferenceArray<@Nullable Start> kept = tables.get(tableId);
        if (kept != null) {
            return kept;
        }
        TablePlacement table = cluster.state().tables().get(tableId);
        return table == null
                ? new AtomicReferenceArray<>(1)
                : tables.computeIfAbsent(
                        tableId,
                        _ -> new AtomicReferenceArray<>(
                                KEPT_EPOCHS * table.assignments().size()));
    }

    private static int slotOf(AtomicReferenceArray<@Nullable Start> kept, int partition, long position) {
        return (KEPT_EPOCHS * partition + Position.epoch(position) % KEPT_EPOCHS) % kept.length();
    }

    private static @Nullable Start get(AtomicReferenceArray<@Nullable Start> kept, int partition, long position) {
        Start start = kept.get(slotOf(kept, partition, position));
        return start != null && start.mark.position() == position && start.mark.partition() == partition ? start : null;
    }

    private static Start add(AtomicReferenceArray<@Nullable Start> kept, Token.Mark mark) {
        Start start = new Start(mark);
        kept.set(slotOf(kept, mark.partition(), mark.position()), start);
        return start;
    }

    private Start find(Token.Mark mark, List<Start> due) {
        AtomicReferenceArray<@Nullable Start> kept = keptOf(mark.tableId());
        Start start = get(kept, mark.partition(), mark.position());
        if (start == null) {
            start = add(kept, mark);
            due.add(start);
        } else if (start.lastRow == Token.UNKNOWN && start.askAgain.hasPassed()) {
            start.askAgain = Deadline.afterMillis(ASK_AGAIN_MILLIS);
            due.add(start);
        }
        return start;
    }

    private void ask(List<Start> starts) {
        Map<String, List<Start>> byNode = new HashMap<>();
        for (Start start : starts) {
            TablePlacement table = cluster.state().tables().get(start.mark.tableId());
            Set<String> nodes = new HashSet<>();
            if (table != null) {
                Assignment assignment = table.assignments().get(start.mark.partition());
                nodes.addAll(assignment.activeReplicas());
                nodes.add(assignment.leader());
            }
            nodes.forEach(
                    node -> byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(start));
            if (start.unanswered.addAndGet(nodes.size()) == 0) {
                start.asked.complete(null);
            }
        }
        fanout.ask(
                        StageProtocol.LAST_ROWS,
                        Empty.VALUE,
                        LeaderRound.each(
                                byNode,
                                (_, some) ->
                                        some.stream().map(start -> start.mark).toList()),
                        Deadline.afterMillis(ASK_MILLIS))
                .forEach((node, answer) -> answer.copy()
                        .orTimeout(ASK_MILLIS, TimeUnit.MILLISECONDS)
                        .whenComplete((rows, _) -> take(byNode.getOrDefault(node, List.of()), rows)));
    }

    private void take(List<Start> starts, @Nullable List<Long> rows) {
        List<Start> unknown = new ArrayList<>();
        for (int index = 0; index < starts.size(); index++) {
            Start start = starts.get(index);
            start.learn(rows == null ? Token.UNKNOWN : rows.get(index));
            if (start.unanswered.decrementAndGet() == 0 && !start.asked.isDone()) {
                unknown.add(start);
            }
        }
        unknown.stream()
                .collect(Collectors.groupingBy(start -> start.mark.tableId()))
                .forEach((tableId, some) -> Thread.startVirtualThread(() -> askCatalog(tableId, some)));
    }

    /** A partition without replicas is read at the catalog's boundary, which a restore of an older backup can lose too. */
    private void askCatalog(long tableId, List<Start> starts) {
        try {
            Map<Token.Mark, Long> rows = catalog.lastRowsBefore(
                    tableId, starts.stream().map(start -> start.mark).toList(), Deadline.afterMillis(CATALOG_MILLIS));
            starts.forEach(start -> start.learn(rows.getOrDefault(start.mark, Token.UNKNOWN)));
        } catch (TidewaterException _) {
            // The store is out of reach as well, and the token stays without these rows.
        } finally {
            starts.forEach(start -> start.asked.complete(null));
        }
    }
}
