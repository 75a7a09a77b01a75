package io.tidewater.client;

import io.tidewater.core.Level;
import io.tidewater.core.PartitionId;
import io.tidewater.core.Position;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.WriteAck;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Merges any number of acknowledgments and tokens into one token for {@link Query#after} or a wait. Any thread may call.
 *
 * <p>A later position stands in for an earlier one only if both are of one epoch: a failover can lose accepted rows, and
 * a restore any. So a merged token still gets {@code POSITION_LOST} if one of its parts would.
 */
public final class TokenSet {
    /** For each partition, the highest position of each epoch. */
    private final Map<PartitionId, Map<Integer, Long>> partitions = new LinkedHashMap<>();

    private final Map<Token.Mark, Long> lastRows = new HashMap<>();
    private boolean onlyCovers;

    public synchronized void add(WriteAck ack) {
        add(new Token.Mark(ack.tableId(), ack.partition(), ack.position()));
    }

    public synchronized void add(Token token) {
        token.allMarks().forEach(this::add);
        lastRows.putAll(token.lastRows());
        onlyCovers |= token.onlyCovers();
    }

    /** The same as {@link #add(Token)}: the level that a token has reached makes no difference. */
    public void add(Token token, Level level) {
        add(token);
    }

    public synchronized Token token() {
        List<Token.Mark> marks = new ArrayList<>();
        partitions.forEach((id, epochs) ->
                epochs.values().forEach(position -> marks.add(new Token.Mark(id.tableId(), id.partition(), position))));
        Token merged = new Token(marks, List.of());
        return (onlyCovers ? merged.asCovering() : merged)
                .withLastRows(merged.starts().stream()
                        .map(start -> lastRows.getOrDefault(start, Token.UNKNOWN))
                        .toList());
    }

    private void add(Token.Mark mark) {
        if (mark.position() != Position.NONE) {
            partitions
                    .computeIfAbsent(new PartitionId(mark.tableId(), mark.partition()), _ -> new TreeMap<>())
                    .merge(Position.epoch(mark.position()), mark.position(), Math::max);
        }
    }
}
