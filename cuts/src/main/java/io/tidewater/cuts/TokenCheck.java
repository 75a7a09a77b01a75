package io.tidewater.cuts;

import io.tidewater.core.Cut;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.spi.cluster.History;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Checks clients' tokens against the cluster's {@link History}, before any position of theirs is compared with another. Whether a
 * position has survived is then for the logs to say. A token asks nothing of a call that does not concern its table.
 */
record TokenCheck(History history) {
    /** Whether the tokens can be used as they are, for any table. */
    boolean passes(List<Token> tokens) {
        for (Token token : tokens) {
            if (!token.isOfHistory(history.id()) || !token.deleteCounts().isEmpty()) {
                return false;
            }
        }
        return true;
    }

    /**
     * The same rows of this table, at positions that mean the same here. A start record from beyond the fork gives way to its last
     * row, and any other position from there is lost.
     */
    List<Token> admit(List<Token> tokens, long tableId) {
        if (passes(tokens)) {
            return tokens;
        }
        List<Token> admitted = new ArrayList<>();
        for (Token token : tokens) {
            if (token.deleteCounts().getOrDefault(tableId, 0) != 0) {
                throw new TidewaterException(
                        ErrorCode.INVALID_TOKEN,
                        "The token has a count of DELETEs, which no token of this release has");
            }
            token.byHistory().forEach((historyId, part) -> admitted.add(upToFork(part, historyId, tableId)));
        }
        return admitted;
    }

    /** A cut that is read {@code at} is read under its own schema. */
    void requireSchemas(List<Token> at, long tableId) {
        at.forEach(token -> token.byHistory().forEach((historyId, part) -> {
            for (Cut cut : part.cuts()) {
                if (cut.tableId() == tableId && !history.sharesSchema(historyId, tableId, cut.schemaVersion())) {
                    throw new TidewaterException(
                            ErrorCode.INVALID_TOKEN,
                            "The token names a schema that is not in the backup or copy that this cluster was restored from");
                }
            }
        }));
    }

    private Token upToFork(Token token, long historyId, long tableId) {
        Map<Token.Mark, Long> lastRows = token.lastRows();
        Map<Token.Mark, Long> lowered = new HashMap<>();
        Stream<Token.Mark> foreign = token.allMarks()
                .filter(mark -> mark.tableId() == tableId && !history.shares(historyId, mark.position()));
        foreign.forEach(mark -> {
            Long lastRow = lastRows.get(mark);
            if (lastRow == null || !history.shares(historyId, lastRow)) {
                throw lost(mark);
            }
            lowered.put(mark, lastRow);
        });
        return lowered.isEmpty() ? token : token.withoutStarts(lowered).withLastRows(lastRows);
    }

    private static TidewaterException lost(Token.Mark mark) {
        return new TidewaterException(
                ErrorCode.POSITION_LOST,
                "Position %s of partition %d is lost: it is not in the backup or copy that this cluster was restored from"
                        .formatted(Position.describe(mark.position()), mark.partition()));
    }
}
