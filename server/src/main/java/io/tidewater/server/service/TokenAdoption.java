package io.tidewater.server.service;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.stage.Cuts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives this cluster's history to a token that names none, on its holder's word that it is from here. The token also gets the
 * {@linkplain Token#lastRows last rows} that releases before 0.4.0 left out, so that it outlasts a restore as a new one does.
 *
 * @param trustsLostStarts whether the holder accepts that rows before a lost start record may have gone with it
 */
public record TokenAdoption(Cuts cuts, long historyId, boolean trustsLostStarts, Access access, Deadline deadline) {
    /** It blocks, and fails unless the token holds here. */
    public Token adopt(Token token) {
        Token unnamed = token.byHistory().get(Token.NO_HISTORY);
        Map<Token.Mark, Long> lastRows = new HashMap<>(token.lastRows());
        for (Token.Mark start : unnamed == null ? List.<Token.Mark>of() : unnamed.starts()) {
            lastRows.computeIfAbsent(start, this::lastRowFor);
        }
        Token adopted = token.adoptedBy(historyId).withLastRows(lastRows);
        requireReplicated(adopted);
        return adopted;
    }

    private long lastRowFor(Token.Mark start) {
        try {
            requireReplicated(new Token(List.of(start), List.of()));
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.POSITION_LOST) {
                throw e;
            }
            if (!trustsLostStarts) {
                throw new TidewaterException(
                        ErrorCode.INVALID_TOKEN,
                        ("The token stands just after a failover of partition %s that this cluster, restored since, does not have."
                                        + " It does not say whether rows were lost with that. To make it stand for the rows"
                                        + " that are here, adopt it with --surviving-rows")
                                .formatted(start.partition()),
                        e);
            }
            return lastRowBelow(start);
        }
        return lastRowBefore(start);
    }

    /** Walks back from the partition's end, an epoch at a time. */
    private long lastRowBelow(Token.Mark lost) {
        long position = deadline.await(cuts.choose(lost.tableId(), List.of(), List.of(), false, deadline))
                .cut()
                .position(lost.partition());
        while (position > lost.position() || Position.isStart(position)) {
            position = lastRowBefore(
                    new Token.Mark(lost.tableId(), lost.partition(), Position.of(Position.epoch(position), 0)));
        }
        return position;
    }

    private long lastRowBefore(Token.Mark start) {
        return deadline.await(cuts.lastRowsBefore(List.of(start))).getFirst();
    }

    private void requireReplicated(Token token) {
        Deadline.awaitWithoutLimit(cuts.await(List.of(token), Level.REPLICATED.label(), access, deadline));
    }
}
