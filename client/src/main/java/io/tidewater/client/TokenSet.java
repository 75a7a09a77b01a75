package io.tidewater.client;

import io.tidewater.core.Level;
import io.tidewater.core.Position;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.WriteAck;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * Merges any number of acknowledgments and tokens into one token for {@link Query#after} or a wait. Any thread may call.
 *
 * <p>A later position stands in for an earlier one only if both are of one epoch and one history: a failover can lose accepted
 * rows, and a restore any. The highest schema version and count of edits of each history are kept too, which stand for its DELETEs and ERASEs. So a merged token still gets {@code POSITION_LOST} if one of its parts would.
 */
public final class TokenSet {
    private record Epoch(long tableId, int partition, int number) {}

    private record TableHistory(long tableId, long historyId) {}

    /** @param lastRow as in {@link Token#lastRows}, if the position is a start record's */
    private record Highest(Token.Mark mark, long lastRow) {}

    private static final Comparator<Epoch> IN_ORDER = Comparator.comparingLong(Epoch::tableId)
            .thenComparingInt(Epoch::partition)
            .thenComparingInt(Epoch::number);

    private static final BinaryOperator<Highest> HIGHER = BinaryOperator.maxBy(
            Comparator.comparingLong((Highest highest) -> highest.mark().position())
                    .thenComparingLong(Highest::lastRow));

    /** By history ID. */
    private final Map<Long, Map<Epoch, Highest>> histories = new LinkedHashMap<>();

    /** The cuts of each table and history, joined. The marks have their positions too. */
    private final Map<TableHistory, Token> cuts = new LinkedHashMap<>();

    private boolean onlyCovers;

    public synchronized void add(WriteAck ack) {
        add(ack.historyId(), new Token.Mark(ack.tableId(), ack.partition(), ack.position()), Token.UNKNOWN);
    }

    public synchronized void add(Token token) {
        token.byHistory().forEach((historyId, part) -> {
            Map<Token.Mark, Long> lastRows = part.lastRows();
            part.allMarks().forEach(mark -> add(historyId, mark, lastRows.getOrDefault(mark, Token.UNKNOWN)));
            part.cuts()
                    .forEach(cut -> cuts.merge(
                            new TableHistory(cut.tableId(), historyId),
                            Token.of(List.of(cut)).withLastRows(lastRows),
                            TokenSet::join));
        });

        onlyCovers |= token.onlyCovers();
    }

    /** The same as {@link #add(Token)}: the level that a token has reached makes no difference. */
    public void add(Token token, Level level) {
        add(token);
    }

    public synchronized Token token() {
        List<Token.Mark> marks = new ArrayList<>();
        List<Long> historyIds = new ArrayList<>();
        List<Long> lastRows = new ArrayList<>();
        histories.forEach((historyId, epochs) -> epochs.values().forEach(highest -> {
            marks.add(highest.mark());
            historyIds.add(historyId);
            if (Position.isStart(highest.mark().position())) {
                lastRows.add(highest.lastRow());
            }
        }));
        cuts.forEach((of, cut) -> {
            historyIds.add(of.historyId());
            Map<Token.Mark, Long> known = cut.lastRows();
            cut.starts().forEach(start -> lastRows.add(known.getOrDefault(start, Token.UNKNOWN)));
        });
        Token merged = new Token(
                        marks,
                        cuts.values().stream().map(cut -> cut.cuts().getFirst()).toList())
                .withLastRows(lastRows)
                .inHistories(historyIds);
        return onlyCovers ? merged.asCovering() : merged;
    }

    private static Token join(Token one, Token other) {
        Map<Token.Mark, Long> lastRows = new HashMap<>(one.lastRows());
        lastRows.putAll(other.lastRows());
        return Token.of(List.of(one.cuts().getFirst().join(other.cuts().getFirst())))
                .withLastRows(lastRows);
    }

    private void add(long historyId, Token.Mark mark, long lastRow) {
        if (mark.position() != Position.NONE) {
            histories
                    .computeIfAbsent(historyId, _ -> new TreeMap<>(IN_ORDER))
                    .merge(
                            new Epoch(mark.tableId(), mark.partition(), Position.epoch(mark.position())),
                            new Highest(mark, lastRow),
                            HIGHER);
        }
    }
}
