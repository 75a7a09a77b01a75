package io.tidewater.cuts;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.wire.Empty;
import io.tidewater.cuts.route.Round;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.node.Fanout;
import java.util.ArrayList;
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
import org.jspecify.annotations.Nullable;

/**
 * Keeps tokens good through a restore that loses start records and none of their rows. Tokens leave with the last row before
 * each start record, and are checked by those rows if the records are gone. What precedes a start record never changes, so
 * any replica can say it, and is asked once.
 */
final class StartRecords {
    /** For replicas that are busy. The fan-out gives up on those that are frozen or cut off after a second. */
    private static final long ASK_MILLIS = 5_000;

    private static final long ASK_AGAIN_MILLIS = 1_000;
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
    }

    private record Completed(Token bare, Token token) {}

    private final Fanout fanout;
    private final Cluster cluster;
    private final Map<Long, AtomicReferenceArray<@Nullable Start>> tables = new ConcurrentHashMap<>();
    /** By thread. Thousands of answers in a row may share a token, whose text is then made once. */
    private final AtomicReferenceArray<@Nullable Completed> latest = new AtomicReferenceArray<>(64);

    StartRecords(Fanout fanout, Cluster cluster) {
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
                    Token token = bare.inHistory(cluster.state().history().id());
 token = rows.isEmpty() ? token : token.withLastRows(rows);
                    if (!rows.contains(Token.UNKNOWN)) {
                        latest.set(slot, new Completed(bare, token));
                    }
                    return token;
                });
    }

    private Start find(Token.Mark mark, List<Start> due) {
        AtomicReferenceArray<@Nullable Start> kept = tables.computeIfAbsent(mark.tableId(), tableId -> {
            TablePlacement table = cluster.state().tables().get(tableId);
            return new AtomicReferenceArray<>(
                    KEPT_EPOCHS * (table == null ? 1 : table.assignments().size()));
        });
        int slot = (KEPT_EPOCHS * mark.partition() + Position.epoch(mark.position()) % KEPT_EPOCHS) % kept.length();
        Start start = kept.get(slot);
        if (start == null || !start.mark.equals(mark)) {
            start = new Start(mark);
            kept.set(slot, start);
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
                        Round.each(
                                byNode,
                                (_, some) ->
                                        some.stream().map(start -> start.mark).toList()),
                        Deadline.afterMillis(ASK_MILLIS))
                .forEach((node, answer) -> answer.copy()
                        .orTimeout(ASK_MILLIS, TimeUnit.MILLISECONDS)
                        .whenComplete((rows, _) -> take(byNode.getOrDefault(node, List.of()), rows)));
    }

    private static void take(List<Start> starts, @Nullable List<Long> rows) {
        for (int index = 0; index < starts.size(); index++) {
            Start start = starts.get(index);
            boolean isKnown = rows != null && rows.get(index) != Token.UNKNOWN;
            if (rows != null && isKnown) {
                start.lastRow = rows.get(index);
            }
            if (start.unanswered.decrementAndGet() == 0 || isKnown) {
                start.asked.complete(null);
            }
        }
    }
}
