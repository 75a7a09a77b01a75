package io.tidewater.client;

import io.tidewater.core.Level;
import io.tidewater.core.PartitionId;
import io.tidewater.core.Position;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.WriteAck;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Merges any number of acknowledgments and tokens into one token for {@link Query#after} or a wait. Any thread may call.
 *
 * <p>A later position stands in for an earlier one only if that cannot hide a loss: if both are of one epoch, or the
 * earlier one is known to be replicated. So a merged token still gets {@code POSITION_LOST} if one of its parts would.
 */
public final class TokenSet {
    private static final class Positions {
        long replicated = Position.NONE;
        /** By epoch, the highest position that may be only accepted. */
        final Map<Integer, Long> accepted = new TreeMap<>();
    }

    private final Map<PartitionId, Positions> partitions = new LinkedHashMap<>();

    public synchronized void add(WriteAck ack) {
        add(new Token.Mark(ack.tableId(), ack.partition(), ack.position()), ack.level());
    }

    /** Adds a token whose single positions have reached this level. Its cuts are always replicated. */
    public synchronized void add(Token token, Level level) {
        token.marks().forEach(mark -> add(mark, level));
        Token.of(token.cuts()).allMarks().forEach(mark -> add(mark, Level.REPLICATED));
    }

    public synchronized Token token() {
        List<Token.Mark> marks = new ArrayList<>();
        partitions.forEach((id, positions) -> {
            long highest = Position.NONE;
            for (long accepted : positions.accepted.values()) {
                marks.add(new Token.Mark(id.tableId(), id.partition(), accepted));
                highest = accepted;
            }
            if (positions.replicated > highest) {
                marks.add(new Token.Mark(id.tableId(), id.partition(), positions.replicated));
            }
        });
        return new Token(List.copyOf(marks), List.of());
    }

    private void add(Token.Mark mark, Level level) {
        Positions positions =
                partitions.computeIfAbsent(new PartitionId(mark.tableId(), mark.partition()), _ -> new Positions());
        int epoch = Position.epoch(mark.position());
        if (level == Level.ACCEPTED) {
            positions.accepted.merge(epoch, mark.position(), Math::max);
        } else {
            positions.replicated = Math.max(positions.replicated, mark.position());
            positions.accepted.computeIfPresent(epoch, (_, accepted) -> accepted > mark.position() ? accepted : null);
        }
    }
}
