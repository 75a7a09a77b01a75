package io.tidewater.cuts;

import io.tidewater.core.Cut;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.History;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Judges clients' tokens by the cluster's {@link History}, before any position of theirs is compared with another. Every use of a token
 * comes here. A cut's schema version stands for the DELETEs, ERASEs and ALTERs up to it, so a restore can lose that as it can rows.
 * Whether a position has survived a failover is then for the logs to say. A token asks nothing of a call that does not concern its table.
 */
record TokenCheck(ClusterState state) {
    /** Whether the tokens can be used as they are, for any table. */
    boolean passes(List<Token> tokens) {
        for (Token token : tokens) {
            if (!token.isOfHistory(state.history().id())) {
                return false;
            }
            for (Cut cut : token.cuts()) {
                if (lacksVersionOf(cut)) {
                    return false;
                }
            }
        }
        return true;
    }

    /**
     * The same rows of this table, at positions that mean the same here. A start record from beyond the fork gives way to its last
     * row, and any other position or version from there is lost. The state must be no older than the tokens' versions.
     */
    List<Token> admit(List<Token> tokens, long tableId) {
        if (passes(tokens)) {
            return tokens;
        }
        List<Token> admitted = new ArrayList<>();
        for (Token token : tokens) {
            token.byHistory().forEach((historyId, given) -> {
                Token part = given.mapCuts(cut -> cut.tableId() == tableId ? beforeLostRaise(cut, historyId) : cut);
                admitted.add(upToFork(part, historyId, tableId));
                requireVersions(part, historyId, tableId);
            });
        }
        return admitted;
    }

    /** A restore that has undone only a raise of the feature level has lost nothing of a cut. */
    private Cut beforeLostRaise(Cut cut, long historyId) {
        TablePlacement table = state.tables().get(cut.tableId());
        for (History.Ancestor ancestor : state.history().ancestors()) {
            Integer shared = ancestor.schemaVersions().get(cut.tableId());
            if (table != null && ancestor.id() == historyId && shared != null && shared < cut.schemaVersion()) {
                int statement = table.definition().statementVersionAt(shared);
                return cut.schemaVersion() == statement + TableDefinition.RAISE_GAP
                        ? cut.withSchemaVersion(statement)
                        : cut;
            }
        }
        return cut;
    }

    private void requireVersions(Token token, long historyId, long tableId) {
        for (Cut cut : token.cuts()) {
            if (cut.tableId() == tableId
                    && (!state.history().sharesSchema(historyId, tableId, cut.schemaVersion())
                            || lacksVersionOf(cut))) {
                throw new TidewaterException(
                        ErrorCode.POSITION_LOST,
                        "The token is from after a DELETE, ERASE or ALTER that the table has not had here: it is not in the backup"
                                + " or copy that this cluster was restored from. Run that statement again");
            }
        }
    }

    /** A restore from a backup skips versions, which gives away a token that names no history. */
    private boolean lacksVersionOf(Cut cut) {
        TablePlacement table = state.tables().get(cut.tableId());
        return table != null
                && table.definition().schemas().reversed().stream()
                        .noneMatch(schema -> schema.version() == cut.schemaVersion())
                && !table.definition().erasures().made(cut.schemaVersion())
                && table.definition().deletions().stream()
                        .noneMatch(deletion -> deletion.schemaVersion() == cut.schemaVersion());
    }

    private Token upToFork(Token token, long historyId, long tableId) {
        History history = state.history();
        Map<Token.Mark, Long> lastRows = token.lastRows();
        Map<Token.Mark, Long> lowered = new HashMap<>();
        // A cut's count of edits stands for the rows that those added.
        TablePlacement table = state.tables().get(tableId);
        int logs = table == null ? Integer.MAX_VALUE : table.definition().partitionCount();
        Stream<Token.Mark> foreign = token.allMarks()
                .filter(mark -> mark.tableId() == tableId
                        && mark.partition() < logs
                        && Position.epoch(mark.position()) > 0
                        && !history.shares(historyId, mark.position()));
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
                "Position %s of partition %s is lost: it is not in the backup or copy that this cluster was restored from"
                        .formatted(Position.describe(mark.position()), mark.partition()));
    }
}
