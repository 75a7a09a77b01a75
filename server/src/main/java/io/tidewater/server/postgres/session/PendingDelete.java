package io.tidewater.server.postgres.session;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.server.postgres.statement.Statement;
import io.tidewater.server.postgres.wire.MessageWriter;
import io.tidewater.server.postgres.wire.SqlState;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A driver's DELETE, UPDATE, REPLACE WHERE or ERASE, between its Execute and the Sync. A driver counts it as failed if anything else
 * before that Sync fails. So it runs at the Sync. If another statement comes first, an edit is held to commit with those that follow,
 * and what cannot be held is refused.
 */
public final class PendingDelete {
    private record Waiting(Statement.Change change, Portal portal) {}

    private final PostgresSession session;
    private final MessageWriter out;
    private @Nullable Waiting waiting;

    /** The Close messages whose answers must follow that of the DELETE. */
    private long closeCount;

    PendingDelete(PostgresSession session, MessageWriter out) {
        this.session = session;
        this.out = out;
    }

    /** Returns false if the statement is to run now. In a transaction, that holds or refuses it. */
    boolean defer(Portal portal) {
        if (portal.prepared.statement instanceof Statement.Change change
                && change.deletes()
                && !portal.isSimple
                && session.block() == null
                && !session.holdsRows()) {
            waiting = new Waiting(change, portal);
        }
        return isWaiting();
    }

    /** For a statement that has failed. An INSERT that has outgrown a batch can still run by itself, as an edit. */
    boolean deferIfTooLarge(Portal portal, TidewaterException failure) {
        if (failure.code() == ErrorCode.TOO_LARGE
                && portal.prepared.statement instanceof Statement.Change change
                && change.keyword().equals("insert")
                && !portal.isSimple
                && session.block() == null
                && !session.holdsRows()) {
            waiting = new Waiting(change, portal);
        }
        return isWaiting();
    }

    public boolean isWaiting() {
        return waiting != null;
    }

    /** For a statement that follows. Afterwards none waits, or it fails. */
    public void holdOrRefuse() {
        if (waiting != null && session.backend().canHold(waiting.change())) {
            finish(true);
        } else if (waiting != null) {
            throw SqlState.ACTIVE_TRANSACTION.error(
                    "%s cannot be rolled back, so nothing may follow it in a batch or pipeline; it has not run. Send it by itself%s"
                            .formatted(
                                    waiting.change().keyword().toUpperCase(Locale.ROOT),
                                    waiting.change().deletes()
                                            ? ", with many values in one condition"
                                            : ", since it is too large for a transaction"));
        }
    }

    /** Answers a Close message, in its turn. */
    public void confirmClose() {
        if (waiting == null) {
            out.send('3');
        } else {
            closeCount++;
        }
    }

    /** For the Sync. */
    public void run() {
        finish(false);
    }

    private void finish(boolean isFollowed) {
        if (waiting != null) {
            Portal portal = waiting.portal();
            out.commandComplete(session.backend()
                    .change(
                            waiting.change(),
                            portal.oids,
                            portal.parameters,
                            isFollowed ? Backend.Timing.FOLLOWED : Backend.Timing.AT_SYNC));
            for (; closeCount > 0; closeCount--) {
                out.send('3');
            }
            waiting = null;
        }
    }

    /** After any error, which the client takes for the DELETE's answer. */
    public void drop() {
        waiting = null;
        closeCount = 0;
    }
}
