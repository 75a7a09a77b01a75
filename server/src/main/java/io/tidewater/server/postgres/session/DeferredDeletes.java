package io.tidewater.server.postgres.session;

import io.tidewater.server.postgres.statement.Statement;
import io.tidewater.server.postgres.wire.MessageWriter;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;

/**
 * The DELETEs and ERASEs of a driver's batch that have yet to run. None can be undone, and a driver counts them all as failed if a later
 * entry fails. So they wait for the Sync, or for a statement that could tell. Their answers, and all that follow, wait with them.
 */
public final class DeferredDeletes {
    /** Of the messages since the last Sync. It is more than pgJDBC sends between two Syncs, unless its values are long. */
    private static final int MAX_BYTES = 256 << 10;

    private record Deferred(Statement.Change change, Portal portal) {}

    private final PostgresSession session;
    private final MessageWriter out;
    private final Deque<Deferred> waiting = new ArrayDeque<>();
    private final Set<Long> tables = new HashSet<>();
    private long bytes;

    DeferredDeletes(PostgresSession session, MessageWriter out) {
        this.session = session;
        this.out = out;
    }

    /** Returns false if the statement is to run now. */
    boolean defer(Portal portal) {
        if (!(portal.prepared.statement instanceof Statement.Change change) || portal.isSimple || !mayWait(change)) {
            return false;
        }
        waiting.add(new Deferred(change, portal));
        tables.addAll(session.backend().tablesNamedIn(change.sql().text()));
        out.leaveGap();
        return true;
    }

    /** Runs them, unless this statement is sure to do the same without them. */
    void runBefore(Statement statement) {
        if (!waiting.isEmpty()
                && !(statement instanceof Statement.Change change && (mayWait(change) || insertsApart(change)))) {
            run();
        }
    }

    /** Is told of each message once it is answered. */
    public void noteMessage(long sizeBytes) {
        bytes += sizeBytes;
        if (!waiting.isEmpty() && bytes + out.heldBytes() > MAX_BYTES) {
            run();
        }
    }

    /** If one fails, the answers that follow it are dropped, as if their messages had been skipped. */
    public void run() {
        bytes = 0;
        tables.clear();
        try {
            for (Deferred next : waiting) {
                Portal portal = next.portal();
                out.fillGap(session.implicit()
                        .beforeRows(() -> session.backend().change(next.change(), portal.oids, portal.parameters)));
            }
        } finally {
            waiting.clear();
            out.dropFromGap();
        }
    }

    /** Answers each as one that has deleted nothing. */
    public void giveUp() {
        for (Deferred next = waiting.poll(); next != null; next = waiting.poll()) {
            out.fillGap(next.change().keyword().toUpperCase(Locale.ROOT) + " 0");
        }
    }

    private boolean mayWait(Statement.Change change) {
        return (change.keyword().equals("delete") || change.keyword().equals("erase"))
                && session.block() == null
                && !session.holdsRows();
    }

    private boolean insertsApart(Statement.Change change) {
        return change.keyword().equals("insert")
                && Collections.disjoint(
                        tables, session.backend().tablesNamedIn(change.sql().text()));
    }
}
