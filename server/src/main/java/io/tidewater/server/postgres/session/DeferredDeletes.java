package io.tidewater.server.postgres.session;

import io.tidewater.core.TidewaterException;
import io.tidewater.server.postgres.statement.Statement;
import io.tidewater.server.postgres.wire.MessageWriter;
import io.tidewater.server.postgres.wire.PostgresException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * The DELETEs and ERASEs of a driver's batch that have yet to run. None can be undone, and a driver counts them all as failed if a later
 * entry fails. So they wait for the Sync, or for a statement that cannot wait, and all that follows the first is tried before it runs.
 * Their answers, and all that follow, wait with them.
 *
 * <p>An INSERT that may read their tables runs at once, as a trial, and again after them. So do the INSERTs behind it, to keep their order.
 */
public final class DeferredDeletes {
    /** Of the messages and answers that wait. It is more than pgJDBC sends between two Syncs, unless its values are long. */
    private static final int MAX_BYTES = 256 << 10;

    private static final String TRIED_FIRST =
            "This statement was tried before the batch's DELETEs, which have not run. If it depends on one, send it apart.";

    private record Deferred(Statement.Change change, Portal portal) {}

    private final PostgresSession session;
    private final MessageWriter out;
    private final List<Deferred> deletes = new ArrayList<>();
    private final List<Deferred> inserts = new ArrayList<>();
    private final Set<Long> tables = new HashSet<>();

    /** How many held rows come before those of {@link #inserts}. */
    private int finalRows;

    private long waitingBytes;
    private long bytesSinceExecute;
    private boolean hasDeferredLast;

    DeferredDeletes(PostgresSession session, MessageWriter out) {
        this.session = session;
        this.out = out;
    }

    /** Returns false if the statement is to run now. */
    boolean defer(Portal portal) {
        if (!(portal.prepared.statement instanceof Statement.Change change)
                || portal.isSimple
                || session.block() != null) {
            return false;
        }
        if (change.deletes() && !session.holdsRows()) {
            deletes.add(new Deferred(change, portal));
            tables.addAll(tablesOf(change));
        } else if (!deletes.isEmpty()
                && change.keyword().equals("insert")
                && !(inserts.isEmpty() && Collections.disjoint(tables, tablesOf(change)))) {
            tryInsert(new Deferred(change, portal));
        } else {
            return false;
        }
        hasDeferredLast = true;
        out.leaveGap();
        return true;
    }

    private void tryInsert(Deferred insert) {
        if (inserts.isEmpty()) {
            finalRows = session.implicit().rowCount();
        }
        asTrial(() -> insert(insert));
        inserts.add(insert);
    }

    /** Runs them, unless this statement can wait with them, or fails without them. */
    void runBefore(Portal portal) {
        if (deletes.isEmpty()) {
            return;
        }
        switch (portal.prepared.statement) {
            case Statement.Change change when change.keyword().equals("insert") -> {}
            case Statement.Change change
            when !change.keyword().equals("cancel") && (session.holdsRows() || !inserts.isEmpty()) ->
                throw Backend.comesTooLate(change);
            case Statement.Change change when change.deletes() -> {}
            default -> {
                tryOut(portal);
                run();
            }
        }
    }

    private void tryOut(Portal portal) {
        switch (portal.prepared.statement) {
            case Statement.Read(Statement.Sql sql) -> {
                try {
                    session.backend().read(sql, portal.oids, portal.parameters).close();
                } catch (PostgresException e) {
                    // The row on which it fails may be about to go.
                    if (!e.state().isOfData()) {
                        throw e;
                    }
                }
            }
            case Statement.Show(String name) when !name.equals(Statement.ALL) -> session.setting(name);
            case Statement.Assign assign
            when !assign.values().isEmpty() ->
                session.variables().with(assign.name(), SessionExecutor.valueOf(assign, portal));
            default -> {}
        }
    }

    /** Is told of each message once it is answered. */
    public void noteMessage(char type, long sizeBytes) {
        bytesSinceExecute += sizeBytes;
        if ("EQS".indexOf(type) >= 0) {
            waitingBytes += hasDeferredLast ? bytesSinceExecute : 0;
            bytesSinceExecute = 0;
            hasDeferredLast = false;
        }
        if (waitingBytes + out.heldBytes() > MAX_BYTES) {
            run();
        }
    }

    /** If one fails, the answers that follow it are dropped, as if their messages had been skipped. */
    public void run() {
        if (deletes.isEmpty()) {
            return;
        }
        try {
            if (deletes.size() > 1) {
                rehearse();
            }
            for (Deferred next : deletes) {
                Portal portal = next.portal();
                out.fillGap(session.implicit()
                        .beforeRows(() -> session.backend().change(next.change(), portal.oids, portal.parameters)));
            }
            if (!inserts.isEmpty()) {
                session.implicit().keepFirstRows(finalRows);
                inserts.forEach(next -> out.fillGap(insert(next)));
            }
        } finally {
            forget();
        }
    }

    /** Answers each as one that has changed nothing. */
    public void giveUp() {
        answerAsEmpty(deletes.size());
        inserts.forEach(_ -> out.fillGap("INSERT 0 0"));
        forget();
    }

    private void rehearse() {
        BiConsumer<Statement.Change, Portal> rehearsal = session.backend().newRehearsal();
        int passed = 0;
        try {
            for (Deferred next : deletes) {
                asTrial(() -> rehearsal.accept(next.change(), next.portal()));
                passed++;
            }
        } catch (RuntimeException e) {
            answerAsEmpty(passed);
            throw e;
        }
    }

    private static void asTrial(Runnable statement) {
        try {
            statement.run();
        } catch (PostgresException | TidewaterException e) {
            PostgresException error = PostgresSession.errorOf(e);
            throw error.state().isOfData() ? error.withDetail(TRIED_FIRST) : e;
        }
    }

    private String insert(Deferred insert) {
        Portal portal = insert.portal();
        return session.backend().change(insert.change(), portal.prepared.declaredOids, portal.parameters);
    }

    private void answerAsEmpty(int deleteCount) {
        deletes.stream()
                .limit(deleteCount)
                .forEach(next -> out.fillGap(next.change().keyword().toUpperCase(Locale.ROOT) + " 0"));
    }

    private void forget() {
        deletes.clear();
        inserts.clear();
        tables.clear();
        waitingBytes = 0;
        out.dropFromGap();
    }

    private Set<Long> tablesOf(Statement.Change change) {
        return session.backend().tables().idsIn(change.sql().text());
    }
}
