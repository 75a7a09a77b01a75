package io.tidewater.server.postgres.session;

import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.server.postgres.statement.Statement;
import io.tidewater.server.postgres.wire.Errors;
import io.tidewater.server.postgres.wire.MemoryReservation;
import io.tidewater.server.postgres.wire.PostgresException;
import io.tidewater.server.postgres.wire.SqlState;
import io.tidewater.server.service.Services;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.SqlService;
import io.tidewater.spi.table.TableDefinition;
import java.time.Instant;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One connection's state. Its own thread makes every call but {@link #cancel} and {@link #timeoutMillis}. */
public final class PostgresSession implements AutoCloseable {
    private static final int MAX_STATEMENTS = 4_096;
    private static final int MAX_PORTALS = 64;

    /** Settings and savepoints up to this size need no share, so that a full budget stops no ordinary connection. */
    private static final long FREE_STATE_BYTES = 64 << 10;

    private final NamedObjects<PreparedQuery> statements = new NamedObjects<>(
            "prepared statement", MAX_STATEMENTS, SqlState.UNKNOWN_STATEMENT, SqlState.DUPLICATE_STATEMENT, _ -> {});
    private final NamedObjects<Portal> portals = new NamedObjects<>(
            "cursor", MAX_PORTALS, SqlState.UNKNOWN_CURSOR, SqlState.DUPLICATE_CURSOR, Portal::close);
    private final Map<String, String> reported = new HashMap<>();
    private final Supplier<Access> access;
    /** Listed queries outlast the session, and must not keep it. */
    private final Object identity = new Object();

    private final LongSupplier turn;
    private final int processId;
    private final Backend backend;
    private final MemoryReservation memory;
    private final MemoryReservation stateMemory;
    private final ImplicitTransaction implicit;
    private long stateBytes;

    private volatile SessionVariables variables;
    private @Nullable SessionVariables lastReported;
    private @Nullable TransactionBlock block;

    /** Whether statements have taken effect since the last Sync. */
    private boolean changedInRequest;

    /** Of a simple query: how many statements it has, and how many at its start can no longer be rolled back. */
    private int statementsInMessage;

    private int finalStatements;

    /** Whether some came after the last COMMIT. PostgreSQL could undo those, and Tidewater cannot. */
    private boolean changedSinceCommit;

    /** What {@code now()} gives until the transaction ends. Its first statement sets it. */
    private AtomicReference<@Nullable Instant> clock = new AtomicReference<>();

    /** Completing it stops what the connection is doing now. */
    private volatile CompletableFuture<Void> work = new CompletableFuture<>();

    /** A cancel holds for the rest of the client's turn, so that one between two statements is not lost. */
    private volatile long cancelledTurn = -1;

    /** {@code access} is asked for every statement, and {@code turn} by any thread. */
    public PostgresSession(
            Services services,
            Supplier<Access> access,
            Map<String, String> settings,
            long timeoutMillis,
            MemoryReservation memory,
            LongSupplier turn,
            int processId) {
        this.processId = processId;
        this.turn = turn;
        this.memory = memory;
        this.stateMemory = memory.another();
        this.implicit = new ImplicitTransaction(memory);
        this.access = access;
        try {
            variables = SessionVariables.atStartup(settings, timeoutMillis);
        } catch (TidewaterException e) {
            throw Errors.of(e.problem());
        }
        backend = new Backend(services, this);
    }

    int processId() {
        return processId;
    }

    public NamedObjects<PreparedQuery> statements() {
        return statements;
    }

    public NamedObjects<Portal> portals() {
        return portals;
    }

    /** How long a statement may last. Any thread may ask. */
    public long timeoutMillis() {
        return variables.timeoutMillis();
    }

    public void cancel() {
        cancelledTurn = turn.getAsLong();
        work.complete(null);
    }

    /** A simple query has run this many of its statements. */
    public void noteProgress(int done, int all) {
        if (block == null && !implicit.holdsRows()) {
            finalStatements = done;
            statementsInMessage = all;
        }
    }

    /** Says whether the statements that follow come by the extended protocol, and so keep their rows until {@link #sync}. */
    public void holdUntilSync(boolean hold) {
        implicit.setOpen(hold);
    }

    /** Writes the rows that are held outside a block. They are no longer held, even if that fails. */
    public void sync() {
        if (block != null && block.isImplicit) {
            leave(block, true);
        }
        try (HeldWrite rows = implicit.takeRows()) {
            if (rows != null) {
                rows.commit(backend, implicit.level(), startWork());
            }
        }
        variables = implicit.takeSettings(variables).lasting();
    }

    /** Ends a simple query or a run of extended ones, and returns the status for ReadyForQuery. */
    public char endRequest() {
        changedInRequest = false;
        finalStatements = 0;
        changedSinceCommit = false;
        work = new CompletableFuture<>();
        if (block != null) {
            return block.failed ? 'E' : 'T';
        }
        clock = new AtomicReference<>();
        portals.removeIf(portal -> !portal.held);
        return 'I';
    }

    /** Passes on the settings that drivers follow, if they have changed since the last call. */
    public void reportSettings(BiConsumer<String, String> report) {
        SessionVariables before = lastReported;
        lastReported = variables;
        if (before != null && variables.reportsLike(before)) {
            return;
        }
        for (String name : SessionVariables.REPORTED) {
            String value = variables.get(name.toLowerCase(Locale.ROOT));
            if (!value.equals(reported.put(name, value))) {
                report.accept(name, value);
            }
        }
    }

    /** Fails the block, if there is one, and says what to tell the client. */
    public PostgresException fail(RuntimeException failure) {
        PostgresException error = errorOf(failure);
        if (block != null) {
            block.failed = true;
            error = withWhatStays(error, block);
            if (block.isImplicit) {
                leave(block, false);
            }
        }
        boolean heldEdits =
                implicit.held().filter(HeldWrite.Edits.class::isInstance).isPresent();
        if (rollBackImplicit()) {
            error = error.withDetail(
                    heldEdits
                            ? "The DELETEs and UPDATEs since the last Sync are rolled back."
                            : "The rows that were inserted since the last Sync are rolled back.");
        }
        return changedInRequest ? error.notToBeRepeated().withDetail(earlierChanges()) : error;
    }

    @Override
    public void close() {
        rollBackImplicit();
        if (block != null) {
            block.keepFirstRows(0);
        }
        portals.removeIf(_ -> true);
        statements.removeIf(_ -> true);
        stateMemory.close();
    }

    static PostgresException cancelled() {
        return SqlState.CANCELLED.error("canceling statement due to user request");
    }

    Backend backend() {
        return backend;
    }

    ConnectionAccess access() {
        boolean isInTransaction = block != null || implicit.isOpen();
        return new ConnectionAccess(access.get(), identity, isInTransaction ? clock : new AtomicReference<>());
    }

    SessionVariables variables() {
        return variables;
    }

    @Nullable
    TransactionBlock block() {
        return block;
    }

    CompletableFuture<Void> startWork() {
        resumeWork(new CompletableFuture<>());
        return work;
    }

    CompletableFuture<Void> currentWork() {
        return work;
    }

    void resumeWork(CompletableFuture<Void> cancel) {
        work = cancel;
        if (isCancelled()) {
            cancel.complete(null);
        }
    }

    private boolean isCancelled() {
        return cancelledTurn == turn.getAsLong();
    }

    /** The variables, and what the connection has done. */
    SortedMap<String, String> settings() {
        SortedMap<String, String> all = inForce().all();
        all.put(SessionVariables.TOKEN, holdsRows() ? "" : setting(SessionVariables.TOKEN));
        all.put(SessionVariables.CUT, setting(SessionVariables.CUT));
        return all;
    }

    String setting(String name) {
        return switch (name) {
            case SessionVariables.TOKEN -> {
                if (holdsRows()) {
                    throw SqlState.NOT_SUPPORTED.error(
                            "This transaction's rows have no token until they are written; " + HeldWrite.ADVICE);
                }
                yield textOf(backend.lastWrite());
            }
            case SessionVariables.CUT -> textOf(backend.lastCut());
            default -> (SessionVariables.isMode(name) ? inForce() : variables).get(name);
        };
    }

    /** Null resets. A local value lasts until the block ends, or else the request. */
    void assign(String name, @Nullable String value, boolean isSetLocal) {
        boolean local = isSetLocal || SessionVariables.isMode(name);
        UnaryOperator<SessionVariables> change =
                old -> name.equals(Statement.ALL) ? old.reset() : old.with(name, value);
        SessionVariables changed = change.apply(variables);
        if (block != null && value == null && variables.isReadOnly() && !changed.isReadOnly()) {
            throw SqlState.NOT_SUPPORTED.error(name + " cannot be reset in a read-only transaction");
        }
        if (block != null) {
            block.requireChangeable(variables, changed);
        }
        countState(weightWith(changed));
        if (block != null && !local) {
            block.lasting = change.apply(block.lasting);
        } else if (block == null) {
            implicit.noteSetting(
                    variables,
                    local ? UnaryOperator.identity() : old -> old.equals(variables) ? changed : change.apply(old));
        }
        variables = changed;
        // Without BEGIN such a level holds for the rest of the request, and only a block has one cut.
        if (block == null
                && name.equals(SessionVariables.ISOLATION)
                && value != null
                && !value.matches("(?is)read .*")) {
            beginImplicitly();
        }
    }

    /** A pipeline keeps one cut if its client has asked for that. Other clients' reads need not choose a cut of every table. */
    void beforeRead() {
        if (block == null && implicit.isOpen() && variables.asksForOneCut()) {
            beginImplicitly();
        }
    }

    private void beginImplicitly() {
        begin();
        requireBlock(SessionVariables.ISOLATION).isImplicit = true;
    }

    void noteChange() {
        changedInRequest = true;
        changedSinceCommit = true;
    }

    void noteDefinition(String command) {
        noteChange();
        if (block != null) {
            block.noteDefinition(command);
        }
    }

    void requireWritable(String command) {
        if (block == null ? variables.isReadOnlyByDefault() : variables.isReadOnly()) {
            throw SqlState.READ_ONLY_TRANSACTION.error(command + " cannot run in a read-only transaction");
        }
    }

    ImplicitTransaction implicit() {
        return implicit;
    }

    /** The last rows that it holds rest on that. Outside a block, their statement has looked for changes itself. */
    void noteCopies(SqlService.Copied copied, int count) {
        if (block != null) {
            block.held().ifPresent(held -> held.as(HeldRows.class).noteCopies(copied, count));
        }
    }

    boolean holdsRows() {
        return block == null ? implicit.holdsRows() : block.held().isPresent();
    }

    /**
     * Adds an edit to the block, or else to the statements before the next Sync.
     *
     * @param find gives the count of its rows
     */
    long holdEdit(Supplier<SqlService.HeldEdits> first, ToLongFunction<SqlService.HeldEdits> find) {
        HeldWrite.Edits earlier = (block == null ? implicit.held() : block.held())
                .map(held -> held.as(HeldWrite.Edits.class))
                .orElse(null);
        HeldWrite.Edits edits = earlier == null ? new HeldWrite.Edits(first.get()) : earlier;
        try {
            return block == null
                    ? find.applyAsLong(edits.statements())
                    : block.whileEditing(variables, () -> find.applyAsLong(edits.statements()));
        } finally {
            if (edits.count() == 0) {
                edits.close();
            } else if (block == null) {
                implicit.hold(edits);
            } else {
                block.hold(edits);
            }
        }
    }

    /** Returns false outside a transaction, where the caller writes the rows at once. */
    boolean hold(TableDefinition table, ColumnBatch batch) {
        if (block != null) {
            block.hold(table, batch, variables, memory);
        } else if (implicit.isOpen()) {
            implicit.hold(table, batch, variables.level());
        }
        return holdsRows();
    }

    /** Checks that the key and the node's lease still hold, that nobody has cancelled, and that a failed block is only being ended. */
    void admit(Statement statement) {
        Access current = access();
        boolean allowed = statement instanceof Statement.End
                || statement instanceof Statement.RollbackTo
                || statement instanceof Statement.Empty;
        if (block != null && block.failed && !allowed) {
            throw SqlState.FAILED_TRANSACTION.error(
                    "current transaction is aborted, commands ignored until end of transaction block");
        }
        // A block can always be ended. If that writes rows, the write is checked like any other.
        if (!allowed) {
            current.requireValid();
        }
        if (isCancelled() && (statement instanceof Statement.End(boolean commit) ? commit : !allowed)) {
            throw cancelled();
        }
    }

    void begin() {
        if (block == null) {
            block = new TransactionBlock(implicit.takeSettings(variables), implicit.takeRows());
            variables = variables.withDefaultModes();
        }
        block.isImplicit = false;
    }

    /** Returns whether it was committed, which a failed block never is. */
    boolean end(boolean commit) {
        boolean committed = commit && (block == null || !block.failed);
        if (block != null) {
            TransactionBlock ending = block;
            try {
                leave(ending, committed);
            } catch (TidewaterException e) {
                throw ending.whatStays().isEmpty() ? e : withWhatStays(errorOf(e), ending);
            }
            if (!committed && ending.whatStays().isPresent()) {
                throw withWhatStays(
                        SqlState.INVALID_TRANSACTION_END.error(
                                "The block has ended, but a definition cannot be rolled back"),
                        ending);
            }
        } else if (commit) {
            sync();
            endTransaction(true);
        } else {
            rollBackImplicit();
            endTransaction(false);
        }
        if (!committed && changedSinceCommit) {
            throw SqlState.INVALID_TRANSACTION_END.error("Writes cannot be rolled back");
        }
        changedSinceCommit = false;
        return committed;
    }

    TransactionBlock requireBlock(String command) {
        if (block == null) {
            throw SqlState.NO_ACTIVE_TRANSACTION.error(command + " can only be used in transaction blocks");
        }
        return block;
    }

    void save(String name) {
        TransactionBlock open = requireBlock("SAVEPOINT");
        open.save(name, variables, portals.mark());
        try {
            countState(weightWith(variables));
        } catch (PostgresException e) {
            open.release(name);
            throw e;
        }
    }

    void rollBackTo(String name) {
        TransactionBlock open = requireBlock("ROLLBACK TO SAVEPOINT");
        TransactionBlock.Savepoint savepoint = open.release(name);
        variables = savepoint.current();
        open.lasting = savepoint.lasting();
        open.failed = false;
        open.keepFirstRows(savepoint.rowCount());
        portals.removeSince(savepoint.portalMark());
        open.save(name, variables, portals.mark());
    }

    /** The block ends even if its rows cannot be written, and is then rolled back. */
    private void leave(TransactionBlock ending, boolean commit) {
        boolean committed = false;
        block = null;
        try {
            ending.held()
                    .filter(_ -> commit)
                    .ifPresent(rows -> rows.commit(backend, variables.level(), new CompletableFuture<>()));
            committed = commit;
        } finally {
            ending.keepFirstRows(0);
            variables = committed ? ending.lasting : ending.before;
            countState(Math.min(stateBytes, weightWith(variables)));
            endTransaction(committed);
        }
    }

    /** Returns whether it held rows. */
    private boolean rollBackImplicit() {
        variables = implicit.takeSettings(variables).before();
        try (HeldWrite rows = implicit.takeRows()) {
            return rows != null;
        }
    }

    private static PostgresException errorOf(RuntimeException failure) {
        return failure instanceof PostgresException known
                ? known
                : Errors.of(TidewaterException.from(failure).problem());
    }

    private static PostgresException withWhatStays(PostgresException error, TransactionBlock block) {
        return block.whatStays().map(error.notToBeRepeated()::withDetail).orElse(error);
    }

    private long weightWith(SessionVariables current) {
        return current.weightBeyond(null) + (block == null ? 0 : block.weightBytes());
    }

    /** It fails only if they have grown. */
    private void countState(long bytes) {
        stateMemory.resize(Math.max(0, bytes - FREE_STATE_BYTES));
        stateBytes = bytes;
    }

    private void endTransaction(boolean committed) {
        clock = new AtomicReference<>();
        portals.removeIf(portal -> !portal.held || !(committed || portal.committed));
        portals.names().forEach(name -> portals.get(name).committed = true);
    }

    private SessionVariables inForce() {
        return block == null ? variables.withDefaultModes() : variables;
    }

    /** Drivers split and join a batch's entries as they like, so only a message that the node has seen whole gets a count. */
    private String earlierChanges() {
        return finalStatements == 0
                ? "Earlier statements of this request took effect and are not undone, even if the driver reports them as failed. Only a transaction block makes a batch all or nothing."
                : "%s earlier statement(s) of this request took effect and are not undone: the first %s of the %s in this message."
                        .formatted(finalStatements, finalStatements, statementsInMessage);
    }

    private static String textOf(Token token) {
        return token.marks().isEmpty() && token.cuts().isEmpty() ? "" : token.toString();
    }
}
