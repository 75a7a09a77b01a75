package io.tidewater.sql.run;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.FormerNames;
import io.tidewater.spi.stage.EditCommits;
import io.tidewater.spi.table.Edit;
import io.tidewater.spi.table.TableDefinition;

/** A statement that has a sequence and no table's ID may have taken effect in another table, whose rows and name this one has taken. */
final class SwappedRetries {
    private SwappedRetries() {}

    /** Gives the table, unless the statement is its producer's first there and a former holder of the name has seen it. */
    static TableDefinition admit(
            TableDefinition table, Edit.Origin origin, ClusterState state, EditCommits commits, Deadline deadline) {
        var holders = FormerNames.holdersBefore(table, state);
        if (!holders.isEmpty() && isFirstIn(table, origin, commits, deadline)) {
            for (TableDefinition former : holders) {
                if (hasSeen(former, origin, commits, deadline)) {
                    throw FormerNames.refusalOfRetry(former, table);
                }
            }
        }
        return table;
    }

    private static boolean isFirstIn(
            TableDefinition table, Edit.Origin origin, EditCommits commits, Deadline deadline) {
        try {
            return commits.lookUp(table, origin, 0, deadline) instanceof EditCommits.Earlier.Nothing
                    && origin.sequence() == 0;
        } catch (TidewaterException e) {
            return nextSequenceIn(e) == 0;
        }
    }

    /** A later sequence would fail here anyway, and its error would advise sending the statement again under another. */
    private static boolean hasSeen(TableDefinition former, Edit.Origin origin, EditCommits commits, Deadline deadline) {
        try {
            return !(commits.lookUp(former, origin, 0, deadline) instanceof EditCommits.Earlier.Nothing);
        } catch (TidewaterException e) {
            return e.code() != ErrorCode.NOT_FOUND && nextSequenceIn(e) > origin.sequence() && origin.sequence() > 0;
        }
    }

    /** Only a verdict on the sequence names it. Any other failure proves nothing. */
    private static long nextSequenceIn(TidewaterException refusal) {
        Long next = refusal.problem().nextSequence();
        if (next == null) {
            throw refusal;
        }
        return next;
    }
}
